//! Candidates that are waiting to be anchored. Every member keeps them, so that a new leader can
//! go straight on.

use std::collections::BTreeMap;

use kedge_ledger::{
    Amount, Candidate, CandidateError, Genesis, Header, Height, MainHeight, ShardId,
};
use kedge_wire::ANCHORS_KEPT;

use crate::{Misfit, round::MAX_HEADERS, tips::Tips};

/// Only candidates whose signatures have been checked.
#[derive(Default)]
pub(crate) struct Pool(BTreeMap<(ShardId, Height), Candidate>);

impl Pool {
    /// Keeps `candidate`, unless it is known already or too far ahead.
    pub(crate) fn offer(
        &mut self,
        genesis: &Genesis,
        tips: &Tips,
        candidate: Candidate,
    ) -> Result<(), CandidateError> {
        let (shard, height) = key(&candidate.header);
        let tip = tips.height(shard).ok_or(CandidateError::Unregistered)?;
        let is_wanted = tip < height && height.0 <= tip.0 + ANCHORS_KEPT;
        if is_wanted && !self.0.contains_key(&(shard, height)) {
            candidate.check(genesis.id(), &genesis.registry)?;
            self.0.insert((shard, height), candidate);
        }
        Ok(())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether exactly this candidate has been checked before.
    pub(crate) fn vouches_for(&self, candidate: &Candidate) -> bool {
        self.0.get(&key(&candidate.header)) == Some(candidate)
    }

    /// Forgets those that `tips` have passed.
    pub(crate) fn prune(&mut self, tips: &Tips) {
        self.0.retain(|&(shard, height), _| Some(height) > tips.height(shard));
    }

    /// All that can be anchored now, in order. Those that never can be are dropped, and reported.
    pub(crate) fn ready(
        &mut self,
        supply: Amount,
        tips: &Tips,
        mut report: impl FnMut(&Header, Misfit),
    ) -> Vec<Candidate> {
        let (mut tips, mut ready) = (tips.clone(), Vec::new());
        self.0.retain(|_, candidate| {
            if ready.len() == MAX_HEADERS {
                return true;
            }
            match tips.extend(supply, candidate.header, MainHeight::default()) {
                Ok(()) => ready.push(candidate.clone()),
                Err(Misfit::Height) => {}
                Err(misfit) => {
                    report(&candidate.header, misfit);
                    return false;
                }
            }
            true
        });
        ready
    }
}

fn key(header: &Header) -> (ShardId, Height) {
    (header.shard(), header.height())
}
