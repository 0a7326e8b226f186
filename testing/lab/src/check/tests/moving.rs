//! A second good history, in which buckets move, and a way to spoil it for each rule about that.
//!
//! Shard 2 is admitted, and shard 0 hands it Ann's bucket and Ghost's. Bob has paid both, by his old
//! map, and shard 0 forwards that. Then his own bucket follows, so that his payment to Ghost, who does
//! not exist, is refunded there. Ann pays Bob, and goes back.

use super::{
    spoiled::{assert_broken, edit, spoiled},
    *,
};
use crate::history::{HandOver, Promise::*};

const GHOST: u64 = 6;
const EARLY: Transfer = pay(ANN, 0, ANN, 1);
const CHASING: Transfer = pay(BOB, 0, ANN, 20);
const LOST: Transfer = pay(BOB, 1, GHOST, 5);
const LATE: Transfer = pay(ANN, 1, BOB, 10);

const ANN_OUT: HandOver = hand_over(ANN, 1, 60);
const GHOST_OUT: HandOver = hand_over(GHOST, 1, 0);
const BOB_OUT: HandOver = hand_over(BOB, 1, 15);
const ANN_BACK: HandOver = hand_over(ANN, 2, 70);

const fn hand_over(bucket: u64, epoch: u64, total: u64) -> HandOver {
    HandOver { bucket, epoch, root: KEY, total }
}

fn by(source: u16, destination: u16, sequence: u64) -> Ticket {
    Ticket { source, destination, sequence }
}

fn came(transfer: Transfer, ticket: Ticket, delivery: Delivery) -> Fact {
    Fact::Received { transfer, is_return: false, ticket, delivery }
}

fn truth() -> Truth {
    let first = vec![
        entry(0, 1, 0, Fact::Paid(EARLY)),
        entry(0, 2, 0, Fact::HandedOver(ANN_OUT, by(0, 2, 0))),
        entry(0, 2, 1, Fact::HandedOver(GHOST_OUT, by(0, 2, 1))),
        entry(0, 2, 2, came(CHASING, by(1, 0, 0), Delivery::Forwarded(by(0, 2, 2)))),
        entry(0, 2, 3, came(LOST, by(1, 0, 1), Delivery::Forwarded(by(0, 2, 3)))),
        entry(0, 3, 0, Fact::Adopted(ANN_BACK, by(2, 0, 0))),
    ];
    let second = vec![
        entry(1, 1, 0, Fact::Sent(CHASING, by(1, 0, 0))),
        entry(1, 1, 1, Fact::Sent(LOST, by(1, 0, 1))),
        entry(1, 2, 0, Fact::HandedOver(BOB_OUT, by(1, 2, 0))),
    ];
    let third = vec![
        entry(2, 1, 0, Fact::Adopted(BOB_OUT, by(1, 2, 0))),
        entry(2, 1, 1, Fact::Adopted(ANN_OUT, by(0, 2, 0))),
        entry(2, 1, 2, Fact::Adopted(GHOST_OUT, by(0, 2, 1))),
        entry(2, 1, 3, came(CHASING, by(0, 2, 2), Delivery::Credited)),
        entry(2, 1, 4, came(LOST, by(0, 2, 3), Delivery::Refunded)),
        entry(2, 1, 5, Fact::Paid(LATE)),
        entry(2, 2, 0, Fact::HandedOver(ANN_BACK, by(2, 0, 0))),
    ];
    let cuts = cuts(&[
        &[(0, 60, 0, 0), (0, 40, 0, 0)],
        &[(1, 60, 0, 0), (1, 15, 25, 0), (0, 0, 0, 0)],
        &[(2, 0, 85, 25), (2, 0, 40, 0), (0, 0, 0, 0)],
        &[(2, 0, 85, 25), (2, 0, 40, 0), (2, 30, 70, 100)],
        &[(3, 70, 85, 95), (2, 0, 40, 0), (2, 30, 70, 100)],
    ]);
    let origin = vec![(ANN, KEY, standing(0, 60)), (BOB, KEY, standing(0, 40))];
    Truth { supply: 100, own: (0, 10), origin, feeds: vec![first, second, third], cuts }
}

/// Every step is asked of shard 0.
fn story() -> Story {
    let truth = truth();
    let [first, second, third] = [0, 1, 2].map(|shard| &truth.feeds[shard]);
    let order = |buckets: &[_], destination| Seen::Move {
        buckets: buckets.into(),
        destination,
        failure: None,
    };
    let ann = |nonce, balance| Seen::Account {
        account: ANN,
        found: Some((KEY, standing(nonce, balance))),
    };
    let statement = |from, items, next, more| Seen::Statement {
        account: ANN,
        page: Page { from, limit: 9, items, next, more },
    };
    let [start, abroad, back] = [0, 1, 2].map(|epoch| (epoch, Place::default()));
    let as_she_left = vec![(ANN, Some(standing(1, 60)))];
    let receipts = vec![(by(0, 2, 2), CHASING), (by(0, 2, 3), LOST)];
    let buckets = vec![(by(0, 2, 0), ANN_OUT), (by(0, 2, 1), GHOST_OUT), (by(1, 2, 0), BOB_OUT)];
    let steps = vec![
        ("not taken", Seen::NotTaken(0, EARLY.id)),
        ("early", paid(EARLY, first[0])),
        ("chasing", paid(CHASING, second[0])),
        ("lost", paid(LOST, second[1])),
        ("Ann at home", ann(1, 60)),
        ("no Ghost", Seen::Account { account: GHOST, found: None }),
        ("not gone", Seen::Departure { stay: (ANN, 0), left: None }),
        ("move", order(&[(ANN, 0), (GHOST, 0)], 2)),
        ("move Bob", order(&[(BOB, 0)], 2)),
        ("gone", Seen::Departure { stay: (ANN, 0), left: Some((2, 2)) }),
        ("cut 2", Seen::Cut { asked: None, cut: truth.cuts[2].clone() }),
        ("credited", Seen::Outcome(CHASING.id, Outcome::Credited)),
        ("refunded", Seen::Outcome(LOST.id, Outcome::Returned)),
        ("late", paid(LATE, third[5])),
        ("resend", paid(EARLY, first[0])),
        ("move back", order(&[(ANN, 1)], 0)),
        ("Ann back", ann(2, 70)),
        ("page 0", statement(start, vec![(first[0], 60)], abroad, true)),
        ("page 1", statement(abroad, vec![(third[3], 80), (third[5], 70)], back, true)),
        ("standings", Seen::Standings { at: At::Anchored(2), accounts: as_she_left.clone() }),
        ("block", Seen::Standings { at: At::Block(0, 1), accounts: as_she_left }),
        ("export", Seen::Export { shard: 0, height: 2, accounts: vec![] }),
        ("audit", Seen::InFlight { anchored: 2, receipts, buckets }),
        (
            "travellers",
            Seen::Travellers {
                anchored: 2,
                bucket: ANN,
                accounts: vec![(ANN, KEY, standing(1, 60))],
            },
        ),
    ];
    Story { steps, truth }
}

#[test]
fn a_good_history_with_moves_passes() {
    let report = report(&story().operations());
    assert!(report.passed(), "{report}");
}

// The ledger's own records.
spoiled! {
    story;
    a_hand_over_of_another_total: P4, "its accounts had 60",
        |it| *it.fact(0, 1) = Fact::HandedOver(hand_over(ANN, 1, 59), by(0, 2, 0));
    a_hand_over_that_skips_an_epoch: Moves, "next epoch was 1",
        |it| *it.fact(0, 1) = Fact::HandedOver(hand_over(ANN, 2, 60), by(0, 2, 0));
    a_bucket_handed_over_twice: Moves, "is not there", |it| *it.fact(0, 2) = Fact::HandedOver(ANN_OUT, by(0, 2, 1));
    a_hand_over_late_in_its_block: Moves, "among the first", |it| it.truth.feeds[1][2].place = place(1, 2);
    a_bucket_adopted_twice: Moves, "was not in flight", |it| *it.fact(2, 2) = Fact::Adopted(ANN_OUT, by(0, 2, 1));
    an_adoption_of_another_root: P5, "as receipt 0",
        |it| *it.fact(2, 1) = Fact::Adopted(HandOver { root: [0; 32], ..ANN_OUT }, by(0, 2, 0));
    a_bucket_that_is_never_adopted: P10, "received None", |it| it.truth.feeds[0].truncate(5);
    an_adoption_anchored_with_its_hand_over: P5, "left at anchored height 3, and came at 3",
        |it| it.truth.cuts[3].headers[0] = it.truth.cuts[4].headers[0];
    a_credit_at_a_former_home: Rules, "no account 2", |it| *it.fact(0, 3) = came(CHASING, by(1, 0, 0), Delivery::Credited);
    a_return_from_a_former_home: Rules, "belongs elsewhere",
        |it| *it.fact(0, 3) = came(CHASING, by(1, 0, 0), Delivery::Returned(by(0, 1, 0)));
    a_receipt_forwarded_by_its_home: Rules, "owed on this shard",
        |it| *it.fact(2, 3) = came(CHASING, by(0, 2, 2), Delivery::Forwarded(by(2, 0, 0)));
    a_receipt_forwarded_to_no_home: Moves, "goes to no home",
        |it| *it.fact(0, 3) = came(CHASING, by(1, 0, 0), Delivery::Forwarded(by(0, 1, 0)));
    a_receipt_that_could_overtake_its_bucket: Moves, "goes to no home", |it| *it.fact(1, 0) = Fact::Sent(CHASING, by(1, 2, 0));
    a_refund_from_a_payee_that_exists: Rules, "account 2 exists", |it| *it.fact(2, 3) = came(CHASING, by(0, 2, 2), Delivery::Refunded);
    a_nonce_used_again_at_a_new_home: Idempotency, "used before", |it| *it.fact(2, 5) = Fact::Paid(EARLY);
    a_move_that_nobody_ordered: Refusal, "no attempt allows", |it| it.steps.retain(|it| it.0 != "move back");
    a_bucket_that_the_fault_runner_never_moved: Refusal, "no attempt allows", |it| {
        it.steps.retain(|it| it.0 != "move Bob");
        it.steps.push(("fault", Seen::Fault { kind: "kill-leader".into(), detail: String::new() }));
    };
    a_shard_that_drops_out_of_a_cut: P8, "anchored height 2 is", |it| it.truth.cuts[2].headers.truncate(2);
}

// Answers.
spoiled! {
    story;
    an_acknowledged_move_that_is_forgotten: P3, "never left",
        |it| edit!(it, "move Bob", Seen::Move { buckets, .. } => buckets.push((AMY, 0)));
    a_former_home_that_still_answers: P7, "cannot have had", |it| it.delay("Ann at home", "move");
    a_former_home_that_denies_an_account: P7, "cannot have had", |it| it.delay("no Ghost", "move");
    a_home_that_answers_before_it_adopts: P5, "needs anchored height 3", |it| it.delay("cut 2", "Ann back");
    a_shard_that_shows_what_it_never_held: Moves, "never stood so on shard 0",
        |it| edit!(it, "Ann back", Seen::Account { found, .. } => *found = Some((KEY, standing(1, 80))));
    a_stale_departure: P7, "cannot have had", |it| it.delay("not gone", "move");
    a_departure_for_another_shard: Moves, "its departure was", |it| edit!(it, "gone", Seen::Departure { left, .. } => *left = Some((2, 1)));
    a_home_that_forgets_a_nonce: P7, "cannot have had", |it| it.delay("not taken", "late");
    a_resend_that_names_the_new_home: Idempotency, "was shown",
        |it| *it.answer("resend") = Answer::Recorded(Entry { shard: 2, ..it.truth.feeds[0][0] });
    a_refund_that_is_called_a_credit: P3, "was Returned", |it| *it.step("refunded") = Seen::Outcome(LOST.id, Outcome::Credited);
    a_statement_that_ends_at_a_former_home: P7, "cannot have had",
        |it| edit!(it, "page 0", Seen::Statement { page, .. } => page.more = false);
    a_statement_that_skips_a_home: Statement, "the cursor", |it| edit!(it, "page 0", Seen::Statement { page, .. } => page.next.0 = 2);
    a_page_of_two_homes: Statement, "two homes", |it| {
        let line = (it.truth.feeds[2][3], 80);
        edit!(it, "page 0", Seen::Statement { page, .. } => (page.items.push(line), page.next.1 = place(1, 4)));
    };
    an_account_in_flight_that_is_not_shown: P8, "account 2 stood at",
        |it| edit!(it, "standings", Seen::Standings { accounts, .. } => accounts[0].1 = None);
    a_block_that_shows_an_account_that_had_left: P8, "was not on that shard",
        |it| edit!(it, "block", Seen::Standings { at, .. } => *at = At::Block(0, 2));
    an_export_with_an_account_that_had_left: P8, "stood at None",
        |it| edit!(it, "export", Seen::Export { accounts, .. } => accounts.push((ANN, KEY, standing(1, 60))));
    an_audit_that_lacks_a_bucket: P4, "in flight too", |it| edit!(it, "audit", Seen::InFlight { buckets, .. } => buckets.pop());
    a_bucket_in_flight_that_lacks_an_account: P8, "is missing",
        |it| edit!(it, "travellers", Seen::Travellers { accounts, .. } => accounts.pop());
    a_bucket_that_is_falsely_in_flight: P8, "was on shard 0", |it| edit!(it, "travellers", Seen::Travellers { anchored, .. } => *anchored = 1);
}
