//! Time, as the caller tells it. It decides when things are tried, never whether they are safe.

use std::ops::{Add, AddAssign};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Monotonic time since an origin of the caller's choosing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(pub Duration);

impl Moment {
    /// The time that has passed since `earlier`, or zero if that is in fact later.
    pub fn since(self, earlier: Moment) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for Moment {
    type Output = Moment;

    fn add(self, duration: Duration) -> Moment {
        Moment(self.0.saturating_add(duration))
    }
}

impl AddAssign<Duration> for Moment {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

/// How quickly a committee acts. All five members should be given the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    /// How often a leader shows that it is alive, and anything unanswered is sent again.
    pub heartbeat_ms: u64,
    /// How long a follower stands by a leader that it does not hear.
    pub election_min_ms: u64,
    /// By when such a follower has campaigned, a leader without a majority has stepped down, and
    /// an unanswered read has failed.
    pub election_max_ms: u64,
    /// The gap between the campaigns of followers that have all lost their link to the leader.
    /// It should be longer than a message takes.
    pub stagger_ms: u64,
    /// How long a colleague's machine may refuse connections, or have closed them for a planned stop,
    /// before a leader excuses that seat.
    pub excuse_closed_ms: u64,
    /// How long a colleague may be merely silent before a leader excuses it. It may only be cut off,
    /// and then the committee depends on its other members until that one is active again.
    pub excuse_silent_ms: u64,
}

/// Why a [`Timing`] cannot work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadTiming {
    /// A member would never sleep.
    #[error("heartbeat_ms must be at least 1")]
    NoHeartbeat,
    /// One late heartbeat would start an election.
    #[error("election_min_ms must be at least three times heartbeat_ms")]
    ElectionTooSoon,
    /// Members would all campaign at once.
    #[error("election_max_ms must be more than election_min_ms")]
    NoSpread,
}

impl Default for Timing {
    fn default() -> Timing {
        Timing {
            heartbeat_ms: 100,
            election_min_ms: 450,
            election_max_ms: 700,
            stagger_ms: 20,
            excuse_closed_ms: 3000,
            excuse_silent_ms: 8000,
        }
    }
}

impl Timing {
    /// Checks settings that came from outside.
    pub fn validate(&self) -> Result<(), BadTiming> {
        if self.heartbeat_ms == 0 {
            return Err(BadTiming::NoHeartbeat);
        }
        if self.election_min_ms / 3 < self.heartbeat_ms {
            return Err(BadTiming::ElectionTooSoon);
        }
        if self.election_max_ms <= self.election_min_ms {
            return Err(BadTiming::NoSpread);
        }
        Ok(())
    }

    /// [`Timing::heartbeat_ms`] as a duration.
    pub fn heartbeat(&self) -> Duration {
        Duration::from_millis(self.heartbeat_ms)
    }

    /// [`Timing::election_min_ms`] as a duration.
    pub fn election_min(&self) -> Duration {
        Duration::from_millis(self.election_min_ms)
    }

    /// [`Timing::election_max_ms`] as a duration.
    pub fn election_max(&self) -> Duration {
        Duration::from_millis(self.election_max_ms)
    }

    /// [`Timing::stagger_ms`] as a duration.
    pub fn stagger(&self) -> Duration {
        Duration::from_millis(self.stagger_ms)
    }
}

/// How long a member has been awake since it started. All its timers run on this.
pub(crate) type Uptime = Duration;

/// A clock that stands still while its member is paused.
///
/// A member that was not running has heard nobody, and must not blame the others for that. It asks
/// to be woken at every heartbeat, so a much longer gap between two calls is its own doing.
pub(crate) struct Clock {
    last_call: Moment,
    uptime: Uptime,
    longest_gap: Duration,
}

impl Clock {
    pub(crate) fn start(now: Moment, timing: &Timing) -> Clock {
        Clock { last_call: now, uptime: Uptime::ZERO, longest_gap: 2 * timing.heartbeat() }
    }

    pub(crate) fn advance(&mut self, now: Moment) {
        self.uptime = self.uptime_at(now);
        self.last_call = now;
    }

    /// The uptime at the last call that told the time.
    pub(crate) fn uptime(&self) -> Uptime {
        self.uptime
    }

    pub(crate) fn uptime_at(&self, now: Moment) -> Uptime {
        self.uptime + now.since(self.last_call).min(self.longest_gap)
    }

    /// When the uptime will reach `uptime`, if there is no pause before then.
    pub(crate) fn moment_of(&self, uptime: Uptime) -> Moment {
        self.last_call + uptime.saturating_sub(self.uptime)
    }

    /// The same, but an uptime that has passed gives a moment that has too.
    pub(crate) fn past_or_future_moment_of(&self, uptime: Uptime) -> Moment {
        Moment((self.last_call + uptime).0.saturating_sub(self.uptime))
    }
}
