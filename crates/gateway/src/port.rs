//! One port for everything. The handshake tells HTTP/2, which gRPC needs, from HTTP/1.1 and from a
//! teller's link.

use std::{
    convert::Infallible,
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use axum::{
    Router,
    body::{Body, HttpBody},
    http::{HeaderValue, header::CONNECTION},
    response::Response,
};
use futures_util::{StreamExt, stream};
use hyper::{
    Request,
    body::Incoming,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use kedge_api::link::PROTOCOL;
use rustls::{
    ServerConfig,
    crypto::{CryptoProvider, ring},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use crate::{
    Certificate, Gateway, Settings,
    connections::{self, Connection, Place},
    http2, link,
    tokens::Tokens,
};

/// How long a new connection may take over TLS.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The most that is buffered for HTTP/1.1, and so the longest that a request's headers can be.
const BUFFER_BYTES: usize = 64 << 10;
/// TLS begins with this byte, and no HTTP request does.
const TLS_HANDSHAKE: u8 = 22;
const HTTP_2: &[u8] = b"h2";

/// The server's side of TLS.
pub(crate) fn tls(certificate: Arc<Certificate>) -> Result<ServerConfig, rustls::Error> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but is easy to build")]
    let provider =
        CryptoProvider::get_default().cloned().unwrap_or(ring::default_provider().into());
    let builder =
        ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    Ok(builder.with_no_client_auth().with_cert_resolver(certificate))
}

pub(crate) struct Port {
    acceptor: TlsAcceptor,
    settings: Settings,
    http_1: Router,
    http_2: Router,
    gateway: Arc<Gateway>,
    tokens: Tokens,
}

impl Port {
    pub(crate) fn new(
        mut tls: ServerConfig,
        settings: Settings,
        routers: [Router; 2],
        (gateway, tokens): (Arc<Gateway>, Tokens),
    ) -> Arc<Self> {
        tls.alpn_protocols = vec![HTTP_2.to_vec(), b"http/1.1".to_vec(), PROTOCOL.to_vec()];
        // Until it is given a state, a router builds a route's layers anew for each call.
        let [http_1, http_2] = routers.map(|router| router.with_state(()));
        Arc::new(Self { acceptor: Arc::new(tls).into(), settings, http_1, http_2, gateway, tokens })
    }

    /// Accepts connections until this is dropped.
    pub(crate) async fn open(self: Arc<Self>, listener: TcpListener) {
        let mut accepted = pin!(connections::accept(listener, self.settings.connections));
        while let Some(connection) = accepted.next().await {
            tokio::spawn(self.clone().serve(connection));
        }
    }

    /// An error here is the client's own, and concerns nobody else.
    async fn serve(self: Arc<Self>, connection: Connection) -> io::Result<()> {
        let place = connection.place.clone();
        let (socket, mut first) = (&connection.socket, [0]);
        let unread = Duration::from_millis(self.settings.unread_ms.into());
        if self.settings.plain_on_loopback && socket.peer_addr()?.ip().to_canonical().is_loopback()
        {
            tokio::select! {
                peeked = timeout(HANDSHAKE_TIMEOUT, socket.peek(&mut first)) => peeked??,
                error = place.until_evicted() => return Err(error),
            };
            if first != [TLS_HANDSHAKE] {
                connection.close_if_unread_for(unread)?;
                return self.serve_http_1(connection, place).await;
            }
        }
        let stream = timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(connection)).await??;
        let (connection, session) = stream.get_ref();
        if session.alpn_protocol() == Some(HTTP_2) {
            return http2::serve(stream, place, self.http_2.clone())
                .await
                .map_err(io::Error::other);
        }
        connection.close_if_unread_for(unread)?;
        if session.alpn_protocol() == Some(PROTOCOL) {
            return link::greet(stream, self.gateway.clone(), &self.tokens).await;
        }
        self.serve_http_1(stream, place).await
    }

    async fn serve_http_1(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        place: Arc<Place>,
    ) -> io::Result<()> {
        let service = TowerToHyperService::new(self.http_1.clone());
        let service = service_fn(|mut request: Request<_>| {
            request.extensions_mut().insert(place.clone());
            answer_http_1(&service, request)
        });
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(Duration::from_millis(self.settings.unsent_ms.into()))
            .max_buf_size(BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), service)
            .await
            .map_err(io::Error::other)
    }
}

/// The next request would begin where this one's body ends. So an answer that comes before then is
/// the connection's last, and says so. To wait for the rest would let a refused caller hold room.
async fn answer_http_1(
    service: &TowerToHyperService<Router>,
    request: Request<Incoming>,
) -> Result<Response, Infallible> {
    let version = request.version();
    let is_body_read = Arc::new(AtomicBool::new(request.body().is_end_stream()));
    let note_end = stream::poll_fn({
        let is_body_read = is_body_read.clone();
        move |_| {
            is_body_read.store(true, Relaxed);
            Poll::Ready(None)
        }
    });
    let request = request.map(|body| {
        if body.is_end_stream() {
            return Body::empty();
        }
        Body::from_stream(Body::new(body).into_data_stream().chain(note_end))
    });
    let mut response = service.call(request).await?;
    if !is_body_read.load(Relaxed) {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        // A caller of HTTP/1.0 would otherwise be told `keep-alive` as well.
        *response.version_mut() = version;
    }
    Ok(response)
}
