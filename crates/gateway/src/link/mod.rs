//! A member's end of a teller's [link].
//!
//! Each question and submission passes through the same functions as a gRPC call, and holds the same
//! room. But they are all futures of the link's one task, and what ends together is written together.
//! A teller that does not read its answers, or has refusals to pay for, is not read either.

mod census;
mod hub;

use std::{collections::VecDeque, io, mem, pin::pin, sync::Arc, time::Duration};

use axum::http::HeaderValue;
pub(crate) use census::Census;
use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, Fuse, FusedFuture},
    stream::FuturesUnordered,
};
pub(crate) use hub::{Hub, Mailbox};
use kedge_api::{
    Error, Malformed, TokenError,
    link::{self, Kind, PART_BYTES, PATIENCE, Received, Spans, WHOLE_LINK},
    proto,
};
use kedge_client::Pipe;
use kedge_ledger::Level;
use kedge_service::{BEAT, Cadence, Holding, Timing};
use prost::Message;
use tokio::{
    io::{AsyncWriteExt, copy, sink},
    time::{Instant, sleep_until, timeout, timeout_at},
};
use tokio_rustls::server::TlsStream;

use self::{census::Busy, hub::Counter};
use crate::{
    Gateway,
    connections::Connection,
    limits::{FULL, Way},
    meter::{PAGE_BYTES, Pages},
    node,
    room::Lease,
    sight::Sight,
    tokens::{Caller, Reach, Tokens},
};

/// How long a new link may take to show its token, and how long that may be.
const GREETING: (Duration, usize) = (Duration::from_secs(10), 1024);
/// How long a teller has to read why its link ends.
const FAREWELL: Duration = Duration::from_secs(1);
/// A link is not read while it has so many questions unanswered, or so much unwritten.
const MAX_OPEN: usize = 4096;
const MAX_BACKLOG_BYTES: usize = 256 << 10;
/// How often a link that is in use is looked at. It is busy if it has sent so many frames since.
const REVIEW: (Duration, u64) = (Duration::from_millis(500), 4);
/// A link that is owed answers is shown that the member is alive, after so many reviews with nothing written.
const QUIET_REVIEWS: u8 = 3;
/// The processor time that it takes to read a question and refuse it.
const REFUSAL_COST: Duration = Duration::from_micros(2);

/// What a message holds from its header until its answer has been written.
type Held = (Lease, Option<Pages>);
type Stream = Pipe<TlsStream<Connection>, Option<Held>>;

struct Answered {
    id: u64,
    answer: Result<proto::Reply, Error>,
    room: Held,
    /// The number of its frame, and whether it is lazy.
    question: (u64, bool),
    read_at: Instant,
    ready_at: Instant,
}

/// Reads a new link's token, and if that is good, has the hub serve it.
pub(crate) async fn greet(
    stream: TlsStream<Connection>,
    gateway: Arc<Gateway>,
    tokens: &Tokens,
) -> io::Result<()> {
    let place = stream.get_ref().0.place.clone();
    let mut pipe = Pipe::new(stream);
    let greeting =
        timeout(GREETING.0, pipe.first(|it| (it <= GREETING.1).then_some(None))).await??;
    let (caller, lease) = match identify(tokens, greeting) {
        Ok(admitted) => admitted,
        Err(error) => return close(pipe, error).await,
    };
    place.recognise();
    if !caller.is_reader() {
        place.secure(&caller);
    }
    pipe.stream.get_ref().0.prepare_for_link(PART_BYTES)?;
    gateway.clone().hub.serve(|counter| {
        let serve = async move {
            pipe.stream.get_mut().0.move_to_this_runtime()?;
            let error = Link::new(&gateway, &caller, &counter, &mut pipe).run().await?;
            drop(lease);
            close(pipe, error).await
        };
        // An error here is the teller's own, and concerns nobody else.
        serve.map(drop).boxed()
    });
    Ok(())
}

fn identify<T>(tokens: &Tokens, greeting: Received<T>) -> Result<(Arc<Caller>, Lease), Error> {
    let Received { kind: Kind::Token, payload: Some((header, _)), .. } = greeting else {
        return Err(TokenError::Missing.into());
    };
    let caller =
        tokens.holder_of(&HeaderValue::try_from(header).or(Err(TokenError::Malformed))?)?;
    caller.ensure_admitted(Reach::Node)?;
    let lease = caller.limits.streams.take(&caller.usage.holdings, 1)?;
    Ok((caller, lease))
}

/// A socket that is closed with bytes unread is reset, and its last words may be lost.
async fn close(mut pipe: Stream, error: Error) -> io::Result<()> {
    link::put(pipe.frame(), Kind::Failure, WHOLE_LINK, &proto::Failure::from(error));
    let farewell = async {
        pipe.flush().await?;
        pipe.stream.shutdown().await?;
        copy(&mut pipe.stream, &mut sink()).await.map(drop)
    };
    timeout(FAREWELL, farewell).await?
}

struct Link<'a> {
    gateway: &'a Gateway,
    caller: &'a Arc<Caller>,
    counter: &'a Counter,
    pipe: &'a mut Stream,
    open: FuturesUnordered<BoxFuture<'a, Answered>>,
    holding: Holding<Answered>,
    /// What the holding's times count from.
    began: Instant,
    /// Whether the ledger's level lets a reply come with its [`Timing`].
    is_timed: bool,
    /// The room of the answers that are in the pipe.
    unwritten: Vec<Held>,
    long_replies: VecDeque<LongReply>,
    /// The cost of its refusals that it has not begun to pay.
    debt: Duration,
    /// How many it has sent, and how many by the last review.
    frames: (u64, u64),
    quiet_reviews: u8,
    /// What it is to keep to, and what it has been told.
    cadence: (Cadence, Option<Cadence>),
    busy: Option<Busy>,
}

struct LongReply {
    id: u64,
    bytes: Vec<u8>,
    sent_bytes: usize,
    _room: (Held, Option<Pages>),
}

impl<'a> Link<'a> {
    fn new(
        gateway: &'a Gateway,
        caller: &'a Arc<Caller>,
        counter: &'a Counter,
        pipe: &'a mut Stream,
    ) -> Self {
        let (open, holding, unwritten, long_replies, debt) = Default::default();
        let (frames, quiet_reviews, cadence, busy) = Default::default();
        Self {
            gateway,
            caller,
            counter,
            pipe,
            open,
            holding,
            began: Instant::now(),
            is_timed: false,
            unwritten,
            long_replies,
            debt,
            frames,
            quiet_reviews,
            cadence,
            busy,
        }
    }

    /// Serves until the connection fails, or there is a reason to tell the teller.
    async fn run(mut self) -> io::Result<Error> {
        let caller = self.caller;
        let find_room = |length_bytes| {
            Some(Some((caller.reserve_pages(1).ok()?, caller.charge(length_bytes).ok()?)))
        };
        let mut paying: Fuse<BoxFuture<'a, ()>> = Fuse::terminated();
        let (mut review, mut revoked) =
            (pin!(sleep_until(Instant::now())), pin!(caller.until_revoked()));
        let (mut messages, mut held) = (Vec::new(), pin!(sleep_until(Instant::now())));
        loop {
            if self.pipe.is_flushed() {
                self.unwritten.clear();
                self.write_part();
            }
            if paying.is_terminated() && !self.debt.is_zero() {
                let debt = mem::take(&mut self.debt);
                paying = caller.limits.pay_for_refusals(&caller.usage, debt).boxed().fuse();
            }
            let deadline = self.holding.deadline().map(|it| self.began + it);
            if let Some(deadline) = deadline.filter(|&it| it != held.deadline()) {
                held.as_mut().reset(deadline);
            }
            let is_in_use =
                self.frames.0 > self.frames.1 || !self.open.is_empty() || self.busy.is_some();
            let is_reading = paying.is_terminated()
                && [self.open.len(), self.holding.count(), self.long_replies.len()]
                    .iter()
                    .sum::<usize>()
                    < MAX_OPEN
                && self.pipe.backlog_bytes() < MAX_BACKLOG_BYTES;
            tokio::select! {
                biased;
                Some(answered) = self.open.next() => self.hold(answered),
                () = &mut held, if deadline.is_some() => self.release(),
                () = &mut paying => {}
                () = &mut review, if is_in_use => {
                    review.as_mut().reset(Instant::now() + REVIEW.0);
                    self.review();
                }
                turned = self.pipe.turn(&mut messages, is_reading.then_some(&find_room)) => {
                    turned?;
                    if let Err(error) = self.admit(&mut messages) {
                        return Ok(error);
                    }
                }
                error = &mut revoked => return Ok(error),
            }
        }
    }

    fn admit(&mut self, messages: &mut Vec<Received<Option<Held>>>) -> Result<(), Error> {
        if messages.is_empty() {
            return Ok(());
        }
        self.caller.ensure_not_revoked()?;
        self.frames.0 = self.frames.0.wrapping_add(1);
        let (frame, read_at) = (self.frames.0, Instant::now());
        let (gateway, caller, counter) = (self.gateway, self.caller, self.counter);
        for Received { kind, id, payload } in messages.drain(..) {
            if kind == Kind::Hold {
                let hold_us: u32 = link::read(payload.unwrap_or_default().0)?;
                self.holding.set_hold(Duration::from_micros(hold_us.into()));
                continue;
            }
            let is_submission = matches!(kind, Kind::Submission | Kind::LazySubmission);
            let is_lazy = matches!(kind, Kind::LazyQuestion | Kind::LazySubmission);
            if !(is_submission || is_lazy || kind == Kind::Question) || id == WHOLE_LINK {
                return Err(Malformed("a link takes only questions and submissions".into()).into());
            }
            let Some((payload, Some(room))) = payload else {
                self.refuse(id, FULL);
                continue;
            };
            if payload.len() > PART_BYTES {
                counter.keep_awake();
            }
            let serve = async move {
                if is_submission {
                    let route = |responder| counter.route(responder);
                    return node::submit(gateway, caller, link::read(payload)?, route).await;
                }
                let (question, hand_in) = (link::read(payload)?, |call| counter.hand_in(call));
                node::ask(gateway, caller.clone(), question, (Sight::Whole, Way::Link), hand_in)
                    .await
            };
            self.holding.note_question(read_at - self.began, frame, is_lazy);
            // The backend skips the work of a question that has been dropped.
            let serve = timeout_at(read_at + PATIENCE, serve).map(move |answer| {
                let answer = answer.unwrap_or(Err(Error::Unknown));
                let (question, ready_at) = ((frame, is_lazy), Instant::now());
                Answered { id, answer, room, question, read_at, ready_at }
            });
            self.open.push(serve.boxed());
        }
        Ok(())
    }

    /// A long reply is not held, since it takes packets of its own, and has yet to be charged for.
    fn hold(&mut self, answered: Answered) {
        let is_long = answered.answer.as_ref().is_ok_and(|reply| reply.encoded_len() > PAGE_BYTES);
        // What is about to be written takes the rest along.
        let (now, question) = (answered.ready_at - self.began, answered.question);
        if self.holding.add(now, question, answered) || is_long || !self.pipe.is_flushed() {
            self.release();
        }
    }

    fn release(&mut self) {
        let now = Instant::now();
        self.is_timed = self.is_timed || self.gateway.network.roster().level() >= Level::EXPLICIT;
        let mut until_round = self.until_round(now);
        for answered in self.holding.release(now - self.began) {
            self.answer(now, until_round.take(), answered);
        }
        if self.cadence.1 != Some(self.cadence.0) {
            self.tell_cadence();
        }
        self.quiet_reviews = 0;
    }

    /// Only a teller that is slowed has a use for this. The round that the backend names may just have begun.
    fn until_round(&self, now: Instant) -> Option<Duration> {
        let is_slowed = self.cadence.0 != Cadence::QUICKEST;
        let round_at = self.gateway.backend.round_at().filter(|_| is_slowed)?;
        (round_at + BEAT).checked_duration_since(now.into_std())
    }

    fn tell_cadence(&mut self) {
        self.cadence.1 = Some(self.cadence.0);
        link::put(self.pipe.frame(), Kind::Cadence, WHOLE_LINK, &Spans::from(self.cadence.0));
    }

    fn answer(
        &mut self,
        now: Instant,
        until_round: Option<Duration>,
        Answered { id, answer, room, read_at, ready_at, .. }: Answered,
    ) {
        let reply = match answer {
            Ok(reply) => reply,
            Err(error) => {
                self.unwritten.push(room);
                return self.refuse(id, error);
            }
        };
        let length_bytes = reply.encoded_len();
        if length_bytes <= PART_BYTES {
            self.unwritten.push(room);
            if self.is_timed {
                let (served, held) = (ready_at - read_at, now - ready_at);
                let timing = Timing { served, held, until_round };
                link::put(self.pipe.frame(), Kind::Timing, id, &Spans::from(timing));
            }
            return link::put(self.pipe.frame(), Kind::Reply, id, &reply);
        }
        // It may be the reply to a submission, so a want of pages is no refusal.
        let Ok(pages) = self.caller.charge(length_bytes) else {
            return self.refuse(id, Error::Unknown);
        };
        let bytes = reply.encode_to_vec();
        self.long_replies.push_back(LongReply { id, bytes, sent_bytes: 0, _room: (room, pages) });
    }

    fn refuse(&mut self, id: u64, error: Error) {
        self.debt = self.debt.saturating_add(REFUSAL_COST);
        link::put(self.pipe.frame(), Kind::Failure, id, &proto::Failure::from(error));
    }

    /// It is called only when all else has been written, so a short answer waits for one part at most.
    fn write_part(&mut self) {
        let Some(reply) = self.long_replies.front_mut() else { return };
        self.counter.keep_awake();
        let end = reply.sent_bytes.saturating_add(PART_BYTES).min(reply.bytes.len());
        let part = &reply.bytes[mem::replace(&mut reply.sent_bytes, end)..end];
        let is_last = end == reply.bytes.len();
        let kind = if is_last { Kind::LastPart } else { Kind::Part };
        link::put_bytes(self.pipe.frame(), kind, reply.id, part);
        self.long_replies.pop_front_if(|_| is_last);
    }

    fn review(&mut self) {
        let (census, token) = (&self.caller.limits.links, self.caller.grant.id);
        if self.frames.0.wrapping_sub(mem::replace(&mut self.frames.1, self.frames.0)) < REVIEW.1 {
            self.busy = None;
        } else if self.busy.is_none() {
            let total = (!self.caller.is_reader()).then(|| self.counter.busy_links.clone());
            self.busy = Some(census.enter(token, total));
        }
        self.cadence.0 = census.cadence(token);
        self.quiet_reviews =
            if self.open.is_empty() { 0 } else { self.quiet_reviews.saturating_add(1) };
        if self.quiet_reviews >= QUIET_REVIEWS {
            self.tell_cadence();
        }
    }
}
