//! One link that we dial, and its queue.

use std::{
    future::pending,
    net::SocketAddr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures_util::future::select_all;
use kedge_host::Event;
use kedge_ledger::{Generation, Level, NodeId};
use kedge_wire::{Label, Message, Needless, Rope, Traffic};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    runtime::Handle,
    sync::{Notify, mpsc, watch},
    task,
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_rustls::client::TlsStream;

use super::{
    Endpoint,
    connection::{
        HANDSHAKE_STALLS, Hello, Instance, STEP_BYTES, aside_if_large, first_of, frame_length,
        tune, write_frame, write_switch,
    },
    error::LinkError,
    leaving,
    underway::{Ticket, Underway},
};

/// The pause between dials starts here, and doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(5);
/// A colleague that returns is dialled within this. So is any peer for which a message waits.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// A link that only stands by is dialled at some time within this, so that hundreds of them never
/// are at once.
const STANDBY_PAUSE: Duration = Duration::from_secs(10);
/// How many attempts to connect overlap in one dial.
const ATTEMPTS: u32 = 4;
/// What a message is counted as beyond its encoding, so that tiny ones are bounded too.
const QUEUED_BYTES: u64 = size_of::<Queued>() as u64;
/// A bulk socket holds little more than this that it has not sent, since that cannot be withdrawn.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 128 << 10;

/// The core thread's end of a link. Dropping it ends the link.
pub(super) struct Outbound {
    sender: mpsc::UnboundedSender<Queued>,
    queued_bytes: Arc<AtomicU64>,
    limit_bytes: u64,
    underway: Arc<Underway>,
}

struct Queued {
    content: Content,
    length_bytes: u32,
    since: Instant,
}

#[expect(clippy::large_enum_variant, reason = "a short message takes no allocation")]
enum Content {
    Short(Message),
    Long(Ticket),
}

impl Outbound {
    pub(super) fn start(
        endpoint: Arc<Endpoint>,
        peer: NodeId,
        traffic: Traffic,
        runtime: &Handle,
    ) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let queued_bytes = Arc::<AtomicU64>::default();
        let limit_bytes = endpoint.settings.send_queue_bytes.get().into();
        let delay = endpoint.settings.added_delay(endpoint.node, peer);
        let underway = Arc::<Underway>::default();
        let bytes = queued_bytes.clone();
        let queue = Queue { receiver, first: None, bytes, underway: underway.clone(), delay };
        let caller = endpoint.caller(peer).subscribe();
        let watches_colleague =
            traffic == Traffic::Consensus && endpoint.node.seat_of(peer).is_some();
        let link = Link {
            endpoint,
            peer,
            traffic,
            watches_colleague,
            caller,
            suspect: None,
            queue,
            complaint: None,
        };
        runtime.spawn(link.run());
        Self { sender, queued_bytes, limit_bytes, underway }
    }

    /// Whether the peer has shaken hands, and the connection has not been found broken since.
    pub(super) fn is_up(&self) -> bool {
        self.ends().is_some()
    }

    pub(super) fn ends(&self) -> Option<[SocketAddr; 2]> {
        self.underway.ends()
    }

    pub(super) fn queued_bytes(&self) -> u64 {
        self.queued_bytes.load(Ordering::Relaxed)
    }

    /// A queue that is below its limit takes a message of any legal size.
    pub(super) fn push(&self, message: Message) -> bool {
        let length_bytes = frame_length(&message);
        if length_bytes > message.traffic().max_message_bytes() as u64 {
            tracing::error!("dropped a message of {length_bytes} bytes, which no peer would take");
            return false;
        }
        if self.queued_bytes() >= self.limit_bytes {
            return false;
        }
        let content = match Label::of(&message, length_bytes) {
            None => Content::Short(message),
            Some(label) => {
                let Some(ticket) = self.underway.admit(label, message) else { return true };
                Content::Long(ticket)
            }
        };
        self.queued_bytes.fetch_add(length_bytes + QUEUED_BYTES, Ordering::Relaxed);
        let queued = Queued { content, length_bytes: length_bytes as u32, since: Instant::now() };
        self.sender.send(queued).is_ok()
    }

    pub(super) fn withdraw(&self, needless: Needless) {
        if self.queued_bytes() > 0 {
            self.queued_bytes.fetch_sub(self.underway.withdraw(needless), Ordering::Relaxed);
        }
    }
}

/// The link's end of the queue.
struct Queue {
    receiver: mpsc::UnboundedReceiver<Queued>,
    first: Option<Queued>,
    bytes: Arc<AtomicU64>,
    underway: Arc<Underway>,
    /// How long each message is held back, in a trial of wide links.
    delay: Duration,
}

impl Queue {
    /// Waits until there is a message. Returns `false` if there will never be another.
    async fn wait(&mut self) -> bool {
        if self.first.is_none() {
            self.first = self.receiver.recv().await;
        }
        self.first.is_some()
    }

    /// The next message, with its length and when it was queued. It will be written behind `ahead_bytes`.
    fn pop_if(
        &mut self,
        ahead_bytes: usize,
        wanted: impl Fn(&Queued) -> bool,
    ) -> Option<(Message, u32, Instant)> {
        loop {
            if self.first.is_none() {
                self.first = self.receiver.try_recv().ok();
            }
            let Queued { content, length_bytes, since } = self.first.take_if(|it| wanted(it))?;
            let message = match content {
                Content::Short(message) => Some(message),
                Content::Long(ticket) => self.underway.take(ticket, ahead_bytes as u64),
            };
            // One that was withdrawn has not been counted since.
            let counted_bytes = if message.is_some() { length_bytes.into() } else { 0 };
            self.bytes.fetch_sub(counted_bytes + QUEUED_BYTES, Ordering::Relaxed);
            if let Some(message) = message {
                return Some((message, length_bytes, since));
            }
        }
    }

    fn drop_older_than(&mut self, age: Duration) {
        let now = Instant::now();
        while self.pop_if(0, |queued| queued.since + age <= now).is_some() {}
    }

    /// Writes messages as they come, until none has come for `idle`. Those that are
    /// waiting together share a write.
    async fn write_to(
        &mut self,
        mut stream: impl AsyncWrite + Unpin,
        endpoint: &Endpoint,
        writes: Option<&Notify>,
    ) -> Result<(), LinkError> {
        let mut shown = Level::BASE;
        let (idle, mut written_at) = (endpoint.settings.idle(), Instant::now());
        // Setting a timer for each message would cost more than encrypting it.
        let mut timer = pin!(sleep(idle));
        loop {
            tokio::select! {
                biased;
                is_open = self.wait() => if !is_open { return Ok(()) },
                () = &mut timer => {
                    if written_at.elapsed() >= idle {
                        return Ok(());
                    }
                    timer.as_mut().reset(written_at + idle);
                    continue;
                }
            }
            let delay = self.delay;
            if let Some(first) = self.first.as_ref().filter(|_| !delay.is_zero()) {
                sleep_until(first.since + delay).await;
            }
            let is_due = |queued: &Queued| delay.is_zero() || queued.since.elapsed() >= delay;
            let (mut frames, mut tail) = (Vec::new(), Rope::default());
            while frames.len() < STEP_BYTES
                && tail.is_empty()
                && let Some((message, length_bytes, since)) = self.pop_if(frames.len(), is_due)
            {
                written_at = since;
                // The node was raised before its host made the message, so this is read after.
                let level = endpoint.level.get();
                write_switch(&mut frames, endpoint, level, &mut shown);
                let encode = move || {
                    let tail = write_frame(&mut frames, message, length_bytes, level);
                    (frames, tail)
                };
                (frames, tail) = aside_if_large(length_bytes as usize, encode).await?;
            }
            tail.0.insert(0, frames.into());
            for step in tail.0.iter().flat_map(|part| part.chunks(STEP_BYTES)) {
                writes.iter().for_each(|it| it.notify_one());
                stream.write_all(step).await?;
                self.underway.handle_written(step.len());
                if step.len() == STEP_BYTES {
                    task::yield_now().await;
                }
            }
            stream.flush().await?;
            endpoint.sent_bytes.fetch_add(tail.len() as u64, Ordering::Relaxed);
        }
    }
}

struct Link {
    endpoint: Arc<Endpoint>,
    peer: NodeId,
    traffic: Traffic,
    /// Whether its end is how a colleague's death is noticed, so that it must always stand.
    watches_colleague: bool,
    /// Changes whenever the peer dials us, which shows that it is worth dialling.
    caller: watch::Receiver<Option<Instance>>,
    /// The last process that was left because another called in its name. If it is reached again, that
    /// caller was a twin or a thief, whose calls must not keep cutting the link.
    suspect: Option<Instance>,
    queue: Queue,
    /// The last failure that was logged. It is not logged again.
    complaint: Option<String>,
}

impl Link {
    async fn run(mut self) {
        let mut pause = Duration::ZERO;
        while self.is_wanted().await {
            let began = Instant::now();
            let result = self.connect_and_send().await;
            self.queue.underway.set_ends(None);
            let Err(error) = result else { continue };
            self.report(&error).await;

            pause = if began.elapsed() > LONGEST_PAUSE {
                Duration::ZERO
            } else {
                (pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE)
            };
            tokio::select! {
                () = sleep(pause) => {}
                _ = self.caller.changed() => {}
            }
        }
    }

    /// Waits until it is time to dial. Returns `false` if it never will be again.
    async fn is_wanted(&mut self) -> bool {
        match self.traffic {
            _ if self.watches_colleague => !self.queue.receiver.is_closed(),
            Traffic::Control if self.endpoint.stands_by() => {
                let pause = STANDBY_PAUSE.mul_f32(rand::random());
                timeout(pause, self.queue.wait()).await.unwrap_or(true)
            }
            _ => self.queue.wait().await,
        }
    }

    /// Succeeds when the link has fallen idle and need not stand, or the core has dropped it.
    async fn connect_and_send(&mut self) -> Result<(), LinkError> {
        let dialled = self.dial().await;
        let (stream, hello, certified) =
            dialled.inspect_err(|_| self.queue.drop_older_than(Duration::ZERO))?;
        self.queue.drop_older_than(self.endpoint.settings.stall());
        let socket = stream.get_ref().0;
        let ends = [socket.local_addr()?, socket.peer_addr()?];
        self.queue.underway.set_ends(Some(ends));
        if self.complaint.take().is_some() {
            tracing::info!("the {:?} link to {} is up", self.traffic, self.peer);
        }

        let (reader, mut writer) = tokio::io::split(stream);
        let Self { endpoint, queue, watches_colleague, .. } = self;
        let endpoint = &**endpoint;
        let (writes, is_bulk) = (Notify::new(), self.traffic == Traffic::Bulk);
        let write = async {
            loop {
                queue.write_to(&mut writer, endpoint, is_bulk.then_some(&writes)).await?;
                if queue.receiver.is_closed() || !(*watches_colleague || endpoint.stands_by()) {
                    return Ok(());
                }
            }
        };
        let restarted = async {
            if self.suspect == Some(hello.instance) {
                return pending().await;
            }
            restart(&mut self.caller, hello.instance).await;
            self.suspect = Some(hello.instance);
            LinkError::Restarted
        };
        let ended = first_of([
            Box::pin(hang_up(reader)),
            Box::pin(endpoint.fence.cuts(self.peer, hello.generation)),
            Box::pin(endpoint.revocation(self.peer, certified)),
            Box::pin(restarted),
            Box::pin(async { leaving::report(&writes, ends, &endpoint.inbox, self.peer).await }),
        ]);
        tokio::select! {
            biased;
            error = ended => Err(error),
            result = write => result,
        }
    }

    /// Also gives the generation in the peer's certificate.
    async fn dial(&mut self) -> Result<(TlsStream<TcpStream>, Hello, Generation), LinkError> {
        self.caller.mark_unchanged();
        let addresses = self.resolve().await?;

        let stall = self.endpoint.settings.stall();
        let stream = loop {
            tokio::select! {
                biased;
                stream = connect(&addresses, stall) => break stream?,
                // Our first packet may have been lost in a partition that has just ended.
                Ok(()) = self.caller.changed() => {}
            }
        };
        tune(&stream)?;
        // TCP retransmits after 0.2, 0.6 and 1.4 seconds, and only then do its gaps grow long.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(stall * 3 / 2))?;
        #[cfg(target_os = "linux")]
        if self.traffic == Traffic::Bulk {
            socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        }

        let greet = async {
            let name = self.endpoint.tls.name_of(self.peer);
            let mut stream = self.endpoint.tls.connector.connect(name, stream).await?;
            let hello = self.endpoint.exchange_hellos(self.peer, self.traffic, &mut stream).await?;
            let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
            let certified = self.endpoint.vet(self.peer, certificate, &hello)?;
            Ok((stream, hello, certified))
        };
        timeout(stall * HANDSHAKE_STALLS, greet).await?
    }

    async fn resolve(&self) -> Result<Vec<SocketAddr>, LinkError> {
        let address = self.endpoint.addresses.borrow().get(&self.peer).cloned();
        let address = address.ok_or_else(|| LinkError::Address("none is listed".into()))?;
        let found = self.endpoint.resolver.resolve(&address).await;
        found.map_err(|error| LinkError::Address(format!("{address}: {error}")))
    }

    async fn report(&mut self, error: &LinkError) {
        if error.is_hang_up() {
            self.endpoint
                .inbox
                .push_from_peer(Traffic::Consensus, Event::LinkDown(self.peer), 0)
                .await;
        }
        let reason =
            if error.is_hang_up() { "it hung up or refused".into() } else { error.to_string() };
        if self.complaint.as_ref() != Some(&reason) {
            let Self { traffic, peer, .. } = self;
            if error.is_fault() {
                tracing::warn!("the {traffic:?} link to {peer} is down: {reason}");
            } else {
                tracing::info!("the {traffic:?} link to {peer} is down: {reason}");
            }
            self.complaint = Some(reason);
        }
    }
}

/// TCP repeats its first packet only after a second, which is how long a partition would outlast its
/// end. So further attempts begin meanwhile, and the first to end decides.
async fn connect(addresses: &[SocketAddr], patience: Duration) -> Result<TcpStream, LinkError> {
    let attempt = |nth| async move {
        if nth > 0 {
            sleep(patience * nth / ATTEMPTS).await;
        }
        connect_once(addresses, patience).await
    };
    let attempts = Vec::from_iter((0..ATTEMPTS).map(|nth| Box::pin(attempt(nth))));
    select_all(attempts).await.0
}

/// Tries each of a name's addresses in turn.
async fn connect_once(
    addresses: &[SocketAddr],
    patience: Duration,
) -> Result<TcpStream, LinkError> {
    let mut failure = LinkError::Address("its name resolves to nothing".into());
    for address in addresses {
        match timeout(patience, TcpStream::connect(address)).await {
            Ok(Ok(stream)) => return Ok(stream),
            Ok(Err(error)) => failure = error.into(),
            Err(elapsed) => failure = elapsed.into(),
        }
    }
    Err(failure)
}

/// Waits for the end of the connection. The peer says nothing after its hello.
async fn hang_up(mut stream: impl AsyncRead + Unpin) -> LinkError {
    stream.read_u8().await.map_or_else(LinkError::from, |_| LinkError::Misplaced)
}

/// Waits for a call from another process than the one that we reached. A machine that lost power
/// never hangs up, so this is the first sign that the connection leads nowhere.
async fn restart(caller: &mut watch::Receiver<Option<Instance>>, reached: Instance) {
    while caller.changed().await.is_ok() && *caller.borrow_and_update() == Some(reached) {}
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    /// Linux drops first packets while a listener's queue is full, as a partition would. It repeats
    /// them by the real clock, and the dial goes by the paused one.
    #[tokio::test(start_paused = true)]
    async fn a_dial_whose_first_packet_is_lost_does_not_wait_for_tcp_to_repeat_it() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(0).unwrap();
        let address = [listener.local_addr().unwrap()];
        let _queued = TcpStream::connect(address[0]).await.unwrap();

        let heal = async {
            sleep(Duration::from_millis(50)).await;
            listener.accept().await
        };
        let (dialled, _accepted) =
            tokio::join!(connect(&address, Duration::from_millis(950)), heal);
        assert!(dialled.is_ok());
    }
}
