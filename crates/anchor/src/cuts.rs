//! Clients that wait for a cut.
//!
//! Only a shard's log can show old main disks that they have lost a main block. So a cut is given only
//! once some shard has logged its main block, or a later one. Anchors see to that, as a rule. If the
//! shards that it anchors are down, or it anchors none, every shard is asked to log it.

use std::{collections::VecDeque, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{MainHeight, NodeId, Seat};
use kedge_service::{Gauges, Overload, Refusal, Reply, RequestId};
use kedge_wire::ToShard;

use crate::{Action, Chain, chain::CutLookup};

/// How long a client waits for a main block that is made to be certified and logged.
const PATIENCE: Duration = Duration::from_secs(1);
/// How long anchors get to bring it into a log.
const ANCHOR_PATIENCE: Duration = Duration::from_millis(200);
/// How often the shards that it anchors are asked meanwhile, and how often all are afterwards.
const ASK_INTERVAL: Duration = Duration::from_millis(20);
const ASK_ALL_INTERVAL: Duration = Duration::from_millis(100);
/// How many clients may wait. More are refused.
const MAX_WAITING: usize = 4096;
const FULL: Refusal =
    Refusal::Overloaded { cause: Overload::Queue, retry_after: Duration::from_millis(100) };

#[derive(Default)]
pub(crate) struct Cuts {
    /// With when each came, and in that order.
    waiting: Vec<(RequestId, MainHeight, Moment)>,
    /// The newest main block that a shard is known to have in its log. The first follows from the genesis.
    logged: MainHeight,
    ask_at: Moment,
}

impl Cuts {
    pub(crate) fn wait(
        &mut self,
        now: Moment,
        id: RequestId,
        height: MainHeight,
    ) -> Result<(), Refusal> {
        if self.waiting.len() >= MAX_WAITING {
            return Err(FULL);
        }
        self.waiting.push((id, height, now));
        Ok(())
    }

    pub(crate) fn handle_logged(&mut self, chain: &Chain, height: MainHeight) {
        self.logged = self.logged.max(height.min(chain.newest().height()));
    }

    pub(crate) fn answer(&mut self, now: Moment, chain: &Chain, actions: &mut VecDeque<Action>) {
        let mut unlogged = None;
        self.waiting.retain(|&(id, height, since)| {
            actions.push_back(match chain.cut(height) {
                CutLookup::NotYet => Action::Answer(id, Err(Refusal::NotYet.into())),
                CutLookup::Found(round, signatures) if height <= self.logged => {
                    Action::Answer(id, Ok(Reply::Cut(round.cut(signatures))))
                }
                CutLookup::Archived if height <= self.logged => Action::Recall(id, height),
                _ if now >= since + PATIENCE => Action::Answer(id, Err(Refusal::NoMajority.into())),
                CutLookup::Uncertified => return true,
                CutLookup::Found(..) | CutLookup::Archived => {
                    // The lowest is asked for, since one that no shard can log must not hold up the rest.
                    let (lowest, _) = unlogged.get_or_insert((height, since));
                    *lowest = height.min(*lowest);
                    return true;
                }
            });
            false
        });
        if let Some((height, since)) = unlogged.filter(|_| now >= self.ask_at) {
            let is_late = now >= since + ANCHOR_PATIENCE;
            self.ask_at = now + if is_late { ASK_ALL_INTERVAL } else { ASK_INTERVAL };
            ask(chain, height, is_late, actions);
        }
    }

    /// When [`answer`](Self::answer) is next needed, if any client waits.
    pub(crate) fn deadline(&self, now: Moment) -> Option<Moment> {
        (!self.waiting.is_empty()).then(|| now + ASK_INTERVAL)
    }

    pub(crate) fn gauge(&self, gauges: &mut Gauges) {
        gauges.set("main.waiting_cuts", self.waiting.len() as u64, MAX_WAITING as u64);
    }
}

fn ask(chain: &Chain, height: MainHeight, is_late: bool, actions: &mut VecDeque<Action>) {
    let newest = chain.newest_certified().filter(|_| is_late);
    let newest = newest.map(|(round, signatures)| Box::new(round.certified(signatures)));
    let question = ToShard::WantMainBlock(height, newest);
    for tip in chain.newest().tips.0.iter().filter(|tip| is_late || tip.anchored_at >= height) {
        let members = Seat::ALL.map(|seat| NodeId::Shard(tip.header.shard(), seat));
        actions.extend(members.map(|member| Action::Send(member, question.clone().into())));
    }
}
