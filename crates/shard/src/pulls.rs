//! Serving other shards' requests for receipts. Any member can, since bundles carry their evidence.

use std::{collections::BTreeMap, time::Duration};

use kedge_committee::{LogIndex, Moment};
use kedge_ledger::{NodeId, Seat, Sequence, ShardId};
use kedge_service::Counter;
use kedge_wire::{Pull, Receipts, ToShard};

use crate::{context::Context, outbox::Outbox, settings::millis};

/// How long the leader holds a pull that it has nothing for. Receipts leave the moment they are
/// anchored, and the empty answer at the end shows that the leader is alive. It outlasts the
/// usual gap between two anchors, so that a busy channel has no empty answers.
pub(crate) const LEADER_HOLD: Duration = millis(600);
/// The same for a channel that is quiet, so that idle shards cost nothing however many they are.
pub(crate) const QUIET_HOLD: Duration = millis(10_000);
/// How long a destination that has receipts coming may go without a pull before it is nudged. Its
/// quiet pull may be lost, or be with an earlier leader.
const NUDGE_AFTER: Duration = millis(200);
/// How long a pull stands with the leader, which answers it once for each block. It ends with the
/// first answer after that, so the leader soon stops sending to a member that no longer asks.
const LEASE: Duration = millis(2000);
/// A pull also ends once this part of its window, or of the channel's limit, may be uncredited. The
/// next pull tells how much really is, long before either of those could hold payments up.
const RENEWAL_PART: u64 = 4;
/// A follower soon answers, to point at the leader.
const FOLLOWER_HOLD: Duration = millis(50);
/// The most bundles in one answer.
const MAX_BUNDLES: usize = 64;

struct Held {
    /// The first receipt that was wanted, and the weight of those from there that are welcome.
    from: Sequence,
    window: u64,
    /// The first receipt that has not been sent.
    next: Sequence,
    is_quiet: bool,
    /// When the pull came, or was last answered.
    since: Moment,
    /// How many receipts had been credited when the pull came.
    credited: Sequence,
    /// It ends with the first answer that brings those after them to this weight, or comes at this time.
    renew_weight: u64,
    renew_at: Moment,
}

#[derive(Default)]
pub(crate) struct Pulls {
    /// At most one from each member of each other shard.
    held: BTreeMap<(ShardId, Seat), Held>,
    /// When each destination was last answered.
    answered_at: BTreeMap<ShardId, Moment>,
    nudge_at: Moment,
    /// What had been applied at the last look at the pulls, and who led.
    seen: (LogIndex, Option<Seat>),
    /// While those stay the same, no pull is answered before this.
    answer_at: Moment,
}

impl Pulls {
    pub(crate) fn hold(&mut self, context: &Context, asker: (ShardId, Seat), pull: &Pull) {
        let Pull { from, window, is_quiet, credited, .. } = *pull;
        let room = context.settings.limits.channel_receipts.min(window.into());
        let held = Held {
            from,
            window: window.into(),
            next: from,
            is_quiet,
            since: context.now,
            credited,
            renew_weight: room / RENEWAL_PART,
            renew_at: context.now + LEASE,
        };
        self.held.insert(asker, held);
        self.answer_at = context.now;
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub(crate) fn advance(
        &mut self,
        context: &mut Context,
        (outbox, applied): (&Outbox, LogIndex),
        leader: Option<Seat>,
    ) {
        // A leader has a pull from every other shard, and many turns between two entries.
        let seen = (applied, leader);
        if std::mem::replace(&mut self.seen, seen) != seen || context.now >= self.answer_at {
            self.answer(context, outbox, leader);
        }
        if leader == Some(context.seat) && context.now >= self.nudge_at {
            self.nudge_at = context.now + NUDGE_AFTER;
            self.nudge(context, outbox);
        }
    }

    fn answer(&mut self, context: &mut Context, outbox: &Outbox, leader: Option<Seat>) {
        let is_leader = leader == Some(context.seat);
        self.answer_at = context.now + LEADER_HOLD;
        self.held.retain(|&(destination, seat), held| {
            let hold = match (is_leader, held.is_quiet) {
                (false, _) => FOLLOWER_HOLD,
                (true, false) => LEADER_HOLD,
                (true, true) => QUIET_HOLD,
            };
            let ready = outbox.bundles_from(destination, held.next).take(MAX_BUNDLES);
            let is_welcome = |first| outbox.weight(destination, held.from..first) < held.window;
            let bundles: Vec<_> =
                ready.take_while(|it| is_welcome(it.claim.first)).cloned().collect();
            if bundles.is_empty() && context.now.since(held.since) < hold {
                self.answer_at = self.answer_at.min(held.since + hold);
                return true;
            }
            held.next = bundles.last().map_or(held.next, |it| it.claim.end());
            held.since = context.now;
            let stands = is_leader
                && !held.is_quiet
                && bundles.len() < MAX_BUNDLES
                && outbox.weight(destination, held.credited..held.next) < held.renew_weight
                && context.now < held.renew_at;
            let (next, settled) = (stands.then_some(held.next), outbox.settled(destination));
            let receipts = Receipts { bundles, next, settled, leader };
            context.send(NodeId::Shard(destination, seat), ToShard::Receipts(receipts));
            self.answered_at.insert(destination, context.now);
            stands
        });
    }

    fn nudge(&self, context: &mut Context, outbox: &Outbox) {
        for (destination, end) in outbox.ends() {
            let is_pulling = Seat::ALL.iter().any(|&it| self.held.contains_key(&(destination, it)));
            let answered_at = self.answered_at.get(&destination);
            let may_be_about_to =
                answered_at.is_some_and(|&at| context.now.since(at) < NUDGE_AFTER);
            if end > outbox.settled(destination) && !is_pulling && !may_be_about_to {
                context.counters.count(Counter::Nudges);
                for seat in Seat::ALL {
                    context.send(NodeId::Shard(destination, seat), ToShard::Nudge);
                }
            }
        }
    }
}
