//! From the last resort to the first payment after it.
//!
//! A committee that may have lost entries must not give their heights, nonces and slots to others
//! unnoticed. So it logs the operator's suspension, shows which block was its last, and waits until the
//! roster notes that. It then logs the amendment, and goes on as a rebuilt committee would.

use kedge_committee::{Committee, Position};
use kedge_ledger::{Checked, Edition, Flaw, Rebuilds, Signed, Suspension};
use kedge_service::{Counter, Refusal, Status};

use super::Member;
use crate::Entry;

#[derive(Default)]
pub(super) struct Suspending {
    /// It holds from when it is given, before the log has it.
    word: Option<Box<Signed<Suspension>>>,
    /// The last entry that was proposed here.
    proposed: Position,
}

impl Member {
    /// Takes the operator's word that entries may be lost. Tells whether it is new here.
    pub fn suspend(&mut self, word: &Signed<Suspension>) -> Result<bool, Refusal> {
        if word.body.shard != self.context.shard || !word.is_genuine(&self.context.genesis) {
            return Err(Flaw::Signature.into());
        }
        let known = &mut self.suspending.word;
        let is_new = known.as_ref().is_none_or(|it| it.body.edition < word.body.edition);
        if is_new {
            *known = Some(Box::new(word.clone()));
        }
        Ok(is_new)
    }

    /// Takes the word that it had before a restart.
    pub fn recall_suspension(&mut self, word: Option<Box<Signed<Suspension>>>) {
        self.suspending.word = word;
    }

    /// Whether it must only answer reads.
    pub fn is_suspended(&self) -> bool {
        self.suspension().is_some()
    }

    /// Tells the operator that it is suspended, if so, and after which block.
    pub fn report_suspension(&self, status: &mut Status) {
        let Some(edition) = self.suspension() else { return };
        status.counters.add(Counter::SuspendedUntilEdition, edition.next().0);
        if self.chain.suspension == Some(edition) {
            status.counters.add(Counter::SuspendedBeforeBlock, self.chain.closed().next().0);
        }
        status.alarms.push(format!(
            "its committee may have lost payments, and takes no more until the roster says so. Once \
             it reaches a main shard that works, run `kedge last-resort start {}`",
            status.node
        ));
    }

    /// Proposes the next step, if this member is elected and its last step is applied.
    pub(super) fn advance_suspension(&mut self, committee: &mut Committee) {
        let applied = self.chain.applied();
        if committee.leading() == Some(applied.term)
            && applied >= self.suspending.proposed
            && let Some(entry) = self.next_step()
            && let Ok(index) = self.backlog.propose(committee, entry)
        {
            self.suspending.proposed = Position { term: applied.term, index };
        }
    }

    fn next_step(&self) -> Option<Entry<Checked>> {
        let edition = self.suspension()?;
        // This cannot wait until the member may serve, because a restart would forget the word.
        if self.chain.suspension < Some(edition) {
            return self.suspending.word.clone().map(Entry::Suspend);
        }
        let evidence = self.context.roster_evidence.as_ref().filter(|_| self.may_lead)?;
        let noted = Rebuilds::of(&evidence.roster).last_of(self.context.shard);
        Some(Entry::Resume(evidence.of_amendment(noted.filter(|it| *it > edition)?)?.into()))
    }

    /// The edition of the suspension that is in force.
    fn suspension(&self) -> Option<Edition> {
        let told = self.suspending.word.as_ref().map(|it| it.body.edition);
        told.max(self.chain.suspension).filter(|&it| !self.chain.has_resumed_since(it))
    }
}
