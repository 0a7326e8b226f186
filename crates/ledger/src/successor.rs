//! The mark by which a ledger's nodes learn that a restored ledger has taken its place.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Genesis, LedgerId, Signed, formats};

/// The operator's word that another ledger holds this one's money now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Successor {
    /// The ledger that was restored from this one.
    pub ledger: LedgerId,
}

impl Signed<Successor> {
    /// Whether this ledger's operator has signed it.
    pub fn is_genuine(&self, genesis: &Genesis) -> bool {
        genesis.operator.signed(genesis.id(), &self.body, self.signature)
    }
}

formats!(Successor = "successor", Signed<Successor> = "signed-successor");
