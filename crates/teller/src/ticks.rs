//! When each shard is next sent anything. What comes up between two **ticks** shares a frame.
//!
//! A shard that has been asked nothing for a gap is asked at once. While the teller is busy, the gaps
//! are the [`Cadence`] that the members ask for, or the teller's own if that is slower.
//!
//! A teller is **frugal** with a shard that has slowed it, whose [beat](crate::beat) it then keeps. Batches
//! too wait for ticks, and few members are asked.
//!
//! Its own gap keeps all its links within a budget of frames, and while that binds, it is frugal with all
//! shards. So that a batch does not just miss a tick that keeps no beat, the tick gives by half a gap: it
//! waits for a lookup that is out, and comes early for a batch that is ready.

use std::{collections::BTreeMap, num::NonZeroU32, time::Duration};

use kedge_ledger::{Level, NodeId, SEATS, ShardId};
use kedge_service::{Cadence, MAX_HOLD};

use crate::{Event, Question, QuestionId, Teller, Time, beat::Beat};

/// The budget of a teller that is given no other. With their answers, the frames are a fifth of the
/// packets that a small virtual machine can carry.
const FRAMES_PER_SECOND: u32 = 6000;
/// A teller with no more tasks than this has nothing to gather, and keeps only the least gap.
const FEW_TASKS: usize = 4;
const LEAST_GAP: Duration = Duration::from_millis(1);
/// How often its own gap is set, and the widest that it gets.
const WINDOW: Duration = Duration::from_millis(100);
const MAX_OWN_GAP: Duration = Duration::from_millis(100);
/// The gap narrows by at most this factor in a window, so that a lull does not end in a burst.
const NARROWING: f64 = 0.9;
/// While its budget binds, it looks over all its shards no more often than this.
const LEAST_ADVANCE_GAP: Duration = Duration::from_millis(2);

pub(crate) type Frame = Vec<(QuestionId, Question)>;

/// One shard's.
#[derive(Default)]
pub(crate) struct Ticks {
    last: Option<Time>,
    /// When that one would have been, had none given.
    on_grid: Time,
    last_with_lookups: Option<Time>,
    /// Whether the last tick's lookups are unanswered, and whether a batch waits for the next tick.
    pub(crate) awaits_lookups: bool,
    pub(crate) has_batch: bool,
    told: [Cadence; SEATS],
    /// The slowest that two members have asked for, so that one liar slows nothing.
    cadence: Cadence,
    beat: Option<Beat>,
}

/// The questions that have yet to leave, and what all links may send.
pub(crate) struct Frames {
    /// Each with whether it may wait for a tick. Any other was made at one, or stands in for a slow member.
    pub(crate) waiting: BTreeMap<NodeId, (bool, Frame)>,
    pub(crate) due: Vec<(NodeId, Frame)>,
    budget_per_s: u32,
    /// It is zero while the budget does not bind.
    own_gap: Duration,
    /// When the window began, and the frames since.
    window: (Time, u32),
    next_advance: Time,
}

impl Default for Frames {
    fn default() -> Self {
        let (waiting, due, own_gap, window, next_advance) = Default::default();
        Self { waiting, due, budget_per_s: FRAMES_PER_SECOND, own_gap, window, next_advance }
    }
}

impl Teller {
    /// Has it send its members about this many frames a second at most, over all its links.
    pub fn set_frame_budget(&mut self, per_second: NonZeroU32) {
        self.frames.budget_per_s = per_second.get();
    }

    /// Notes how often a member wants to hear from it.
    pub fn handle_cadence(&mut self, node: NodeId, cadence: Cadence) {
        let NodeId::Shard(shard, seat) = node else { return };
        let ticks = &mut self.shard(shard).ticks;
        ticks.told[seat.index()] = cadence.bounded();
        let mut told = ticks.told;
        told.sort_unstable();
        ticks.cadence = told[SEATS - 2];
    }

    /// Notes when a leader says that its log has a round.
    pub fn handle_round(&mut self, node: NodeId, round_at: Time) {
        let NodeId::Shard(shard, seat) = node else { return };
        let beat = &mut self.shard(shard).ticks.beat;
        *beat = Some(Beat::after_hearing(*beat, seat, round_at));
    }

    /// The gap between ticks that its budget of frames calls for, or zero.
    pub fn own_gap(&self) -> Duration {
        if self.calls.weight() <= FEW_TASKS { Duration::ZERO } else { self.frames.own_gap }
    }

    /// The gap between its frames to `node` if it is frugal with that shard, or else zero.
    pub fn frugal_gap(&self, node: NodeId) -> Duration {
        match node {
            NodeId::Shard(shard, _) if self.is_frugal_with(shard) => self.cadence(shard).frame_gap,
            _ => Duration::ZERO,
        }
    }

    /// How long `node` may [hold](kedge_service::Holding) an answer. It spans a tick and a round of reads.
    pub fn hold(&self, node: NodeId) -> Duration {
        let NodeId::Shard(shard, _) = node else { return Duration::ZERO };
        // With no lazy questions, a watch holds up the rest of its frame.
        if self.level < Level::EXPLICIT {
            return self.own_gap();
        }
        let gap = self.cadence(shard).frame_gap;
        if gap > Cadence::QUICKEST.frame_gap { MAX_HOLD.min(2 * gap) } else { Duration::ZERO }
    }

    /// Whether it is frugal with any shard.
    pub fn is_frugal(&self) -> bool {
        self.is_short_of_frames() || self.shards.iter().any(|(it, _)| self.beat(it).is_some())
    }

    pub(crate) fn is_frugal_with(&self, shard: ShardId) -> bool {
        self.is_short_of_frames() || self.beat(shard).is_some()
    }

    /// Whether its budget of frames binds.
    fn is_short_of_frames(&self) -> bool {
        !self.own_gap().is_zero()
    }

    /// The shard's beat, if its members' cadence sets the teller's ticks, and is slower than the quickest.
    fn beat(&self, shard: ShardId) -> Option<Beat> {
        let Ticks { cadence, beat, .. } = self.shards.get(shard)?.ticks;
        let is_slowed = cadence.frame_gap > Cadence::QUICKEST.frame_gap;
        beat.filter(|_| is_slowed && self.cadence(shard).frame_gap == cadence.frame_gap)
    }

    /// Whether this advance is to do anything. If not, the loop is woken for the next that is.
    pub(crate) fn begin_advance(&mut self) -> bool {
        if self.is_short_of_frames() && self.now < self.frames.next_advance {
            self.wake_by(self.frames.next_advance);
            return false;
        }
        self.review_budget();
        self.frames.next_advance = self.now + LEAST_ADVANCE_GAP;
        true
    }

    /// Whether `shard` may be asked questions in this advance. If not, the loop is woken when it may.
    pub(crate) fn is_tick(&mut self, shard: ShardId) -> bool {
        let (now, gap) = (self.now, self.cadence(shard).frame_gap);
        let give = if self.is_short_of_frames() { gap / 2 } else { Duration::ZERO };
        let beat = self.beat(shard);
        let ticks = &mut self.shard(shard).ticks;
        let due = match ticks.last {
            Some(last) if last == now => return true,
            None => now,
            Some(last) if let Some(beat) = beat => beat.next_tick(last, gap),
            Some(last) if give.is_zero() => last + gap,
            Some(_) if ticks.has_batch => ticks.on_grid + gap - give,
            Some(_) if ticks.awaits_lookups => ticks.on_grid + gap + give,
            Some(_) => ticks.on_grid + gap,
        };
        if due > now {
            self.wake_by(due);
            return false;
        }
        ticks.on_grid = (ticks.on_grid + gap).clamp(now.saturating_sub(give), now + give);
        (ticks.last, ticks.awaits_lookups, ticks.has_batch) = (Some(now), false, false);
        true
    }

    /// The same for the lookups of new payments. There is a batch for each, so they take only some ticks.
    pub(crate) fn is_tick_for_lookups(&mut self, shard: ShardId) -> bool {
        let (now, Cadence { frame_gap, batch_gap }) = (self.now, self.cadence(shard));
        let last = self.shard(shard).ticks.last_with_lookups.filter(|&it| it < now);
        // They take the tick that is nearest to their time.
        let due = last.map_or(now, |it| it + batch_gap - frame_gap / 2);
        if due > now {
            self.wake_by(due);
            return false;
        }
        let is_tick = self.is_tick(shard);
        if is_tick {
            let ticks = &mut self.shard(shard).ticks;
            (ticks.last_with_lookups, ticks.awaits_lookups) = (Some(now), true);
        }
        is_tick
    }

    pub(crate) fn cadence(&self, shard: ShardId) -> Cadence {
        if self.calls.weight() <= FEW_TASKS {
            return Cadence { frame_gap: LEAST_GAP, batch_gap: LEAST_GAP };
        }
        let told = self.shards.get(shard).map(|view| view.ticks.cadence).unwrap_or_default();
        let own = self.own_gap();
        Cadence { frame_gap: told.frame_gap.max(own), batch_gap: told.batch_gap.max(own) }
    }

    /// Ends an advance. A question's time runs from when it leaves.
    pub(crate) fn release_frames(&mut self) {
        let mut waiting = std::mem::take(&mut self.frames.waiting);
        let is_due = |node: &NodeId, (waits, _): &mut (bool, Frame)| match *node {
            NodeId::Shard(shard, _) if *waits && self.is_frugal_with(shard) => self.is_tick(shard),
            _ => true,
        };
        for (node, (_, frame)) in Vec::from_iter(waiting.extract_if(.., is_due)) {
            let is_frugal = !self.frugal_gap(node).is_zero();
            for (id, _) in frame.iter().filter(|_| is_frugal) {
                self.asked.entry(*id).and_modify(|asked| asked.at = self.now);
            }
            self.counters.count(Event::Frames);
            self.frames.window.1 += 1;
            self.frames.due.push((node, frame));
        }
        self.frames.waiting = waiting;
    }

    /// Widens or narrows its own gap by how far the last window was from the budget.
    fn review_budget(&mut self) {
        let Frames { budget_per_s, own_gap, window, .. } = &mut self.frames;
        let elapsed = self.now.saturating_sub(window.0);
        if elapsed < WINDOW {
            return;
        }
        let (_, sent) = std::mem::replace(window, (self.now, 0));
        let share = f64::from(sent) / elapsed.as_secs_f64() / f64::from(*budget_per_s);
        let factor =
            share.max(NARROWING.powi((elapsed.as_millis() / WINDOW.as_millis()).min(100) as i32));
        let quickest = Cadence::QUICKEST.frame_gap;
        // With this gap, a frame to every member at every tick would be within the budget.
        let enough = Duration::from_secs((self.shard_count * SEATS) as u64) / *budget_per_s;
        let gap = quickest.max(*own_gap).mul_f64(factor).min(enough).min(MAX_OWN_GAP);
        *own_gap = if gap > quickest { gap } else { Duration::ZERO };
    }
}
