//! The operator's amendments, from the request until a main block with them is certified.

use std::{collections::VecDeque, time::Duration};

use kedge_committee::{Committee, Moment};
use kedge_ledger::{Amendment, AmendmentError, Genesis, Signed};
use kedge_service::{Failure, Overload, Refusal, Reply, RequestId};

use crate::{Action, Chain, Entry, leader::propose};

/// How long the operator waits before being told that the outcome is unknown.
const PATIENCE: Duration = Duration::from_secs(3);
/// How many requests may wait. More are refused.
const MAX_WAITING: usize = 16;
const FULL: Refusal =
    Refusal::Overloaded { cause: Overload::Queue, retry_after: Duration::from_millis(100) };

#[derive(Default)]
pub(crate) struct Petitions(Vec<(RequestId, Amendment, Moment)>);

impl Petitions {
    /// Proposes an amendment, unless it has been made before. Either way the answer comes later.
    pub(crate) fn file(
        &mut self,
        (genesis, chain, committee): (&Genesis, &Chain, &mut Committee),
        now: Moment,
        id: RequestId,
        signed: Signed<Amendment>,
    ) -> Result<(), Refusal> {
        if self.0.len() >= MAX_WAITING {
            return Err(FULL);
        }
        let (roster, amendment) = (&chain.newest().roster, signed.body.clone());
        match roster.amended(genesis, &signed) {
            Ok(_) => drop(propose(committee, &Entry::Amend(signed)).ok_or(Refusal::NoMajority)?),
            Err(AmendmentError::Taken) if roster.includes(&amendment) => {}
            Err(error) => return Err(error.into()),
        }
        self.0.push((id, amendment, now + PATIENCE));
        Ok(())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Answers those whose edition is certified, whoever led by then, and those out of time.
    pub(crate) fn answer(&mut self, now: Moment, chain: &Chain, actions: &mut VecDeque<Action>) {
        self.0.retain(|(id, amendment, until)| {
            let answer = match chain.roster_from(amendment.edition) {
                Some(it) if it.roster.includes(amendment) => Ok(Reply::Roster(it.into())),
                Some(_) => Err(Refusal::from(AmendmentError::Taken).into()),
                None if now < *until => return true,
                None => Err(Failure::Unknown),
            };
            actions.push_back(Action::Answer(*id, answer));
            false
        });
    }
}
