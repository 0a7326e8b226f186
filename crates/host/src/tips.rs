//! How long a main member has known each shard's newest final block.
//!
//! Main blocks have no times. With these ages, a reader of events can tell that a shard has made
//! nothing final since some moment, without asking that shard.

use kedge_anchor::Chain;
use kedge_committee::Moment;
use kedge_ledger::{Height, MainHeight, Roster, ShardId};
use kedge_service::Tip;

#[derive(Default)]
pub(crate) struct Tips {
    /// The main block that `seen` is up to date with.
    certified: Option<MainHeight>,
    /// By shard, the newest height and when it was first seen.
    seen: Vec<(Height, Moment)>,
}

impl Tips {
    pub(crate) fn note(&mut self, chain: &Chain, roster: &Roster, now: Moment) {
        if self.certified == chain.certified() {
            return;
        }
        self.certified = chain.certified();
        self.seen.resize(roster.shards().count(), (Height(0), now));
        for (shard, seen) in ShardId::first(self.seen.len()).zip(&mut self.seen) {
            let height = chain.last_anchor(shard).map_or(Height(0), |it| it.header.height());
            if height != seen.0 {
                *seen = (height, now);
            }
        }
    }

    pub(crate) fn report(&self, now: Moment) -> Vec<Tip> {
        let tip = |&(height, seen_at)| Tip { height, age: now.since(seen_at) };
        self.seen.iter().map(tip).collect()
    }
}
