//! The main shard's replicated state, as of any entry after the first certified main block.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_committee::Position;
use kedge_ledger::{EvidenceError, Format, Genesis, MainHeight};

use crate::{Chain, round::Round};

const VERSION: u8 = 1;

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
    #[error("it is malformed: {0}")]
    Malformed(#[from] io::Error),
    /// Another version of Kedge wrote it.
    #[error("it is of version {0}, and this build reads only version {VERSION}")]
    Version(u8),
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
    pub fn write(&self, mut writer: &mut dyn io::Write) -> io::Result<()> {
        let Chain { applied, rounds, kept } = &self.chain;
        (VERSION, applied, rounds, kept).serialize(&mut writer)
    }

    /// Reads one back, and checks that it follows from a certified main block. The kept anchors
    /// are checked by the shards that ask for them.
    pub fn read(
        genesis: &Genesis,
        mut reader: &mut dyn io::Read,
    ) -> Result<Chain, CheckpointError> {
        let version = u8::deserialize_reader(&mut reader)?;
        if version != VERSION {
            return Err(CheckpointError::Version(version));
        }
        let (applied, rounds, kept) = borsh::from_reader(&mut reader)?;
        let chain = Chain { applied, rounds, kept };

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
