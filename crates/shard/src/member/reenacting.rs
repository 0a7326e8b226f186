//! Making the blocks of a stopped member's log again, with no committee.

use kedge_committee::{self as committee, Position, Seating};
use kedge_ledger::{Checked, Format, HandOver, Limits, Residents, Size, Threads};

use super::Member;
use crate::{Action, Entry, SealedBlock, chain::Diverged};

/// The signatures of so many entries are checked in one batch.
const BATCH_ENTRIES: usize = 256;

impl Member {
    /// The most blocks that [`reenact`](Self::reenact) can make of `entries`. It takes no state.
    pub fn most_blocks_of(entries: &[committee::Entry], limits: &Limits) -> u64 {
        let (mut blocks, mut open) = (0_u64, None::<Size>);
        for entry in entries.iter().filter_map(|it| Entry::decode(&it.payload).ok()) {
            if let Entry::Piece(piece) = &entry {
                let grown = open.map(|it| [it, piece.size()].into_iter().sum::<Size>());
                let grown = grown.filter(|it| it.fits(limits.block()));
                blocks = blocks.saturating_add(grown.is_none().into());
                open = grown.or(Some(piece.size()));
            } else if let Entry::Seal | Entry::Suspend(_) = entry {
                open = None;
            }
        }
        blocks
    }

    /// Applies `entries`, which follow its chain and need not be committed, and gives `take` each block
    /// that they make. The open block comes last, sealed as it stands. Gives the accounts of the
    /// buckets that arrive meanwhile, which are in none of those blocks.
    pub fn reenact(
        mut self,
        entries: &[committee::Entry],
        threads: &dyn Threads,
        mut take: impl FnMut(SealedBlock),
    ) -> Vec<(HandOver, Residents)> {
        let mut arrived = Vec::new();
        for batch in entries.chunks(BATCH_ENTRIES) {
            let payloads = batch.iter().map(|it| (&it.payload[..], false));
            let checked = Entry::check_all(&self.context.genesis, payloads);
            for (logged, entry) in batch.iter().zip(checked) {
                let seating = Seating::in_payload(&logged.payload);
                self.chain.seating = seating.unwrap_or(self.chain.seating);
                if let Some(Entry::Piece(piece)) = &entry {
                    let shipments =
                        piece.inputs.iter().filter_map(|it| it.sound().ok()?.shipment());
                    let coming = shipments.flat_map(|it| &it.claim.hand_overs);
                    arrived
                        .extend(coming.filter_map(|it| Some((*it, self.chain.staged_whole(it)?))));
                }
                if self.apply_at_once((logged.position, entry), threads, &mut take).is_err() {
                    return arrived;
                }
            }
        }
        let seal = (self.chain.applied(), Some(Entry::Seal));
        if self.apply_at_once(seal, threads, &mut take).is_ok() {
            for block in self.chain.unanchored_blocks() {
                take(SealedBlock { block: block.clone(), anchor: None });
            }
        }
        arrived
    }

    fn apply_at_once(
        &mut self,
        (position, entry): (Position, Option<Entry<Checked>>),
        threads: &dyn Threads,
        take: &mut impl FnMut(SealedBlock),
    ) -> Result<(), Diverged> {
        let Self { context, chain, .. } = self;
        let applied = chain.apply(context, position, entry, None);
        while let Some(action) = context.actions.pop_front() {
            match action {
                Action::Seal(job) => chain.finish_seal(context, *job.run(threads)),
                Action::Archive(anchored) => {
                    let height = anchored.block.header.height();
                    chain.release(height);
                    chain.release_deltas(height);
                    take(anchored.into());
                }
                _ => {}
            }
        }
        applied
    }
}
