//! Telling the verifiers how long a proof can be.
//!
//! A verifier has no state, so it holds a long proof only on the word of three members. No more than
//! two honest ones may ever prove a block, so the others vouch for it by its operations.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_ledger::{Height, Piece};
use kedge_wire::Gossip;

use super::{LONG_BYTES, OPERATION_BYTES, TRUSTED_BYTES};
use crate::{Chain, context::Context};

/// How long a block waits before it is vouched for, and again, since a verifier may have restarted.
const INTERVAL: Duration = Duration::from_secs(1);

/// The oldest block that is not anchored, and when to vouch for it.
#[derive(Default)]
pub(super) struct Lengths(Height, Moment);

impl Lengths {
    pub(super) fn advance(&mut self, context: &mut Context, chain: &Chain) {
        let height = chain.finality().height.next();
        let Some(provable) = chain.provable(height) else { return };
        let has_waited = self.0 == height;
        if has_waited && context.now < self.1 {
            return;
        }
        *self = Self(height, context.now + INTERVAL);
        if !has_waited {
            return;
        }
        let operations = provable.block.pieces.iter().map(Piece::operations).sum::<u64>() as usize;
        let most_bytes = TRUSTED_BYTES + operations * OPERATION_BYTES;
        let roster = context.roster.clone();
        if most_bytes > LONG_BYTES {
            let word = Gossip::ProofLength(u32::try_from(most_bytes).unwrap_or(u32::MAX));
            let verifiers = roster.nodes().filter(|node| node.verifier().is_some());
            verifiers.for_each(|node| context.send(node, word.clone()));
        }
    }
}
