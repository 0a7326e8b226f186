//! The encoding of a [`Role`]. A hold that has never changed is written without its count of changes.

use std::{io, num::NonZeroU16};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AccountId, Amount, Rights, Role, ShortAmount, Timestamp};

#[derive(BorshSerialize, BorshDeserialize)]
enum Written {
    Plain,
    Officer(Rights),
    Hold(u32, AccountId, Timestamp),
    Borrower(Amount, Amount),
    ChangedHold(u32, AccountId, Timestamp, NonZeroU16),
    Capped(Amount),
    Debtor(Amount, ShortAmount, Amount),
}

impl BorshSerialize for Role {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let written = match *self {
            Self::Plain => Written::Plain,
            Self::Officer(rights) => Written::Officer(rights),
            Self::Hold { payer_slot, payee, expires, changes } => match NonZeroU16::new(changes) {
                None => Written::Hold(payer_slot, payee, expires),
                Some(changes) => Written::ChangedHold(payer_slot, payee, expires, changes),
            },
            Self::Borrower { lent, limit } => Written::Borrower(lent, limit),
            Self::Capped { max } => Written::Capped(max),
            Self::Debtor { lent, limit, max } => Written::Debtor(lent, limit, max),
        };
        written.serialize(writer)
    }
}

impl BorshDeserialize for Role {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match Written::deserialize_reader(reader)? {
            Written::Plain => Self::Plain,
            Written::Officer(rights) => Self::Officer(rights),
            Written::Hold(payer_slot, payee, expires) => {
                Self::Hold { payer_slot, payee, expires, changes: 0 }
            }
            Written::Borrower(lent, limit) => Self::Borrower { lent, limit },
            Written::Capped(max) => Self::Capped { max },
            Written::Debtor(lent, limit, max) => Self::Debtor { lent, limit, max },
            Written::ChangedHold(payer_slot, payee, expires, changes) => {
                Self::Hold { payer_slot, payee, expires, changes: changes.get() }
            }
        })
    }
}
