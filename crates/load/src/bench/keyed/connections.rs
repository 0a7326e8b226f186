//! One thread's connections to the tellers, which are made before the run starts.

use std::{
    error::Error,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use http_body_util::BodyExt;
use hyper::{
    Method, Uri,
    body::Bytes,
    client::conn::http1,
    header::{AUTHORIZATION, CONTENT_TYPE, HOST, HeaderValue},
};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use serde::Deserialize;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::{Duration, timeout, timeout_at},
};
use tokio_rustls::TlsConnector;

use super::{Keyed, http2};
use crate::BenchError;

/// How many connections of HTTP/2 each teller gets from all parts and threads together.
const HTTP_2_CONNECTIONS: usize = 32;
/// A thread opens more while all are full, up to this many. Beyond that, calls are not sent.
const MAX_HTTP_2_CONNECTIONS: usize = 256;
/// The fewest tellers in a group, so that a thread has others to turn to.
const LEAST_GROUP: usize = 8;
/// How many connections a call is tried on, while the teller turns it away unread.
const MAX_TRIES: usize = 4;
/// How many connections are made at once to each teller before the run.
const CONNECTING: usize = 64;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

type Fallible<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// A teller, as `kedge dev` describes its own in `teller.json`.
#[derive(Clone, derive_more::Debug, Deserialize)]
pub struct TellerAddress {
    /// Such as `https://localhost:7200`.
    pub url: String,
    /// It must allow `pay` and `read`.
    #[debug(skip)]
    pub token: String,
    /// With `https`: the file of the certificate to trust.
    pub authority: Option<PathBuf>,
}

/// A `POST` if it has a body, and otherwise a `GET`.
#[derive(Clone, Copy)]
pub(super) struct Request<'a> {
    pub(super) path: &'a str,
    pub(super) key: Option<&'a str>,
    pub(super) body: Option<&'a str>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Response {
    pub(super) status: u16,
    pub(super) body: Bytes,
}

/// Why a call has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lost {
    Unsent,
    /// The teller has said that it did not read the call, by GOAWAY or REFUSED_STREAM.
    TurnedAway,
    Unanswered,
}

/// Whose connections a thread makes. Many tellers are dealt into equal groups, and a thread calls
/// only one group. Any call can still reach any teller, but a tick's calls take fewer packets.
#[derive(Clone, Copy)]
pub(super) struct Share {
    parts: usize,
    /// Those that call each group.
    threads: usize,
    groups: usize,
    group: usize,
}

pub(super) struct Tellers {
    pub(super) regular: Vec<Teller>,
    pub(super) spares: Vec<Teller>,
}

pub(super) struct Teller {
    dialer: Dialer,
    pool: Pool,
}

#[derive(Clone)]
struct Dialer {
    url: Uri,
    tls: Option<TlsConnector>,
    /// Set whenever a connection of HTTP/2 brings anything.
    has_heard: Arc<AtomicBool>,
}

enum Pool {
    Http1(Http1Pool),
    /// The connections, and the one that was last used.
    Http2(http2::Origin, Mutex<(Vec<http2::Connection>, usize)>),
}

struct Http1Pool {
    host: HeaderValue,
    authorization: HeaderValue,
    /// The connections that can take a call. One that has broken is `None`, and is made again when needed.
    free: (flume::Sender<Option<Http1>>, flume::Receiver<Option<Http1>>),
}

type Http1 = http1::SendRequest<String>;

/// A connection that goes back to its teller's free ones when this is dropped.
struct Lease<'a>(&'a Http1Pool, Option<Http1>);

trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        _ = self.0.free.0.send(self.1.take());
    }
}

impl<'a> Request<'a> {
    pub(super) fn get(path: &'a str) -> Self {
        Self { path, key: None, body: None }
    }
}

impl Share {
    pub(super) const WHOLE: Self = Self { parts: 1, threads: 1, groups: 1, group: 0 };

    /// One share for each of at least so many `threads`, in one of so many `parts` of a run.
    pub(super) fn deal(parts: usize, threads: usize, tellers: usize) -> impl Iterator<Item = Self> {
        let most = threads.next_power_of_two().min(tellers / LEAST_GROUP);
        let groups = (1..=most).rfind(|&it| tellers.is_multiple_of(it)).unwrap_or(1);
        let threads = threads.div_ceil(groups);
        (0..threads * groups).map(move |it| Self { parts, threads, groups, group: it % groups })
    }
}

impl Tellers {
    pub(super) async fn connect(keyed: &Keyed, share: Share) -> Result<Self, BenchError> {
        let Share { parts, threads, groups, group } = share;
        let http_1 = keyed.connections.map(|count| count.div_ceil(keyed.tellers.len()));
        // Parts that have few tellers are taken to have them to themselves.
        let http_2 = HTTP_2_CONNECTIONS.div_ceil(parts.min(keyed.tellers.len()));
        let count = http_1.unwrap_or(http_2).div_ceil(threads);
        let mut connecting = Vec::new();
        for address in keyed.tellers.iter().skip(group).step_by(groups).chain(&keyed.spares) {
            connecting.push(async move {
                let teller = Teller::connect(address, http_1.is_none(), count).await;
                teller.map_err(|error| BenchError::Teller(address.url.clone(), error))
            });
        }
        let mut tellers = try_join_all(connecting).await?;
        Ok(Self { spares: tellers.split_off(keyed.tellers.len() / groups), regular: tellers })
    }
}

impl Teller {
    pub(super) async fn connect(
        address: &TellerAddress,
        is_http_2: bool,
        count: usize,
    ) -> Fallible<Self> {
        let url: Uri = address.url.parse()?;
        let is_secure = url.scheme_str() == Some("https");
        let host = url.authority().ok_or("the URL names no host")?.to_string();
        let authorization: HeaderValue = format!("Bearer {}", address.token).parse()?;
        let tls = is_secure.then(|| connector(address, is_http_2)).transpose()?;
        let dialer = Dialer { url, tls, has_heard: Arc::default() };
        // Only this tells why a teller cannot be reached.
        drop(dialer.clone().dial().await?);
        let pool = if is_http_2 {
            let origin = http2::Origin::new(is_secure, &host, authorization.to_str()?);
            Pool::Http2(origin, Mutex::new(((0..count).map(|_| dialer.open()).collect(), 0)))
        } else {
            let pool = Http1Pool { host: host.parse()?, authorization, free: flume::unbounded() };
            (0..count).for_each(|_| drop(Lease(&pool, None)));
            Pool::Http1(pool)
        };
        let teller = Self { dialer, pool };
        stream::iter(0..count)
            .map(Ok)
            .try_for_each_concurrent(CONNECTING, |_| teller.greet())
            .await?;
        Ok(teller)
    }

    /// Shows the token on the next connection, or the teller would close that after a while.
    async fn greet(&self) -> Fallible<()> {
        let end = Instant::now() + 3 * CONNECT_TIMEOUT;
        match self.call(Request::get("/v1/accounts/1"), end).await {
            Ok(Response { status: 401 | 403, body }) => Err(String::from_utf8_lossy(&body).into()),
            Ok(_) | Err(Lost::TurnedAway) => Ok(()),
            Err(Lost::Unsent | Lost::Unanswered) => Err("it gives no answer in HTTP".into()),
        }
    }

    pub(super) fn url(&self) -> &Uri {
        &self.dialer.url
    }

    /// Fails the open calls of HTTP/2. Their connections could take long to recover from a silence,
    /// so later calls open new ones.
    pub(super) fn reconnect(&self) {
        if let Pool::Http2(_, connections) = &self.pool {
            connections.lock().0.iter().for_each(http2::Connection::abort);
        }
    }

    /// The same for each connection that has fallen silent by itself. Call it at even intervals.
    pub(super) fn check_connections(&self) {
        if let Pool::Http2(_, connections) = &self.pool {
            connections.lock().0.iter().for_each(http2::Connection::check);
        }
    }

    /// Whether it has sent anything over HTTP/2 since this was last asked.
    pub(super) fn take_sign_of_life(&self) -> bool {
        self.dialer.has_heard.swap(false, Relaxed)
    }

    /// Makes a call, and reads the whole answer.
    pub(super) async fn call(&self, request: Request<'_>, end: Instant) -> Result<Response, Lost> {
        let (origin, connections) = match &self.pool {
            Pool::Http1(pool) => return Box::pin(pool.call(&self.dialer, request, end)).await,
            Pool::Http2(origin, connections) => (origin, connections),
        };
        for _ in 0..MAX_TRIES {
            let pending =
                self.send(origin, &mut connections.lock(), request).ok_or(Lost::Unsent)?;
            match timeout_at(end.into(), pending.answer()).await {
                Ok(Err(Lost::TurnedAway)) => {}
                answer => return answer.unwrap_or(Err(Lost::Unanswered)),
            }
        }
        Err(Lost::TurnedAway)
    }

    /// Begins a call on the next connection of HTTP/2 that has room.
    fn send(
        &self,
        origin: &http2::Origin,
        (connections, last): &mut (Vec<http2::Connection>, usize),
        request: Request,
    ) -> Option<http2::Pending> {
        for _ in 0..connections.len() {
            *last = (*last + 1) % connections.len();
            let connection = &mut connections[*last];
            if connection.is_closing() {
                *connection = self.dialer.open();
            }
            if let Some(pending) = connection.send(origin, request) {
                return Some(pending);
            }
        }
        let is_slow_to_accept = connections.iter().any(http2::Connection::is_late);
        if is_slow_to_accept || connections.len() >= MAX_HTTP_2_CONNECTIONS {
            return None;
        }
        connections.push(self.dialer.open());
        connections.last()?.send(origin, request)
    }
}

impl Http1Pool {
    async fn call(
        &self,
        dialer: &Dialer,
        request: Request<'_>,
        end: Instant,
    ) -> Result<Response, Lost> {
        let mut lost = Lost::Unsent;
        let call = async {
            let request = self.encode(request)?;
            let mut lease = Lease(self, self.free.1.recv_async().await?);
            let mut connection = dialer.mend(lease.1.take()).await?;
            lost = Lost::Unanswered;
            let response = connection.send_request(request).await?;
            let status = response.status().as_u16();
            let body = response.collect().await?.to_bytes();
            lease.1 = Some(connection);
            Fallible::Ok(Response { status, body })
        };
        let answer = timeout_at(end.into(), call).await;
        answer.ok().and_then(Result::ok).ok_or(lost)
    }

    fn encode(&self, Request { path, key, body }: Request) -> Fallible<hyper::Request<String>> {
        let mut request = hyper::Request::builder()
            .method(if body.is_some() { Method::POST } else { Method::GET })
            .uri(path)
            .header(HOST, &self.host)
            .header(AUTHORIZATION, &self.authorization)
            .header(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if let Some(key) = key {
            request = request.header("idempotency-key", key);
        }
        Ok(request.body(body.unwrap_or_default().to_owned())?)
    }
}

impl Dialer {
    fn open(&self) -> http2::Connection {
        http2::Connection::open(self.clone().dial(), self.has_heard.clone())
    }

    /// The same connection if it still works, and otherwise a new one.
    async fn mend(&self, connection: Option<Http1>) -> Fallible<Http1> {
        if let Some(mut connection) = connection
            && connection.ready().await.is_ok()
        {
            return Ok(connection);
        }
        let socket = Box::pin(self.clone().dial()).await?;
        let (sender, work) = http1::handshake(TokioIo::new(socket)).await?;
        tokio::spawn(work);
        Ok(sender)
    }

    async fn dial(self) -> Fallible<Box<dyn Socket>> {
        let host = self.url.host().unwrap_or_default().trim_matches(['[', ']']);
        let port = self.url.port_u16().unwrap_or(if self.tls.is_some() { 443 } else { 80 });
        let dial = async {
            let socket = TcpStream::connect((host, port)).await?;
            socket.set_nodelay(true)?;
            Fallible::<Box<dyn Socket>>::Ok(match &self.tls {
                Some(tls) => Box::new(tls.connect(host.to_owned().try_into()?, socket).await?),
                None => Box::new(socket),
            })
        };
        timeout(CONNECT_TIMEOUT, dial).await?
    }
}

fn connector(address: &TellerAddress, is_http_2: bool) -> Fallible<TlsConnector> {
    let file = address.authority.as_ref().ok_or("name the certificate to trust as `authority`")?;
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(file)?)?;
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but is easy to build")]
    let builder =
        ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let mut config = builder
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![if is_http_2 { "h2" } else { "http/1.1" }.into()];
    Ok(Arc::new(config).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_group_of_tellers_has_as_many_threads_as_the_next() {
        let groups = |threads, tellers| {
            Vec::from_iter(Share::deal(1, threads, tellers).map(|it| (it.group, it.groups)))
        };
        assert_eq!(groups(3, 15), [(0, 1); 3]);
        assert_eq!(groups(3, 32), [(0, 4), (1, 4), (2, 4), (3, 4)]);
        assert_eq!(groups(3, 18), [(0, 2), (1, 2), (0, 2), (1, 2)]);
    }
}
