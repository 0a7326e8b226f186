//! Telling a peer that is late from one whose link is still carrying the request.
//!
//! To ask another peer costs another copy. If all links are slow, those copies keep them so for good.

use std::{collections::BTreeMap, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::NodeId;

use crate::settings::millis;

/// A crowded connection can stand still for this long, and its last bytes need time to be answered.
const PAUSE: Duration = millis(1000);
/// How many times longer than the quickest answer another may take, before its link alone is to blame.
const UNEVENNESS: u32 = 4;
/// No trickle keeps a request for longer.
const LONGEST: Duration = millis(30_000);

/// When each bulk link that has a backlog was last seen to deliver some of it.
#[derive(Clone, Debug, Default)]
pub struct Outflow(BTreeMap<NodeId, Moment>);

impl Outflow {
    /// The link to that node has delivered more, and not all.
    pub fn handle_leaving(&mut self, now: Moment, to: NodeId) {
        self.0.insert(to, now);
    }

    /// When any link last did.
    pub(crate) fn latest(&self) -> Moment {
        self.0.values().copied().max().unwrap_or_default()
    }

    /// Until when `peer` is not late with a request of `sent_at`, on account of its link. Another
    /// peer may have answered the same request, and been the `quickest`.
    pub fn excuses_until(
        &self,
        peer: NodeId,
        sent_at: Moment,
        quickest: Option<Duration>,
    ) -> Moment {
        let longest = quickest.map_or(LONGEST, |it| LONGEST.min(UNEVENNESS * it));
        let moved_at = self.0.get(&peer).filter(|&&at| at > sent_at);
        moved_at.map_or(sent_at, |&at| (at + PAUSE).min(sent_at + longest))
    }
}
