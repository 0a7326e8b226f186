//! What the client's pipeline costs: singly signed payments at a steady rate, 30% of them across
//! shards, each followed to its end. The gateways are real, over TLS on loopback. Behind them is no
//! ledger, only the rhythm of one: answers every 2 ms, blocks every 0.5 s, and 1 s to finality.
//!
//!     cargo bench -p kedge-gateway --bench pipeline -- [shards] [payments a second] [forgeries a second]
//!
//! Forgeries come from a second client, and all go to shard 0.

#[path = "../tests/gateway/authority.rs"]
mod authority;

use std::{
    collections::{BTreeMap, VecDeque},
    future::pending,
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use kedge_client::{Client, Cluster, EventKind, Grant, Pipeline, Scope, Stage, Submission, Token};
use kedge_gateway::{Backend, Call, Config, Settings, serve};
use kedge_ledger::{testing::*, *};
use kedge_service::*;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::{net::TcpListener, runtime, sync::watch, time::sleep};

use self::authority::Authority;

const SECONDS: u64 = 10;
const BLOCK: Duration = Duration::from_millis(500);

struct Rhythm {
    node: NodeId,
    calls: Mutex<Vec<Call>>,
    finality: watch::Sender<Finality>,
}

impl Backend for Rhythm {
    fn ask(&self, calls: Vec<Call>) {
        self.calls.lock().extend(calls);
    }

    fn finality(&self) -> watch::Receiver<Finality> {
        self.finality.subscribe()
    }

    fn ready(&self) -> watch::Receiver<bool> {
        watch::channel(true).1
    }
}

impl Rhythm {
    async fn run(self: Arc<Self>, map: BucketMap) {
        let (start, mut waits) = (Instant::now(), VecDeque::new());
        loop {
            sleep(Duration::from_millis(1)).await;
            let open = Height(3 + start.elapsed().div_duration_f64(BLOCK) as u64);
            let height = Height(open.0 - 3);
            self.finality.send_if_modified(|it| mem::replace(&mut it.height, height) != height);
            let place = Place { height: open, index: 0 };
            let recorded = |record| Recorded {
                record,
                shard: shard(0),
                place,
                time: Timestamp(0),
                anchored: None,
            };
            for Call { request, responder } in mem::take(&mut *self.calls.lock()) {
                match request {
                    Request::Submit(checked) => {
                        let record = recorded(pretend(&map, checked.as_ref()));
                        responder.answer(Ok(Reply::Orders(vec![Answer::Recorded(record)])));
                    }
                    Request::AwaitDelivery(ticket) => waits.push_back((open, ticket, responder)),
                    _ => responder.answer(Ok(Reply::Status(self.status().into()))),
                }
            }
            while let Some((_, ticket, responder)) = waits.pop_front_if(|it| it.0 <= height) {
                let receipt = Receipt::Credit(transfer(0, 0, 0, 1));
                let record = recorded(Record::Received(receipt, ticket, Delivery::Credited));
                responder.answer(Ok(Reply::Record(Some(record))));
            }
        }
    }

    fn status(&self) -> Status {
        Status {
            node: self.node,
            readiness: Readiness::Healthy,
            waiting_for: None,
            alarms: Vec::new(),
            leader: self.node.seat(),
            leading: true,
            term: 1,
            sealed: Height(0),
            anchored: Height(0),
            main_height: MainHeight(0),
            edition: Default::default(),
            counters: Counters::default(),
            gauges: Default::default(),
            waits: Default::default(),
            build: None,
            time: None,
            certificate_expiry: None,
            refusing: None,
            linked: Vec::new(),
            zone: None,
            drained: false,
            generation: Default::default(),
            seated_generations: Vec::new(),
            vacancies: Vec::new(),
            overdue: Vec::new(),
            unheard_shards: Vec::new(),
            excused: Vec::new(),
            called: Vec::new(),
            awaited: Vec::new(),
            damaged: false,
            has_run_before: None,
            needs_operator: false,
            awaited_committees: Vec::new(),
            last_entry: (0, 0),
            safe_to_stop: false,
        }
    }
}

fn pretend(map: &BucketMap, input: &Input) -> Record {
    let Input::Orders(signed) = input else { unreachable!() };
    let Order::Pay(pay) = signed.body.0[0] else { unreachable!() };
    let (source, destination) = (map.shard_of(pay.payer), map.shard_of(pay.payee));
    let ticket = Ticket { source, destination, sequence: Sequence(0) };
    if source == destination { Record::Paid(pay) } else { Record::Sent(pay, ticket) }
}

async fn start_gateways(ledger: &Fixture) -> Cluster {
    let genesis = Arc::new(ledger.genesis.clone());
    let authority = Authority::new();
    let mut nodes = BTreeMap::new();
    for node in genesis.registry.shards().map(|shard| NodeId::Shard(shard, Seat::ALL[0])) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        nodes.insert(node, listener.local_addr().unwrap().to_string());
        let config = Config {
            node,
            genesis: genesis.clone(),
            certificate: authority.certify(node),
            strain: Arc::default(),
            network: kedge_client::Network::new(
                genesis.clone(),
                &authority.pem(),
                &BTreeMap::new(),
            )
            .unwrap(),
            settings: Settings::default(),
        };
        let rhythm = Arc::new(Rhythm { node, calls: <_>::default(), finality: <_>::default() });
        tokio::spawn(rhythm.clone().run(genesis.map()));
        tokio::spawn(serve(listener, config, rhythm, pending()));
    }
    let grant = Grant { id: 0, scope: Scope::Pay };
    let token = Token::issue(genesis.id(), &ledger.keys.operator(), grant);
    Cluster {
        edition: Default::default(),
        retired: Default::default(),
        genesis,
        authority: authority.pem(),
        nodes,
        token,
        token_key: None,
        operator: None,
        trial: None,
    }
}

fn forge(ledger: &Fixture, pipeline: &Pipeline, rate: u64) {
    let stranger = ledger.keys.operator();
    let genuine = ledger.sign(Orders(vec![Order::Pay(transfer(0, 0, 1, 1))]), &stranger);
    let orders = Signed { body: Orders(vec![Order::Pay(transfer(0, 0, 1, 2))]), ..genuine };
    for tag in 0..rate * SECONDS {
        if tag % rate.div_ceil(100) == 0 {
            thread::sleep(Duration::from_millis(10));
        }
        let (orders, deadline) = (orders.clone(), Instant::now() + Duration::from_secs(1));
        pipeline.submit(Submission { tag, orders, until: Stage::Final, give_up: None, deadline });
    }
}

fn main() {
    static CLIENT_CPU_US: AtomicU64 = AtomicU64::new(0);
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<u64>().ok());
    let (shards, rate) = (numbers.next().unwrap_or(64), numbers.next().unwrap_or(200_000));
    let ledger = Setup::new(shards as usize, [1]).build();
    let servers = runtime::Runtime::new().unwrap();
    let cluster = servers.block_on(start_gateways(&ledger));

    let mut clients = runtime::Builder::new_multi_thread();
    clients.worker_threads(4).enable_all().on_thread_stop(|| {
        let spent = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        CLIENT_CPU_US.fetch_add(spent.as_micros() as u64, Ordering::Relaxed);
    });
    let clients = clients.build().unwrap();
    let (pipeline, mut events) =
        clients.block_on(async { Client::connect(&cluster).unwrap().pipeline() });

    let sign = |payer: u64| {
        let payee = if payer / shards % 10 < 3 { payer + 1 + payer / shards } else { payer };
        let pay = transfer(payer, 0, payee, 1);
        ledger.sign(Orders(vec![Order::Pay(pay)]), &ledger.keys.owner(pay.payer))
    };
    let signed: Vec<_> = (0..shards * 200).map(sign).collect();
    let forgeries = numbers.next().unwrap_or(0);
    let (forger, _) = servers.block_on(async { Client::connect(&cluster).unwrap().pipeline() });
    thread::spawn(move || forge(&ledger, &forger, forgeries));
    let start = Instant::now();
    let due = move |tag: u64| start + Duration::from_secs_f64(tag as f64 / rate as f64);
    thread::spawn(move || {
        for (tag, orders) in (0..rate * SECONDS).zip(signed.into_iter().cycle()) {
            if due(tag) > Instant::now() {
                thread::sleep(Duration::from_millis(1));
            }
            let deadline = due(tag) + Duration::from_secs(60);
            pipeline.submit(Submission {
                tag,
                orders,
                until: Stage::Credited,
                give_up: None,
                deadline,
            });
        }
    });

    let mut waits = Vec::new();
    for event in std::iter::from_fn(|| events.blocking_recv()).flatten() {
        match event.kind {
            EventKind::Acknowledged { .. } => waits.push(event.at - due(event.tag)),
            EventKind::Final | EventKind::Credited(_) => {}
            other => panic!("{other:?}"),
        }
    }
    drop(clients);
    waits.sort();
    let cpu_us = CLIENT_CPU_US.load(Ordering::Relaxed) as f64;
    println!(
        "{} payments on {shards} shards: acknowledged p50 {:.1?}, p99 {:.1?}; client {:.2} cores, {:.1} us each",
        waits.len(),
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100],
        cpu_us / 1e6 / SECONDS as f64,
        cpu_us / waits.len() as f64,
    );
}
