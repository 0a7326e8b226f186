//! A main block with its signatures, and the mandates of those keys that the genesis does not name.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    CommitteeKeys, Edition, EvidenceError, Genesis, MainBlock, Mandate, NodeId, Quorum, SEATS,
    Seat, Signature, SignatureBatch,
};

/// This bit of a signer's seat says that a mandate follows its signature.
const HAS_MANDATE: u8 = 0x80;

/// A main block that three main members say is committed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certified {
    /// The main block.
    pub block: MainBlock,
    /// Their signatures over it.
    pub signatures: Quorum,
    /// For each signer whose key is not that of the genesis, in the same order.
    pub mandates: Vec<(Seat, Mandate)>,
}

impl Certified {
    /// One that keys of the genesis have signed.
    pub fn new(block: MainBlock, signatures: Quorum) -> Self {
        Self { block, signatures, mandates: Vec::new() }
    }

    /// Checks the signatures against the genesis. That cannot tell whether a key has been retired
    /// since: see [`MainKeys::admit`](crate::MainKeys::admit).
    pub fn check(&self, genesis: &Genesis) -> Result<(), EvidenceError> {
        EvidenceError::unless_signed(genesis, |batch| self.check_later(genesis, batch))
    }

    /// The edition that brought the key with which `seat` signed, or 0 for that of the genesis.
    pub fn key_edition(&self, seat: Seat) -> Edition {
        self.mandate(seat).map(|mandate| mandate.edition).unwrap_or_default()
    }

    pub(crate) fn check_later(
        &self,
        genesis: &Genesis,
        batch: &mut SignatureBatch,
    ) -> Result<(), EvidenceError> {
        if self.block.ledger != genesis.id() {
            return Err(EvidenceError::WrongLedger);
        }
        let key = |seat: Seat| self.mandate(seat).map_or(genesis.main.0[seat.index()], |it| it.key);
        self.signatures.check_later(&CommitteeKeys(Seat::ALL.map(key)), &self.block, batch)?;
        for (seat, mandate) in &self.mandates {
            let succession = mandate.succession(NodeId::Main(*seat));
            batch.add(genesis.operator, &succession, mandate.signature);
        }
        Ok(())
    }

    fn mandate(&self, seat: Seat) -> Option<&Mandate> {
        self.mandates.iter().find(|(holder, _)| *holder == seat).map(|(_, mandate)| mandate)
    }
}

impl BorshSerialize for Certified {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.block, self.signatures.0.len() as u32).serialize(writer)?;
        self.signatures.0.iter().try_for_each(|&(seat, signature)| match self.mandate(seat) {
            None => (seat, signature).serialize(writer),
            Some(mandate) => (seat.get() as u8 | HAS_MANDATE, signature, mandate).serialize(writer),
        })
    }
}

impl BorshDeserialize for Certified {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (block, count) = <(MainBlock, u32)>::deserialize_reader(reader)?;
        if count as usize > SEATS {
            return Err(io::Error::other("more signatures than seats"));
        }
        let mut main = Self::new(block, Quorum(Vec::with_capacity(count as usize)));
        for _ in 0..count {
            let (tag, signature) = <(u8, Signature)>::deserialize_reader(reader)?;
            let seat = Seat::new((tag & !HAS_MANDATE).into()).map_err(io::Error::other)?;
            let has_mandate = tag & HAS_MANDATE != 0;
            // A seat has one mandate at most, so this would be written back otherwise.
            let is_repeated = main.signatures.0.iter().any(|&(earlier, _)| earlier == seat);
            if is_repeated && (has_mandate || main.mandate(seat).is_some()) {
                return Err(io::Error::other("a seat with a mandate is repeated"));
            }
            main.signatures.0.push((seat, signature));
            if has_mandate {
                main.mandates.push((seat, Mandate::deserialize_reader(reader)?));
            }
        }
        Ok(main)
    }
}
