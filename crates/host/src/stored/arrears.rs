//! Depositing the last blocks from before level 4, if the store lacks them.
//!
//! `kedge upgrade` waits for the store before it switches, but an outage can begin within the switch.
//! A block that became final meanwhile would be a gap that makes every later deposit useless. Each
//! member sees to this by itself, since any of them may have let a candidate go.

use std::{ops::Range, sync::Arc, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::Block;
use kedge_shard::Chain;
use kedge_wire::ANCHORS_KEPT;

use super::{
    depositor::{Depositor, MAX_UNDER_WAY},
    keeper::DepositOutcome,
};
use crate::{
    Lane,
    effect::Outlet,
    history::History,
    kind::{Kind, Record},
};

pub(super) struct Arrears {
    pub(super) depositor: Depositor,
    /// How long the store may take over the blocks.
    wait: Duration,
    /// The blocks that are neither stored nor on their way, and when they are due.
    owed: Option<(Range<u64>, Moment)>,
    is_reading: bool,
}

impl Arrears {
    pub(super) fn new(kind: Kind, wait: Duration) -> Self {
        Self { depositor: Depositor::new(kind, wait), wait, owed: None, is_reading: false }
    }

    pub(super) fn is_settled(&self) -> bool {
        let is_all_sent = self.owed.as_ref().is_some_and(|(heights, _)| heights.is_empty());
        is_all_sent && !self.is_reading && self.depositor.count() == 0
    }

    /// The store has the blocks up to `stored`, and the archive those up to `top`.
    pub(super) fn advance(
        &mut self,
        outlet: &mut Outlet,
        (history, chain): (&Arc<History>, &Chain),
        (stored, top): (u64, u64),
    ) {
        let now = outlet.now.moment;
        // The main shard has forgotten the anchors of any earlier ones.
        let first = chain.finality().height.0.saturating_sub(ANCHORS_KEPT).saturating_add(1);
        let unchecked = first..chain.sealed().0.saturating_add(1);
        let (heights, due_at) = self.owed.get_or_insert((unchecked, now + self.wait));
        heights.start = heights.start.max(stored.saturating_add(1));
        self.depositor.advance(outlet);
        let is_idle = !self.is_reading && self.depositor.count() < MAX_UNDER_WAY;
        if is_idle
            && now >= *due_at
            && heights.start <= top
            && let Some(height) = heights.next()
        {
            self.is_reading = true;
            let history = history.clone();
            outlet.run(Lane::Serve, move |_| {
                let block = match history.local_records(height..=height).as_deref() {
                    Some([Record::Shard(anchored)]) => Some(anchored.block.clone()),
                    _ => None,
                };
                DepositOutcome::Owed(block).into()
            });
        }
    }

    /// Takes what the archive gave. A block that it lacks is left to the colleagues.
    pub(super) fn handle_block(&mut self, outlet: &mut Outlet, block: Option<Arc<Block>>) {
        self.is_reading = false;
        if let Some(block) = block {
            self.depositor.begin(outlet, block);
        }
    }
}
