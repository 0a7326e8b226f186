//! Making the blocks of a stopped member's log again, with no committee.

use kedge_committee::{self as committee, Position, Seating};
use kedge_ledger::{Checked, HandOver, Residents, Threads};

use super::Member;
use crate::{Action, Entry, SealedBlock, chain::Diverged};

/// The signatures of so many entries are checked in one batch.
const BATCH_ENTRIES: usize = 256;

impl Member {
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
