//! What a member knows of the machine that it runs on: when that has stood still, and what it can spare.
//!
//! A host that steals CPU stops the whole process, so the member's own timers come late. That shows
//! the share of a core that it gets, whether or not it is proving. Stalls that are shorter than a tick
//! hide from timers, so the kernel's count of stolen time is used too.

use std::time::Duration;

use kedge_committee::Moment;
use kedge_wire::Capacity;

use crate::settings::millis;

/// A timer that is no later than this is on time.
const TIMER_SLACK: Duration = millis(5);
/// A late timer shows no more of a stall than this, besides its lateness.
const MAX_UNSEEN: Duration = millis(25);
/// How long after a stall the messages that came during it may still be unread.
const WAKING: Duration = millis(5);
/// Stalls fade from the stolen share with this time constant.
const MEMORY: Duration = millis(3000);
/// One stall adds no more to that share than this would, since a long one seldom comes again.
const MAX_STALL: Duration = millis(500);

#[derive(Default)]
pub(crate) struct Machine {
    pub(crate) has_spare_core: bool,
    pub(crate) lags: bool,
    /// When it last ran, and by when it should have run again.
    ran_at: Moment,
    due_at: Option<Moment>,
    /// All its stalls together, and when the last ended.
    stalled: Duration,
    woke_at: Option<Moment>,
    /// The share of its time that it has lately lost: by its timers, and by the kernel's count.
    lost: Share,
    stolen: Share,
    /// That count, at the last reading.
    stolen_so_far: Option<Duration>,
}

/// A share of the recent past, and when it was last added to.
#[derive(Default)]
struct Share(f64, Moment);

impl Machine {
    /// The member is running.
    pub(crate) fn note_time(&mut self, now: Moment) {
        let ran_at = std::mem::replace(&mut self.ran_at, now);
        if let Some(due_at) = self.due_at.take_if(|at| now > *at + TIMER_SLACK) {
            let stall = now.since(ran_at).min(now.since(due_at) + MAX_UNSEEN);
            self.lost.add(now, stall);
            (self.stalled, self.woke_at) = (self.stalled + stall, Some(now));
        }
    }

    /// Takes what a hypervisor has stolen so far from the average processor.
    pub(crate) fn note_stolen(&mut self, now: Moment, so_far: Duration) {
        if let Some(before) = self.stolen_so_far.replace(so_far) {
            self.stolen.add(now, so_far.saturating_sub(before));
        }
    }

    /// The member asks to be run again by then.
    pub(crate) fn expect(&mut self, due_at: Moment) {
        self.due_at = Some(due_at);
    }

    /// The time by a clock that stands still during stalls. Others' silence is measured by it.
    pub(crate) fn awake_time(&self, now: Moment) -> Moment {
        Moment(now.0.saturating_sub(self.stalled))
    }

    /// How long it is since the last stall.
    pub(crate) fn awake_for(&self, now: Moment) -> Duration {
        self.woke_at.map_or(Duration::MAX, |at| now.since(at))
    }

    pub(crate) fn is_waking(&self, now: Moment) -> bool {
        self.awake_for(now) < WAKING
    }

    pub(crate) fn capacity(&self, now: Moment) -> Capacity {
        let stolen_percent = (self.lost.at(now).max(self.stolen.at(now)) * 100.0) as u8;
        Capacity { stolen_percent, has_spare_core: self.has_spare_core, lags: self.lags }
    }
}

impl Share {
    fn add(&mut self, now: Moment, stall: Duration) {
        let weight = 1.0 - fading(stall.min(MAX_STALL));
        *self = Self((self.at(now) + weight).min(1.0), now);
    }

    fn at(&self, now: Moment) -> f64 {
        self.0 * fading(now.since(self.1))
    }
}

fn fading(time: Duration) -> f64 {
    (-time.div_duration_f64(MEMORY)).exp()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs for `length_ms` on timers of 25 ms, of which every `period`th is `late_ms` late.
    fn run(machine: &mut Machine, now: &mut Moment, length_ms: u32, (period, late_ms): (u32, u32)) {
        let end = *now + millis(length_ms);
        for tick in 1.. {
            machine.expect(*now + millis(25));
            *now += millis(25 + if tick % period == 0 { late_ms } else { 0 });
            machine.note_time(*now);
            if *now >= end {
                break;
            }
        }
    }

    #[test]
    fn late_timers_show_the_stolen_share_which_fades_once_they_are_on_time() {
        let (mut machine, mut now) = (Machine::default(), Moment::default());
        run(&mut machine, &mut now, 20_000, (1, 4));
        assert_eq!((machine.capacity(now).stolen_percent, machine.awake_time(now)), (0, now));
        run(&mut machine, &mut now, 20_000, (5, 75));
        assert!((47..=53).contains(&machine.capacity(now).stolen_percent));
        assert_eq!(now.since(machine.awake_time(now)), millis(10_000));
        run(&mut machine, &mut now, 15_000, (1, 0));
        assert_eq!(machine.capacity(now).stolen_percent, 0);
    }
}
