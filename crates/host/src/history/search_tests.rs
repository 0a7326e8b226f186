//! These count blocks and receipts, and never time.

use std::sync::Arc;

use kedge_ledger::{testing::*, *};
use kedge_proof::Cpu;
use kedge_service::{Answer, Arrival, BulkReply, Failure, MAX_PAGE, Query, RequestId};
use kedge_shard::AnchoredBlock;
use kedge_store::{MemoryDisk, Settings};

use super::*;
use crate::{
    Done, Effect, Lane, Now,
    effect::Outlet,
    history::{Queries, query::reading::REPLY_RECEIPTS},
    job::Outcome,
    kind::{self, Kind},
};

const FUNDS: u64 = 1_000_000;
const BLOCKS: u64 = 12;
/// Two such blocks use up a step.
const HEAVY: u64 = STEP_RECORDS as u64 / 2;

/// Shard 0, with all its blocks in the archive. In each, account 0 makes `orders` payments of 1.
struct Shard {
    history: Arc<History>,
    disk: MemoryDisk,
    view: View,
    origin: Summary,
    ledger: Fixture,
}

impl Shard {
    fn new(orders: u64, payee: impl Fn(u64) -> u64) -> Self {
        let mut ledger = Setup::new(2, [FUNDS; 256]).build();
        let kind = Kind { genesis: Arc::new(ledger.genesis.clone()), shard: Some(shard(0)) };
        let disk = MemoryDisk::new();
        let history = History::open(&kind, &disk.shared(), &Settings::tiny()).unwrap();
        let mut state = ledger.origin(shard(0));
        let origin = *state.summary();
        for first in (0..BLOCKS).map(|block| block * orders) {
            let pay = |nonce| Order::Pay(transfer(0, nonce, payee(nonce), 1));
            let all = Vec::from_iter((first..first + orders).map(pay));
            let inputs = all.chunks(MAX_BATCH).map(|batch| ledger.orders(batch.to_vec()));
            let block = Block::clone(&ledger.block(&mut state, inputs).block);
            let anchor = ledger.anchor_one(block.header).into();
            let anchored = AnchoredBlock { anchor, block: block.into() };
            history.append(&kind::Record::Shard(anchored)).unwrap();
            while history.maintain_index(u64::MAX) {}
        }
        let view = View {
            archived: Height(BLOCKS),
            blocks: Vec::new(),
            snapshot: state.sealed().clone(),
            open: Default::default(),
            open_map: ledger.genesis.map(),
            adopted: Vec::new(),
        };
        Self { history: history.into(), disk, view, origin, ledger }
    }

    /// The reply, and how many blocks each step read.
    fn run(&self, mut search: Search) -> (Reply, Vec<u64>) {
        let mut steps = Vec::new();
        loop {
            let before = self.history.blocks_read();
            let reply = search.step(&self.history, Some(&self.view)).unwrap();
            steps.push(self.history.blocks_read() - before);
            if let Some(reply) = reply {
                return (reply, steps);
            }
        }
    }

    /// The reply to a query about heavy blocks, of which no step may read more than two.
    fn ask(&self, query: Query) -> Reply {
        let (reply, steps) = self.run(search(query.clone()));
        assert!(steps.iter().all(|&blocks| blocks <= 2), "{query:?} read {steps:?}");
        reply
    }
}

fn search(query: Query) -> Search {
    Search::Query(Reading::new(query))
}

#[test]
fn past_balances_read_no_block_and_resent_orders_read_each_once() {
    let shard = Shard::new(10, |nonce| 2 + 2 * nonce);
    // Neighbours in the request are in different blocks.
    let nonces = || (0..10).flat_map(|place| (0..BLOCKS).map(move |block| 10 * block + place));
    let accounts = nonces().map(|nonce| account(2 + 2 * nonce)).collect();
    let (reply, steps) = shard.run(search(Query::AccountsAt { height: Height(0), accounts }));
    let Reply::Standings(standings) = reply else { panic!("{reply:?}") };
    assert_eq!(standings, [Some(Standing { balance: Amount(FUNDS), nonce: Nonce(0) }); 120]);
    assert_eq!(steps, [0]);

    let resent = nonces().map(|nonce| (Order::Pay(transfer(0, nonce, 2 + 2 * nonce, 1)), None));
    let (reply, steps) =
        shard.run(Search::Recall(Recall::Orders(resent.collect()), Height(BLOCKS)));
    let Reply::Orders(answers) = reply else { panic!("{reply:?}") };
    assert_eq!(answers.iter().filter(|it| matches!(it, Answer::Replayed(_))).count(), 120);
    assert_eq!(steps, [1; BLOCKS as usize]);
}

#[test]
fn resent_orders_that_are_not_here_share_their_steps_and_one_read() {
    let shard = Shard::new(250, |_| 2);
    shard.history.prune(6).unwrap();
    let resent = (0..=1500).map(|nonce| (Order::Pay(transfer(0, nonce, 2, 1)), None));
    let (reply, steps) =
        shard.run(Search::Recall(Recall::Orders(resent.collect()), Height(BLOCKS)));
    let Reply::Orders(answers) = reply else { panic!("{reply:?}") };
    assert!(answers[..1500].iter().all(|it| matches!(it, Answer::Used)));
    assert!(matches!(answers[1500..], [Answer::Replayed(_)]));
    assert_eq!(steps.len(), 1501_usize.div_ceil(STEP_RECORDS / LOOKUP_RECORDS));
    assert_eq!(steps.iter().sum::<u64>(), 1);
}

/// What shard 1 says of these of the 2,000 receipts in its one block: how many steps that takes, and
/// how many blocks they read.
fn look_up_arrivals(sequences: impl Iterator<Item = u64>) -> (usize, u64) {
    let mut ledger = Setup::new(2, [FUNDS; 4]).build();
    let (mut source, mut state) = (ledger.origin(shard(0)), ledger.origin(shard(1)));
    let orders = ledger.orders((0..2000).map(|nonce| Order::Pay(transfer(0, nonce, 1, 1))));
    let sent = Block::clone(&ledger.block(&mut source, [orders]).block);
    let anchor = ledger.anchor_one(sent.header);
    let bundles = ledger.bundles(&sent, &anchor).into_iter().map(Input::from);
    let block = Block::clone(&ledger.block(&mut state, bundles).block);
    let anchored =
        AnchoredBlock { anchor: ledger.anchor_one(block.header).into(), block: block.into() };
    let kind = Kind { genesis: Arc::new(ledger.genesis.clone()), shard: Some(shard(1)) };
    let history = History::open(&kind, &MemoryDisk::new().shared(), &Settings::tiny()).unwrap();
    history.append(&kind::Record::Shard(anchored)).unwrap();
    while history.maintain_index(u64::MAX) {}

    let ticket = |it| Ticket { source: shard(0), destination: shard(1), sequence: Sequence(it) };
    let (tickets, final_height) = (Vec::from_iter(sequences.map(ticket)), Height(1));
    let [arrivals, whole] =
        [Arrival::Archived, Arrival::Credited].map(|it| vec![it; tickets.len()]);
    let from_memory = Reply::Bulk(BulkReply::Progress { final_height, rebuilds: 0, arrivals });
    let mut search = Arrivals::completing(&from_memory, tickets, final_height).unwrap();
    let before = history.blocks_read();
    let (steps, reply) = (1..).find_map(|step| Some((step, search.step(&history)?))).unwrap();
    assert!(
        matches!(reply, Reply::Bulk(BulkReply::Progress { arrivals, .. }) if arrivals == whole)
    );
    (steps, history.blocks_read() - before)
}

#[test]
fn many_receipts_of_one_block_take_one_read_of_it_and_a_few_take_none() {
    assert_eq!(look_up_arrivals(0..2000), (2, 1));
    assert_eq!(look_up_arrivals((0..2000).step_by(100)), (1, 0));
}

#[test]
fn no_step_reads_more_than_its_budget_and_the_answers_are_whole() {
    // Account 2 is paid once in each block, and each block also pays an account of its own.
    let shard = Shard::new(HEAVY, |it| if it % HEAVY == 0 { 2 } else { 4 + it / HEAVY * 2 });
    let (account, height) = (account(2), Height(0));

    let reply = shard.ask(Query::SnapshotAt(height));
    assert!(matches!(reply, Reply::Snapshot(it) if it.summary() == shard.origin));

    let reply = shard.ask(Query::Statement {
        account,
        from: Default::default(),
        limit: 11,
        selection: Default::default(),
    });
    let Reply::Statement(page) = reply else { panic!("{reply:?}") };
    assert!(page.items.iter().map(|line| line.balance.0 - FUNDS).eq(1..=11));
    assert_eq!((page.next.place.height, page.more), (Height(BLOCKS), true));

    let accounts = (0..BLOCKS).map(|it| testing::account(4 + 2 * it)).collect();
    let reply = shard.ask(Query::AccountsAt { height, accounts });
    let Reply::Standings(standings) = reply else { panic!("{reply:?}") };
    assert!(standings.iter().all(|it| it.unwrap().balance == Amount(FUNDS)));

    let from = Place { height: Height(1), index: HEAVY as u32 - 1 };
    let reply = shard.ask(Query::Feed { from, limit: MAX_PAGE });
    assert!(matches!(reply, Reply::Feed(page) if page.items.len() == MAX_PAGE as usize));

    let reply = shard.ask(Query::BalanceInclusion { height, account });
    let whole = shard.ledger.origin(testing::shard(0)).sealed().prove_balance(account);
    assert!(matches!(reply, Reply::BalanceInclusion(it) if it.as_deref() == whole.as_ref()));
}

#[test]
fn every_receipt_ever_sent_comes_in_replies_of_a_bounded_size() {
    let shard = Shard::new(HEAVY, |_| 1);
    let (mut next, mut sequences) = (Some(Height(BLOCKS)), Vec::new());
    while let Some(height) = next.take() {
        let bundles = match shard.ask(Query::InFlightAt { height, received: Vec::new() }) {
            Reply::Bundles(bundles) => bundles,
            Reply::LaterBundles { bundles, after } => {
                next = Some(after);
                bundles
            }
            other => panic!("{other:?}"),
        };
        let held = Vec::from_iter(bundles.iter().flat_map(|it| it.claim.first.0..it.claim.end().0));
        assert!(held.len() < REPLY_RECEIPTS + HEAVY as usize, "{} receipts", held.len());
        sequences.extend(held);
    }
    sequences.sort_unstable();
    assert!(sequences.into_iter().eq(0..BLOCKS * HEAVY));
}

#[test]
fn an_index_that_cannot_be_read_stops_nothing_and_is_built_again_once_it_can() {
    let shard = Shard::new(1000, |_| 2);
    let history = &*shard.history;
    let ask = |nonce| {
        let recall = Recall::Order(transfer(0, nonce, 2, 1).id());
        Search::Recall(recall, Height(BLOCKS)).step(history, None)
    };
    history.prune(2).unwrap();

    shard.disk.fail_reads(0, u64::MAX);
    for _ in 0..3 {
        assert!(matches!(ask(5000), Err(Refusal::HistoryIncomplete)));
        assert_eq!(history.index_more(BLOCKS), 0);
        history.sync().unwrap();
    }
    assert!(history.damage_found() > 0);

    shard.disk.fail_reads(0, 0);
    assert!(matches!(ask(5000), Err(Refusal::HistoryIncomplete)));
    history.retry_holes();
    assert!(history.index_more(BLOCKS) > 0);
    assert_eq!(history.last_unindexed(BLOCKS), None);
    assert!(matches!(ask(5000), Ok(Some(Reply::Record(Some(_))))));
    assert!(matches!(ask(5), Err(Refusal::NotKept)));
}

/// A member's queues, with lanes that run only when they are told to.
struct Lanes {
    shard: Shard,
    queries: Queries,
    outlet: Outlet,
    answers: Vec<(RequestId, Result<Reply, Failure>)>,
}

struct NoCpu;

impl Threads for NoCpu {}

impl Cpu for NoCpu {
    fn burn(&mut self, _: std::time::Duration) -> bool {
        unreachable!("queries prove nothing")
    }
}

impl Lanes {
    fn new() -> Self {
        let shard = Shard::new(HEAVY, |_| 2);
        let outlet = Outlet::new(NodeId::Main(Seat::ALL[0]), Now::default());
        Self { queries: Queries::new(shard.history.clone()), shard, outlet, answers: Vec::new() }
    }

    fn ask(&mut self, id: RequestId, query: Query) {
        self.queries.push(&mut self.outlet, id, search(query));
    }

    /// Runs one round of `lane`, and leaves the other lane's jobs undone for ever.
    fn round(&mut self, lane: Lane, gone: Option<RequestId>) {
        self.queries.advance(&mut self.outlet, || Some(self.shard.view.clone()));
        while let Some(effect) = self.outlet.effects.pop_front() {
            match effect {
                Effect::Answer(id, answer) => self.answers.push((id, answer)),
                Effect::Job(job) if job.lane() == lane => {
                    let abandoned = job.request().filter(|&id| Some(id) == gone);
                    let done = abandoned.map_or_else(|| job.run(&mut NoCpu), Done::abandoned);
                    let Done(Outcome::Queried(id, stepped)) = done else {
                        unreachable!("only queries were asked");
                    };
                    self.queries.handle_stepped(&mut self.outlet, id, stepped);
                }
                _ => {}
            }
        }
    }
}

#[test]
fn a_long_query_lets_a_short_one_pass_and_reads_no_more_once_its_caller_has_gone() {
    let (mut lanes, [long, short]) = (Lanes::new(), [1, 2].map(RequestId));
    lanes.ask(long, Query::SnapshotAt(Height(0)));
    lanes.ask(short, Query::Feed { from: Place::default(), limit: 1 });
    lanes.round(Lane::Query, None);
    assert!(matches!(lanes.answers[..], [(id, Ok(Reply::Feed(_)))] if id == short));
    assert_eq!(lanes.shard.history.blocks_read(), 2 + 1);

    lanes.round(Lane::Query, Some(long));
    lanes.round(Lane::Query, None);
    assert!(matches!(lanes.answers[1..], [(id, Err(_))] if id == long));
    assert_eq!(lanes.shard.history.blocks_read(), 2 + 1);
}

#[test]
fn readers_who_fill_their_queue_and_their_lane_do_not_keep_a_payer_from_its_outcome() {
    let (mut lanes, payer) = (Lanes::new(), RequestId(0));
    (1..1000).for_each(|id| lanes.ask(RequestId(id).of_reader(), Query::SnapshotAt(Height(0))));
    lanes.round(Lane::Query, None);
    assert_eq!(lanes.answers.drain(..).filter(|(_, it)| it.is_err()).count(), 999 - 256);

    let resent = Recall::Order(transfer(0, 0, 2, 1).id());
    lanes.queries.push(&mut lanes.outlet, payer, Search::Recall(resent, Height(BLOCKS)));
    lanes.round(Lane::Query, None);
    assert!(matches!(lanes.answers[..], [(id, Ok(Reply::Record(Some(_))))] if id == payer));
    assert_eq!(lanes.shard.history.blocks_read(), 0);
}
