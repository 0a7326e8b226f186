//! Times the steps from a block's seal to the credit of its receipts.
//!
//! It only watches what the node sends, receives and executes, so the protocol knows nothing of it. Each
//! step begins and ends on one node, so no two clocks are compared.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kedge_committee::Moment;
use kedge_ledger::{Height, Sequence, ShardId};
use kedge_service::Steps;
use kedge_wire::{Message, Preload, ToMain, ToShard, ToVerifier};

/// Only the newest blocks are timed. This is over a minute of them.
const MAX_BLOCKS: usize = 256;
/// Beyond so many bundles that wait to be credited, the oldest is not timed.
const MAX_BUNDLES: usize = 4096;
/// A bundle that has waited so long may never have been valid.
const LONGEST_CREDIT: Duration = Duration::from_secs(60);
/// The verdicts that a candidate needs.
const VERDICTS: u8 = 2;

#[derive(Default)]
pub(crate) struct StepTimer {
    pub(crate) times: Steps,
    blocks: BTreeMap<Height, Block>,
    anchored: Height,
    uncredited: VecDeque<Arrival>,
}

/// How far a block has come on this node, and since when.
struct Block {
    stage: Stage,
    since: Moment,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Sealed,
    /// With the verdicts so far.
    Proved(u8),
    Verified,
    Proposed,
    Final,
}

struct Arrival {
    source: ShardId,
    end: Sequence,
    receipts: u64,
    at: Moment,
}

impl StepTimer {
    /// The last block that it has seen sealed.
    pub(crate) fn sealed(&self) -> Height {
        self.blocks.last_key_value().map_or(Height(0), |(&height, _)| height)
    }

    pub(crate) fn note_heights(&mut self, sealed: Height, anchored: Height, now: Moment) {
        let oldest = self.sealed().0.max(sealed.0.saturating_sub(MAX_BLOCKS as u64));
        for height in oldest + 1..=sealed.0 {
            self.blocks.insert(Height(height), Block { stage: Stage::Sealed, since: now });
            if self.blocks.len() > MAX_BLOCKS {
                self.blocks.pop_first();
            }
        }
        if anchored > self.anchored {
            for (_, block) in self.blocks.range_mut(self.anchored.next()..=anchored) {
                if block.stage == Stage::Proposed {
                    self.times.anchoring.record(now.since(block.since), 1);
                }
                *block = Block { stage: Stage::Final, since: now };
            }
            self.anchored = anchored;
        }
    }

    /// `credited` gives how many receipts of a source have been credited.
    pub(crate) fn note_credits(&mut self, credited: impl Fn(ShardId) -> Sequence, now: Moment) {
        self.uncredited.retain(|it| {
            let is_credited = it.end <= credited(it.source);
            if is_credited {
                self.times.crediting.record(now.since(it.at), it.receipts);
            }
            !is_credited && now.since(it.at) < LONGEST_CREDIT
        });
    }

    pub(crate) fn note_sent(&mut self, message: &Message, now: Moment) {
        match message {
            Message::Verifier(ToVerifier { height, .. })
            | Message::Preload(Preload::Proof { height, .. }) => {
                self.advance(*height, now, |it| (it == Stage::Sealed).then_some(Stage::Proved(0)));
            }
            Message::Main(ToMain::Candidate(candidate)) => {
                self.advance(candidate.header.height(), now, |it| {
                    (it == Stage::Verified).then_some(Stage::Proposed)
                });
            }
            Message::Shard(ToShard::Receipts(receipts)) => {
                for bundle in &receipts.bundles {
                    let block = self.blocks.get(&bundle.height);
                    if let Some(block) = block.filter(|it| it.stage == Stage::Final) {
                        let count = bundle.claim.receipts.len() as u64;
                        self.times.sending.record(now.since(block.since), count);
                    }
                }
            }
            _ => {}
        }
    }

    pub(crate) fn note_received(&mut self, message: &Message, now: Moment) {
        match message {
            Message::Shard(ToShard::Verdict { height, .. }) => {
                self.advance(*height, now, |it| match it {
                    Stage::Proved(verdicts) if verdicts + 1 == VERDICTS => Some(Stage::Verified),
                    Stage::Proved(verdicts) => Some(Stage::Proved(verdicts + 1)),
                    _ => None,
                });
            }
            Message::Shard(ToShard::Receipts(receipts)) => {
                for bundle in &receipts.bundles {
                    // The bundle has not been checked yet, so its numbers can be anything.
                    let receipts = bundle.claim.receipts.len() as u64;
                    let end = Sequence(bundle.claim.first.0.saturating_add(receipts));
                    if self.uncredited.len() == MAX_BUNDLES {
                        self.uncredited.pop_front();
                    }
                    self.uncredited.push_back(Arrival {
                        source: bundle.source,
                        end,
                        receipts,
                        at: now,
                    });
                }
            }
            _ => {}
        }
    }

    /// Moves a block to the stage that `next` gives, and times the step that this ends.
    fn advance(&mut self, height: Height, now: Moment, next: impl Fn(Stage) -> Option<Stage>) {
        let Some(block) = self.blocks.get_mut(&height) else { return };
        let Some(stage) = next(block.stage) else { return };
        block.stage = stage;
        let step = match stage {
            Stage::Proved(0) => &mut self.times.proving,
            Stage::Verified => &mut self.times.verifying,
            Stage::Proposed => &mut self.times.storing,
            Stage::Sealed | Stage::Proved(_) | Stage::Final => return,
        };
        step.record(now.since(block.since), 1);
        block.since = now;
    }
}
