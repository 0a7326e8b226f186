//! Where a call's time went. Its answer says so in `Server-Timing`, and so does the log if it was slow.

use std::time::Duration;

use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};

use crate::{handover::Waits, throttle::Throttle};

pub(super) const SERVER_TIMING: HeaderName = HeaderName::from_static("server-timing");
const TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");
/// A read is slow after the first, and a write after the second.
const SLOW: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(3));
/// A `traceparent` of W3C Trace Context has this many. A later version's further ones are left out.
const TRACE_BYTES: usize = 55;

/// How long a request lay in its socket. It is an extension of those that had to wait.
#[derive(Clone, Copy, Default)]
pub(crate) struct Unread {
    pub(crate) waited: Duration,
    /// Whether its thread is so short of CPU that reads give way to payments.
    pub(crate) refuses_reads: bool,
}

/// A caller's `traceparent`. It is a copy, since the header holds on to its connection's buffer.
pub(super) struct Trace(Option<[u8; TRACE_BYTES]>);

pub(super) struct Timing {
    pub(super) unread: Duration,
    pub(super) waits: Waits,
    /// From when the request was read.
    pub(super) served: Duration,
}

impl Trace {
    pub(super) fn of(headers: &HeaderMap) -> Self {
        let first = headers.get(TRACEPARENT).and_then(|it| it.as_bytes().first_chunk()).copied();
        Self(first.filter(|it| it.iter().all(|&it| it == b'-' || it.is_ascii_hexdigit())))
    }
}

impl Timing {
    pub(super) fn header(&self) -> HeaderValue {
        let mut text = Vec::with_capacity(96);
        self.write(&mut text);
        let mut value = HeaderValue::from_bytes(&text).expect("it is ASCII");
        // No two are alike, so it would only push other headers out of HPACK's table.
        value.set_sensitive(true);
        value
    }

    pub(super) fn log_if_slow(
        &self,
        (operation, is_read): (&str, bool),
        status: StatusCode,
        trace: &Trace,
    ) {
        static LOG: Throttle = Throttle::new(Duration::from_millis(200));
        if self.unread + self.served < if is_read { SLOW.0 } else { SLOW.1 } {
            return;
        }
        let Some(left_out) = LOG.admit() else { return };
        let mut stages = Vec::new();
        self.write(&mut stages);
        let traceparent = trace.0.as_ref().and_then(|it| str::from_utf8(it).ok());
        let (status, stages) = (status.as_u16(), str::from_utf8(&stages).ok());
        tracing::info!(operation, status, traceparent, stages, left_out, "a call was slow");
    }

    fn write(&self, text: &mut Vec<u8>) {
        let Self { unread, waits: Waits { queue, ledger, acknowledged }, served } = *self;
        let stages = [
            ("queue", Some(unread + queue)),
            ("acknowledge", acknowledged),
            ("settle", acknowledged.map(|it| ledger.saturating_sub(it))),
            ("ledger", acknowledged.is_none().then_some(ledger)),
            ("total", Some(unread + served)),
        ];
        for (name, took) in stages {
            let Some(took) = took else { continue };
            let (tenths, mut number) = (took.as_micros() as u64 / 100, itoa::Buffer::new());
            if !text.is_empty() {
                text.extend_from_slice(b", ");
            }
            let parts = [name, ";dur=", number.format(tenths / 10), "."];
            parts.iter().for_each(|it| text.extend_from_slice(it.as_bytes()));
            text.push(b'0' + (tenths % 10) as u8);
        }
    }
}
