//! Serving one HTTP/2 connection.
//!
//! The usual server opens a call's window as its frames are taken. So a sender could be held back
//! only by leaving its frames in the library, where each keeps the whole buffer that it came in, and
//! no limit sees it. Here an [`Inlet`](crate::inlet::Inlet) can take them at once, and open the window later.

use std::{
    future::{pending, poll_fn},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, SystemTime},
};

use axum::{
    Router,
    body::{Body, Bytes, HttpBody},
    http::{HeaderMap, Method, Request, header::DATE},
    response::Response,
};
use futures_util::FutureExt;
use h2::{
    Ping, PingPong, Reason, RecvStream, SendStream,
    server::{Builder, SendResponse},
};
use http_body_util::BodyExt;
use hyper::{body::Frame, service::Service};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::{
    io::{self, AsyncRead, AsyncWrite},
    sync::Semaphore,
    task::coop::unconstrained,
    time::{sleep, timeout},
};
use tonic::{Status, TimeoutExpired};

use crate::{connections::Place, forgetful::Forgetful};

/// The most calls open at once on one connection. Further ones wait at the client.
pub(crate) const CALLS_PER_CONNECTION: u32 = 1024;
/// How often a connection is pinged, and how long it has to answer.
pub(crate) const KEEP_ALIVE: Duration = Duration::from_secs(20);
/// How far a caller may send ahead, on one call and on its whole connection.
const WINDOW_BYTES: u32 = 1 << 20;
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// The most calls of one connection that wait for their first turn, before which no limit sees them.
const UNBEGUN_CALLS: usize = 8;

/// Serves until the connection ends. An error is the client's own, and concerns nobody else.
pub(crate) async fn serve(
    stream: impl AsyncRead + AsyncWrite,
    place: Arc<Place>,
    routes: Router,
) -> Result<(), h2::Error> {
    let (reader, writer) = io::split(stream);
    let handshake = Builder::new()
        .header_table_size(0)
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_concurrent_streams(CALLS_PER_CONNECTION)
        // A node that wakes from a pause finds many calls that their clients have since dropped.
        .max_pending_accept_reset_streams(CALLS_PER_CONNECTION as usize)
        .handshake(io::join(Forgetful::new(reader), writer));
    let mut connection = handshake.await?;
    let pings = connection.ping_pong().expect("it is taken only once");
    let unbegun = Arc::new(Semaphore::new(UNBEGUN_CALLS));
    let accept = async {
        while let Some((request, reply)) = connection.accept().await.transpose()? {
            let (mut head, frames) = request.into_parts();
            let frames = Frames(Arc::new(Mutex::new(Some(frames))));
            head.extensions.insert(place.clone());
            head.extensions.insert(frames.clone());
            let request = Request::from_parts(head, Body::new(frames));
            begin(answer(routes.clone(), request, reply), &unbegun);
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = accept => ended,
        () = until_silent(pings) => Ok(()),
    }
}

/// Calls can be read much faster than they are served, and a few bytes can stand for kilobytes of
/// headers. So once some wait, the next has its first turn here, which is all that a refusal needs.
fn begin(call: impl Future<Output: Send> + Send + 'static, unbegun: &Arc<Semaphore>) {
    let mut call = Box::pin(call);
    let permit = unbegun.clone().try_acquire_owned().ok();
    if permit.is_some() || unconstrained(&mut call).now_or_never().is_none() {
        tokio::spawn(async move {
            drop(permit);
            call.await;
        });
    }
}

async fn until_silent(mut pings: PingPong) {
    loop {
        sleep(KEEP_ALIVE).await;
        if !matches!(timeout(KEEP_ALIVE, pings.ping(Ping::opaque())).await, Ok(Ok(_))) {
            return;
        }
    }
}

/// The handler is dropped if its caller goes, or if the caller's deadline passes first.
async fn answer(
    routes: Router,
    request: Request<Body>,
    mut reply: SendResponse<Bytes>,
) -> Result<(), h2::Error> {
    let patience = grpc_timeout(request.headers());
    let is_head = request.method() == Method::HEAD;
    let deadline = async {
        match patience {
            Some(patience) => sleep(patience).await,
            None => pending().await,
        }
    };
    let handler = TowerToHyperService::new(routes).call(request);
    let response: Response = tokio::select! {
        biased;
        Ok(response) = handler => response,
        _ = poll_fn(|context| reply.poll_reset(context)) => return Ok(()),
        () = deadline => Status::cancelled(TimeoutExpired(()).to_string()).into_http(),
    };
    let (mut head, body) = response.into_parts();
    head.headers.extend(httpdate::fmt_http_date(SystemTime::now()).parse().map(|it| (DATE, it)));
    let is_empty = is_head || body.is_end_stream();
    let stream = reply.send_response(Response::from_parts(head, ()), is_empty)?;
    if is_empty { Ok(()) } else { send_body(body, stream).await }
}

/// Takes the next frame only once the client has room for some of the last.
async fn send_body(mut body: Body, mut stream: SendStream<Bytes>) -> Result<(), h2::Error> {
    loop {
        let frame = tokio::select! {
            biased;
            _ = poll_fn(|context| stream.poll_reset(context)) => return Ok(()),
            frame = body.frame() => frame,
        };
        let bytes = match frame.map(|it| it.map(Frame::into_data)) {
            Some(Ok(Ok(bytes))) => bytes,
            Some(Ok(Err(trailers))) => {
                return stream.send_trailers(trailers.into_trailers().unwrap_or_default());
            }
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return Ok(());
            }
            None => return stream.send_data(Bytes::new(), true),
        };
        // A claim for more would take the connection's window from its other calls.
        stream.reserve_capacity(bytes.len().min(1));
        while !bytes.is_empty() && stream.capacity() == 0 {
            poll_fn(|context| stream.poll_capacity(context)).await.ok_or(Reason::CANCEL)??;
        }
        let is_last = body.is_end_stream();
        stream.send_data(bytes, is_last)?;
        if is_last {
            return Ok(());
        }
    }
}

/// A gRPC call's deadline, which is up to eight digits and a unit.
fn grpc_timeout(headers: &HeaderMap) -> Option<Duration> {
    let (unit, digits) = headers.get("grpc-timeout")?.as_bytes().split_last()?;
    let unit = match unit {
        b'H' => Duration::from_hours(1),
        b'M' => Duration::from_mins(1),
        b'S' => Duration::from_secs(1),
        b'm' => Duration::from_millis(1),
        b'u' => Duration::from_micros(1),
        b'n' => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(str::from_utf8(digits).ok()?.parse().ok()?)
}

/// What a caller sends after its headers. As a body, it opens the window for each frame that is taken.
#[derive(Clone)]
pub(crate) struct Frames(Arc<Mutex<Option<RecvStream>>>);

impl Frames {
    /// Gives the frames and their window to the caller, and leaves the body empty.
    pub(crate) fn take(self) -> Option<RecvStream> {
        self.0.lock().take()
    }
}

impl HttpBody for Frames {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let mut stream = self.0.lock();
        let Some(stream) = stream.as_mut() else { return Poll::Ready(None) };
        Poll::Ready(ready!(stream.poll_data(context)).map(|bytes| {
            let bytes = bytes?;
            stream.flow_control().release_capacity(bytes.len())?;
            Ok(Frame::data(bytes))
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.0.lock().as_ref().is_none_or(RecvStream::is_end_stream)
    }
}
