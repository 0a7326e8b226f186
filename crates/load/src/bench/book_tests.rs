use std::time::Instant;

use kedge_client::Error;
use kedge_ledger::{
    Amount, Delivery, Place, Receipt, Sequence, Ticket, Timestamp,
    testing::{account, shard, transfer},
};
use kedge_service::Refusal;

use super::*;
use crate::{Part, Run};

const GIVE_UP_US: u64 = 100;
const REFUSED: EventKind = EventKind::Refused(Error::Refused(Refusal::NoMajority));

/// Two shards, with these payments of `(due_us, payer, payee)` taken in.
fn book(bulk: bool, payments: &[(u64, u64, u64)]) -> Book {
    book_with(Some(GIVE_UP_US), bulk, payments)
}

fn book_with(give_up_us: Option<u64>, bulk: bool, payments: &[(u64, u64, u64)]) -> Book {
    let rules = Rules {
        map: BucketMap::dealt(2),
        clock: Clock { start: Instant::now() },
        bulk,
        give_up_us,
        deadline_us: 1000,
        salt: 0,
    };
    let run = Run {
        ledger: String::new(),
        shards: 2,
        nodes: 15,
        accounts: 10,
        recipe: None,
        give_up_ms: None,
        start_unix_ms: 0,
        step_ms: 1,
    };
    let mut book = Book::new(rules, vec![0; 10], &[], Measurements::new(run, Part::WHOLE));
    for &(due_us, payer, payee) in payments {
        book.add(Payment {
            due_us,
            payer: account(payer),
            payee: account(payee),
            amount: Amount(1),
        });
    }
    book
}

fn tell(book: &mut Book, draft: &Draft, at_us: u64, kind: EventKind, last: bool) {
    let at = book.rules.clock.instant(at_us);
    book.hear(Event { tag: draft.tag, index: 0, at, last, kind }).unwrap();
}

fn at_height(height: u64, record: Record) -> Recorded {
    let place = Place { height: Height(height), index: 0 };
    let shard =
        record.arrival().map_or(kedge_ledger::testing::shard(0), |ticket| ticket.destination);
    Recorded { record, shard, place, time: Timestamp(0), anchored: None }
}

fn ids(drafts: &[Draft]) -> Vec<String> {
    let names = |draft: &Draft| Vec::from_iter(draft.orders.iter().map(|it| it.id().to_string()));
    drafts.iter().map(|draft| names(draft).join(" ")).collect()
}

fn lines(book: &mut Book, all: bool) -> Vec<String> {
    book.take_rows(all, usize::MAX).iter().map(Row::to_string).collect()
}

#[test]
fn rows_come_out_in_the_order_due_and_the_credits_block_is_awaited() {
    let mut book = book(false, &[(1, 2, 3), (2, 4, 6)]);
    let (drafts, _) = book.take_work(0);
    let (crossing, local) = (transfer(2, 0, 3, 1), transfer(4, 0, 6, 1));
    let ticket = Ticket { source: shard(0), destination: shard(1), sequence: Sequence(0) };
    let sent = at_height(5, Record::Sent(crossing, ticket));
    tell(
        &mut book,
        &drafts[0],
        10,
        EventKind::Acknowledged { recorded: sent, replayed: false },
        false,
    );
    tell(
        &mut book,
        &drafts[1],
        11,
        EventKind::Acknowledged { recorded: at_height(5, Record::Paid(local)), replayed: false },
        false,
    );
    tell(&mut book, &drafts[0], 20, EventKind::Final, false);
    tell(&mut book, &drafts[1], 20, EventKind::Final, true);
    assert!(lines(&mut book, false).is_empty());

    let arrival = Record::Received(Receipt::Credit(crossing), ticket, Delivery::Credited);
    tell(&mut book, &drafts[0], 30, EventKind::Credited(at_height(8, arrival)), true);
    assert_eq!(lines(&mut book, false), ["1,2,3,1,credited,10,20,30", "2,4,6,1,credited,11,20,11"]);
    assert_eq!(book.heights, [Height(5), Height(8)]);
}

#[test]
fn a_payment_that_the_client_still_has_is_unknown_and_never_refused() {
    let mut book = book(false, &[(1, 2, 4), (50, 2, 4)]);
    let (drafts, _) = book.take_work(0);
    tell(&mut book, &drafts[0], 1 + GIVE_UP_US, REFUSED, true);
    assert_eq!(book.take_work(101).1, [drafts[1].orders[0].id()]);
    tell(&mut book, &drafts[1], 102, EventKind::InDoubt, false);

    let (again, _) = book.take_work(102);
    assert_eq!((&again[0].orders, again[0].give_up_us), (&drafts[0].orders, None));
    assert_eq!(lines(&mut book, true), ["1,2,4,1,unknown,,,", "50,2,4,1,unknown,,,"]);
}

#[test]
fn a_payment_whose_nonce_another_client_took_gets_the_next() {
    let mut book = book(false, &[(1, 2, 4)]);
    let (drafts, _) = book.take_work(0);
    let other = at_height(1, Record::Paid(transfer(2, 0, 8, 9)));
    tell(&mut book, &drafts[0], 5, EventKind::Conflict(other), true);
    assert_eq!(ids(&book.take_work(5).0), ["2/1"]);
}

#[test]
fn a_custodian_signs_once_for_each_shard_and_no_payment_leaves_early() {
    let (drafts, _) = book(true, &[(1, 2, 3), (2, 1, 2), (3, 4, 3), (4, 2, 3)]).take_work(0);
    assert_eq!(ids(&drafts), ["1/0", "2/0 4/0 2/1"]);
    assert_eq!([drafts[0].due_us, drafts[1].due_us], [Some(2), Some(4)]);
}

#[test]
fn without_giving_up_a_refused_payment_keeps_its_nonce_and_a_displaced_one_gets_the_next() {
    let mut book = book_with(None, false, &[(1, 2, 4), (2, 4, 2), (3, 2, 4)]);
    let (drafts, _) = book.take_work(0);
    assert_eq!(ids(&drafts), ["2/0", "4/0", "2/1"]);

    let other = at_height(1, Record::Paid(transfer(2, 1, 8, 9)));
    tell(&mut book, &drafts[2], 500, EventKind::Conflict(other), true);
    tell(&mut book, &drafts[0], 500, REFUSED, true);
    let (again, recalls) = book.take_work(500);
    assert_eq!(ids(&again), ["2/0", "2/2"]);
    assert_eq!((&again[0].orders, recalls), (&drafts[0].orders, Vec::new()));
}

#[test]
fn the_book_is_idle_only_once_every_submission_has_ended_in_whatever_order() {
    let mut book = book_with(None, false, &[(1, 2, 4), (2, 4, 2), (3, 6, 4)]);
    let (drafts, _) = book.take_work(0);
    for index in [2, 0, 1] {
        assert!(!book.is_idle());
        tell(&mut book, &drafts[index], 1000, EventKind::Unknown, true);
    }
    assert!(book.is_idle());
    assert_eq!(book.take_rows(false, 2).len(), 2);
    assert_eq!(lines(&mut book, false), ["3,6,4,1,unknown,,,"]);
}
