//! The encodings of the answers that hold a key's row. A row with a full digest has a tag of its own.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{Digest, KeyUse, at_most};

use crate::{Fate, KeyStatus, keys::MAX_OWN_RECORDS};

#[derive(BorshSerialize, BorshDeserialize)]
enum StatusTag {
    Used,
    Unused,
    Elsewhere,
    NotYet,
    UsedWithFullDigest,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum FateTag {
    Used,
    Unused,
    UsedWithFullDigest,
}

impl BorshSerialize for KeyStatus {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Used(row) => {
                let is_full = row.digest.is_full();
                let tag = if is_full { StatusTag::UsedWithFullDigest } else { StatusTag::Used };
                tag.serialize(writer)?;
                write_row(row, writer)
            }
            Self::Unused { epoch, earlier } => {
                (StatusTag::Unused, epoch, earlier).serialize(writer)
            }
            Self::Elsewhere(home) => (StatusTag::Elsewhere, home).serialize(writer),
            Self::NotYet => StatusTag::NotYet.serialize(writer),
        }
    }
}

impl BorshDeserialize for KeyStatus {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match read(reader)? {
            StatusTag::Used => Self::Used(read_row(false, reader)?),
            StatusTag::UsedWithFullDigest => Self::Used(read_row(true, reader)?),
            StatusTag::Unused => Self::Unused { epoch: read(reader)?, earlier: read(reader)? },
            StatusTag::Elsewhere => Self::Elsewhere(read(reader)?),
            StatusTag::NotYet => Self::NotYet,
        })
    }
}

impl BorshSerialize for Fate {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Used { row, later, effects } => {
                let is_full = row.digest.is_full();
                let tag = if is_full { FateTag::UsedWithFullDigest } else { FateTag::Used };
                tag.serialize(writer)?;
                write_row(row, writer)?;
                (later, effects).serialize(writer)
            }
            Self::Unused(why) => (FateTag::Unused, why).serialize(writer),
        }
    }
}

impl BorshDeserialize for Fate {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let row = match read(reader)? {
            FateTag::Used => read_row(false, reader)?,
            FateTag::UsedWithFullDigest => read_row(true, reader)?,
            FateTag::Unused => return Ok(Self::Unused(read(reader)?)),
        };
        Ok(Self::Used {
            row,
            later: at_most::<MAX_OWN_RECORDS, _>(reader)?,
            effects: read(reader)?,
        })
    }
}

fn write_row(row: &KeyUse, writer: &mut impl Write) -> io::Result<()> {
    let KeyUse { digest, outcome, place, first } = row;
    digest.write_untagged(writer)?;
    (outcome, place, first).serialize(writer)
}

fn read_row(is_full: bool, reader: &mut impl Read) -> io::Result<KeyUse> {
    let digest = Digest::read_untagged(is_full, reader)?;
    Ok(KeyUse { digest, outcome: read(reader)?, place: read(reader)?, first: read(reader)? })
}

fn read<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}
