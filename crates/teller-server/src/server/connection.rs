//! One connection: TLS, either version of HTTP, and stopping without dropping a call.

use std::{
    convert::Infallible,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Router,
    body::Body,
    http::{HeaderValue, Request, header},
};
use futures_util::{FutureExt, StreamExt, future::Either, stream::FuturesUnordered};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use prometheus_client::metrics::gauge::Gauge;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::{Notify, OwnedSemaphorePermit, oneshot, watch},
    time::{Instant, sleep_until, timeout, timeout_at},
};
use tower::Service;

use super::{http2, sieve::Sieve};
use crate::{
    http::{self, App, MAX_TIMEOUT, Unread},
    intake::{Backlog, Paced, Place},
    strangers::Visitor,
};

/// The most bytes of a request's headers.
const MAX_HEADER_BYTES: usize = 64 << 10;
/// A connection that has shown no good token by then is closed.
const STRANGER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection of HTTP/1.1 may be idle. It is longer than load balancers usually keep one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(620);
/// How long a call's answer gets to leave, once its connection is being closed.
pub(super) const LINGER: Duration = Duration::from_secs(1);

/// What each connection needs.
#[derive(Clone)]
pub(super) struct Door {
    pub(super) app: Arc<App>,
    pub(super) routes: Router,
    pub(super) stopping: watch::Receiver<()>,
}

/// A connection on its way to its thread.
pub(super) struct Arrival {
    pub(super) socket: std::net::TcpStream,
    pub(super) visitor: Visitor,
    pub(super) evicted: oneshot::Receiver<()>,
    pub(super) room: Room,
}

/// What a connection takes up until this is dropped.
pub(super) struct Room {
    _permit: OwnedSemaphorePermit,
    of_thread: Arc<AtomicUsize>,
    of_all: Gauge,
    freed: Arc<Notify>,
}

/// Who is at the other end of a connection, and how its calls are served.
pub(super) struct Conversation {
    pub(super) app: Arc<App>,
    pub(super) routes: Router,
    backlog: Arc<Backlog>,
    visitor: Arc<Visitor>,
    stopping: watch::Receiver<()>,
    stranger_until: Instant,
}

impl Door {
    pub(super) async fn serve(self, arrival: Arrival, place: Place) {
        let (Self { app, routes, stopping }, Arrival { socket, visitor, evicted, room }) =
            (self, arrival);
        let Ok(socket) = TcpStream::from_std(socket) else { return };
        _ = socket.set_nodelay(true);
        let (visitor, stranger_until) = (Arc::new(visitor), Instant::now() + STRANGER_TIMEOUT);
        let socket = Paced::new(socket, place, visitor.clone());
        let (backlog, tls) = (socket.backlog(), app.credentials.tls());
        let conversation = Conversation { app, routes, backlog, visitor, stopping, stranger_until };
        let greet = async {
            let Some(tls) = tls else { return Box::pin(conversation.hold(socket)).await };
            if let Ok(Ok(stream)) = timeout_at(stranger_until, Box::pin(tls.accept(socket))).await {
                Box::pin(conversation.hold(stream)).await;
            }
        };
        tokio::select! {
            biased;
            () = greet => {}
            Ok(()) = seldom(evicted) => {}
        }
        drop(room);
    }
}

impl Conversation {
    async fn hold(self, stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) {
        let stream = tokio::select! {
            biased;
            stream = Sieve::open(stream, self.backlog.clone()) => stream,
            _ = self.until_dismissed() => return,
        };
        match stream {
            Ok(stream) if stream.is_http2() => Box::pin(http2::serve(self, stream)).await,
            Ok(stream) => self.serve_http1(stream).await,
            Err(_) => {}
        }
    }

    /// Ends once the connection should be closed, and says how long its open calls may still take.
    pub(super) async fn until_dismissed(&self) -> Duration {
        let (is_stranger, mut stopping) = (
            sleep_until(self.stranger_until).map(|()| !self.visitor.is_known()),
            self.stopping.clone(),
        );
        let dismissal = async {
            tokio::select! {
                _ = stopping.changed() => {}
                true = is_stranger => {}
            }
        };
        seldom(dismissal).await;
        self.grace()
    }

    pub(super) fn grace(&self) -> Duration {
        if self.visitor.is_known() { MAX_TIMEOUT + LINGER } else { LINGER }
    }

    /// Every call passes here first.
    pub(super) fn receive<B>(&self, request: &mut Request<B>) {
        if !self.visitor.is_known() {
            self.visitor.note_call(self.app.permit(request.headers()).is_ok());
        }
        let waited = self.backlog.waited();
        if !waited.is_zero() {
            request
                .extensions_mut()
                .insert(Unread { waited, refuses_reads: self.backlog.is_late_for_reads() });
        }
    }

    async fn serve_http1(self, stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) {
        let service = service_fn(|mut request: Request<Incoming>| {
            self.receive(&mut request);
            if !self.backlog.is_late() || http::is_probe(request.uri()) {
                return Either::Left(self.routes.clone().call(request));
            }
            self.app.metrics.shed_connections.inc();
            Either::Right(http::turn_away(Body::new(request.into_body())).map(|mut response| {
                let close = HeaderValue::from_static("close");
                response.headers_mut().insert(header::CONNECTION, close);
                Ok::<_, Infallible>(response)
            }))
        });
        let mut builder = http1::Builder::new();
        (builder.timer(TokioTimer::new()))
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_HEADER_BYTES);
        let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
        let grace = tokio::select! {
            biased;
            _ = &mut connection => return,
            grace = self.until_dismissed() => grace,
        };
        connection.as_mut().graceful_shutdown();
        _ = timeout(grace, connection).await;
    }
}

/// Polls `future` only when it has been woken itself, and not with each call on its connection.
pub(super) async fn seldom<F: Future>(future: F) -> F::Output {
    FuturesUnordered::from_iter([future]).next().await.expect("it has one")
}

impl Room {
    pub(super) fn new(
        permit: OwnedSemaphorePermit,
        (of_thread, of_all): (&Arc<AtomicUsize>, &Gauge),
        freed: &Arc<Notify>,
    ) -> Self {
        of_thread.fetch_add(1, Relaxed);
        of_all.inc();
        let (of_thread, of_all) = (of_thread.clone(), of_all.clone());
        Self { _permit: permit, of_thread, of_all, freed: freed.clone() }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.of_thread.fetch_sub(1, Relaxed);
        self.of_all.dec();
        self.freed.notify_waiters();
    }
}
