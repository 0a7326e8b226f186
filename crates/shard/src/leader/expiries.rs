//! Releasing the holds whose time has passed.
//!
//! The accounts alone say which those are, and each can be released only once. So any leader of any home
//! may try, as often as it likes. It goes by the median of its committee's clocks, as its pieces do.

use std::time::Duration;

use kedge_committee::{LogIndex, Moment};
use kedge_ledger::{Expiries, Input, Level, MAX_BATCH, Size, check_inputs};

use super::{Log, room::Room};
use crate::{Chain, context::Context, settings::millis};

/// The rest between two pieces of expiries. Each has up to [`MAX_BATCH`], so 80,000 go in a second.
const REST: Duration = millis(50);

/// Expiries that wait take no more than one in so many of a block's operations at a time.
const BLOCK_PARTS: u64 = 16;

#[derive(Default)]
pub(super) struct Expirer {
    last_entry: LogIndex,
    rests_until: Moment,
}

impl Expirer {
    /// Proposes the oldest holds that are due, once the last ones have been applied. What does not fit
    /// beside the `drafted` orders waits for the next block.
    pub(super) fn advance(
        &mut self,
        context: &Context,
        chain: &Chain,
        (room, drafted): (&mut Room, Size),
        log: &mut Log,
    ) {
        let is_waiting = context.now < self.rests_until || self.last_entry > chain.applied().index;
        if is_waiting || log.level < Level::VERSIONED || context.stopping {
            return;
        }
        self.rests_until = context.now + REST;

        let most =
            (context.genesis.limits.block_operations / BLOCK_PARTS).clamp(1, MAX_BATCH as u64);
        let due = Vec::from_iter(chain.index().due(log.wall, None).take(most as usize));
        if due.is_empty() {
            return;
        }
        let input = Input::Expiries(Expiries(due));
        let size = input.size();
        if room.admits_credits(context, drafted, size)
            && let Ok(index) =
                log.propose_piece(Vec::new(), check_inputs(&context.genesis, [input]))
        {
            room.add_credits(size);
            self.last_entry = index;
        }
    }
}
