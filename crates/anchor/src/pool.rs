//! Candidates that are waiting to be anchored. Every member keeps them, so that a new leader can
//! go straight on.

use std::collections::BTreeMap;

use kedge_ledger::{
    Candidate, CandidateError, Edition, Genesis, Header, Height, MainHeight, Roster, ShardId,
};
use kedge_wire::ANCHORS_KEPT;

use crate::{
    Misfit,
    round::{MAX_HEADERS, Round},
    tips::{Supply, Tips},
};

/// Only candidates whose signatures have been checked.
#[derive(Default)]
pub(crate) struct Pool {
    candidates: BTreeMap<(ShardId, Height), Candidate>,
    /// The edition of the roster whose keys they were checked against.
    edition: Edition,
}

impl Pool {
    /// Keeps `candidate`, unless it is known already or too far ahead.
    pub(crate) fn offer(
        &mut self,
        genesis: &Genesis,
        Round { tips, roster, .. }: &Round,
        candidate: Candidate,
    ) -> Result<(), CandidateError> {
        let (shard, height) = key(&candidate.header);
        let tip = tips.height(shard).ok_or(CandidateError::Unregistered)?;
        let is_wanted = tip < height && height <= tip.plus(ANCHORS_KEPT);
        if is_wanted && !self.candidates.contains_key(&(shard, height)) {
            candidate.check(genesis.id(), roster)?;
            self.candidates.insert((shard, height), candidate);
        }
        Ok(())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.candidates.is_empty()
    }

    /// Whether a candidate with this header is waiting, whoever has signed it.
    pub(crate) fn has(&self, header: &Header) -> bool {
        self.candidates.get(&key(header)).is_some_and(|candidate| candidate.header == *header)
    }

    /// Whether exactly this candidate has been checked before, against this very roster.
    pub(crate) fn vouches_for(&self, candidate: &Candidate, roster: &Roster) -> bool {
        self.edition == roster.edition()
            && self.candidates.get(&key(&candidate.header)) == Some(candidate)
    }

    /// Forgets those that `round` has passed, and those that a key has signed which it has replaced.
    pub(crate) fn prune(&mut self, genesis: &Genesis, Round { tips, roster, .. }: &Round) {
        if std::mem::replace(&mut self.edition, roster.edition()) != roster.edition() {
            self.candidates.retain(|_, candidate| candidate.check(genesis.id(), roster).is_ok());
        }
        self.candidates.retain(|&(shard, height), _| Some(height) > tips.height(shard));
    }

    /// All that can be anchored now, in order. Those that never can be are dropped, and reported.
    pub(crate) fn ready(
        &mut self,
        supply: Supply,
        tips: &Tips,
        mut report: impl FnMut(&Header, Misfit),
    ) -> Vec<Candidate> {
        let (mut tips, mut ready) = (tips.clone(), Vec::new());
        self.candidates.retain(|_, candidate| {
            if ready.len() == MAX_HEADERS {
                return true;
            }
            match tips.extend(supply, candidate.header, MainHeight::default()) {
                Ok(()) => ready.push(candidate.clone()),
                Err(Misfit::Height | Misfit::Unsent) => {}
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

#[cfg(test)]
mod tests {
    use kedge_ledger::{
        Input, NodeId, Seat, VerifierId,
        testing::{Fixture, Setup, shard, transfer},
    };
    use kedge_wire::ToMain;

    use super::*;
    use crate::{Action, Chain, Member};

    fn candidate(ledger: &Fixture, header: Header) -> Candidate {
        let verdicts = VerifierId::first(2).map(|it| ledger.verdict(&header, it, true)).collect();
        Candidate { header, endorsements: ledger.endorse(&header), verdicts }
    }

    #[test]
    fn a_follower_doubts_its_leader_when_a_waiting_header_comes_again_with_other_signatures() {
        let ledger = Setup::new(1, [100; 2]).build();
        let sealed = ledger.block(&mut ledger.origin(shard(0)), [ledger.pay(transfer(0, 0, 1, 1))]);
        let first = candidate(&ledger, sealed.block.header);
        let verdicts =
            VerifierId::first(3).skip(1).map(|it| ledger.verdict(&first.header, it, true));
        let second = Candidate { verdicts: verdicts.collect(), ..first.clone() };

        let (seat, chain) = (Seat::ALL[1], Chain::origin(&ledger.genesis));
        let mut member =
            Member::new(ledger.genesis.clone().into(), seat, ledger.keys.main(seat), chain);
        let mut is_doubted = |candidate: Candidate| {
            member
                .handle_message(NodeId::Shard(shard(0), seat), ToMain::Candidate(candidate.into()));
            matches!(member.poll(), Some(Action::Doubt(_)))
        };
        assert_eq!([first, second].map(&mut is_doubted), [false, true]);
    }

    #[test]
    fn a_credit_whose_debit_this_member_has_missed_waits_and_only_minting_is_reported() {
        let mut ledger = Setup::new(2, [100; 4]).build();
        let debit = ledger.block(&mut ledger.origin(shard(0)), [ledger.pay(transfer(2, 0, 1, 30))]);
        let anchor = ledger.anchor_one(debit.block.header);
        let bundles = ledger.bundles(&debit.block, &anchor).into_iter().map(Input::from);
        let credit = ledger.block(&mut ledger.origin(shard(1)), bundles).block.header;
        let (genesis, mut reports) = (&ledger.genesis, Vec::new());
        let mut ready = |pool: &mut Pool, header| {
            let round = Round::origin(genesis);
            pool.offer(genesis, &round, candidate(&ledger, header)).unwrap();
            pool.ready(Supply::of(genesis, &round.roster), &round.tips, |_, why| reports.push(why))
                .len()
        };

        let mut pool = Pool::default();
        assert_eq!(ready(&mut pool, credit), 0);
        assert_eq!(ready(&mut pool, debit.block.header), 2);

        let mut minted = credit;
        minted.state.balances.0 += 1;
        assert_eq!(ready(&mut Pool::default(), minted), 0);
        assert_eq!(reports, [Misfit::Supply]);
    }
}
