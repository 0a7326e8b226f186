//! A key's outcome comes before any refusal, and no refusal rests on a guess.

use super::*;
use crate::{
    Capture, HoldId, Kind,
    kind::{refund_key, shortened},
};

/// No deadline and no metadata, as a digest covers them.
const NO_EXTRAS: (Option<Timestamp>, &[u8]) = (None, &[]);

#[test]
fn a_batch_that_is_refused_after_a_lost_attempt_gives_the_keys_outcome_or_unknown() {
    let task = pay(2, 1, 4, 5);
    let used = KeyStatus::Used(row_of(task.0.request().unwrap()));
    for (status, outcome) in [(used, Ok((Status::Credited, true))), (UNUSED, Err(Failure::Unknown))]
    {
        let mut rig = Rig::new();
        let (call, mut is_first) = (rig.call([task.clone()], WaitFor::Settled), true);
        let read = |node, request: &Request| match request {
            Request::Keys(lookup) if lookup.fresh => member(node, request, 5, status),
            _ => honest(node, request),
        };
        let refuse_second = |_, _: &Requests| match std::mem::take(&mut is_first) {
            true => Some(Ok(Reply::Done)),
            false => Some(Err(Refusal::NotOwner(account(2)))),
        };
        rig.run(500, read, refuse_second);
        assert_eq!((rig.outcome(call), rig.sent.len()), (outcome, 2));
    }
}

#[test]
fn a_splits_payee_is_checked_though_the_teller_takes_it_for_the_payers_neighbour() {
    let (amount, reference) = (Amount(5), Reference::default());
    let legs = [4, 6].map(|to| Payout { to: account(to), amount, reference });
    let (from, key, (currency, deadline, metadata)) =
        (account(2), Key([1; 16]), Default::default());
    let mut rig = Rig::new();
    let task = Task::pay(Payment { from, key, currency, legs, deadline, metadata }).unwrap();
    let call = rig.call([task], WaitFor::Settled);
    let home = Home { shard: shard(1), epoch: Epoch(1) };
    let read = |node: NodeId, request: &Request| match (node, request) {
        (NodeId::Shard(at, _), Request::Bulk(Bulk::Accounts(all))) => {
            let found = if at == home.shard { Ok(None) } else { Err(home) };
            Some(Ok(Reply::Bulk(BulkReply::Accounts(vec![found; all.len()]))))
        }
        _ => honest(node, request),
    };
    rig.run(100, read, execute);
    assert_eq!((rig.outcome(call), rig.sent.len()), (Err(Failure::NoSuchPayee(account(4))), 0));
}

#[test]
fn a_key_pays_though_its_earlier_homes_take_longer_than_a_lookup_lasts() {
    let mut rig = Rig::new();
    rig.timeout = Duration::from_secs(10);
    rig.delay_ms = |_, _| 100;
    let call = rig.call([pay(2, 1, 4, 5)], WaitFor::Acknowledged);
    let read = |node, request: &Request| {
        let Request::Keys(lookup) = request else { return honest(node, request) };
        let epoch = lookup.keys[0].1.unwrap_or(Epoch(30));
        let earlier =
            epoch.0.checked_sub(1).map(|it| Home { shard: shard(it % 2), epoch: Epoch(it) });
        member(node, request, 2, KeyStatus::Unused { epoch, earlier })
    };
    rig.run(10_100, read, execute);
    assert_eq!(rig.outcome(call), Ok((Status::Credited, false)));
}

#[test]
fn a_transfer_is_not_kept_only_once_every_member_has_said_so() {
    let request = pay(2, 1, 4, 5).0.request().unwrap().clone();
    for pruners in MAJORITY..=SEATS {
        let mut rig = Rig::new();
        let call = rig.call([Task::read_key(request.id, true)], WaitFor::Acknowledged);
        let read = |node: NodeId, question: &Request| match question {
            Request::Query(_) => (node.seat()?.index() < pruners).then_some(Err(Refusal::NotKept)),
            _ => member(node, question, 5, KeyStatus::Used(row_of(&request))),
        };
        rig.run(2100, read, execute);
        assert_eq!(rig.outcome(call).unwrap_err().is_transient(), pruners < SEATS);
    }
}

#[test]
fn another_request_with_the_same_digest_is_no_replay_if_two_members_say_so() {
    let task = pay(2, 1, 4, 5);
    let (ours, other) = (task.0.request().unwrap(), pay(2, 1, 4, 6));
    let digest = Digest::Short(shortened(ours.digest));
    let ours = &KeyedRequest { digest, ..ours.clone() };
    let row = row_of(ours);
    let twin = KeyedRequest { digest, ..other.0.request().unwrap().clone() };
    for only in Seat::ALL.map(Some).into_iter().chain([None]) {
        let mut rig = Rig::new();
        let call = rig.call([task.clone()], WaitFor::Acknowledged);
        let read = |node: NodeId, question: &Request| {
            let Request::Query(Query::Requests { .. }) = question else {
                return member(node, question, 5, KeyStatus::Used(row));
            };
            let request = if only.is_none() || only == node.seat() { &twin } else { ours };
            Some(Ok(Reply::Requests(vec![Some(kedge_service::Executed {
                request: request.clone(),
                outcome: row.outcome,
                place: row.place,
                time: Timestamp(0),
                records: vec![Record::Paid(testing::leg(2, 4, 5).with(Nonce(0)))],
                made: None,
                anchored: None,
            })])))
        };
        rig.run(100, read, execute);
        let outcome = only.map(|_| (Status::Credited, true)).ok_or(Failure::KeyReused);
        assert_eq!(rig.outcome(call), outcome);
    }
}

/// Whether `task` is taken for a resend of a request with its `digest`, and these `steps`.
fn is_replayed(task: &Task, digest: Digest, second_key: Option<Key>, steps: &[Step]) -> bool {
    let id = ScopedKey { scope: account(2), key: Key([1; 16]) };
    let request = KeyedRequest { second_key, ..KeyedRequest::new(id, digest, steps.to_vec()) };
    let outcome = Outcome::Declined { step: 0, why: Decline::InsufficientFunds };
    let place = Place { height: Height(3), index: 1 };
    let read = |node, question: &Request| {
        let (request, (time, records, made, anchored)) = (request.clone(), Default::default());
        let executed =
            kedge_service::Executed { request, outcome, place, time, records, made, anchored };
        let row = KeyUse { digest, outcome, place, first: None };
        match question {
            Request::Query(_) => Some(Ok(Reply::Requests(vec![Some(executed)]))),
            Request::Catalog(Catalog::Accounts(_)) => {
                Some(Ok(Reply::Catalog(CatalogReply::Accounts(vec![Ok(None)]))))
            }
            Request::Catalog(_) => {
                Some(Ok(Reply::Catalog(CatalogReply::Holds(vec![Ok(HoldState::Ended)]))))
            }
            _ => member(node, question, 5, KeyStatus::Used(row)),
        }
    };
    let mut rig = Rig::new();
    let call = rig.call([task.clone()], WaitFor::Acknowledged);
    rig.run(100, read, execute);
    rig.outcome(call).inspect_err(|&failure| assert_eq!(failure, Failure::KeyReused)).is_ok()
}

#[test]
fn a_capture_of_another_amount_with_the_same_digest_is_no_replay() {
    let hold = OrderId { payer: account(4098), nonce: Nonce(0) };
    let (amount, reference) = (Some(Amount(5)), Reference::default());
    let (id, capture) = (HoldId { payer: account(2), hold }, Capture::Payee { amount, reference });
    let task = Task::capture(id, capture, Key([1; 16]).into()).unwrap();
    let digest = Kind::Capture.digest(&((hold, NO_EXTRAS), false, amount, reference));
    let steps = |amount| [Step::Release(hold), Step::Pay(testing::leg(2, 4, amount))];
    assert_eq!([5, 6].map(|it| is_replayed(&task, digest, None, &steps(it))), [true, false]);
}

#[test]
fn an_exchange_with_another_dealer_and_the_same_digest_is_no_replay() {
    let (key, sell) = (Key([1; 16]), testing::leg(2, 4, 5));
    let buy = |dealer| Leg { currency: Currency(1), ..testing::leg(dealer, 6, 4) };
    let task = Task::exchange(sell, buy(8), key.into()).unwrap();
    let digest = Digest::Short(shortened(Kind::Exchange.digest(&(sell, buy(8), NO_EXTRAS))));
    let fingerprint = |dealer| {
        let Key(mut bytes) = crate::kind::own_key("terms", &(key, sell, buy(dealer), NO_EXTRAS));
        bytes[..8].copy_from_slice(b"\xf2by name");
        Some(Key(bytes))
    };
    let steps = [sell, buy(4098)].map(Step::Pay);
    let replays =
        [None, fingerprint(8), fingerprint(10)].map(|it| is_replayed(&task, digest, it, &steps));
    assert_eq!(replays, [true, true, false]);
}

#[test]
fn a_request_notes_its_names_in_a_fingerprint_or_else_in_its_remarks() {
    let lifetime = (Timestamp(0), Duration::from_secs(9));
    let hold = Task::hold(testing::leg(2, 4, 5), lifetime, Key([1; 16]).into()).unwrap();
    let spelled = |payee: Naming| pay(2, 1, 4, 5).spelling(&[payee]);
    let [named, numbered] = [AccountName::of(b"shop").into(), account(4).into()].map(spelled);
    let read = |node, request: &Request| match request {
        Request::Bulk(Bulk::Accounts(_)) => {
            let payee = Account::new(PublicKey([0; 32]), Amount::ZERO);
            Some(Ok(Reply::Bulk(BulkReply::Accounts(vec![Ok(Some(payee))]))))
        }
        _ => honest(node, request),
    };
    for (task, has_fingerprint, has_names) in
        [(hold, true, false), (named, true, true), (numbered, false, false)]
    {
        let [short, full] = [Level::STRICT, Level::VERSIONED].map(|level| {
            let mut rig = Rig::new();
            rig.teller.level = level;
            rig.call([task.clone()], WaitFor::Acknowledged);
            rig.run(50, read, |_, _| None);
            rig.sent[0].1.requests[0].clone()
        });
        assert_eq!((short.second_key.is_some(), full.second_key), (has_fingerprint, None));
        assert_eq!(short.digest, Digest::Short(shortened(full.digest)));
        for request in [short, full] {
            assert!(request.has_true_digest());
            let (key, effects) = (request.id.key, Effects { records: Vec::new(), made: None });
            let (content, _) = crate::Content::of(request, effects);
            let is_spelled = |name| content.has_spelling(key, &[AccountName::of(name).into()]);
            assert_eq!([&b"shop"[..], b"shop2"].map(is_spelled), [has_names, false]);
        }
    }
}

#[test]
fn a_refund_of_another_amount_with_the_same_digest_is_no_replay() {
    let leg = OrderId { payer: account(4), nonce: Nonce(0) };
    let terms = (Some(Amount(5)), Reference::default());
    let task = Task::replay_refund((leg, account(2)), terms, &Key([1; 16]).into());
    let (digest, claim) = (Kind::Refund.digest(&(leg, terms, NO_EXTRAS)), Some(refund_key(leg, 0)));
    let steps = |amount| [Step::Pay(testing::leg(2, 4, amount))];
    assert_eq!([5, 6].map(|it| is_replayed(&task, digest, claim, &steps(it))), [true, false]);
}

#[test]
fn another_change_of_an_account_with_the_same_digest_is_no_replay() {
    let change = crate::Change { is_frozen: Some(true), ..Default::default() };
    let task = Task::update(account(2), change, Key([1; 16]).into()).unwrap();
    let digest = Kind::Update.digest(&(change, NO_EXTRAS));
    let steps = |is_frozen| [Step::Freeze(account(2), is_frozen)];
    assert_eq!([true, false].map(|it| is_replayed(&task, digest, None, &steps(it))), [true, false]);
}

#[test]
fn a_short_resend_is_followed_to_its_credit_though_its_block_never_comes() {
    let (mut rig, task) = (Rig::new(), pay(2, 1, 1, 5));
    let used = KeyStatus::Used(row_of(task.0.request().unwrap()));
    rig.timeout = Duration::from_millis(300);
    let call = rig.call([task], WaitFor::Settled);
    let read = |node, question: &Request| match question {
        Request::Query(_) => None,
        _ => member(node, question, 5, used),
    };
    rig.run(400, read, execute);
    assert_eq!(rig.outcome(call), Ok((Status::Credited, true)));
}

#[test]
fn a_resent_split_is_followed_to_each_legs_end_while_its_block_cannot_be_read() {
    let (amount, reference, height) = (Amount(5), Reference::default(), Height(3));
    let legs = [4, 1].map(|to| Payout { to: account(to), amount, reference });
    let (from, key, (currency, deadline, metadata)) =
        (account(2), Key([1; 16]), Default::default());
    let split = Task::pay(Payment { from, key, currency, legs, deadline, metadata }).unwrap();
    let row = KeyUse {
        digest: split.0.request().unwrap().digest,
        outcome: Outcome::Done { records: 2 },
        place: Place { height, index: 2 },
        first: Some(Debit { nonce: Nonce(0), sent: None }),
    };
    let ticket = Ticket { source: shard(0), destination: shard(1), sequence: Sequence(9) };
    let records = [
        Record::Paid(testing::leg(2, 4, 5).with(Nonce(0))),
        Record::Sent(testing::leg(2, 1, 5).with(Nonce(1)), ticket),
    ];
    let read = |node, question: &Request| match question {
        Request::Query(Query::Taken(id)) => {
            let (record, index) = (records[id.nonce.0 as usize], id.nonce.0 as u32);
            let (shard, place, time) = (shard(0), Place { height, index }, Timestamp(0));
            Some(Ok(Reply::Record(Some(Recorded { record, shard, place, time, anchored: None }))))
        }
        Request::Bulk(Bulk::Arrivals(tickets) | Bulk::Watch { tickets, .. }) => {
            assert!(tickets.iter().all(|&it| it == ticket));
            let (final_height, arrivals) = (Height(9), vec![Arrival::Returned; tickets.len()]);
            Some(Ok(Reply::Bulk(BulkReply::Progress { final_height, rebuilds: 0, arrivals })))
        }
        _ => member(node, question, 5, KeyStatus::Used(row)),
    };
    let mut rig = Rig::new();
    let call = rig.call([split], WaitFor::Settled);
    rig.run(2100, read, execute);
    let Answer::Transfer(transfer) = &rig.answers[&call][0] else { panic!("it has no outcome") };
    assert_eq!(transfer.legs[..], [crate::LegStatus::Credited, crate::LegStatus::Returned]);
    assert_eq!(transfer.content.as_ref().unwrap().legs().count(), 2);
}
