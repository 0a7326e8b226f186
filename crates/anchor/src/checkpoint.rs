//! The main shard's replicated state, as of any entry after the first certified main block.

use std::{collections::VecDeque, io};

use kedge_committee::Position;
use kedge_ledger::{DecodeError, EvidenceError, Format, Genesis, MainHeight};

use crate::{Chain, round::Round, tips::Tip};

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

    /// Reads one back, and checks that it follows from a certified main block. The kept anchors,
    /// but for each shard's last, are checked by the shards that ask for them.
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
            && first.roster.tree().root() == first.block.registry
            && first.tips.0.iter().all(|tip| is_dated(genesis, &chain, tip))
            && pairs
                .all(|(before, after)| after.1.is_none() && follows(genesis, &before.0, &after.0));
        is_chain.then_some(chain).ok_or(CheckpointError::Broken)
    }
}

/// No main block says where a tip was anchored, and the archive's records rely on that.
fn is_dated(genesis: &Genesis, chain: &Chain, tip: &Tip) -> bool {
    let last = chain.kept.get(&tip.header.shard()).and_then(VecDeque::back);
    last.is_some_and(|anchor| {
        (anchor.header, anchor.main_height()) == (tip.header, tip.anchored_at)
            && anchor.check(genesis).is_ok()
    })
}

fn follows(genesis: &Genesis, before: &Round, after: &Round) -> bool {
    let (mut tips, height) = (before.tips.clone(), before.height().next());
    let mut extends = |&header| tips.extend(genesis.supply, header, height).is_ok();
    let made = match after.amendment.clone() {
        Some(signed) => before.amended(genesis, signed),
        None => (after.anchored.iter().all(&mut extends))
            .then(|| before.next(after.anchored.clone(), tips)),
    };
    made.as_ref() == Some(after)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kedge_ledger::testing::Setup;

    use super::*;

    #[test]
    fn a_checkpoint_that_is_wrong_about_where_a_tip_was_anchored_is_refused() {
        let ledger = Setup::new(2, [100, 0]).build();
        let mut chain = Chain::origin(&ledger.genesis);
        assert!(chain.certify(&ledger.genesis, ledger.certify(chain.newest().block)).is_ok());
        let read = |chain: &Chain| Checkpoint::read(&ledger.genesis, &mut &chain.encode()[..]);
        assert!(read(&chain).is_ok());

        Arc::make_mut(&mut chain.rounds[0].0).tips.0[1].anchored_at = MainHeight(1);
        assert!(matches!(read(&chain), Err(CheckpointError::Broken)));
    }
}
