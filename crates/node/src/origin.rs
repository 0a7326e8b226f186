//! The file of accounts that a shard starts from. It holds public keys only.
//!
//! It needs no checksum, because the state that it gives is checked against the genesis.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Write},
    os::unix::fs::FileExt,
    path::Path,
};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{Account, AccountId, AccountTable};

const MAGIC: [u8; 16] = *b"kedge/accounts/2";
const BUFFER_BYTES: usize = 1 << 20;

/// An account at genesis: its nonce is 0, unless the ledger was restored from a backup.
pub type Holding = (AccountId, Account);

/// Writes a file of accounts.
pub struct OriginWriter(BufWriter<File>);

impl OriginWriter {
    /// Starts a new file.
    pub fn create(path: &Path) -> io::Result<Self> {
        let mut file = BufWriter::with_capacity(BUFFER_BYTES, File::create(path)?);
        file.write_all(&MAGIC)?;
        Ok(Self(file))
    }

    /// Adds an account.
    pub fn push(&mut self, holding: Holding) -> io::Result<()> {
        holding.serialize(&mut self.0)
    }

    /// Makes the file durable.
    pub fn finish(self) -> io::Result<()> {
        self.0.into_inner()?.sync_all()
    }
}

/// Fills `buffer` with a file's encoded accounts from `offset` on, and gives the length of them all.
pub(crate) fn read_holdings(path: &Path, offset: u64, buffer: &mut [u8]) -> io::Result<u64> {
    let mut file = File::open(path)?;
    check_magic(&mut file)?;
    let size_bytes = file.metadata()?.len().saturating_sub(MAGIC.len() as u64);
    let offset = offset.min(size_bytes);
    let length = buffer.len().min((size_bytes - offset) as usize);
    file.read_exact_at(&mut buffer[..length], offset + MAGIC.len() as u64).map(|()| size_bytes)
}

/// The accounts in a file.
pub fn read_origin(path: &Path) -> io::Result<AccountTable> {
    let mut file = BufReader::with_capacity(BUFFER_BYTES, File::open(path)?);
    check_magic(&mut file)?;
    let mut accounts = AccountTable::default();
    while !file.fill_buf()?.is_empty() {
        let (id, account) = Holding::deserialize_reader(&mut file)?;
        accounts.add(id, account).map_err(io::Error::other)?;
    }
    Ok(accounts)
}

fn check_magic(file: &mut impl io::Read) -> io::Result<()> {
    if <[u8; 16]>::deserialize_reader(file)? != MAGIC {
        return Err(io::Error::other("it is not a file of accounts, or not of this version"));
    }
    Ok(())
}
