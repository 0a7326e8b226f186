//! Reading callers' connections no faster than their thread works off what it has read.
//!
//! A thread works in passes, and reads for only [`READING`] of each. Connections that miss out wait in
//! line, and their backlog stays in their sockets, where it costs nothing. So whatever has been read is
//! served at full speed, however much more is offered. A connection that has waited too long is
//! [late](Backlog::is_late), and its server turns its calls away. The line then shrinks to what the
//! thread can serve in time, and it never runs dry.
//!
//! A connection of HTTP/2 is shed whole, so only those with the largest backlogs are. To shed a small
//! one saves little, costs a handshake, and makes a steady caller pay for another's surge.

use std::{
    collections::BTreeMap,
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker, ready},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    sync::Notify,
};

use crate::strangers::Visitor;

/// How long a pass goes on reading.
const READING: Duration = Duration::from_millis(2);
/// The most that one connection reads before it goes to the back of the line.
const TURN_BYTES: usize = 256 << 10;
/// How long calls may lie unread. It is enough to work off a burst or a pause.
const PATIENCE: Duration = Duration::from_secs(1);
/// The same once the line has not been empty for that long, since it is then no burst.
const SHORT_PATIENCE: Duration = Duration::from_millis(250);
/// After this long, a connection is worth shedding however little it brings.
const LONGEST_PATIENCE: Duration = Duration::from_secs(4);
/// What each backlog that is measured leaves of the weight of the earlier ones.
const FADING: f64 = 63.0 / 64.0;

/// Reads give way to payments sooner: after the first wait, in a line that has stood for the second.
const READS_PATIENCE: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_millis(500));

/// One thread's line.
pub(crate) struct Intake {
    line: Mutex<Line>,
    /// Asks for another pass.
    bell: Arc<Notify>,
}

#[derive(Default)]
struct Line {
    /// By ticket, with the time since when each has waited.
    waiting: BTreeMap<u64, (Waker, Instant)>,
    last_ticket: u64,
    /// The last ticket that has been called.
    called: u64,
    /// When this pass first read.
    began: Option<Instant>,
    is_closed: bool,
    /// How many of those who were called in this pass got their turn.
    served: usize,
    /// How many waited when this pass began.
    length: usize,
    /// Since when somebody has waited in every pass.
    standing_since: Option<Instant>,
    /// The sum of the backlogs that have lately waited long, in bytes, and the sum of their squares.
    backlogs: (f64, f64),
}

/// Somebody who takes turns.
pub(crate) struct Place {
    intake: Arc<Intake>,
    /// Its ticket, and since when it has waited.
    ticket: Option<(u64, Instant)>,
}

/// Leave to read.
#[derive(Default)]
pub(crate) struct Turn {
    waited: Duration,
    /// How long it could wait. There is no limit if nobody else would use the time.
    patience: Option<Duration>,
    is_late_for_reads: bool,
}

impl Intake {
    pub(crate) fn new(bell: Arc<Notify>) -> Arc<Self> {
        Arc::new(Self { line: Mutex::default(), bell })
    }

    pub(crate) fn place(self: &Arc<Self>) -> Place {
        Place { intake: self.clone(), ticket: None }
    }

    /// Begins a pass, in which nothing is read unless it `is_open`. Gives the wait of the first in line.
    pub(crate) fn pass(&self, now: Instant, is_open: bool) -> Duration {
        let line = &mut *self.line.lock();
        (line.began, line.is_closed, line.length) = (None, !is_open, line.waiting.len());
        let Some((_, &(_, first_since))) = line.waiting.first_key_value() else {
            line.standing_since = None;
            return Duration::ZERO;
        };
        line.standing_since.get_or_insert(now);
        if is_open {
            // Those for whom the time does not suffice keep their tickets.
            for _ in 0..2 * std::mem::take(&mut line.served) + 4 {
                let Some((ticket, (waker, _))) = line.waiting.pop_first() else { break };
                line.called = line.called.max(ticket);
                waker.wake();
            }
            self.bell.notify_one();
        }
        now - first_since
    }
}

impl Place {
    pub(crate) fn poll_turn(&mut self, context: &Context<'_>) -> Poll<Turn> {
        let (line, now) = (&mut *self.intake.line.lock(), Instant::now());
        let has_time = !line.is_closed && line.began.is_none_or(|it| now - it < READING);
        let is_next = self.ticket.map_or(line.waiting.is_empty(), |it| it.0 <= line.called);
        if !(has_time && is_next) {
            let (ticket, since) = *self.ticket.get_or_insert_with(|| (line.next_ticket(), now));
            line.waiting.insert(ticket, (context.waker().clone(), since));
            if !line.is_closed {
                self.intake.bell.notify_one();
            }
            return Poll::Pending;
        }
        if line.began.is_none() {
            line.began = Some(now);
            self.intake.bell.notify_one();
        }
        let Some((ticket, since)) = self.ticket else { return Poll::Ready(Turn::default()) };
        line.waiting.remove(&ticket);
        line.served += 1;
        let (waited, stood) = (now - since, now - line.standing_since.unwrap_or(now));
        let patience = if stood > PATIENCE { SHORT_PATIENCE } else { PATIENCE };
        let is_late_for_reads = waited > READS_PATIENCE.0 && stood > READS_PATIENCE.1;
        Poll::Ready(Turn {
            waited,
            patience: (line.length > 1).then_some(patience),
            is_late_for_reads,
        })
    }

    pub(crate) fn leave(&mut self) {
        if let Some((ticket, _)) = self.ticket.take() {
            self.intake.line.lock().waiting.remove(&ticket);
        }
    }

    fn go_to_back(&mut self, since: Instant) {
        self.ticket = Some((self.intake.line.lock().next_ticket(), since));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.leave();
    }
}

impl Line {
    /// Notes a backlog, and tells whether it is at least half of the one that the usual byte waits in.
    fn is_large(&mut self, backlog_bytes: u64) -> bool {
        let ((sum, squares), bytes) = (self.backlogs, backlog_bytes as f64);
        self.backlogs = (sum * FADING + bytes, squares * FADING + bytes * bytes);
        2.0 * bytes * sum >= squares
    }

    fn next_ticket(&mut self) -> u64 {
        self.last_ticket += 1;
        self.last_ticket
    }
}

/// What a connection's socket tells its server about the bytes that were read last.
#[derive(Default)]
pub(crate) struct Backlog {
    waited_us: AtomicU64,
    is_late: AtomicBool,
    is_worth_shedding: AtomicBool,
    is_late_for_reads: AtomicBool,
}

impl Backlog {
    /// How long they were left unread.
    pub(crate) fn waited(&self) -> Duration {
        Duration::from_micros(self.waited_us.load(Relaxed))
    }

    /// Whether that was too long.
    pub(crate) fn is_late(&self) -> bool {
        self.is_late.load(Relaxed)
    }

    /// Whether it was too long, and the connection is among those that bring the most.
    pub(crate) fn is_worth_shedding(&self) -> bool {
        self.is_worth_shedding.load(Relaxed)
    }

    /// Whether reads should be refused, to leave the time to payments.
    pub(crate) fn is_late_for_reads(&self) -> bool {
        self.is_late_for_reads.load(Relaxed)
    }
}

/// A caller's socket, which is read in turns.
pub(crate) struct Paced {
    socket: TcpStream,
    place: Place,
    visitor: Arc<Visitor>,
    backlog: Arc<Backlog>,
    turn_bytes: usize,
    /// Whether this turn's backlog is large, once that has mattered.
    is_large: Option<bool>,
    /// A time at which a turn ended, and how much of what then lay in the socket is still there.
    mark: Option<(Instant, u64)>,
}

impl Paced {
    pub(crate) fn new(socket: TcpStream, place: Place, visitor: Arc<Visitor>) -> Self {
        Self {
            socket,
            place,
            visitor,
            backlog: Arc::default(),
            turn_bytes: 0,
            is_large: None,
            mark: None,
        }
    }

    pub(crate) fn backlog(&self) -> Arc<Backlog> {
        self.backlog.clone()
    }

    /// The turn's latest read has brought so many `bytes`.
    fn note_turn(&mut self, Turn { waited, patience, is_late_for_reads }: Turn, bytes: usize) {
        let is_pest = patience.is_some() && self.visitor.is_pest();
        let is_late = is_pest || patience.is_some_and(|it| waited > it);
        let is_worth_shedding =
            is_late && (is_pest || waited > LONGEST_PATIENCE || self.is_large(bytes));
        self.backlog.is_worth_shedding.store(is_worth_shedding, Relaxed);
        self.backlog.waited_us.store(waited.as_micros() as u64, Relaxed);
        self.backlog.is_late.store(is_late, Relaxed);
        self.backlog.is_late_for_reads.store(is_late_for_reads, Relaxed);
    }

    fn is_large(&mut self, read_bytes: usize) -> bool {
        *self.is_large.get_or_insert_with(|| {
            let unread_bytes = rustix::io::ioctl_fionread(&self.socket).unwrap_or(0);
            self.place.intake.line.lock().is_large(unread_bytes + read_bytes as u64)
        })
    }

    fn note_empty(&mut self) {
        (self.turn_bytes, self.is_large, self.mark) = (0, None, None);
        self.place.leave();
    }

    fn note_more(&mut self, bytes: usize) -> io::Result<()> {
        self.mark.take_if(|(_, unread)| {
            *unread = unread.saturating_sub(bytes as u64);
            *unread == 0
        });
        self.turn_bytes += bytes;
        if self.turn_bytes >= TURN_BYTES {
            let mark = match self.mark {
                Some(mark) => mark,
                None => (Instant::now(), rustix::io::ioctl_fionread(&self.socket)?),
            };
            (self.turn_bytes, self.is_large, self.mark) = (0, None, Some(mark));
            self.place.go_to_back(mark.0);
        }
        Ok(())
    }
}

impl AsyncRead for Paced {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.socket.poll_read_ready(context))?;
        let turn = ready!(self.place.poll_turn(context));
        let room = buffer.remaining();
        let read = Pin::new(&mut self.socket).poll_read(context, buffer);
        let bytes = room - buffer.remaining();
        if bytes > 0 {
            self.note_turn(turn, bytes);
        }
        if bytes < room {
            self.note_empty();
        } else {
            self.note_more(bytes)?;
        }
        read
    }
}

impl AsyncWrite for Paced {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
#[path = "intake_tests.rs"]
mod tests;
