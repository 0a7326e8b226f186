//! What entitles an amendment to replace a member's key.
//!
//! An amendment may land at any time after it was signed, and a machine that was silent then may be
//! one of the last three that count by now. So its committee first vacates the seat for good.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AmendmentError, Clause, CommitteeKeys, Generation, Genesis, Level, Mandate, NodeId, Quorum,
    Roster, Signed, formats,
};

/// That no machine of `node` counts again, unless it has a later key than `generation` has.
///
/// Signed by the operator, it orders the committee to make that so. A member signs it once it knows
/// that to have committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vacancy {
    /// The seat.
    pub node: NodeId,
    /// The last generation that is shut out.
    pub generation: Generation,
}

formats!(Vacancy = "vacancy", Signed<Vacancy> = "signed-vacancy");

/// Why a member's key may be replaced.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Grounds {
    /// Three members have signed the seat's [`Vacancy`] for this generation.
    Vacancy(Generation, Quorum),
    /// The committee cannot vacate the seat, because it is lost or has no leader. The operator vouches
    /// that the machine is gone.
    LastResort,
}

impl Signed<Vacancy> {
    /// Whether this ledger's operator has signed it.
    pub fn is_order(&self, genesis: &Genesis) -> bool {
        genesis.operator.signed(genesis.id(), &self.body, self.signature)
    }
}

impl Roster {
    /// The generation of the newest machine that has been issued for `node`.
    pub fn generation(&self, node: NodeId) -> Generation {
        self.retirements().remove(&node).unwrap_or_default()
    }

    /// Whether `vacancy` shuts out the present machine of its seat, and not the next.
    pub fn is_open(&self, vacancy: Vacancy) -> bool {
        let next = Generation::of_key(self.edition().next());
        (self.generation(vacancy.node)..next).contains(&vacancy.generation)
    }

    /// The grounds for replacing `node`, if `signed` has three members' signatures for an open vacancy.
    pub fn grounds_among(
        &self,
        genesis: &Genesis,
        node: NodeId,
        signed: &[Signed<Vacancy>],
    ) -> Option<Grounds> {
        let keys = self.committee_of(node)?;
        let gather = |vacancy: Vacancy| {
            let is_by = |it: &&Signed<Vacancy>, key| {
                it.signer == key && key.signed(genesis.id(), &vacancy, it.signature)
            };
            let by_seat =
                keys.0.map(|key| Some(signed.iter().find(|it| is_by(it, key))?.signature));
            Some(Grounds::Vacancy(vacancy.generation, Quorum::gather(&by_seat)?))
        };
        signed
            .iter()
            .map(|it| it.body)
            .filter(|it| it.node == node && self.is_open(*it))
            .find_map(gather)
    }

    /// The clause that gives `node` the key of `mandate`. It has `grounds` if it needs any.
    pub fn key_clause(&self, node: NodeId, mandate: Mandate, grounds: Grounds) -> Clause {
        match self.needs_grounds(node) {
            true => Clause::Replacement(node, mandate, grounds),
            false => Clause::Key(node, mandate),
        }
    }

    /// Fails unless `node` may get a new key on these `grounds`, or with none.
    pub(crate) fn check_grounds(
        &self,
        genesis: &Genesis,
        node: NodeId,
        grounds: Option<&Grounds>,
    ) -> Result<(), AmendmentError> {
        let are_enough = match grounds {
            None => !self.needs_grounds(node),
            Some(Grounds::LastResort) => true,
            Some(Grounds::Vacancy(generation, quorum)) => {
                let vacancy = Vacancy { node, generation: *generation };
                let is_signed = |keys| quorum.check(genesis.id(), &keys, &vacancy).is_ok();
                self.is_open(vacancy) && self.committee_of(node).is_some_and(is_signed)
            }
        };
        are_enough.then_some(()).ok_or(AmendmentError::Vacancy)
    }

    /// A verifier needs none, and nor does a member that is only prepared.
    fn needs_grounds(&self, node: NodeId) -> bool {
        self.level() >= Level::VERSIONED && self.committee_of(node).is_some()
    }

    fn committee_of(&self, node: NodeId) -> Option<CommitteeKeys> {
        match node {
            NodeId::Shard(shard, _) => self.committee(shard).copied(),
            NodeId::Main(_) => Some(self.main_committee()),
            NodeId::Verifier(_) => None,
        }
    }
}
