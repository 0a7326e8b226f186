//! A connection of HTTP/2, straight on the `h2` library.
//!
//! The [usual calls](crate::http::direct) run inside the connection's own task. So all that one read
//! brings is parsed in one go, and all answers that are ready leave in one write.

use std::{
    cell::RefCell,
    future::poll_fn,
    pin::{Pin, pin},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    task::{Context, Poll, ready},
    time::{Duration, SystemTime},
};

use axum::{
    body::{Body, Bytes, HttpBody},
    http::{HeaderValue, Request, header},
    response::Response,
};
use futures_util::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use h2::{Ping, PingPong, Reason, RecvStream, SendStream, server::SendResponse};
use hyper::body::{Frame, SizeHint};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    task::unconstrained,
    time::{sleep, timeout},
};
use tower::Service;

use super::{
    connection::{Conversation, LINGER, seldom},
    sieve::Sieve,
};
use crate::http::direct::Route;

/// The most calls at once on one connection. A connection stays on one thread and is shed whole, so
/// a caller with more must open several.
const MAX_STREAMS: u32 = 1024;
/// How far a caller may send ahead on a connection. The library ends one whose unread frames take over
/// half of this, at up to 256 bytes each, so every call can send its body in thirty-two.
const CONNECTION_WINDOW_BYTES: u32 = MAX_STREAMS * 32 * 256 * 2;
/// The same for one call.
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// The most calls that were reset before they could be begun. A pause leaves many in the socket.
const MAX_RESET_STREAMS: usize = 1 << 14;
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// The pause between two pings, and how long the caller has to answer one.
const PING: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(20));

struct Connection<'a, T> {
    conversation: &'a Conversation,
    h2: h2::server::Connection<T, Bytes>,
    calls: FuturesUnordered<Call>,
}

/// A call, until the library has the last of its answer.
struct Call {
    way_back: SendResponse<Bytes>,
    stage: Stage,
}

enum Stage {
    Answering(BoxFuture<'static, Response>),
    Sending(SendStream<Bytes>, Body),
}

/// A request's body.
struct Received {
    stream: RecvStream,
    announced_bytes: u64,
}

pub(super) async fn serve<T: AsyncRead + AsyncWrite + Unpin>(
    conversation: Conversation,
    stream: Sieve<T>,
) {
    let (is_shed, mut dismissed) = (stream.is_shed(), pin!(conversation.until_dismissed()));
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(MAX_STREAMS)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .initial_window_size(STREAM_WINDOW_BYTES)
        .max_pending_accept_reset_streams(MAX_RESET_STREAMS)
        .max_header_list_size(MAX_HEADER_BYTES)
        .handshake(stream);
    let Ok(Ok(mut h2)) = timeout(PING.1, handshake).await else { return };
    let pings = h2.ping_pong().expect("it is taken once");
    let mut connection =
        Connection { conversation: &conversation, h2, calls: FuturesUnordered::new() };
    let grace = tokio::select! {
        biased;
        is_open = connection.run_until(&is_shed) => {
            if !is_open {
                return;
            }
            conversation.app.metrics.shed_connections.inc();
            conversation.grace()
        }
        grace = &mut dismissed => grace,
        () = seldom(until_silent(pings)) => return,
    };
    _ = timeout(grace, connection.close()).await;
}

async fn until_silent(mut pings: PingPong) {
    sleep(PING.0).await;
    while let Ok(Ok(_)) = timeout(PING.1, pings.ping(Ping::opaque())).await {
        sleep(PING.0).await;
    }
}

impl<T: AsyncRead + AsyncWrite + Unpin> Connection<'_, T> {
    /// Says whether the connection is still open.
    async fn run_until(&mut self, is_shed: &AtomicBool) -> bool {
        // The intake limits what is read at a time, and the clerk what is answered.
        unconstrained(poll_fn(|context| match self.poll(context) {
            Poll::Ready(()) => Poll::Ready(false),
            Poll::Pending if is_shed.load(Relaxed) => Poll::Ready(true),
            Poll::Pending => Poll::Pending,
        }))
        .await
    }

    /// Sends GOAWAY, and answers the open calls.
    async fn close(&mut self) {
        self.h2.graceful_shutdown();
        while timeout(LINGER, self.run_until(&AtomicBool::new(false))).await.is_err() {
            // The library names the last call that it has taken only once the caller answers a ping.
            if !self.h2.has_streams() {
                self.h2.abrupt_shutdown(Reason::NO_ERROR);
            }
        }
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        loop {
            while let Poll::Ready(Some(())) = self.calls.poll_next_unpin(context) {}
            let mut has_new = false;
            while let Poll::Ready(next) = self.h2.poll_accept(context) {
                let Some(Ok((request, way_back))) = next else { return Poll::Ready(()) };
                self.begin(request, way_back);
                has_new = true;
            }
            if !has_new {
                return Poll::Pending;
            }
        }
    }

    fn begin(&mut self, mut request: Request<RecvStream>, way_back: SendResponse<Bytes>) {
        let Conversation { app, routes, .. } = self.conversation;
        self.conversation.receive(&mut request);
        let length = request.headers().get(header::CONTENT_LENGTH);
        let announced_bytes = length.and_then(|it| it.to_str().ok()?.parse().ok()).unwrap_or(0);
        let request = request.map(|stream| match stream.is_end_stream() {
            true => Body::empty(),
            false => Body::new(Received { stream, announced_bytes }),
        });
        if let Some(route) = Route::of(request.method(), request.uri().path()) {
            let stage = Stage::Answering(route.call(app.clone(), request));
            return self.calls.push(Call { way_back, stage });
        }
        // These can run for long, so the runtime must be able to interrupt them.
        let answer = routes.clone().call(request);
        let answer = Box::pin(async { answer.await.unwrap_or_else(|never| match never {}) });
        tokio::spawn(Call { way_back, stage: Stage::Answering(answer) });
    }
}

impl Call {
    /// It fails if the caller has hung up, and what it was doing is then dropped.
    fn advance(&mut self, context: &mut Context<'_>) -> Poll<Result<(), h2::Error>> {
        loop {
            match &mut self.stage {
                Stage::Answering(answer) => {
                    let Poll::Ready(response) = answer.as_mut().poll(context) else {
                        return self.way_back.poll_reset(context).map_ok(drop);
                    };
                    let (mut head, body) = response.into_parts();
                    head.headers.insert(header::DATE, date());
                    let is_empty = body.is_end_stream();
                    if let Some(length) = body.size_hint().exact().filter(|_| !is_empty) {
                        head.headers.insert(header::CONTENT_LENGTH, length.into());
                    }
                    let head = Response::from_parts(head, ());
                    let stream = self.way_back.send_response(head, is_empty)?;
                    if is_empty {
                        return Poll::Ready(Ok(()));
                    }
                    self.stage = Stage::Sending(stream, body);
                }
                Stage::Sending(stream, body) => return send(stream, body, context),
            }
        }
    }
}

impl Future for Call {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.advance(context).map(drop)
    }
}

/// A body of unknown length is made no faster than the caller takes it.
fn send(
    stream: &mut SendStream<Bytes>,
    body: &mut Body,
    context: &mut Context<'_>,
) -> Poll<Result<(), h2::Error>> {
    loop {
        if body.size_hint().exact().is_none() {
            stream.reserve_capacity(1);
            while stream.capacity() == 0 {
                ready!(stream.poll_capacity(context)).unwrap_or(Err(Reason::CANCEL.into()))?;
            }
        }
        let Poll::Ready(frame) = Pin::new(&mut *body).poll_frame(context) else {
            return stream.poll_reset(context).map_ok(drop);
        };
        let (data, is_last) = match frame {
            Some(Ok(frame)) => (frame.into_data().unwrap_or_default(), body.is_end_stream()),
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return Poll::Ready(Ok(()));
            }
            None => (Bytes::new(), true),
        };
        stream.send_data(data, is_last)?;
        if is_last {
            return Poll::Ready(Ok(()));
        }
    }
}

fn date() -> HeaderValue {
    thread_local!(static DATE: RefCell<Option<(u64, HeaderValue)>> = const { RefCell::new(None) });
    let now = SystemTime::now();
    let second = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    DATE.with_borrow_mut(|date| {
        date.take_if(|it| it.0 != second);
        let text = || httpdate::fmt_http_date(now).try_into().expect("it is ASCII");
        date.get_or_insert_with(|| (second, text())).1.clone()
    })
}

impl HttpBody for Received {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let Some(data) = ready!(self.stream.poll_data(context)?) else { return Poll::Ready(None) };
        self.announced_bytes = self.announced_bytes.saturating_sub(data.len() as u64);
        _ = self.stream.flow_control().release_capacity(data.len());
        Poll::Ready(Some(Ok(Frame::data(data))))
    }

    fn size_hint(&self) -> SizeHint {
        let mut hint = SizeHint::new();
        hint.set_lower(self.announced_bytes);
        hint
    }
}
