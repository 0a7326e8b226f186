//! One short history in which every promise holds, and a way to spoil it for each rule.

mod moving;
mod spoiled;

use super::*;
use crate::history::{
    At, Cut, Decline, Delivery, Entry, Fact, Header, Node, Opening, Order, OrderId, Outcome, Page,
    Place, Standing, Ticket, Transfer, Truth, Via,
};

/// Ann and Amy live on shard 0 of two. Bob lives on shard 1, and Nobody would.
const ANN: u64 = 2;
const AMY: u64 = 4;
const BOB: u64 = 3;
const NOBODY: u64 = 9;
const KEY: [u8; 32] = [7; 32];

const LOCAL: Transfer = pay(ANN, 0, AMY, 10);
const ACROSS: Transfer = pay(ANN, 1, BOB, 30);
const ASTRAY: Transfer = pay(ANN, 2, NOBODY, 5);
const OVERDRAFT: Transfer = pay(BOB, 0, ANN, 31);
const CANCELLED: Transfer = pay(BOB, 1, ANN, 1);

const fn pay(payer: u64, nonce: u64, payee: u64, amount: u64) -> Transfer {
    Transfer {
        id: OrderId { payer, nonce },
        payee,
        amount,
        reference: 0,
        currency: 0,
        is_binding: false,
        is_carried: false,
    }
}

fn ticket(source: u16, sequence: u64) -> Ticket {
    Ticket { source, destination: 1 - source, sequence }
}

fn standing(nonce: u64, balance: u64) -> Standing {
    Standing { nonce, balance }
}

fn place(height: u64, index: u32) -> Place {
    Place { height, index }
}

fn entry(shard: u16, height: u64, index: u32, fact: Fact) -> Entry {
    Entry { shard, place: place(height, index), fact, time: height, anchored: None }
}

fn received(transfer: Transfer, ticket: Ticket, delivery: Delivery) -> Fact {
    Fact::Received { transfer, is_return: ticket.source == 1, ticket, delivery }
}

/// From each shard's height, balances, and money sent and received.
fn cuts(headers: &[&[(u64, u128, u128, u128)]]) -> Vec<Cut> {
    let header = |(height, balances, sent, received)| Header { height, balances, sent, received };
    let cut = |(height, it): (u64, &&[_])| Cut {
        height,
        hash: KEY,
        headers: it.iter().copied().map(header).collect(),
    };
    (0..).zip(headers).map(cut).collect()
}

fn truth() -> Truth {
    let first = vec![
        entry(0, 1, 0, Fact::Opened(AMY, KEY)),
        entry(0, 1, 1, Fact::Paid(LOCAL)),
        entry(0, 1, 2, Fact::Sent(ACROSS, ticket(0, 0))),
        entry(0, 1, 3, Fact::Sent(ASTRAY, ticket(0, 1))),
        entry(0, 2, 0, received(ASTRAY, ticket(1, 0), Delivery::Credited)),
    ];
    let second = vec![
        entry(1, 1, 0, received(ACROSS, ticket(0, 0), Delivery::Credited)),
        entry(1, 1, 1, received(ASTRAY, ticket(0, 1), Delivery::Returned(ticket(1, 0)))),
        entry(1, 1, 2, Fact::Declined(OVERDRAFT, Decline::InsufficientFunds)),
        entry(1, 1, 3, Fact::Cancelled(CANCELLED.id)),
    ];
    let cuts = cuts(&[
        &[(0, 100, 0, 0), (0, 0, 0, 0)],
        &[(1, 65, 35, 0), (0, 0, 0, 0)],
        &[(1, 65, 35, 0), (1, 30, 5, 35)],
        &[(2, 70, 35, 5), (1, 30, 5, 35)],
    ]);
    Truth {
        supply: 100,
        own: (0, 10),
        origin: vec![(ANN, KEY, standing(0, 100)), (BOB, KEY, standing(0, 0))],
        feeds: vec![first, second],
        cuts,
    }
}

fn submit(order: Order, answer: Answer) -> Seen {
    Seen::Submit { orders: vec![(order, answer)], forged: false }
}

fn paid(transfer: Transfer, entry: Entry) -> Seen {
    submit(Order::Pay(transfer), Answer::Recorded(entry))
}

fn page<T, Cursor: Default>(items: Vec<T>, next: Cursor) -> Page<T, Cursor> {
    Page { from: Cursor::default(), limit: 9, items, next, more: false }
}

/// A history whose operations have names, and follow one another in time.
struct Story {
    steps: Vec<(&'static str, Seen)>,
    truth: Truth,
}

impl Story {
    fn new() -> Self {
        let truth = truth();
        let [first, second] = [&truth.feeds[0], &truth.feeds[1]];
        let failed = |transfer, failure| submit(Order::Pay(transfer), Answer::Failed(failure));
        let account = |account, it| Seen::Account { account, found: Some((KEY, it)) };
        let newest = |height: usize| Seen::Cut { asked: None, cut: truth.cuts[height].clone() };
        let lines = vec![(first[1], 90), (first[2], 60), (first[3], 55), (first[4], 60)];
        let at_one =
            vec![(ANN, Some(standing(3, 55))), (BOB, Some(standing(0, 0))), (NOBODY, None)];
        let export = vec![(ANN, KEY, standing(3, 55)), (AMY, KEY, standing(0, 10))];
        let receipts = vec![(ticket(0, 0), ACROSS), (ticket(0, 1), ASTRAY)];
        let steps = vec![
            ("no Amy", Seen::Account { account: AMY, found: None }),
            ("open", Seen::Open { account: AMY, owner: KEY, answer: Opening::Open }),
            ("refused", failed(LOCAL, Failure::Refused("no leader".into()))),
            ("unused", Seen::Order { id: LOCAL.id, entry: None }),
            ("local", paid(LOCAL, first[1])),
            ("Ann early", account(ANN, standing(1, 90))),
            ("across", paid(ACROSS, first[2])),
            ("astray", failed(ASTRAY, Failure::Unknown)),
            ("cut 0", newest(0)),
            ("undelivered", Seen::Delivery { ticket: ticket(0, 0), entry: None }),
            ("final", Seen::Final(ACROSS.id)),
            ("cut 1", newest(1)),
            ("in flight", Seen::Outcome(ACROSS.id, Outcome::InFlight)),
            ("Bob credited", account(BOB, standing(0, 30))),
            ("overdraft", paid(OVERDRAFT, second[2])),
            ("cancel", submit(Order::Cancel(CANCELLED.id), Answer::Recorded(second[3]))),
            ("too late", submit(Order::Pay(CANCELLED), Answer::Conflict(second[3]))),
            ("resend", paid(ACROSS, Entry { anchored: Some(1), ..first[2] })),
            ("returned", Seen::Outcome(ASTRAY.id, Outcome::Returned)),
            ("cut 3", newest(3)),
            ("statement", Seen::Statement { account: ANN, page: page(lines, (0, place(2, 1))) }),
            ("feed", Seen::Feed { shard: 1, page: page(second.clone(), place(2, 0)) }),
            ("standings", Seen::Standings { at: At::Anchored(1), accounts: at_one }),
            ("export", Seen::Export { shard: 0, height: 1, accounts: export }),
            ("audit", Seen::InFlight { anchored: 1, receipts, buckets: vec![] }),
            (
                "evidence",
                Seen::Evidence { shard: 0, place: place(1, 1), fact: first[1].fact, anchored: 1 },
            ),
        ];
        Self { steps, truth }
    }

    fn position(&self, name: &str) -> usize {
        self.steps.iter().position(|step| step.0 == name).expect(name)
    }

    fn step(&mut self, name: &str) -> &mut Seen {
        let position = self.position(name);
        &mut self.steps[position].1
    }

    /// Makes a step happen just after another.
    fn delay(&mut self, name: &str, until: &str) {
        let step = self.steps.remove(self.position(name));
        self.steps.insert(self.position(until) + 1, step);
    }

    /// Step `n` lasts from `10 n + 1` to `10 n + 9`, and is asked of seat 0 of shard 0, but
    /// for Bob's account.
    fn operations(&self) -> Vec<Operation> {
        let steps = self.steps.iter().map(|step| step.1.clone());
        let steps = steps.chain([Seen::Truth(Box::new(self.truth.clone()))]);
        let timed = |(n, seen): (u64, _)| {
            let shard = u16::from(matches!(seen, Seen::Account { account: BOB, .. }));
            let via = Via::Member(Node::Shard(shard, 0));
            Operation { via, invoked: 10 * n + 1, completed: 10 * n + 9, seen }
        };
        (0_u64..).zip(steps).map(timed).collect()
    }
}

fn report(operations: &[Operation]) -> Report {
    check(|| Ok(operations.iter().cloned().map(Ok))).unwrap()
}

#[test]
fn a_good_history_passes() {
    let report = report(&Story::new().operations());
    assert!(report.passed(), "{report}");
}

#[test]
fn calls_that_overlap_may_be_answered_in_either_order() {
    let mut story = Story::new();
    story.delay("Ann early", "across");
    let mut operations = story.operations();
    operations[story.position("Ann early")].invoked -= 5;
    assert!(report(&operations).passed());
}

#[test]
fn a_violation_names_the_operations_that_show_it() {
    let mut story = Story::new();
    story.delay("Ann early", "across");
    let violations = report(&story.operations()).violations;
    let named: Vec<_> =
        violations[0].operations.keys().map(|&it| story.steps[it as usize].0).collect();
    assert_eq!(named, ["across", "Ann early"]);
    assert!(violations[0].operations.values().all(|text| text.contains("Member(Shard(0, 0))")));
}

#[test]
fn a_history_with_no_truth_fails() {
    let mut operations = Story::new().operations();
    operations.pop();
    assert!(!report(&operations).passed());
}

#[test]
fn a_history_comes_back_from_its_file_unless_that_is_cut_short() {
    let (folder, operations) = (tempfile::tempdir().unwrap(), Story::new().operations());
    let file = folder.path().join("history");
    let writer = history::Writer::create(&file).unwrap();
    operations.iter().for_each(|operation| writer.push(operation.clone()));
    writer.finish().unwrap();
    assert_eq!(history::read(&file).unwrap().collect::<io::Result<Vec<_>>>().unwrap(), operations);

    let bytes = std::fs::read(&file).unwrap();
    std::fs::write(&file, &bytes[..bytes.len() / 2]).unwrap();
    assert!(run(&Options { file }).is_err());
}
