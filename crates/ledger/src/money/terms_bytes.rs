//! The encoding of [`Terms`]: its fields in order, but that [`Terms::remote_debits`] is a bit in the byte
//! of [`Terms::is_frozen`]. So it costs the accounts without it nothing. [`Rights::credit`] shares the byte of
//! [`Rights::recover`] in the same way.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Rights, Terms};

const IS_FROZEN: u8 = 1;
const REMOTE_DEBITS: u8 = 2;

const RECOVER: u8 = 1;
const CREDIT: u8 = 2;

impl BorshSerialize for Terms {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { currency, is_frozen, is_closed, remote_debits, role, name } = *self;
        let flags = u8::from(is_frozen) | if remote_debits { REMOTE_DEBITS } else { 0 };
        (currency, flags, is_closed, role, name).serialize(writer)
    }
}

impl BorshDeserialize for Terms {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (currency, flags, is_closed, role, name) =
            <(_, u8, _, _, _)>::deserialize_reader(reader)?;
        if flags & !(IS_FROZEN | REMOTE_DEBITS) != 0 {
            return Err(io::Error::other("an account has a flag of no known kind"));
        }
        let (is_frozen, remote_debits) = (flags & IS_FROZEN != 0, flags & REMOTE_DEBITS != 0);
        Ok(Self { currency, is_frozen, is_closed, remote_debits, role, name })
    }
}

impl BorshSerialize for Rights {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { open, freeze, recover, credit } = *self;
        (open, freeze, u8::from(recover) | if credit { CREDIT } else { 0 }).serialize(writer)
    }
}

impl BorshDeserialize for Rights {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (open, freeze, flags) = <(_, _, u8)>::deserialize_reader(reader)?;
        if flags & !(RECOVER | CREDIT) != 0 {
            return Err(io::Error::other("a lane has a right of no known kind"));
        }
        Ok(Self { open, freeze, recover: flags & RECOVER != 0, credit: flags & CREDIT != 0 })
    }
}
