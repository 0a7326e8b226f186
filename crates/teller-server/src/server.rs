//! Connections: accepting them, TLS, and stopping without dropping a call.

use std::{
    net::SocketAddr,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::Router;
use hyper::{Request, body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
};
use kedge_client::{Client, Scope};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{Notify, Semaphore, watch},
    task::JoinSet,
    time::{sleep, timeout},
};
use tower::Service;

use crate::{
    Config, ConfigError, Handle,
    credentials::Credentials,
    custodians::Custodians,
    expiry,
    http::{self, App, Events, MAX_TIMEOUT},
    intake::{Backlog, Intake, Paced},
    strangers::{Strangers, Visitor},
};

/// The most connections. A further one takes a stranger's place, or waits in the system's queue.
const MAX_CONNECTIONS: usize = 65_536;
/// The length of that queue.
const LISTEN_BACKLOG: u32 = 4096;
/// The most calls at once on one connection of HTTP/2.
const MAX_STREAMS: u32 = 4096;
/// How far a caller may send ahead on one such connection. The library ends a connection whose unread
/// frames take over half of this, at up to 256 bytes each, so every call can send its body in eight.
const CONNECTION_WINDOW_BYTES: u32 = MAX_STREAMS * 8 * 256 * 2;
/// The most bytes of a request's headers.
const MAX_HEADER_BYTES: usize = 64 << 10;
/// A connection that has shown no good token by then is closed. A handshake gets as long.
const STRANGER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection of HTTP/1.1 may be idle. It is longer than load balancers usually keep one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(620);
/// How often an idle connection of HTTP/2 is pinged.
const PING_INTERVAL: Duration = Duration::from_secs(30);
/// How long a call's answer gets to leave, once its connection is being closed.
const LINGER: Duration = Duration::from_secs(1);
/// How long the calls that were read from a stale connection get to be answered.
const STALE_LINGER: Duration = Duration::from_secs(2);
/// The rest after a failure to accept, which is usually for want of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A teller that listens, and has yet to serve.
pub struct Server {
    listener: TcpListener,
    config: Arc<Config>,
    app: Arc<App>,
}

/// What each connection needs.
#[derive(Clone)]
struct Door {
    app: Arc<App>,
    routes: Router,
    intake: Arc<Intake>,
    stopping: watch::Receiver<()>,
}

impl Server {
    /// Reads the keys, starts the loop and listens. The ledger need not be up.
    pub async fn bind(config: Config) -> Result<Self, ConfigError> {
        let keyring = config.keyring()?;
        let credentials = Credentials::new(&config)?.into();
        let grant = config.cluster.token.check(&config.cluster.genesis);
        if !grant.is_ok_and(|grant| grant.scope >= Scope::Pay) {
            return Err(ConfigError::NodeToken);
        }
        let address = config.file.listen;
        let listener = listen(address).map_err(|error| ConfigError::Listen(address, error))?;
        let client = Client::connect(&config.cluster)?;
        let custodians = Custodians::beside(&keyring);
        let teller = Handle::start(&client, keyring, config.acceptance()?).await;
        let events = Events::start(&config.cluster, custodians.clone())?;
        let secret = config.token_secret.clone();
        let app = App::new(client, teller, events, custodians, secret, credentials);
        Ok(Self { listener, config: config.into(), app: Arc::new(app) })
    }

    /// Where it listens.
    pub fn url(&self) -> std::io::Result<String> {
        let scheme = if self.app.credentials.tls().is_some() { "https" } else { "http" };
        Ok(format!("{scheme}://{}", self.listener.local_addr()?))
    }

    /// Serves until `stop`, and then until the calls that it has taken are answered.
    pub async fn serve(self, stop: impl Future<Output = ()>) {
        let Self { listener, config, app } = self;
        let (stopper, stopping) = watch::channel(());
        let (intake, vitals) = (Intake::new(), app.teller.vitals.clone());
        // It ends with this function, since the last calls' bodies have yet to be read after `stop`.
        let mut renewal = JoinSet::new();
        renewal.spawn(intake.clone().renew(move |it| vitals.is_behind.store(it, Relaxed)));
        let door = Door { routes: http::routes(app.clone()), app: app.clone(), intake, stopping };
        tokio::select! {
            () = accept(listener, door) => {}
            () = stop => {}
            _ = app.directory.keep_fresh() => {}
            () = app.custodians.keep_fresh(&app.client) => {}
            _ = app.credentials.clone().keep_fresh(config) => {}
            _ = expiry::release_due_holds(&app.teller, &app.client) => {}
            () = app.teller.failure() => panic!("the teller's loop has stopped"),
        }
        app.events.stop();
        stopper.send_replace(());
        _ = timeout(MAX_TIMEOUT + LINGER, stopper.closed()).await;
    }
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

async fn accept(listener: TcpListener, door: Door) {
    let (room, mut strangers) = (Arc::new(Semaphore::new(MAX_CONNECTIONS)), Strangers::default());
    let closed = Arc::new(Notify::new());
    loop {
        door.intake.admit_connection().await;
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                let next_close = closed.notified();
                if !strangers.evict_oldest() {
                    tracing::warn!("cannot accept a connection: {error}");
                }
                _ = timeout(ACCEPT_PAUSE, next_close).await;
                continue;
            }
        };
        if room.available_permits() == 0 {
            strangers.evict_oldest();
        }
        let Ok(place) = room.clone().acquire_owned().await else { return };
        let (door, connections) = (door.clone(), door.app.metrics.connections.clone());
        let ((visitor, evicted), closed) = (strangers.admit(), closed.clone());
        tokio::spawn(async move {
            connections.inc();
            tokio::select! {
                () = door.greet(socket, Arc::new(visitor)) => {}
                Ok(()) = evicted => {}
            }
            connections.dec();
            drop(place);
            closed.notify_waiters();
        });
    }
}

impl Door {
    async fn greet(self, socket: TcpStream, visitor: Arc<Visitor>) {
        _ = socket.set_nodelay(true);
        let backlog = Arc::<Backlog>::default();
        let socket = Paced::new(socket, self.intake.clone(), backlog.clone());
        let Some(tls) = self.app.credentials.tls() else {
            return self.converse(socket, visitor, backlog).await;
        };
        if let Ok(Ok(stream)) = timeout(STRANGER_TIMEOUT, tls.accept(socket)).await {
            self.converse(stream, visitor, backlog).await;
        }
    }

    async fn converse(
        self,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        visitor: Arc<Visitor>,
        backlog: Arc<Backlog>,
    ) {
        let Self { app, routes, mut stopping, .. } = self;
        let (caller, calls) = (visitor.clone(), backlog.clone());
        let service = service_fn(move |request: Request<Incoming>| {
            if !caller.is_known() && app.permit(request.headers()).is_ok() {
                caller.recognise();
            }
            calls.count_call();
            routes.clone().call(request)
        });
        let mut builder = auto::Builder::new(TokioExecutor::new());
        (builder.http1().timer(TokioTimer::new()))
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_HEADER_BYTES);
        (builder.http2().timer(TokioTimer::new()))
            .keep_alive_interval(PING_INTERVAL)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            // After a pause, it finds many calls that their callers have dropped since.
            .max_pending_accept_reset_streams(MAX_STREAMS as usize)
            .max_concurrent_streams(MAX_STREAMS);
        let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
        let is_stranger = async {
            sleep(STRANGER_TIMEOUT).await;
            !visitor.is_known()
        };
        tokio::select! {
            biased;
            _ = &mut connection => return,
            _ = stopping.changed() => {}
            true = is_stranger => {}
            () = backlog.until_stale() => {
                connection.as_mut().graceful_shutdown();
                _ = timeout(STALE_LINGER, connection).await;
                return;
            }
        }
        connection.as_mut().graceful_shutdown();
        let calls = if visitor.is_known() { MAX_TIMEOUT } else { Duration::ZERO };
        _ = timeout(calls + LINGER, connection).await;
    }
}
