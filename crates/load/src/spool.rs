//! Sorting more rows than fit in memory: runs go to a temporary file, and are then merged.
//!
//! A ledger's accounts come a bucket at a time, and neighbouring numbers are in different buckets. So
//! each bucket is a run, and no more than 64 MB of them are in memory.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    fs::File,
    io::{self, BufReader, Read},
    ops::Range,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{Account, AccountId, BucketId, BucketSink, BucketSummary, Residents};

const BUFFER_BYTES: usize = 16 << 10;

/// A file of runs, which several threads can fill at once.
#[derive(Clone, Debug)]
pub struct Spool(Arc<(File, AtomicU64)>);

/// Some rows that lie together in a [`Spool`].
#[derive(Clone, Debug)]
pub struct SpooledRun {
    spool: Spool,
    bytes: Range<u64>,
    count: u32,
}

/// The buckets that one scan has put in a [`Spool`].
#[derive(Debug)]
pub struct Spooled<T> {
    spool: Spool,
    pick: fn(Account) -> Option<T>,
    buckets: io::Result<Vec<SpooledRun>>,
    total: u128,
}

impl Spool {
    /// Uses `file`, which must be empty.
    pub fn new(file: File) -> Self {
        Self(Arc::new((file, AtomicU64::new(0))))
    }

    /// A sink for one scan. It keeps what `pick` gives of each account.
    pub fn sink<T>(&self, pick: fn(Account) -> Option<T>) -> Spooled<T> {
        Spooled { spool: self.clone(), pick, buckets: Ok(Vec::new()), total: 0 }
    }

    /// Every account of `parts`, in order of number.
    pub fn merge<T: BorshDeserialize>(
        parts: Vec<Spooled<T>>,
    ) -> io::Result<impl Iterator<Item = io::Result<(AccountId, T)>>> {
        let runs: Vec<_> = parts.into_iter().map(|part| part.buckets).collect::<Result<_, _>>()?;
        Self::merge_runs(runs.concat())
    }

    /// The rows of `runs`, each of which has keys and values in order of key, in that order.
    pub fn merge_runs<K: BorshDeserialize + Ord + Copy, T: BorshDeserialize>(
        runs: Vec<SpooledRun>,
    ) -> io::Result<impl Iterator<Item = io::Result<(K, T)>>> {
        let (mut cursors, mut next) = (Vec::new(), BinaryHeap::new());
        for run in runs.into_iter().filter(|run| run.count > 0) {
            let mut rows = run.reader();
            next.push(Reverse((K::deserialize_reader(&mut rows)?, cursors.len())));
            cursors.push((rows, run.count));
        }
        let mut step = move || {
            let Some(mut first) = next.peek_mut() else { return Ok(None) };
            let Reverse((key, index)) = *first;
            let (rows, left) = &mut cursors[index];
            let row = T::deserialize_reader(rows)?;
            *left -= 1;
            if *left == 0 {
                PeekMut::pop(first);
            } else {
                *first = Reverse((K::deserialize_reader(rows)?, index));
            }
            Ok(Some((key, row)))
        };
        Ok(std::iter::from_fn(move || step().transpose()))
    }

    /// Writes `rows` as one run.
    pub fn append(&self, rows: impl Iterator<Item: BorshSerialize>) -> io::Result<SpooledRun> {
        let ((file, end), mut bytes, mut count) = (&*self.0, Vec::new(), 0);
        rows.inspect(|_| count += 1).try_for_each(|row| row.serialize(&mut bytes))?;
        let start = end.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        file.write_all_at(&bytes, start)?;
        Ok(SpooledRun { spool: self.clone(), bytes: start..start + bytes.len() as u64, count })
    }
}

impl SpooledRun {
    /// Its rows, in the order that they were written.
    pub fn read<T: BorshDeserialize>(&self) -> impl Iterator<Item = io::Result<T>> + use<T> {
        let mut rows = self.reader();
        (0..self.count).map(move |_| T::deserialize_reader(&mut rows))
    }

    fn reader(&self) -> BufReader<Extent> {
        BufReader::with_capacity(BUFFER_BYTES, Extent(self.spool.clone(), self.bytes.clone()))
    }
}

impl<T> Spooled<T> {
    /// The sum of its buckets' totals.
    pub fn total(&self) -> u128 {
        self.total
    }
}

impl<T: BorshSerialize + 'static> BucketSink for Spooled<T> {
    fn take(&mut self, bucket: BucketId, accounts: &Residents, summary: BucketSummary) {
        self.total += u128::from(summary.total);
        let Ok(buckets) = &mut self.buckets else { return };
        let picked = accounts.of(bucket).filter_map(|(id, it)| Some((id, (self.pick)(it)?)));
        match self.spool.append(picked) {
            Ok(run) => buckets.push(run),
            Err(error) => self.buckets = Err(error),
        }
    }
}

/// The part of one run's bytes that has not been read.
struct Extent(Spool, Range<u64>);

impl Read for Extent {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self(Spool(shared), range) = self;
        let wanted = (range.end - range.start).min(buffer.len() as u64) as usize;
        let count = shared.0.read_at(&mut buffer[..wanted], range.start)?;
        range.start += count as u64;
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use kedge_ledger::{Amount, BucketMap, PublicKey, Scan, ShardId, Standing, State};

    use super::*;

    /// Dense numbers and far ones, on three shards.
    fn spooled(spool: &Spool) -> (BTreeMap<AccountId, Account>, Vec<Spooled<Standing>>) {
        let numbers = (0..20_000).chain((0..2000).map(|nth| nth * 4096 * 100_003));
        let entry =
            |it| (AccountId::new(it).unwrap(), Account::new(PublicKey([1; 32]), Amount(it)));
        let (accounts, map) = (BTreeMap::from_iter(numbers.map(entry)), BucketMap::dealt(3));
        let scan = |shard| {
            let own = accounts.clone().into_iter().filter(|it| map.shard_of(it.0) == shard);
            let state = State::origin(shard, map.clone(), own).unwrap();
            let bytes = borsh::to_vec(state.sealed()).unwrap();
            let (scanned, part) =
                Scan::read(&mut &bytes[..], |_| spool.sink(|it| Some(it.standing()))).unwrap();
            assert!(scanned.has_root(state.summary().root()));
            part
        };
        let parts = ShardId::first(3).map(scan).collect();
        (accounts, parts)
    }

    #[test]
    fn accounts_come_out_in_order_without_those_of_a_scan_that_was_given_up() {
        let spool = Spool::new(tempfile::tempfile().unwrap());
        let [_, (accounts, parts)] = [(); 2].map(|()| spooled(&spool));
        let merged = Spool::merge(parts).unwrap().map(Result::unwrap);
        assert!(merged.eq(accounts.into_iter().map(|(id, it)| (id, it.standing()))));
    }

    #[test]
    fn a_file_that_cannot_be_written_gives_an_error_and_no_accounts() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (_, parts) = spooled(&Spool::new(File::open(file.path()).unwrap()));
        assert!(Spool::merge(parts).is_err());
    }
}
