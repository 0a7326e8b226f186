//! Each test spoils the good history in one way, and asks for the promise and the reason.

use super::*;
use crate::history::Promise::*;

macro_rules! spoiled {
    ($story:path; $($name:ident: $promise:ident, $reason:literal, $spoil:expr;)*) => {
        $(#[test]
        fn $name() {
            let (mut story, spoil): (_, fn(&mut Story)) = ($story(), $spoil);
            spoil(&mut story);
            assert_broken(&story.operations(), $promise, $reason);
        })*
    };
}
pub(super) use spoiled;

/// Changes part of a step, which must match the pattern.
macro_rules! edit {
    ($story:ident, $name:literal, $pattern:pat => $change:expr) => {{
        let $pattern = $story.step($name) else { panic!("{} is something else", $name) };
        $change;
    }};
}
pub(super) use edit;

pub(super) fn assert_broken(operations: &[Operation], promise: Promise, reason: &str) {
    let report = report(operations);
    let is_expected = |it: &Violation| it.promise == promise && it.what.contains(reason);
    assert!(report.violations.iter().any(is_expected), "{report}");
}

impl Story {
    pub(super) fn answer(&mut self, name: &str) -> &mut Answer {
        let Seen::Submit { orders, .. } = self.step(name) else {
            panic!("{name} is no submission")
        };
        &mut orders[0].1
    }

    pub(super) fn fact(&mut self, shard: usize, position: usize) -> &mut Fact {
        &mut self.truth.feeds[shard][position].fact
    }
}

// The ledger's own records.
spoiled! {
    Story::new;
    a_double_credit: P5, "the next receipt to arrive", |it| {
        let again = it.truth.feeds[1][0].fact;
        it.truth.feeds[1].push(entry(1, 1, 4, again));
    };
    a_credit_that_was_never_sent: P5, "sent None", |it| {
        it.truth.feeds[1].push(entry(1, 1, 4, received(ACROSS, ticket(0, 2), Delivery::Credited)));
    };
    a_credit_of_another_amount: P5, "as receipt 0", |it| {
        *it.fact(1, 0) = received(pay(ANN, 1, BOB, 29), ticket(0, 0), Delivery::Credited);
    };
    a_receipt_out_of_sequence: P5, "the next receipt to leave",
        |it| *it.fact(0, 2) = Fact::Sent(ACROSS, ticket(0, 5));
    a_lost_credit: P10, "received None", |it| it.truth.feeds[0].truncate(4);
    a_skipped_nonce: P6, "next nonce was 1",
        |it| *it.fact(1, 3) = Fact::Cancelled(OrderId { payer: BOB, nonce: 2 });
    a_nonce_used_twice: Idempotency, "used before", |it| *it.fact(1, 3) = Fact::Cancelled(OVERDRAFT.id);
    an_overdraft_that_is_paid: Rules, "the payer had 30",
        |it| *it.fact(1, 2) = Fact::Sent(OVERDRAFT, ticket(1, 1));
    a_credit_that_cannot_be_spent: Rules, "that reason is false",
        |it| *it.fact(1, 2) = Fact::Declined(pay(BOB, 0, ANN, 30), Decline::InsufficientFunds);
    a_payee_that_is_said_not_to_exist: Rules, "that reason is false",
        |it| *it.fact(0, 1) = Fact::Declined(LOCAL, Decline::NoSuchPayee);
    a_local_payment_declined_as_busy: Rules, "that reason is false",
        |it| *it.fact(0, 1) = Fact::Declined(LOCAL, Decline::DestinationBusy);
    an_overdraft_declined_as_busy: Rules, "that reason is false",
        |it| *it.fact(1, 2) = Fact::Declined(OVERDRAFT, Decline::DestinationBusy);
    a_receipt_forwarded_by_a_stranger: P5, "never had account 2",
        |it| *it.fact(1, 0) = received(pay(ANN, 1, ANN, 30), ticket(0, 0), Delivery::Forwarded(ticket(1, 0)));
    a_request_that_lacks_its_leg: Rules, "0 legs come just before it",
        |it| it.truth.feeds[1].push(entry(1, 1, 4, Fact::Requested { scope: BOB, key: 1, legs: 1 }));
    a_key_of_another_shard: Rules, "no account 2",
        |it| it.truth.feeds[1].push(entry(1, 1, 4, Fact::Requested { scope: ANN, key: 1, legs: 0 }));
    a_change_of_terms: Rules, "nobody who may has signed that", |it| it.truth.feeds[1].push(entry(1, 1, 4, Fact::Changed(BOB)));
    a_return_from_a_payee_that_exists: Rules, "account 3 exists",
        |it| *it.fact(1, 0) = received(ACROSS, ticket(0, 0), Delivery::Returned(ticket(1, 0)));
    a_credit_to_nobody: Rules, "no account 9",
        |it| *it.fact(1, 1) = received(ASTRAY, ticket(0, 1), Delivery::Credited);
    an_account_opened_twice: Rules, "open already", |it| *it.fact(0, 0) = Fact::Opened(ANN, KEY);
    a_record_that_names_another_shard: Feed, "it names shard 0", |it| it.truth.feeds[1][3].shard = 0;
    a_gap_in_the_ledger: Feed, "the record before it", |it| it.truth.feeds[1][3].place.index = 4;
}

// Anchored heights.
spoiled! {
    Story::new;
    money_from_nowhere: P4, "does not add up", |it| it.truth.cuts[2].headers[1].balances += 1;
    totals_that_are_not_the_records: P4, "add up to", |it| {
        it.truth.cuts[2].headers[0].balances -= 1;
        it.truth.cuts[2].headers[1].balances += 1;
    };
    a_credit_anchored_with_its_debit: P5, "left at anchored height 1, and came at 1",
        |it| it.truth.cuts[1].headers[1] = it.truth.cuts[2].headers[1];
    an_anchored_block_that_is_dropped_again: P3, "names an older block",
        |it| it.truth.cuts[2].headers = it.truth.cuts[0].headers.clone();
    an_anchored_height_that_changes: P3, "in the end that anchored height",
        |it| it.truth.cuts[1].hash = [0; 32];
    records_that_never_become_final: Healing, "never became final", |it| it.truth.cuts.truncate(3);
}

// Answers to writes.
spoiled! {
    Story::new;
    a_lost_acknowledgement: P3, "was shown", |it| it.truth.feeds[1].truncate(3);
    a_lost_opening: P3, "does not exist", |it| edit!(it, "open", Seen::Open { account, .. } => *account = 6);
    an_opening_that_is_falsely_taken: Idempotency, "the owner",
        |it| edit!(it, "open", Seen::Open { answer, .. } => *answer = Opening::Taken);
    a_resend_with_another_place: Idempotency, "was shown",
        |it| *it.answer("resend") = Answer::Recorded(entry(0, 2, 0, *it.fact(0, 2)));
    a_resend_with_another_outcome: Idempotency, "was shown", |it| {
        let declined = Fact::Declined(ACROSS, Decline::DestinationBusy);
        *it.answer("resend") = Answer::Recorded(entry(0, 1, 2, declined));
    };
    a_resend_in_conflict_with_itself: Idempotency, "not in conflict",
        |it| *it.answer("resend") = Answer::Conflict(it.truth.feeds[0][2]);
    a_payment_and_its_cancellation_that_both_win: Idempotency, "another's record",
        |it| *it.answer("too late") = Answer::Recorded(it.truth.feeds[1][3]);
    refused_and_yet_applied: Refusal, "no attempt allows",
        |it| *it.answer("astray") = Answer::Failed(Failure::Refused("no majority".into()));
    refused_and_applied_before_it_was_sent_again: Refusal, "cannot have had more than 1", |it| {
        *it.step("unused") = Seen::Order { id: LOCAL.id, entry: Some(it.truth.feeds[0][1]) };
    };
    forged_and_yet_applied: Refusal, "no attempt allows",
        |it| edit!(it, "astray", Seen::Submit { forged, .. } => *forged = true);
    applied_and_never_sent: Refusal, "no attempt allows", |it| it.steps.retain(|it| it.0 != "astray");
    a_good_order_rejected_for_good: Rules, "no such account",
        |it| *it.answer("refused") = Answer::Failed(Failure::Rejected("no such account".into()));
    a_return_that_is_called_a_credit: P3, "was Returned",
        |it| *it.step("returned") = Seen::Outcome(ASTRAY.id, Outcome::Credited);
}

// Real time.
spoiled! {
    Story::new;
    a_stale_balance: P7, "cannot have had", |it| it.delay("Ann early", "across");
    a_stale_status: P7, "cannot have had", |it| it.delay("unused", "local");
    a_stale_absence: P7, "cannot have had", |it| it.delay("no Amy", "open");
    a_read_that_undoes_another_read: P7, "cannot have had", |it| it.delay("undelivered", "Bob credited");
    a_credit_that_is_in_flight_again: P7, "cannot have had", |it| it.delay("in flight", "Bob credited");
    a_balance_that_never_was: P7, "never stood so",
        |it| edit!(it, "Ann early", Seen::Account { found, .. } => *found = Some((KEY, standing(1, 91))));
    final_before_it_is_anchored: P2, "needs anchored height 1", |it| it.delay("cut 0", "final");
    final_at_a_height_that_lacks_it: P2, "and 0 lacks it", |it| {
        *it.answer("resend") = Answer::Recorded(Entry { anchored: Some(0), ..it.truth.feeds[0][2] });
    };
    a_credit_before_its_debit_is_final: P5, "needs anchored height 1", |it| {
        it.steps.retain(|step| !["final", "cut 1"].contains(&step.0));
        it.delay("cut 0", "Bob credited");
    };
    finality_rolled_back: P3, "needs anchored height 3", |it| it.delay("cut 1", "cut 3");
}

// Lists, the past, and evidence.
spoiled! {
    Story::new;
    a_dropped_statement_line: Statement, "in the place of",
        |it| edit!(it, "statement", Seen::Statement { page, .. } => page.items.remove(1));
    a_wrong_running_balance: Statement, "the balance was 60",
        |it| edit!(it, "statement", Seen::Statement { page, .. } => page.items[1].1 = 61);
    a_statement_whose_cursor_repeats: Statement, "the cursor",
        |it| edit!(it, "statement", Seen::Statement { page, .. } => page.next.1 = place(2, 0));
    a_statement_that_ends_too_soon: P7, "cannot have had", |it| {
        edit!(it, "statement", Seen::Statement { page, .. } => page.next.1 = page.items.remove(3).0.place);
    };
    a_gap_in_the_feed: Feed, "in the place of",
        |it| edit!(it, "feed", Seen::Feed { page, .. } => page.items.remove(2));
    a_repeat_in_the_feed: Feed, "in the place of",
        |it| edit!(it, "feed", Seen::Feed { page, .. } => page.items.insert(1, page.items[0]));
    a_feed_whose_cursor_skips: Feed, "the cursor",
        |it| edit!(it, "feed", Seen::Feed { page, .. } => page.items.pop());
    an_inconsistent_cut: P8, "account 3 stood at", |it| {
        edit!(it, "standings", Seen::Standings { accounts, .. } => accounts[1].1 = Some(standing(0, 30)));
    };
    an_export_with_a_wrong_balance: P8, "stood at",
        |it| edit!(it, "export", Seen::Export { accounts, .. } => accounts[0].2.balance += 1);
    an_export_that_lacks_an_account: P8, "is missing",
        |it| edit!(it, "export", Seen::Export { accounts, .. } => accounts.pop());
    an_audit_that_lacks_a_receipt: P4, "in flight too",
        |it| edit!(it, "audit", Seen::InFlight { receipts, .. } => receipts.pop());
    an_audit_with_a_delivered_receipt: P4, "what was in flight",
        |it| edit!(it, "audit", Seen::InFlight { anchored, .. } => *anchored = 2);
    evidence_of_what_did_not_happen: Evidence, "the ledger has",
        |it| edit!(it, "evidence", Seen::Evidence { fact, .. } => *fact = Fact::Paid(ACROSS));
    a_reply_that_is_damaged: Evidence, "bad root", |it| {
        let failure = Failure::Garbled("bad root".into());
        it.steps.push(("garbled", Seen::Unanswered { question: String::new(), failure }));
    };
    an_alarm: P12, "stuck", |it| it.steps.push(("alarm", Seen::Alarm(P12, "stuck".into())));
}

#[test]
fn a_write_acknowledged_without_a_majority() {
    let story = Story::new();
    let with_outage = |seats: &[u8], first: &str| {
        let [invoked, completed] = [first, "resend"].map(|name| 10 * story.position(name) as u64);
        let seen = Seen::NoMajority { shard: 0, seats: seats.into() };
        let outage = Operation { via: Via::Note, invoked, completed: completed + 10, seen };
        [story.operations(), vec![outage]].concat()
    };
    assert_broken(&with_outage(&[0, 1, 2, 3, 4], "across"), P10, "2/1 was sent and acknowledged");
    assert_broken(&with_outage(&[0], "across"), P10, "2/1 was sent and acknowledged");
    assert!(report(&with_outage(&[1, 2], "across")).passed(), "seat 0 had a majority");
    assert!(report(&with_outage(&[0], "astray")).passed(), "it was committed before");
}
