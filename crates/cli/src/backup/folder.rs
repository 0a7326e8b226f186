//! A backup's files. All but the last three hold only what is under anchored roots.
//!
//! ```text
//! cut.bin            every shard's header in one certified main block
//! roster.bin         a roster from after that block, for its currencies; the first release wrote none
//! accounts-N.bin     shard N's books and accounts after that block
//! receipts-N.bin     the bundles that it had sent and that had not arrived, with their evidence
//! moving-N.bin       the accounts of the buckets that those bundles hand over
//! keys-N.bin         the idempotency keys of shard N's window
//! notes.bin          what else is known, with the checksums of the keys
//! found-keys/        the keys that the backup lacked, and that a restore has found
//! ```

use std::{
    fs::File,
    io::{self, BufRead, BufReader, BufWriter},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use kedge_ledger::ShardId;
use tokio::task::block_in_place;

/// It goes up whenever the encoding of anything in a backup changes.
pub(super) const MAGIC: [u8; 14] = *b"kedge/backup/2";
/// Backups with this one have the same encodings, but no keys or notes, and perhaps no roster.
const FIRST_MAGIC: [u8; 14] = *b"kedge/backup/1";
pub(super) const BUFFER_BYTES: usize = 1 << 16;

#[derive(Clone, Copy, Display)]
pub(super) enum Part {
    #[display("cut.bin")]
    Cut,
    #[display("roster.bin")]
    Roster,
    #[display("accounts-{_0}.bin")]
    Accounts(ShardId),
    #[display("receipts-{_0}.bin")]
    Receipts(ShardId),
    #[display("moving-{_0}.bin")]
    Moving(ShardId),
    #[display("keys-{_0}.bin")]
    Keys(ShardId),
    #[display("notes.bin")]
    Notes,
}

#[derive(Clone)]
pub(super) struct Folder(pub(super) PathBuf);

impl Folder {
    pub(super) fn path(&self, part: Part) -> PathBuf {
        self.0.join(part.to_string())
    }

    pub(super) fn is_of_first_format(&self) -> Result<bool> {
        let path = self.path(Part::Cut);
        let magic = File::open(&path).and_then(|mut it| <[u8; 14]>::deserialize_reader(&mut it));
        Ok(magic.with_context(|| format!("cannot read {}", path.display()))? == FIRST_MAGIC)
    }

    pub(super) fn write(&self, part: Part, value: &impl BorshSerialize) -> Result<()> {
        let path = self.path(part);
        let write = || -> io::Result<()> {
            let mut file = BufWriter::new(File::create(&path)?);
            (MAGIC, value).serialize(&mut file)?;
            file.into_inner()?.sync_all()
        };
        block_in_place(write).with_context(|| format!("cannot write {}", path.display()))
    }

    pub(super) fn read<T: BorshDeserialize>(&self, part: Part) -> Result<T> {
        self.read_with(part, T::deserialize_reader)
    }

    pub(super) fn read_with<T>(
        &self,
        part: Part,
        parse: impl FnOnce(&mut BufReader<File>) -> io::Result<T>,
    ) -> Result<T> {
        let path = self.path(part);
        let read = || {
            let mut file = BufReader::with_capacity(BUFFER_BYTES, File::open(&path)?);
            ensure!(
                [MAGIC, FIRST_MAGIC].contains(&BorshDeserialize::deserialize_reader(&mut file)?),
                "it is no backup of this version; use the build that wrote it"
            );
            let value = parse(&mut file)?;
            ensure!(file.fill_buf()?.is_empty(), "it runs on past its end");
            Ok(value)
        };
        block_in_place(read).with_context(|| format!("cannot read {}", path.display()))
    }
}
