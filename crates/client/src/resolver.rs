//! Host names to addresses, also while DNS is down.
//!
//! Every connection looks its name up afresh, so a change is followed at once. If the lookup fails or
//! is slow, the addresses that the name last had are used. That is safe, since TLS checks who answers.

#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    sync::{Arc, LazyLock},
    task::{Context, Poll},
    thread,
    time::Duration,
    vec,
};

use futures_util::future::BoxFuture;
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// How long a lookup has, from its start, before the name's last addresses are used.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a caller waits for a name that has never had an address. The lookup itself goes on.
const FIRST_TIMEOUT: Duration = Duration::from_secs(2);

type Lookup = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

/// Looks names up, and remembers the answers. Clones share what they remember.
#[derive(Clone, derive_more::Debug)]
pub struct Resolver {
    #[debug(skip)]
    lookup: Arc<Lookup>,
    hosts: Arc<Mutex<BTreeMap<String, watch::Sender<Host>>>>,
}

/// What is known of one name.
#[derive(Debug, Default)]
struct Host {
    /// From the last lookup that found any.
    addresses: Vec<IpAddr>,
    /// Why the last lookup found none.
    failure: String,
    /// When the lookup that is under way began. None can be cancelled, so a name has one at a time.
    lookup_began: Option<Instant>,
}

impl Resolver {
    /// The system's resolver, with one memory for the whole process.
    pub fn system() -> Self {
        static SYSTEM: LazyLock<Resolver> = LazyLock::new(|| {
            Resolver::new(|host| Ok((host, 0).to_socket_addrs()?.map(|it| it.ip()).collect()))
        });
        SYSTEM.clone()
    }

    /// A resolver that asks `lookup`, which may block for as long as it likes.
    pub fn new(lookup: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static) -> Self {
        Self { lookup: Arc::new(lookup), hosts: Arc::default() }
    }

    /// The sockets that `host:port` stands for. There is at least one.
    pub async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(socket) = address.parse() {
            return Ok(vec![socket]);
        }
        let (host, port) = address.rsplit_once(':').unwrap_or_default();
        let port = port.parse().or(Err(io::Error::other("it is not of the form host:port")))?;
        self.sockets(host, port).await
    }

    async fn sockets(&self, name: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        let mut host = self.refresh(name);
        let deadline = match &*host.borrow() {
            Host { addresses, lookup_began: Some(began), .. } if !addresses.is_empty() => {
                *began + REFRESH_TIMEOUT
            }
            _ => Instant::now() + FIRST_TIMEOUT,
        };
        let has_ended = timeout_at(deadline, host.changed()).await.is_ok();
        let host = host.borrow();
        if !host.addresses.is_empty() {
            Ok(host.addresses.iter().map(|&ip| SocketAddr::new(ip, port)).collect())
        } else if has_ended {
            Err(io::Error::other(host.failure.clone()))
        } else {
            Err(io::Error::new(ErrorKind::TimedOut, "DNS did not answer in time"))
        }
    }

    /// Begins a lookup unless one is under way. The receiver sees a change when that ends.
    fn refresh(&self, name: &str) -> watch::Receiver<Host> {
        let host = self.hosts.lock().entry(name.to_owned()).or_default().clone();
        let (receiver, mut is_under_way) = (host.subscribe(), false);
        host.send_if_modified(|host| {
            is_under_way = host.lookup_began.is_some();
            host.lookup_began.get_or_insert_with(Instant::now);
            false
        });
        if !is_under_way {
            let (lookup, name, sender) = (self.lookup.clone(), name.to_owned(), host.clone());
            let look_up = move || {
                let found = lookup(&name);
                sender.send_modify(|host| host.end_lookup(found));
            };
            if let Err(error) = thread::Builder::new().name("resolver".into()).spawn(look_up) {
                host.send_modify(|host| host.end_lookup(Err(error)));
            }
        }
        receiver
    }
}

impl Host {
    fn end_lookup(&mut self, found: io::Result<Vec<IpAddr>>) {
        self.lookup_began = None;
        match found {
            Ok(addresses) if !addresses.is_empty() => self.addresses = addresses,
            Ok(_) => self.failure = "the name has no address".into(),
            Err(error) => self.failure = error.to_string(),
        }
    }
}

/// As hyper's connector asks. It fills in the port itself.
impl tonic::codegen::Service<Name> for Resolver {
    type Response = vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let resolver = self.clone();
        Box::pin(async move { Ok(resolver.sockets(name.as_str(), 0).await?.into_iter()) })
    }
}
