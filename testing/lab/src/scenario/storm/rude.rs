//! Clients with none of the real client's manners. They speak plain gRPC, and heed no time to retry.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use kedge_api::{
    Error,
    proto::{self, answers::item::Kind, node_client::NodeClient},
};
use kedge_client::{Cluster, Grant, Scope, Token};
use kedge_ledger::{NodeId, Nonce, OrderId};
use kedge_load::{Outcome, Payment, Row};
use kedge_service::Request;
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, interval, sleep, sleep_until},
};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{
    Streaming,
    metadata::AsciiMetadataValue,
    transport::{Certificate, Channel, ClientTlsConfig},
};

use crate::scenario::{Stage, load::GIVE_UP};

/// The most submissions in one message.
pub(super) const MESSAGE: usize = 1024;
/// How often a client sends what has become due.
const TICK: Duration = Duration::from_millis(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The most polls that a client has unanswered at each member. With more due, they go late.
const POLLS_PER_MEMBER: usize = 128;
/// How long after its last payment was due a client waits for the ends of those that were sent.
const PATIENCE: Duration = Duration::from_secs(60);

/// One connection to one node, and the token that is shown on it.
#[derive(Clone)]
pub(super) struct Line {
    pub(super) node: NodeClient<Channel>,
    bearer: AsciiMetadataValue,
}

impl Line {
    /// A connection of its own, for the holder of token `id`.
    pub(super) fn open(cluster: &Cluster, id: u64, node: NodeId) -> Result<Self> {
        let operator = cluster.operator.as_ref().context("only the operator issues tokens")?;
        let token = Token::issue(cluster.genesis.id(), operator, Grant { id, scope: Scope::Pay });
        let authority = Certificate::from_pem(&cluster.authority);
        let tls = ClientTlsConfig::new().ca_certificate(authority).domain_name(node.to_string());
        let endpoint = Channel::from_shared(format!("https://{}", cluster.nodes[&node]))?;
        let node = NodeClient::new(endpoint.tls_config(tls)?.connect_lazy());
        let node = node.max_decoding_message_size(kedge_api::MAX_REPLY_BYTES);
        Ok(Self { node, bearer: format!("Bearer {token}").parse()? })
    }

    pub(super) fn authorized<M>(&self, message: M) -> tonic::Request<M> {
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert("authorization", self.bearer.clone());
        request
    }

    pub(super) async fn exchange(
        &mut self,
    ) -> Result<(mpsc::Sender<proto::Asks>, Streaming<proto::Answers>)> {
        let (asks, outgoing) = mpsc::channel(1);
        let request = self.authorized(ReceiverStream::new(outgoing));
        Ok((asks, self.node.exchange(request).await?.into_inner()))
    }

    /// Asks, and takes no notice of the answer.
    pub(super) async fn pester(&mut self, request: &Request) -> Result<()> {
        let question = self.authorized(proto::Question::try_from(request)?);
        drop(self.node.ask(question).await);
        Ok(())
    }
}

/// What all the rude clients have had answered.
#[derive(Default)]
pub(super) struct Tally {
    pub(super) refusals: AtomicU64,
    pub(super) polls: AtomicU64,
}

/// One token's part of a storm. Each payment is its payer's first, and stays within the shard.
pub(super) struct Stormer {
    start: Instant,
    orders: Vec<proto::SignedOrders>,
    rows: Vec<Row>,
    /// How many have fallen due.
    due: usize,
    /// Those that are to be sent, or sent again.
    waiting: VecDeque<usize>,
    unanswered: usize,
    unfinal: BTreeMap<u64, Vec<usize>>,
    pending: Arc<Pending>,
    tally: Arc<Tally>,
}

/// The payments whose status is wanted, each with the time of its next poll.
struct Pending {
    queue: Mutex<VecDeque<(Instant, usize, OrderId)>>,
    has_ended: Vec<AtomicBool>,
}

impl Stormer {
    /// The payments' times count from `start`.
    pub(super) fn new(
        start: Instant,
        payments: Vec<(Payment, proto::SignedOrders)>,
        tally: Arc<Tally>,
    ) -> Self {
        let row = |payment| Row {
            payment,
            outcome: Outcome::Refused,
            acked_us: None,
            final_us: None,
            credited_us: None,
        };
        let (rows, orders): (Vec<_>, _) =
            payments.into_iter().map(|(it, orders)| (row(it), orders)).unzip();
        let has_ended = rows.iter().map(|_| AtomicBool::new(false)).collect();
        let pending = Arc::new(Pending { queue: Mutex::default(), has_ended });
        let (waiting, unfinal) = Default::default();
        Self { start, orders, rows, due: 0, waiting, unanswered: 0, unfinal, pending, tally }
    }

    /// It stays with the one `leader`. If that is lost, the payments that it had remain unknown.
    pub(super) async fn run(
        mut self,
        cluster: Cluster,
        id: u64,
        leader: NodeId,
    ) -> Result<Vec<Row>> {
        let mut pollers = JoinSet::new();
        let NodeId::Shard(shard, _) = leader else { anyhow::bail!("{leader} takes no payments") };
        for member in Stage::members(Some(shard)) {
            let line = Line::open(&cluster, id, member)?;
            for _ in 0..POLLS_PER_MEMBER {
                pollers.spawn(poll(line.clone(), self.pending.clone(), self.tally.clone()));
            }
        }
        let (asks, mut answers) = Line::open(&cluster, id, leader)?.exchange().await?;
        asks.send(proto::Asks { await_height: u64::MAX, ..Default::default() }).await?;
        let last_us = self.rows.last().map_or(0, |row| row.payment.due_us);
        let (end, mut ticks) =
            (self.start + Duration::from_micros(last_us) + PATIENCE, interval(TICK));
        while !self.is_done() && Instant::now() < end {
            tokio::select! {
                message = answers.message() => match message {
                    Ok(Some(message)) => self.hear(message),
                    Ok(None) | Err(_) => break,
                },
                Ok(room) = asks.reserve(), if !self.waiting.is_empty() => room.send(self.next_message()),
                _ = ticks.tick() => self.tick(),
            }
        }
        Ok(self.rows)
    }

    fn is_done(&self) -> bool {
        self.due == self.rows.len()
            && self.waiting.len() + self.unanswered + self.unfinal.len() == 0
    }

    fn now_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    fn tick(&mut self) {
        let (now_us, mut polls) = (self.now_us(), self.pending.queue.lock());
        while let Some(row) = self.rows.get(self.due).filter(|row| row.payment.due_us <= now_us) {
            let id = OrderId { payer: row.payment.payer, nonce: Nonce(0) };
            polls.push_back((Instant::now() + POLL_INTERVAL, self.due, id));
            self.waiting.push_back(self.due);
            self.due += 1;
        }
    }

    fn next_message(&mut self) -> proto::Asks {
        let (now_us, mut submissions) = (self.now_us(), Vec::new());
        while submissions.len() < MESSAGE
            && let Some(index) = self.waiting.pop_front()
        {
            let row = &mut self.rows[index];
            if now_us > row.payment.due_us + GIVE_UP.as_micros() as u64 {
                self.pending.has_ended[index].store(true, Relaxed);
                continue;
            }
            row.outcome = Outcome::Unknown;
            self.unanswered += 1;
            submissions.push(proto::asks::Submit {
                id: index as u64,
                orders: Some(self.orders[index].clone()),
            });
        }
        proto::Asks { submissions, ..Default::default() }
    }

    fn hear(&mut self, answers: proto::Answers) {
        let now_us = self.now_us();
        for item in answers.items {
            let index = item.id as usize;
            self.unanswered -= 1;
            match item.kind {
                Some(Kind::Failure(failure))
                    if matches!(Error::from(failure.clone()), Error::Refused(_)) =>
                {
                    self.tally.refusals.fetch_add(1, Relaxed);
                    self.rows[index].outcome = Outcome::Refused;
                    self.waiting.push_back(index);
                }
                Some(Kind::Orders(mut orders)) => {
                    let Some(place) = orders.answers.pop().and_then(|it| it.record?.place) else {
                        continue;
                    };
                    let row = &mut self.rows[index];
                    (row.outcome, row.acked_us, row.credited_us) =
                        (Outcome::Credited, Some(now_us), Some(now_us));
                    self.unfinal.entry(place.height).or_default().push(index);
                }
                _ => {}
            }
        }
        for index in
            self.unfinal.extract_if(..=answers.final_height, |_, _| true).flat_map(|it| it.1)
        {
            self.rows[index].final_us = Some(now_us);
            self.pending.has_ended[index].store(true, Relaxed);
        }
    }
}

async fn poll(mut line: Line, pending: Arc<Pending>, tally: Arc<Tally>) -> Result<()> {
    loop {
        let next = pending.queue.lock().pop_front();
        let Some((at, index, id)) = next else {
            sleep(POLL_INTERVAL).await;
            continue;
        };
        if !pending.has_ended[index].load(Relaxed) {
            if at > Instant::now() {
                sleep_until(at).await;
            }
            pending.queue.lock().push_back((Instant::now() + POLL_INTERVAL, index, id));
            line.pester(&Request::Order(id)).await?;
            tally.polls.fetch_add(1, Relaxed);
        }
    }
}
