//! The time by which a node judges whether a certificate has expired.
//!
//! A clock by which the node's own certificate is valid is believed, whatever anybody says. Any other
//! cannot tell an expiry from being wrong itself. So each hello carries its speaker's clock, and such
//! a node goes by the median of those of its witnesses: its colleagues, or for a verifier the main
//! shard. A stolen certificate that has expired can vote too, so it takes two. No vote can take it
//! back behind what its own clock read when that was last believed, and the time that has passed since,
//! unless that clock now reads less, and 2000 or later.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use kedge_gateway::Certificate;
use kedge_ledger::{NodeId, SEATS};
use parking_lot::Mutex;
use rustls::{
    pki_types::{CertificateDer, UnixTime},
    time_provider::TimeProvider,
};
use tokio::{task, time::sleep};

use crate::pki::{DAY, issued_at};

/// The year 2000. Every certificate was valid then, and no sound clock reads less.
pub(crate) const LONG_AGO: Duration = Duration::from_secs(946_684_800);
/// Clocks that are within this of each other are taken to agree.
const LEEWAY: Duration = DAY;
/// How often the time is written down. A restart forgets this much of it at most.
const NOTE_INTERVAL: Duration = Duration::from_hours(1);

/// All times are since 1970.
#[derive(Debug)]
pub(crate) struct Clock {
    node: NodeId,
    certificate: Arc<Certificate>,
    witnesses: Mutex<[Witness; SEATS]>,
    /// What the machine's clock read when it was last believed, and when that was.
    believed: Mutex<Option<(Duration, Instant)>>,
    /// How many seconds are added to the machine's clock.
    #[cfg(test)]
    pub(crate) skew_s: Mutex<i64>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Witness {
    /// When the newest certificate that it has shown was issued. Older ones no longer speak for it.
    issued: Duration,
    /// What its clock read in its last hello, and when that came.
    vote: Option<(Duration, Instant)>,
}

impl Clock {
    pub(crate) fn new(node: NodeId, certificate: Arc<Certificate>) -> Self {
        Self {
            node,
            certificate,
            witnesses: Mutex::default(),
            believed: Mutex::default(),
            #[cfg(test)]
            skew_s: Mutex::default(),
        }
    }

    /// What this machine's clock reads.
    pub(crate) fn own(&self) -> Duration {
        let own = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        #[cfg(test)]
        let own = Duration::from_secs(own.as_secs().saturating_add_signed(*self.skew_s.lock()));
        own
    }

    /// Notes what the clock of `peer` reads. One that reads less than when the peer's `certificate`
    /// was issued is wrong for certain, and has no vote.
    pub(crate) fn hear(&self, peer: NodeId, certificate: &CertificateDer<'_>, time: Duration) {
        let seat = match (self.node, peer) {
            (NodeId::Verifier(_), NodeId::Main(seat)) => Some(seat),
            _ => self.node.seat_of(peer),
        };
        let Some(seat) = seat else { return };
        let (witness, issued) = (&mut self.witnesses.lock()[seat.index()], issued_at(certificate));
        if issued >= witness.issued {
            let vote = Some((time, Instant::now())).filter(|_| !is_before(time, certificate));
            *witness = Witness { issued, vote };
        }
    }

    /// Takes up the time that an earlier process noted in the file at `path`, and notes it there from now on.
    pub(crate) fn keep_in(self: Arc<Self>, path: PathBuf) {
        self.recall(&path);
        tokio::spawn(async move {
            loop {
                let (clock, file) = (self.clone(), path.clone());
                if let Ok(Err(error)) = task::spawn_blocking(move || clock.note(&file)).await {
                    tracing::warn!("cannot note the time in {}: {error}", path.display());
                }
                sleep(NOTE_INTERVAL).await;
            }
        });
    }

    /// A file that is missing or torn only leaves the node with less to go by.
    pub(crate) fn recall(&self, path: &Path) {
        let seconds = fs::read_to_string(path).ok().and_then(|it| it.trim().parse::<u32>().ok());
        *self.believed.lock() = seconds.map(|it| (Duration::from_secs(it.into()), Instant::now()));
    }

    /// A clock that is believed is noted even if it has gone back, so that setting it mends any mistake.
    pub(crate) fn note(&self, path: &Path) -> io::Result<()> {
        let own = self.own();
        if self.is_believed(own) {
            *self.believed.lock() = Some((own, Instant::now()));
        }
        fs::write(path, format!("{}\n", self.earliest().as_secs()))
    }

    /// The time to go by, when this machine's clock reads `own`.
    pub(crate) fn read(&self, own: Duration) -> UnixTime {
        // The note may be from a wrong clock, so it never overrules one that could be right.
        let earliest = if own < LONG_AGO { self.earliest() } else { self.earliest().min(own) };
        let time = if self.is_believed(own) { own } else { self.vote(own).max(earliest) };
        UnixTime::since_unix_epoch(time)
    }

    fn is_believed(&self, own: Duration) -> bool {
        !is_before(own, &self.certificate.der())
            && own <= Duration::from_micros(self.certificate.expiry().0)
    }

    /// The earliest that it can be, by what the machine's clock read when it was last believed.
    fn earliest(&self) -> Duration {
        self.believed.lock().map(by_now).unwrap_or_default()
    }

    /// What the witnesses make of the time, when this machine's clock reads `own` and is not believed.
    fn vote(&self, own: Duration) -> Duration {
        let heard = self.witnesses.lock().map(|it| it.vote.map(by_now));
        let mut votes = Vec::from_iter(heard.into_iter().flatten());
        let certificate = self.certificate.der();
        let is_behind = is_before(own, &certificate);
        if votes.len() < 2 {
            return if own < LONG_AGO { issued_at(&certificate).max(LONG_AGO) } else { own };
        }
        votes.extend((!is_behind).then_some(own));
        votes.sort();
        let median = votes[votes.len() / 2];
        // A vote stands until the next hello, long after its clock may have been set. So votes put
        // only a clock forward that is behind for certain, and can never make a sound one refuse.
        if is_behind { median } else { median.min(own) }
    }

    /// The time to go by now.
    pub(crate) fn now(&self) -> Duration {
        Duration::from_secs(self.read(self.own()).as_secs())
    }

    /// What to tell the operator, if this machine's clock is outvoted.
    pub(crate) fn alarm(&self) -> Option<String> {
        let own = self.own();
        let gap = own.abs_diff(Duration::from_secs(self.read(own).as_secs()));
        let days = gap.as_secs() / DAY.as_secs();
        (gap > LEEWAY && own >= LONG_AGO)
            .then(|| format!("its clock is {days} days from those of its peers; set it"))
    }
}

impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(self.read(self.own()))
    }
}

/// The time for a handshake between nodes, which comes before the hello: when this node's certificate
/// was issued. It lets in all that may still be valid, and the link then judges by the [`Clock`].
#[derive(Debug)]
pub(crate) struct HandshakeTime(pub(crate) Arc<Clock>);

impl TimeProvider for HandshakeTime {
    fn current_time(&self) -> Option<UnixTime> {
        // The operator's clock may have been ahead.
        let time = issued_at(&self.0.certificate.der()).min(self.0.now());
        Some(UnixTime::since_unix_epoch(time.max(LONG_AGO)))
    }
}

/// What a clock that read `time` at that instant reads now.
fn by_now((time, at): (Duration, Instant)) -> Duration {
    time.saturating_add(at.elapsed())
}

/// Whether `time` is clearly before `certificate` was issued.
fn is_before(time: Duration, certificate: &CertificateDer<'_>) -> bool {
    time < issued_at(certificate).saturating_sub(LEEWAY).max(LONG_AGO)
}
