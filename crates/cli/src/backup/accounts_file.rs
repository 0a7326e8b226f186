//! A backup's file of one shard's accounts, written and read a bucket at a time.
//!
//! After the magic it has the shard's books, the number of accounts (u64), and each account with its
//! number, in tree order.

use std::{
    fs::{File, Permissions},
    io::{self, BufReader, BufWriter, Seek, SeekFrom},
    os::unix::fs::{FileExt, PermissionsExt},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Account, AccountId, Books, BucketId, BucketSink, BucketSummary, Residents, ShardId,
    encoded_length,
};
use tempfile::NamedTempFile;
use tokio::task::block_in_place;

use super::folder::{BUFFER_BYTES, Folder, MAGIC, Part};

/// Writes the accounts of one attempt at a scan. Several attempts can run at once, so each has a
/// draft of its own, which is deleted unless it is finished.
pub(super) struct AccountsWriter {
    file: io::Result<BufWriter<NamedTempFile>>,
    path: PathBuf,
    count: u64,
    count_offset: u64,
}

impl AccountsWriter {
    pub(super) fn create(folder: &Folder, shard: ShardId, books: &Books) -> Self {
        let create = || {
            let mut draft = tempfile::Builder::new();
            let file = draft.permissions(Permissions::from_mode(0o666)).tempfile_in(&folder.0)?;
            let mut file = BufWriter::with_capacity(BUFFER_BYTES, file);
            (MAGIC, books, 0u64).serialize(&mut file).map(|()| file)
        };
        let path = folder.path(Part::Accounts(shard));
        Self { file: create(), path, count: 0, count_offset: encoded_length(&(MAGIC, books)) }
    }

    /// Makes the file whole and durable under its name, or gives the first error that writing it met.
    pub(super) fn finish(self) -> io::Result<()> {
        let file = self.file?.into_inner()?;
        file.as_file().write_all_at(&self.count.to_le_bytes(), self.count_offset)?;
        block_in_place(|| file.persist(self.path)?.sync_all())
    }
}

impl BucketSink for AccountsWriter {
    fn take(&mut self, bucket: BucketId, accounts: &Residents, _: BucketSummary) {
        self.count += u64::from(accounts.count());
        if let Ok(file) = &mut self.file
            && let Err(error) = accounts.of(bucket).try_for_each(|entry| entry.serialize(file))
        {
            self.file = Err(error);
        }
    }
}

/// Where a bucket lies in a backup, and what it hashed to when it was audited.
#[derive(Clone, Copy)]
pub(super) struct Stored {
    shard: ShardId,
    offset: u64,
    count: u32,
    summary: BucketSummary,
}

impl Stored {
    /// Reads the bucket again. It fails unless the accounts are still those that were audited.
    pub(super) fn read(&self, folder: &Folder) -> Result<Residents> {
        let path = folder.path(Part::Accounts(self.shard));
        let read = || {
            let mut file = BufReader::with_capacity(BUFFER_BYTES, File::open(&path)?);
            file.seek(SeekFrom::Start(self.offset))?;
            let mut accounts = Residents::default();
            for _ in 0..self.count {
                let (id, account) = <(AccountId, Account)>::deserialize_reader(&mut file)?;
                accounts.set(id.slot(), Some(account));
            }
            ensure!(accounts.make(self.summary), "it has changed since it was audited");
            Ok(accounts)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }
}

/// Notes where each bucket of a scan lies in the file that is being read.
pub(super) struct Locator {
    shard: ShardId,
    offset: u64,
    pub(super) buckets: Vec<(BucketId, Stored)>,
}

impl Locator {
    pub(super) fn new(shard: ShardId, books: &Books) -> Self {
        Self { shard, offset: encoded_length(&(MAGIC, books, 0u64)), buckets: Vec::new() }
    }
}

impl BucketSink for Locator {
    fn take(&mut self, bucket: BucketId, accounts: &Residents, summary: BucketSummary) {
        let Self { shard, offset, .. } = *self;
        self.buckets.push((bucket, Stored { shard, offset, count: accounts.count(), summary }));
        self.offset += accounts.of(bucket).map(|entry| encoded_length(&entry)).sum::<u64>();
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use kedge_ledger::{
        Scan,
        testing::{Setup, shard},
    };

    use super::*;

    #[test]
    fn a_file_is_a_whole_snapshot_whose_buckets_read_back_only_as_they_were_audited() {
        let state = Setup::new(2, (1..=20_000).collect::<Vec<_>>()).build().origin(shard(1));
        let (place, snapshot) =
            (tempfile::tempdir().unwrap(), borsh::to_vec(state.sealed()).unwrap());
        let folder = Folder(place.path().into());
        let sinks = |books: &Books| {
            (AccountsWriter::create(&folder, shard(1), books), Locator::new(shard(1), books))
        };
        let (_, (writer, Locator { buckets, .. })) = Scan::read(&mut &snapshot[..], sinks).unwrap();
        writer.finish().unwrap();

        let path = folder.path(Part::Accounts(shard(1)));
        let mut bytes = fs::read(&path).unwrap();
        assert_eq!(bytes, [&MAGIC, &snapshot[..]].concat());
        assert_eq!(buckets.len(), 2048);
        for (id, stored) in &buckets {
            assert_eq!(stored.read(&folder).unwrap(), state.sealed().residents(*id));
        }

        let (_, altered) = buckets[7];
        bytes[altered.offset as usize + 10] ^= 1;
        fs::write(&path, bytes).unwrap();
        assert!(format!("{:#}", altered.read(&folder).unwrap_err()).contains("has changed"));
    }

    /// A slow download is hedged, so two attempts at one shard can run at once.
    #[test]
    fn an_attempt_that_is_given_up_leaves_no_trace_in_the_backup() {
        let state = Setup::new(2, (1..=20_000).collect::<Vec<_>>()).build().origin(shard(1));
        let (place, snapshot) =
            (tempfile::tempdir().unwrap(), borsh::to_vec(state.sealed()).unwrap());
        let folder = Folder(place.path().into());
        let create = |books: &Books| AccountsWriter::create(&folder, shard(1), books);

        let (scanned, winner) = Scan::read(&mut &snapshot[..], create).unwrap();
        let (early, late) = (create(scanned.books()), create(scanned.books()));
        drop(early);
        winner.finish().unwrap();
        drop(late);

        let written = fs::read(folder.path(Part::Accounts(shard(1)))).unwrap();
        assert!(written == [&MAGIC, &snapshot[..]].concat(), "the file is not what was scanned");
        assert_eq!(fs::read_dir(&place).unwrap().count(), 1);
    }
}
