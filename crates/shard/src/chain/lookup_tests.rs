//! Arrivals that are not told yet, because a lost block could give them another end.

use kedge_ledger::{
    Amount, Input, Opening, Openings, Sequence,
    testing::{account, shard, transfer},
};
use kedge_service::{Arrival, BulkReply, CreditedRange, Reply};

use super::*;
use crate::chain::rig::*;

/// Has `home` take one bundle, with a payment to each of `payees`.
fn credit(home: &mut Rig, payees: [u64; 2]) {
    let mut source = Rig::new(1);
    for (nonce, payee) in (0..).zip(payees) {
        source.execute([source.ledger.pay(transfer(4, nonce, payee, 5))]);
    }
    home.execute([source.ship()]);
}

fn told(home: &Rig) -> [bool; 2] {
    let ticket = |it| Ticket { source: shard(1), destination: shard(0), sequence: Sequence(it) };
    let Reply::Bulk(BulkReply::Progress { arrivals, .. }) =
        home.chain.progress(&[0, 1].map(ticket))
    else {
        panic!("that is no progress")
    };
    let told = [0, 1].map(|it| !matches!(home.chain.delivery(ticket(it)), Lookup::NotYet));
    assert_eq!(arrivals, told.map(|it| if it { Arrival::Credited } else { Arrival::Archived }));
    told
}

fn set_closed(home: &mut Rig, key: &str, is_closed: bool) {
    let change = doing(key, [Step::Close(account(PAYER), is_closed)]);
    assert_eq!(home.send(home.chain.seen(), change), None);
}

#[test]
fn a_credit_is_told_once_its_payees_opening_is_final_and_holds_up_no_other() {
    let (mut home, payee) = (Rig::new(0), account(PAYER + 4096));
    let openings = Openings(vec![Opening { account: payee, owner: home.ledger.genesis.operator }]);
    home.execute([Input::Openings(home.ledger.sign(openings, &home.ledger.keys.operator()))]);
    credit(&mut home, [payee.get(), PAYEE]);
    assert_eq!(told(&home), [false, true]);
    home.finish_block();
    assert_eq!(told(&home), [true, true]);
}

#[test]
fn a_credit_is_told_once_its_payees_reopening_is_final_however_many_follow() {
    let mut home = Rig::with_officers(0);
    set_closed(&mut home, "close", true);
    home.finish_block();
    set_closed(&mut home, "reopen", false);
    credit(&mut home, [PAYER, PAYEE]);
    home.apply(crate::Entry::Seal);
    let job = home.take_seal_job();
    set_closed(&mut home, "close again", true);
    set_closed(&mut home, "reopen again", false);
    assert_eq!(told(&home), [false, true]);
    home.hash_and_anchor(*job);
    assert_eq!(told(&home), [true, true]);
}

#[test]
fn a_credit_under_a_ceiling_is_told_once_it_is_final_and_so_is_one_after_the_ceilings_removal() {
    for is_removed in [false, true] {
        let mut home = Rig::with_officers(0);
        let cap = |key, max| doing(key, [Step::Max(account(PAYER), max)]);
        assert_eq!(home.send(home.chain.seen(), cap("cap", Some(Amount(1 << 40)))), None);
        home.finish_block();
        if is_removed {
            assert_eq!(home.send(home.chain.seen(), cap("uncap", None)), None);
        }
        credit(&mut home, [PAYER, PAYEE]);
        assert_eq!(told(&home), [false, true]);
        assert_eq!(home.chain.credit_report(0).ranges[0].exceptions, [0]);
        home.finish_block();
        assert_eq!(told(&home), [true, true]);
    }
}

#[test]
fn reopening_an_account_that_is_open_delays_no_credit() {
    let mut home = Rig::with_officers(0);
    set_closed(&mut home, "reopen", false);
    credit(&mut home, [PAYER, PAYEE]);
    assert_eq!(told(&home), [true, true]);
}

#[test]
fn a_range_has_the_open_blocks_credits_and_never_one_that_was_unsure_or_returned() {
    let (new, missing) = (account(PAYER + 4096), account(PAYER + 8192));
    for payee in [new, missing] {
        let mut home = Rig::new(0);
        let openings =
            Openings(vec![Opening { account: new, owner: home.ledger.genesis.operator }]);
        home.execute([Input::Openings(home.ledger.sign(openings, &home.ledger.keys.operator()))]);
        let before = home.chain.credit_report(0).version;
        credit(&mut home, [payee.get(), PAYEE]);
        let range = CreditedRange { source: shard(1), sequences: 0..2, exceptions: vec![0] };
        let report = home.chain.credit_report(before);
        assert_eq!(report.ranges, [range]);
        home.finish_block();
        assert_eq!(home.chain.credit_report(0).ranges, report.ranges);
        assert_eq!(home.chain.credit_report(report.version).ranges, []);
    }
}

/// Shard 1 pays `payee`, and adopts the payee's bucket before shard 0 has forwarded the payment to it.
fn forwarded_to_its_payers_shard(payee: u64, is_adoption_final: bool) -> (Rig, Ticket) {
    let [mut former, mut home] = [0, 1].map(Rig::new);
    home.execute([home.ledger.pay(transfer(4, 0, payee, 5))]);
    let payment = home.ship();
    former.hand_payer_to(&mut home);
    if is_adoption_final {
        home.finish_block();
    }
    former.execute([payment]);
    home.execute([former.ship()]);
    (home, Ticket { source: shard(0), destination: shard(1), sequence: Sequence(1) })
}

/// What is said of `ticket` by its record, by its ticket and by its channel's range.
fn said_of(home: &Rig, ticket: Ticket) -> [Option<Arrival>; 3] {
    let by_record = match home.chain.delivery(ticket) {
        Lookup::Found(it) => Arrival::of(&it.record),
        _ => None,
    };
    let Reply::Bulk(BulkReply::Progress { arrivals, .. }) = home.chain.progress(&[ticket]) else {
        panic!("that is no progress")
    };
    let by_ticket = Some(arrivals[0]).filter(|&it| it != Arrival::Archived);
    [by_record, by_ticket, home.chain.credit_report(0).ranges[0].arrival(ticket.sequence)]
}

fn make_final(home: &mut Rig) {
    home.apply(crate::Entry::Seal);
    let job = home.take_seal_job();
    home.hash_and_anchor(*job);
}

#[test]
fn a_payment_that_comes_back_within_one_shard_is_told_only_once_that_is_final() {
    let (mut home, ticket) = forwarded_to_its_payers_shard(PAYER + 4096, true);
    assert_eq!(said_of(&home, ticket), [None; 3]);
    make_final(&mut home);
    assert_eq!(said_of(&home, ticket), [Some(Arrival::Returned), Some(Arrival::Returned), None]);
}

#[test]
fn a_credit_is_told_only_once_the_adoption_of_its_payees_bucket_is_final() {
    let (mut home, ticket) = forwarded_to_its_payers_shard(PAYER, false);
    assert_eq!(said_of(&home, ticket), [None; 3]);
    make_final(&mut home);
    assert_eq!(said_of(&home, ticket), [Some(Arrival::Credited), Some(Arrival::Credited), None]);

    let (home, ticket) = forwarded_to_its_payers_shard(PAYER, true);
    assert_eq!(said_of(&home, ticket), [Some(Arrival::Credited); 3]);
}
