//! Listening, and sharing connections among the threads.

mod connection;
mod cork;
mod http2;
mod sieve;
mod threads;

use std::{
    io,
    iter::once,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::future::select_all;
use kedge_client::{Client, Scope};
use tokio::{
    net::{TcpListener, TcpSocket},
    sync::{Notify, Semaphore, mpsc::Permit, watch},
    task::JoinSet,
    time::timeout,
};

pub(crate) use self::threads::set_busy;
use self::{
    connection::{Arrival, Door, LINGER, Room},
    threads::{Serving, Thread},
};
use crate::{
    Config, ConfigError, Handle,
    credentials::Credentials,
    custodians::Custodians,
    expiry,
    http::{self, App, Events, MAX_TIMEOUT},
    strangers::Strangers,
};

/// The most connections. A further one takes a stranger's place, or waits in the system's queue.
const MAX_CONNECTIONS: usize = 65_536;
/// The length of that queue.
const LISTEN_BACKLOG: u32 = 4096;
/// The rest after a failure to accept, which is usually for want of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// So many serving threads get a thread for links to members. With fewer, the loop has time for those.
const THREADS_FOR_LINKS: usize = 4;

/// A teller that listens, and has yet to serve. Its loop and its connections have threads of their own.
/// The runtime that it is started on only accepts connections, and reads statements and the roster.
pub struct Server {
    listener: TcpListener,
    config: Arc<Config>,
    app: Arc<App>,
    threads: usize,
    /// Those of the loop and of its links.
    own_threads: Vec<Thread>,
}

impl Server {
    /// Reads the keys, starts the loop and listens, to serve on so many `threads`. The ledger need not be up.
    pub async fn bind(config: Config, threads: usize) -> Result<Self, ConfigError> {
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
        let links = (0..threads / THREADS_FOR_LINKS).map(|number| format!("links-{number}"));
        let own_threads = once("loop".into()).chain(links).map(Thread::start);
        let own_threads =
            own_threads.collect::<io::Result<Vec<_>>>().map_err(ConfigError::Thread)?;
        let for_links = own_threads.iter().skip((own_threads.len() > 1).into());
        let runtimes = (&own_threads[0].runtime, for_links.map(|it| it.runtime.clone()).collect());
        let teller = Handle::start_on(runtimes, &client, keyring, config.acceptance()?).await;
        teller.prepare(config.file.frames_per_second);
        let events = Events::start(&config.cluster, custodians.clone())?;
        let secret = config.token_secret.clone();
        let client = client.with_shortcut(teller.riders.clone());
        let app = App::new(client, teller, events, custodians, secret, credentials);
        Ok(Self { listener, config: config.into(), app: Arc::new(app), threads, own_threads })
    }

    /// Where it listens.
    pub fn url(&self) -> io::Result<String> {
        let scheme = if self.app.credentials.tls().is_some() { "https" } else { "http" };
        Ok(format!("{scheme}://{}", self.listener.local_addr()?))
    }

    /// Serves until `stop`, and then until the calls that it has taken are answered.
    pub async fn serve(self, stop: impl Future<Output = ()>) -> io::Result<()> {
        let Self { listener, config, app, threads, own_threads: _own_threads } = self;
        let ((stopper, stopping), mut passes) = (watch::channel(()), JoinSet::new());
        let door = Door { routes: http::routes(app.clone()), app: app.clone(), stopping };
        let start = |number| Serving::start((number, threads), door.clone(), &mut passes);
        let threads = (0..threads.max(1)).map(start).collect::<io::Result<Vec<_>>>()?;
        drop(door);
        tokio::select! {
            () = accept(listener, &threads, &app) => {}
            () = stop => {}
            _ = app.directory.keep_fresh() => {}
            () = app.custodians.keep_fresh(&app.client) => {}
            _ = app.credentials.clone().keep_fresh(config) => {}
            _ = expiry::release_due_holds(&app.teller, &app.client) => {}
            () = app.teller.failure() => panic!("the teller's loop has stopped"),
            _ = passes.join_next() => panic!("one of the teller's threads has stopped"),
        }
        app.events.stop();
        let _threads = Vec::from_iter(threads.into_iter().map(Serving::take_no_more));
        stopper.send_replace(());
        _ = timeout(MAX_TIMEOUT + LINGER, stopper.closed()).await;
        Ok(())
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

async fn accept(listener: TcpListener, threads: &[Serving], app: &App) {
    let (room, mut strangers) = (Arc::new(Semaphore::new(MAX_CONNECTIONS)), Strangers::default());
    let freed = Arc::new(Notify::new());
    loop {
        let socket = match listener.accept().await.and_then(|(it, _)| it.into_std()) {
            Ok(socket) => socket,
            Err(error) => {
                let next_close = freed.notified();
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
        let Ok(permit) = room.clone().acquire_owned().await else { return };
        let Some((thread, way_in)) = choose(threads).await else { return };
        let room = Room::new(permit, (&thread.connections, &app.metrics.connections), &freed);
        let (visitor, evicted) = strangers.admit();
        way_in.send(Arrival { socket, visitor, evicted, room });
    }
}

/// The thread with the fewest connections, of those that keep up. If all are behind, it is the first
/// that has room, and further connections wait in the system's queue.
async fn choose(threads: &[Serving]) -> Option<(&Serving, Permit<'_, Arrival>)> {
    let mut threads = Vec::from_iter(threads);
    threads.sort_by_cached_key(|it| (it.is_behind.load(Relaxed), it.connections.load(Relaxed)));
    let (way_in, index, _) =
        select_all(threads.iter().map(|it| Box::pin(it.arrivals.reserve()))).await;
    Some((threads[index], way_in.ok()?))
}
