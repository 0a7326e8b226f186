//! Stopping the exchanges that may have seen an account open before its closing.
//!
//! A teller looks at an exchange's payees after it has looked its key up, so the height that its batch
//! has `seen` dates that look. A leader skips an exchange that has seen less than its **fence**, and the
//! teller then looks again. A closing has each shard's fence raised above every block that is closed.
//!
//! The fence is in no log, since a new leader starts with it as high as it can have been. It may be a
//! block that is still open. A skipped batch takes its lane's nonce, so even an idle shard then seals.

use std::time::Duration;

use kedge_committee::{LogIndex, Moment};
use kedge_ledger::{Checked, Height, Piece, Screened};
use kedge_service::{Overload, Refusal, Reply, RequestId};

use super::Log;
use crate::{Chain, Entry, context::Context, settings::millis};

/// How long exchanges that were skipped have to pass the fence, before it is raised again.
const REST: Duration = millis(2000);
/// The most requests that wait for the next round. A further one is refused.
const MAX_WAITING: usize = 1024;

pub(crate) struct Fence {
    height: Height,
    /// Whether it has stopped an exchange since it was raised, and since when one could pass it.
    has_put_off: bool,
    passable_since: Option<Moment>,
    waiting: Vec<RequestId>,
    /// The requests that are being served, and how far that has got.
    round: Option<(Vec<RequestId>, Stage)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// A follower may have closed a block that the leader has not, until this entry is applied.
    CatchingUp(LogIndex),
    /// The fence has to reach this height.
    Raising(Height),
    /// This entry follows every exchange that the old fence let through. It is committed only if no
    /// other member had taken the lead.
    Confirming(LogIndex),
}

impl Fence {
    /// That of a new leader, which has applied all that earlier ones committed.
    pub(super) fn new(closed: Height) -> Self {
        Self {
            height: closed.next(),
            has_put_off: false,
            passable_since: None,
            waiting: Vec::new(),
            round: None,
        }
    }

    pub(super) fn height(&self) -> Height {
        self.height
    }

    pub(crate) fn ask(&mut self, context: &mut Context, id: RequestId) {
        if self.waiting.len() >= MAX_WAITING {
            let refusal = Refusal::Overloaded { cause: Overload::Queue, retry_after: REST };
            return context.fail(id, refusal);
        }
        self.waiting.push(id);
    }

    pub(super) fn advance(&mut self, context: &mut Context, chain: &Chain, log: &mut Log) {
        self.observe(context.now, chain.closed(), log.has_put_off);
        let applied = chain.applied().index;
        let is_done = |stage| matches!(stage, Stage::Confirming(index) if index <= applied);
        if let Some((askers, _)) = self.round.take_if(|(_, stage)| is_done(*stage)) {
            askers.into_iter().for_each(|id| context.reply(id, Reply::Done));
        }
        let (askers, mut stage) = match self.round.take() {
            Some(round) => round,
            None if self.waiting.is_empty() => return,
            None => (std::mem::take(&mut self.waiting), Stage::CatchingUp(log.committee.last())),
        };
        if matches!(stage, Stage::CatchingUp(index) if index <= applied) {
            stage = Stage::Raising(chain.closed().next());
        }
        // An empty list of anchors changes nothing.
        if let Stage::Raising(height) = stage
            && self.raise(context.now, height)
            && let Some(index) = log.propose(Entry::Anchors(Vec::new()))
        {
            stage = Stage::Confirming(index);
        }
        self.round = Some((askers, stage));
    }

    pub(super) fn resign(self, context: &mut Context, refusal: Refusal) {
        let served = self.round.into_iter().flat_map(|(askers, _)| askers);
        served.chain(self.waiting).for_each(|id| context.fail(id, refusal));
    }

    fn observe(&mut self, now: Moment, closed: Height, has_put_off: bool) {
        self.has_put_off |= has_put_off;
        if closed >= self.height {
            self.passable_since.get_or_insert(now);
        }
    }

    /// Gives whether it is so high now. It rests between rises, or closings could starve exchanges.
    fn raise(&mut self, now: Moment, height: Height) -> bool {
        let has_rested = self.passable_since.is_some_and(|since| now >= since + REST);
        if self.height < height && (has_rested || !self.has_put_off) {
            (self.height, self.has_put_off, self.passable_since) = (height, false, None);
        }
        self.height >= height
    }
}

/// Has each exchange that is behind the `fence` sent again, and gives whether there was any. The rest
/// of its batch goes ahead.
pub(super) fn put_off(piece: &mut Piece<Checked>, fence: Height) -> bool {
    let mut has_put_off = false;
    piece.screen(|batch, verdicts| {
        if batch.seen.height >= fence {
            return;
        }
        for (request, verdict) in batch.requests.iter().zip(verdicts) {
            if *verdict == Screened::Passed && request.is_exchange() {
                *verdict = Screened::Repeated;
                has_put_off = true;
            }
        }
    });
    has_put_off
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Currency, Leg, Step, testing::leg};

    use super::*;
    use crate::chain::rig::{Rig, doing};

    #[test]
    fn a_new_leader_skips_the_exchanges_that_were_looked_up_before_its_first_block() {
        let mut rig = Rig::new(0);
        let fence = Fence::new(rig.chain.closed()).height();
        let buy = Leg { currency: Currency(1), ..leg(4098, 6, 4) };
        let requests = [
            doing("exchange", [leg(2, 4, 5), buy].map(Step::Pay)),
            doing("split", [leg(2, 4, 5), leg(2, 6, 4)].map(Step::Pay)),
        ];
        let verdicts = |rig: &Rig| {
            let mut piece = rig.ledger.piece([rig.batch(0, rig.chain.seen(), &requests)]);
            put_off(&mut piece, fence);
            piece.inputs[0].as_ref().batch().unwrap().screened.clone()
        };
        assert_eq!(verdicts(&rig), [Screened::Repeated, Screened::Passed]);
        rig.pay("any");
        rig.finish_block();
        assert_eq!(verdicts(&rig), [Screened::Passed; 2]);
    }

    #[test]
    fn closings_leave_skipped_exchanges_the_time_to_pass() {
        let (start, mut fence) = (Moment::default(), Fence::new(Height(0)));
        fence.observe(start, Height(1), false);
        assert!(fence.raise(start, Height(2)), "no exchange waits");

        fence.observe(start, Height(1), true);
        let sealed = start + REST + REST;
        assert!(fence.raise(sealed, Height(2)), "it is so high already");
        fence.observe(sealed, Height(2), false);
        assert!(!fence.raise(sealed + millis(1999), Height(3)));

        fence.observe(sealed + REST, Height(2), true);
        assert!(fence.raise(sealed + REST, Height(3)), "nor can exchanges starve closings");
    }
}
