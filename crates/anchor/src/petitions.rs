//! The operator's amendments, from the request until they are final.
//!
//! An amendment is in force once a main block with it is certified. But only a shard's log can show old
//! main disks that they have lost it, so the operator is told that it is made only once one has it.

use std::{collections::VecDeque, time::Duration};

use kedge_committee::{Committee, Moment};
use kedge_ledger::{Amendment, AmendmentError, Edition, Genesis, NodeId, Seat, Signed};
use kedge_service::{Failure, Overload, Refusal, Reply, RequestId};
use kedge_wire::ToShard;

use crate::{Action, Chain, Entry, leader::propose};

/// How long the operator waits before being told that the outcome is unknown.
const PATIENCE: Duration = Duration::from_secs(3);
/// How often the shards are asked meanwhile.
const ASK_INTERVAL: Duration = Duration::from_millis(50);
/// How many requests may wait. More are refused.
const MAX_WAITING: usize = 16;
const FULL: Refusal =
    Refusal::Overloaded { cause: Overload::Queue, retry_after: Duration::from_millis(100) };

#[derive(Default)]
pub(crate) struct Petitions {
    waiting: Vec<(RequestId, Amendment, Moment)>,
    /// The newest edition that a shard is known to have in its log.
    logged: Edition,
    ask_at: Moment,
}

impl Petitions {
    /// Proposes an amendment, unless it has been made before. Either way the answer comes later.
    pub(crate) fn file(
        &mut self,
        (genesis, chain, committee): (&Genesis, &Chain, &mut Committee),
        now: Moment,
        id: RequestId,
        signed: Signed<Amendment>,
    ) -> Result<(), Refusal> {
        if self.waiting.len() >= MAX_WAITING {
            return Err(FULL);
        }
        let (roster, amendment) = (&chain.newest().roster, signed.body.clone());
        match roster.amended(genesis, &signed) {
            Ok(_) => drop(propose(committee, &Entry::Amend(signed)).ok_or(Refusal::NoMajority)?),
            Err(AmendmentError::Taken) if roster.includes(&amendment) => {}
            Err(error) => return Err(error.into()),
        }
        self.waiting.push((id, amendment, now + PATIENCE));
        Ok(())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(crate) fn handle_logged(&mut self, chain: &Chain, edition: Edition) {
        if edition <= chain.edition() {
            self.logged = self.logged.max(edition);
        }
    }

    /// Answers those whose edition is certified and logged, whoever led by then, and those out of time.
    pub(crate) fn answer(&mut self, now: Moment, chain: &Chain, actions: &mut VecDeque<Action>) {
        let mut unlogged = None;
        self.waiting.retain(|(id, amendment, until)| {
            let answer = match chain.roster_from(amendment.edition) {
                Some(it) if !it.roster.includes(amendment) => {
                    Err(Refusal::from(AmendmentError::Taken).into())
                }
                Some(it) if amendment.edition <= self.logged => Ok(Reply::Roster(it.into())),
                _ if now >= *until => Err(Failure::Unknown),
                certified => {
                    unlogged = unlogged.or(certified.map(|_| amendment.edition));
                    return true;
                }
            };
            actions.push_back(Action::Answer(*id, answer));
            false
        });
        if let Some(edition) = unlogged.filter(|_| now >= self.ask_at) {
            self.ask_at = now + ASK_INTERVAL;
            for shard in chain.newest().roster.shards() {
                let ask = |to| Action::Send(to, ToShard::WantLogged(edition).into());
                actions.extend(Seat::ALL.map(|seat| ask(NodeId::Shard(shard, seat))));
            }
        }
    }
}
