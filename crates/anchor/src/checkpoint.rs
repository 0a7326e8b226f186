//! The main shard's replicated state, as of any entry after the first certified main block.

use std::io;

use kedge_committee::Position;
use kedge_ledger::{DecodeError, EvidenceError, Format, Genesis, MainHeight};

use crate::{Chain, round::Round};

/// A checkpoint that is ready to be written, on any thread.
#[derive(Debug)]
pub struct Checkpoint {
    chain: Chain,
    certified: MainHeight,
}

/// Why some bytes are not a checkpoint of this ledger's main shard.
#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    /// It cannot be read.
    #[error(transparent)]
    Unreadable(#[from] io::Error),
    /// It is malformed, or of another version.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// Its first main block is not signed by three members.
    #[error("it is not certified: {0}")]
    Uncertified(#[from] EvidenceError),
    /// Its main blocks do not follow from that one, or from their own headers.
    #[error("its main blocks do not form a chain")]
    Broken,
}

impl Checkpoint {
    pub(crate) fn of(chain: &Chain) -> Option<Self> {
        let (mut chain, certified) = (chain.clone(), chain.certified()?);
        chain.release(certified);
        Some(Self { chain, certified })
    }

    /// The last entry that it includes.
    pub fn position(&self) -> Position {
        self.chain.applied
    }

    /// The archive must hold the main blocks up to here before the log is cut.
    pub fn height(&self) -> MainHeight {
        self.certified
    }

    /// Writes it out.
    pub fn write(&self, writer: &mut dyn io::Write) -> io::Result<()> {
        writer.write_all(&self.chain.encode())
    }

    /// Reads one back, and checks that it follows from a certified main block. The kept anchors
    /// are checked by the shards that ask for them.
    pub fn read(genesis: &Genesis, reader: &mut dyn io::Read) -> Result<Chain, CheckpointError> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        let chain = Chain::decode(&bytes)?;

        let Some((first, Some(signatures))) = chain.rounds.front() else {
            return Err(CheckpointError::Broken);
        };
        first.certified(signatures).check(genesis)?;
        let mut pairs = chain.rounds.iter().zip(chain.rounds.iter().skip(1));
        let is_chain = first.listing().root() == first.block.headers
            && pairs
                .all(|(before, after)| after.1.is_none() && follows(genesis, &before.0, &after.0));
        is_chain.then_some(chain).ok_or(CheckpointError::Broken)
    }
}

fn follows(genesis: &Genesis, before: &Round, after: &Round) -> bool {
    let (mut tips, height) = (before.tips.clone(), before.height().next());
    after.anchored.iter().all(|&header| tips.extend(genesis.supply, header, height).is_ok())
        && tips == after.tips
        && before.next(after.anchored.clone(), tips).block.hash() == after.block.hash()
}
