//! A fixed number of connections to each teller, all made before the run starts.

use std::{error::Error, path::PathBuf, sync::Arc, time::Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use hyper::{
    Method, Request, Response, StatusCode, Uri,
    body::{Bytes, Incoming},
    client::conn::{http1, http2},
    header::{AUTHORIZATION, CONTENT_TYPE, HOST, HeaderValue},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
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

use crate::BenchError;

/// How many connections of HTTP/2 each teller gets. Each carries 4,096 calls at once.
const HTTP_2_CONNECTIONS: usize = 32;
/// How many connections are made at once before the run.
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

/// Why a call has no answer.
#[derive(Clone, Copy)]
pub(super) enum Lost {
    Unsent,
    Unanswered,
}

pub(super) struct Tellers(Vec<Teller>);

struct Teller {
    url: Uri,
    host: HeaderValue,
    authorization: HeaderValue,
    tls: Option<TlsConnector>,
    is_http_2: bool,
    /// The connections that can take a call. One that has broken is `None`, and is made again when needed.
    free: (flume::Sender<Option<Connection>>, flume::Receiver<Option<Connection>>),
}

enum Connection {
    Http1(http1::SendRequest<String>),
    Http2(http2::SendRequest<String>),
}

/// A connection that goes back to its teller's free ones when this is dropped.
struct Lease<'a>(&'a Teller, Option<Connection>);

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        _ = self.0.free.0.send(self.1.take());
    }
}

impl Tellers {
    pub(super) async fn connect(
        all: &[TellerAddress],
        http_1: Option<usize>,
    ) -> Result<Self, BenchError> {
        let mut tellers = Vec::new();
        for address in all {
            let count = http_1.map_or(HTTP_2_CONNECTIONS, |count| count.div_ceil(all.len()));
            let teller = Teller::connect(address, http_1.is_none(), count).await;
            tellers.push(teller.map_err(|error| BenchError::Teller(address.url.clone(), error))?);
        }
        Ok(Self(tellers))
    }

    /// Sends a write to the teller whose `turn` it is.
    pub(super) async fn post(
        &self,
        turn: usize,
        (path, key): (&str, Option<&str>),
        body: String,
        end: Instant,
    ) -> Result<Bytes, Lost> {
        let request = |teller: &Teller| {
            let mut request = teller.request(Method::POST, path, body)?;
            if let Some(key) = key {
                request.headers_mut().insert("idempotency-key", key.parse()?);
            }
            Ok(request)
        };
        self.call(turn, request, end).await.map(|(_, body)| body)
    }

    /// Reads the whole answer from `path` at the teller whose `turn` it is, and gives its status.
    pub(super) async fn get(
        &self,
        turn: usize,
        path: &str,
        end: Instant,
    ) -> Result<StatusCode, Lost> {
        let request = |teller: &Teller| teller.request(Method::GET, path, String::new());
        self.call(turn, request, end).await.map(|(status, _)| status)
    }

    async fn call(
        &self,
        turn: usize,
        request: impl FnOnce(&Teller) -> Fallible<Request<String>>,
        end: Instant,
    ) -> Result<(StatusCode, Bytes), Lost> {
        let teller = &self.0[turn % self.0.len()];
        let mut lost = Lost::Unsent;
        let call = async {
            let request = request(teller)?;
            let mut lease = Lease(teller, teller.free.1.recv_async().await?);
            let mut connection = teller.mend(lease.1.take()).await?;
            // Others can use a connection of HTTP/2 meanwhile.
            let lease = match &connection {
                Connection::Http1(_) => Some(lease),
                Connection::Http2(shared) => {
                    lease.1 = Some(Connection::Http2(shared.clone()));
                    drop(lease);
                    None
                }
            };
            lost = Lost::Unanswered;
            let response = connection.send(request).await?;
            let answer = (response.status(), response.collect().await?.to_bytes());
            if let Some(mut lease) = lease {
                lease.1 = Some(connection);
            }
            Fallible::Ok(answer)
        };
        let answer = timeout_at(end.into(), call).await;
        answer.ok().and_then(Result::ok).ok_or(lost)
    }
}

impl Teller {
    async fn connect(address: &TellerAddress, is_http_2: bool, count: usize) -> Fallible<Self> {
        let url: Uri = address.url.parse()?;
        let is_secure = url.scheme_str() == Some("https");
        let teller = Self {
            host: url.authority().ok_or("the URL names no host")?.as_str().parse()?,
            authorization: format!("Bearer {}", address.token).parse()?,
            tls: is_secure.then(|| connector(address, is_http_2)).transpose()?,
            url,
            is_http_2,
            free: flume::unbounded(),
        };
        // Each shows the token, or the teller would close it after a while.
        let greet = async |_| {
            let mut connection = teller.mend(None).await?;
            let request = teller.request(Method::GET, "/v1/accounts/1", String::new())?;
            let response = connection.send(request).await?;
            let is_barred = matches!(response.status().as_u16(), 401 | 403);
            let body = response.collect().await?.to_bytes();
            if is_barred {
                return Err(String::from_utf8_lossy(&body).into());
            }
            drop(Lease(&teller, Some(connection)));
            Fallible::Ok(())
        };
        stream::iter(0..count).map(Ok).try_for_each_concurrent(CONNECTING, greet).await?;
        Ok(teller)
    }

    fn request(&self, method: Method, path: &str, body: String) -> Fallible<Request<String>> {
        let request = Request::builder().method(method).header(AUTHORIZATION, &self.authorization);
        let request = request.header(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        let request = if self.is_http_2 {
            request.uri(
                hyper::http::uri::Builder::from(self.url.clone()).path_and_query(path).build()?,
            )
        } else {
            request.uri(path).header(HOST, &self.host)
        };
        Ok(request.body(body)?)
    }

    /// The same connection if it still works, and otherwise a new one.
    async fn mend(&self, mut connection: Option<Connection>) -> Fallible<Connection> {
        let works = match &mut connection {
            Some(Connection::Http1(sender)) => sender.ready().await.is_ok(),
            Some(Connection::Http2(sender)) => sender.ready().await.is_ok(),
            None => false,
        };
        match connection.filter(|_| works) {
            Some(connection) => Ok(connection),
            None => Box::pin(timeout(CONNECT_TIMEOUT, self.dial())).await?,
        }
    }

    async fn dial(&self) -> Fallible<Connection> {
        let host = self.url.host().unwrap_or_default().trim_matches(['[', ']']);
        let port = self.url.port_u16().unwrap_or(if self.tls.is_some() { 443 } else { 80 });
        let socket = TcpStream::connect((host, port)).await?;
        socket.set_nodelay(true)?;
        match &self.tls {
            Some(tls) => {
                self.shake_hands(tls.connect(host.to_owned().try_into()?, socket).await?).await
            }
            None => self.shake_hands(socket).await,
        }
    }

    async fn shake_hands(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> Fallible<Connection> {
        if self.is_http_2 {
            let (sender, work) =
                http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await?;
            tokio::spawn(work);
            return Ok(Connection::Http2(sender));
        }
        let (sender, work) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(work);
        Ok(Connection::Http1(sender))
    }
}

impl Connection {
    async fn send(&mut self, request: Request<String>) -> hyper::Result<Response<Incoming>> {
        match self {
            Self::Http1(sender) => sender.send_request(request).await,
            Self::Http2(sender) => sender.send_request(request).await,
        }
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
