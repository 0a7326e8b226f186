//! A teller's end of its [link] to one member.
//!
//! It connects when it has something to send. If the connection fails or falls silent, all that the
//! member owes fails at once, and the next frame connects again. Nothing is ever sent twice here.

mod pipe;
mod shortcut;

use std::{io, mem, pin::pin, time::Duration};

use kedge_api::{
    Error, MAX_REPLY_BYTES, MAX_REQUEST_BYTES,
    link::{self, Kind, Received, Spans, WHOLE_LINK},
    proto,
};
use kedge_ledger::{Input, Level};
use kedge_service::{Cadence, MAX_HOLD, Refusal, Reply, Request, Timing};
pub use pipe::Pipe;
use prost::Message;
use rustc_hash::FxHashMap;
pub use shortcut::Shortcut;
use tokio::{
    net::TcpStream,
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};
use tokio_rustls::client::TlsStream;

use crate::Member;

/// How long a member that owes an answer may send nothing at all. One that is alive speaks within two seconds.
const SILENCE: Duration = Duration::from_secs(4);
/// For this long after a failure to connect, questions fail without another try.
const REST: Duration = Duration::from_millis(50);
/// A link is given up once it has this much unsent, or so many questions unanswered.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
const MAX_UNANSWERED: usize = 1 << 17;

/// Something to put in a frame.
#[derive(Debug)]
pub enum Ask {
    /// A question that changes nothing.
    Read(Request),
    /// As [`Member::submit`].
    Submit(Input),
    /// The same, with an answer that is [lazy](kedge_service::Holding).
    SubmitLazily(Input),
    /// As [`Member::pass_on`].
    PassOn(Input),
}

/// What one frame from a member has brought, or what a broken link has lost.
#[derive(Debug, Default)]
pub struct Heard {
    /// By the ids of their questions. Only [`Error::Refused`] shows that a submission had no effect.
    pub answers: Vec<(u64, Result<Reply, Error>)>,
    /// Where the time of those that got a reply went.
    pub timings: Vec<(u64, Timing)>,
    /// How often the member wants to hear from this teller, if it has said.
    pub cadence: Option<Cadence>,
}

struct Frame {
    /// With their ids. They are made as they are taken, by the link's task.
    asks: Box<dyn Iterator<Item = (u64, Ask)> + Send>,
    hold: Duration,
}

/// The way to send frames to one member. The link ends when this is dropped.
#[derive(Debug)]
pub struct Link(mpsc::UnboundedSender<Frame>);

impl Link {
    /// Sends `asks` together. Each gets one answer, and must have an id of its own, above zero.
    pub fn send(&self, asks: impl Iterator<Item = (u64, Ask)> + Send + 'static) {
        self.send_with_hold(asks, Duration::ZERO);
    }

    /// The same, and from now on an answer may wait for as long as `hold`, to share a frame with others.
    pub fn send_with_hold(
        &self,
        asks: impl Iterator<Item = (u64, Ask)> + Send + 'static,
        hold: Duration,
    ) {
        // The task ends only with its runtime.
        let _ = self.0.send(Frame { asks: Box::new(asks), hold: hold.min(MAX_HOLD) });
    }
}

impl Member {
    /// Starts a link on the current runtime, which gives its answers to `hear`.
    pub fn link(self, hear: impl FnMut(Heard) + Send + 'static) -> Link {
        let (sender, frames) = mpsc::unbounded_channel();
        let (owed, heard, hold) = Default::default();
        tokio::spawn(
            Carrier { member: self, frames, hear: Box::new(hear), owed, heard, hold }.run(),
        );
        Link(sender)
    }
}

type Connection = Pipe<TlsStream<TcpStream>, ()>;

struct Carrier {
    member: Member,
    frames: mpsc::UnboundedReceiver<Frame>,
    hear: Box<dyn FnMut(Heard) + Send>,
    /// The ids that are unanswered, and whether each is of a read.
    owed: FxHashMap<u64, bool>,
    heard: Heard,
    /// What this connection has been told.
    hold: Duration,
}

impl Carrier {
    async fn run(mut self) {
        let mut failure: Option<(Instant, Error)> = None;
        while let Some(first) = self.frames.recv().await {
            if let Some((_, error)) = failure.as_ref().filter(|(at, _)| at.elapsed() < REST) {
                self.heard.answers.extend(first.asks.map(|(id, _)| (id, Err(error.clone()))));
                self.tell();
                continue;
            }
            let error = match self.member.access.network.dial(self.member.id()).await {
                Ok((stream, entry)) => match self.converse(Pipe::new(stream), entry, first).await {
                    Ok(()) => return,
                    Err(error) => error,
                },
                Err(error) => {
                    self.owed.extend(first.asks.map(|(id, _)| (id, true)));
                    let error = self.unreachable(describe(&error));
                    failure = Some((Instant::now(), error.clone()));
                    error
                }
            };
            if matches!(error, Error::Token(_)) {
                failure = Some((Instant::now(), error.clone()));
            }
            self.heard.answers.extend(self.owed.drain().map(|(id, _)| (id, Err(error.clone()))));
            self.tell();
        }
    }

    /// Ends without an error once no more frames can come.
    async fn converse(
        &mut self,
        mut pipe: Connection,
        mut entry: watch::Receiver<()>,
        first: Frame,
    ) -> Result<(), Error> {
        let token = self.member.access.credential.shown_to(self.member.id());
        link::put_bytes(pipe.frame(), Kind::Token, WHOLE_LINK, token.as_encoded_bytes());
        self.hold = Duration::ZERO;
        self.write(&mut pipe, first)?;
        let (mut messages, mut long_reply) = (Vec::new(), Vec::new());
        let mut silent_since = Instant::now();
        let mut alarm = pin!(sleep_until(silent_since + SILENCE));
        let mut outdated = pin!(entry.changed());
        loop {
            self.tell();
            tokio::select! {
                biased;
                _ = &mut outdated => return Err(self.unreachable("it has moved, or been replaced")),
                frame = self.frames.recv() => {
                    let Some(frame) = frame else { return Ok(()) };
                    if self.owed.is_empty() {
                        silent_since = Instant::now();
                    }
                    self.write(&mut pipe, frame)?;
                }
                turned = pipe.turn(&mut messages, Some(|_| Some(()))) => {
                    if !messages.is_empty() {
                        silent_since = Instant::now();
                    }
                    for message in messages.drain(..) {
                        self.read(message, &mut long_reply)?;
                    }
                    turned.map_err(|error| self.unreachable(describe(&error)))?;
                }
                () = &mut alarm, if !self.owed.is_empty() => {
                    if silent_since.elapsed() >= SILENCE {
                        return Err(self.unreachable("it did not answer in time"));
                    }
                    alarm.as_mut().reset(silent_since + SILENCE);
                }
            }
        }
    }

    fn write(&mut self, pipe: &mut Connection, frame: Frame) -> Result<(), Error> {
        let submission = |input: Input, relay| {
            Ok(self.member.with_onward_pass(proto::Submission { relay, ..(&input).try_into()? }))
        };
        let may_be_lazy = self.member.access.network.roster().level() >= Level::EXPLICIT;
        if mem::replace(&mut self.hold, frame.hold) != frame.hold {
            link::put(pipe.frame(), Kind::Hold, WHOLE_LINK, &(frame.hold.as_micros() as u32));
        }
        for (id, ask) in frame.asks {
            let is_read = matches!(ask, Ask::Read(_));
            let written = match ask {
                Ask::Read(request) => {
                    let question = proto::Question::try_from(&request).map_err(Error::from);
                    let is_lazy = may_be_lazy && request.is_lazy();
                    let kind = if is_lazy { Kind::LazyQuestion } else { Kind::Question };
                    question.and_then(|it| put(pipe, kind, id, &it))
                }
                Ask::SubmitLazily(input) if may_be_lazy => {
                    submission(input, false).and_then(|it| put(pipe, Kind::LazySubmission, id, &it))
                }
                Ask::Submit(input) | Ask::SubmitLazily(input) => {
                    submission(input, false).and_then(|it| put(pipe, Kind::Submission, id, &it))
                }
                Ask::PassOn(input) => {
                    submission(input, true).and_then(|it| put(pipe, Kind::Submission, id, &it))
                }
            };
            match written {
                Ok(()) => _ = self.owed.insert(id, is_read),
                Err(error) => self.heard.answers.push((id, Err(error))),
            }
        }
        if pipe.backlog_bytes() > MAX_BACKLOG_BYTES || self.owed.len() > MAX_UNANSWERED {
            return Err(self.unreachable("it has fallen too far behind"));
        }
        Ok(())
    }

    fn read(&mut self, message: Received<()>, long_reply: &mut Vec<u8>) -> Result<(), Error> {
        let Received { kind, id, payload } = message;
        let (payload, ()) = payload.unwrap_or_default();
        let bad_reply = || self.member.bad_reply();
        let reply = |bytes| link::read::<proto::Reply>(bytes).and_then(Reply::try_from).ok();
        let answer = match kind {
            Kind::Cadence => {
                self.heard.cadence =
                    Some(link::read::<Spans>(payload).map_err(|_| bad_reply())?.into());
                return Ok(());
            }
            Kind::Timing if self.heard.timings.len() < MAX_UNANSWERED => {
                let spans = link::read::<Spans>(payload).map_err(|_| bad_reply())?;
                self.heard.timings.push((id, spans.into()));
                return Ok(());
            }
            Kind::Part | Kind::LastPart if long_reply.len() + payload.len() <= MAX_REPLY_BYTES => {
                long_reply.extend(payload);
                if kind == Kind::Part {
                    return Ok(());
                }
                reply(mem::take(long_reply)).ok_or_else(bad_reply)
            }
            Kind::Reply => reply(payload).ok_or_else(bad_reply),
            Kind::Failure => {
                let failure = link::read::<proto::Failure>(payload).map_err(|_| bad_reply())?;
                Err(self.member.unless_early(failure.into()))
            }
            _ => return Err(bad_reply()),
        };
        let answer = match (self.owed.remove(&id), answer) {
            (Some(true), Err(Error::Unknown)) => Err(self.unreachable("it gave no answer")),
            (Some(_), answer) => answer,
            // A refusal of the link must not pass for one of the submissions that it has carried.
            (None, Err(error @ Error::Token(_))) if id == WHOLE_LINK => return Err(error),
            (None, Err(error)) if id == WHOLE_LINK => return Err(self.unreachable(error)),
            (None, _) => return Err(self.member.bad_reply()),
        };
        self.heard.answers.push((id, answer));
        Ok(())
    }

    fn tell(&mut self) {
        if !self.heard.answers.is_empty() || self.heard.cadence.is_some() {
            (self.hear)(mem::take(&mut self.heard));
        }
    }

    fn unreachable(&self, cause: impl std::fmt::Display) -> Error {
        self.member.cannot_be_reached(cause)
    }
}

fn put(pipe: &mut Connection, kind: Kind, id: u64, message: &impl Message) -> Result<(), Error> {
    if message.encoded_len() > MAX_REQUEST_BYTES {
        return Err(Refusal::TooLarge.into());
    }
    link::put(pipe.frame(), kind, id, message);
    Ok(())
}

fn describe(error: &io::Error) -> String {
    use rustls::{AlertDescription::NoApplicationProtocol, Error::AlertReceived};
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(AlertReceived(NoApplicationProtocol)) => {
            "it is older than this program; upgrade the nodes first".into()
        }
        _ if error.kind() == io::ErrorKind::UnexpectedEof => "it has closed the link".into(),
        _ => error.to_string(),
    }
}
