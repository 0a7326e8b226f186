//! The bytes of a layer: a run of *sections*, each of which changes the accounts read so far.
//!
//! A section is a [`Kind`] (u8), a length (u32) and that many bytes, which begin with a bucket (u16).
//! Other numbers are varints, and a slot is written as its distance from the one before.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Account, AccountTable, Amount, BUCKETS, BucketId, Nonce, Residents, Standing, Threads,
};
use unsigned_varint::{decode, encode};

const HEADER_BYTES: usize = 5;
/// A section ends once it is this long, so that a reader need hold little.
const SECTION_BYTES: usize = 256 << 10;
/// About what a plain account takes.
const ROW_BYTES: usize = 50;

/// No version of a checkpoint's head is one of these.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
enum Kind {
    /// Forgets the accounts of a number of buckets, going round from the last to the first.
    Clear = 0x80,
    /// Adds or replaces accounts.
    Accounts = 0x81,
    /// Sets balances and nonces. An account that is absent is skipped: the layer that had it has
    /// gone, because a later one holds its whole bucket.
    Balances = 0x82,
}

/// The first byte of a stream whose layers lie over the shard's starting accounts.
pub(super) const OVER_ORIGIN: u8 = 0xFF;

pub(super) struct SectionWriter<'a> {
    out: &'a mut dyn io::Write,
    body: Vec<u8>,
}

impl<'a> SectionWriter<'a> {
    pub(super) fn new(out: &'a mut dyn io::Write) -> Self {
        Self { out, body: Vec::new() }
    }

    /// Writes whole buckets, which must follow each other.
    pub(super) fn buckets(&mut self, buckets: &[(BucketId, Residents)]) -> io::Result<()> {
        let Some((first, _)) = buckets.first() else { return Ok(()) };
        push_number(&mut self.body, buckets.len() as u64);
        self.end(Kind::Clear, *first)?;
        buckets.iter().try_for_each(|(id, accounts)| self.accounts(*id, accounts.from(0)))
    }

    pub(super) fn accounts(
        &mut self,
        bucket: BucketId,
        rows: impl Iterator<Item = (u32, Account)>,
    ) -> io::Result<()> {
        self.rows(Kind::Accounts, bucket, rows, |body, account| account.serialize(body))
    }

    pub(super) fn balances(
        &mut self,
        bucket: BucketId,
        rows: impl Iterator<Item = (u32, Standing)>,
    ) -> io::Result<()> {
        self.rows(Kind::Balances, bucket, rows, |body, Standing { balance, nonce }| {
            push_number(body, balance.0);
            push_number(body, nonce.0);
            Ok(())
        })
    }

    /// The slots must ascend.
    fn rows<T>(
        &mut self,
        kind: Kind,
        bucket: BucketId,
        rows: impl Iterator<Item = (u32, T)>,
        push: impl Fn(&mut Vec<u8>, T) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut previous = 0;
        for (slot, row) in rows {
            if self.body.len() >= SECTION_BYTES {
                self.end(kind, bucket)?;
                previous = 0;
            }
            push_number(&mut self.body, slot.abs_diff(previous).into());
            push(&mut self.body, row)?;
            previous = slot;
        }
        if self.body.is_empty() { Ok(()) } else { self.end(kind, bucket) }
    }

    fn end(&mut self, kind: Kind, bucket: BucketId) -> io::Result<()> {
        let length = (size_of::<BucketId>() + self.body.len()) as u32;
        (kind, length, bucket).serialize(&mut self.out)?;
        self.out.write_all(&self.body)?;
        self.body.clear();
        Ok(())
    }
}

/// Applies the whole sections that `bytes` begins with, and gives what follows them.
pub(super) fn apply_all<'a>(
    table: &mut AccountTable,
    mut bytes: &'a [u8],
    skipped: &BTreeSet<BucketId>,
    threads: &dyn Threads,
) -> io::Result<&'a [u8]> {
    let accounts = bytes.len() / ROW_BYTES;
    // Only the sections of one bucket must be applied in order, so threads can share the buckets.
    let mut pending = BTreeMap::<BucketId, Vec<Section>>::new();
    while let Some((header, rest)) = bytes.split_first_chunk::<HEADER_BYTES>()
        && let Ok((kind, length)) = borsh::from_slice::<(Kind, u32)>(header)
        && let Some((mut body, later)) = rest.split_at_checked(length as usize)
    {
        let bucket = BucketId::deserialize(&mut body)?;
        match kind {
            Kind::Clear => {
                let count = take_number(&mut body)?.min(BUCKETS as u64) as usize;
                for id in buckets_from(bucket.get()).take(count) {
                    pending.remove(&id);
                    *table.bucket_mut(id) = Residents::default();
                }
            }
            _ if skipped.contains(&bucket) => {}
            Kind::Accounts => pending.entry(bucket).or_default().push(Section::Accounts(body)),
            Kind::Balances => pending.entry(bucket).or_default().push(Section::Balances(body)),
        }
        bytes = later;
    }

    let work = pending.into_iter().map(|(id, all)| (id, mem::take(table.bucket_mut(id)), all));
    let apply = |(id, mut residents, sections): (BucketId, Residents, Vec<Section>)| {
        sections.iter().try_for_each(|it| it.apply(&mut residents)).map(|()| (id, residents))
    };
    for applied in threads.map(accounts, work.collect(), &apply) {
        let (id, residents) = applied?;
        *table.bucket_mut(id) = residents;
    }
    Ok(bytes)
}

/// The rows of a section that changes one bucket.
enum Section<'a> {
    Accounts(&'a [u8]),
    Balances(&'a [u8]),
}

impl Section<'_> {
    fn apply(&self, accounts: &mut Residents) -> io::Result<()> {
        match self {
            Self::Accounts(body) => each_row(body, |slot, row| {
                accounts.set(slot, Some(Account::deserialize(row)?));
                Ok(())
            }),
            Self::Balances(body) => each_row(body, |slot, row| {
                let (balance, nonce) = (Amount(take_number(row)?), Nonce(take_number(row)?));
                accounts.set_standing(slot, Standing { balance, nonce });
                Ok(())
            }),
        }
    }
}

/// Every bucket once, beginning `steps` after the first, and going round.
pub(super) fn buckets_from(steps: u64) -> impl Iterator<Item = BucketId> {
    const ROUND: u64 = BUCKETS as u64;
    (0..ROUND).filter_map(move |step| BucketId::new(steps.wrapping_add(step) % ROUND).ok())
}

fn each_row(
    mut body: &[u8],
    mut take: impl FnMut(u32, &mut &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut slot = 0u64;
    while !body.is_empty() {
        slot = slot.saturating_add(take_number(&mut body)?);
        if slot >= BucketId::SLOTS.into() {
            return Err(io::Error::other("a slot is out of range"));
        }
        take(slot as u32, &mut body)?;
    }
    Ok(())
}

fn push_number(body: &mut Vec<u8>, number: u64) {
    body.extend_from_slice(encode::u64(number, &mut encode::u64_buffer()));
}

fn take_number(bytes: &mut &[u8]) -> io::Result<u64> {
    let (number, rest) = decode::u64(bytes).map_err(io::Error::other)?;
    *bytes = rest;
    Ok(number)
}
