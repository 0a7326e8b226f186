//! A key's row answers alone only if its digest is a full one.

use kedge_service::Executed;

use super::*;
use crate::kind::shortened;

fn with_short_digest(request: &KeyedRequest) -> KeyedRequest {
    KeyedRequest { digest: Digest::Short(shortened(request.digest)), ..request.clone() }
}

/// Members that have `row` for every key, and the `request` behind it if its block can be read.
fn members(row: KeyUse, request: Option<KeyedRequest>) -> impl Fn(NodeId, &Request) -> Reaction {
    move |node, question| {
        let Request::Query(Query::Requests { .. }) = question else {
            return member(node, question, 5, KeyStatus::Used(row));
        };
        let (request, KeyUse { outcome, place, .. }) = (request.clone()?, row);
        let paid = |leg: &Leg| Record::Paid(leg.with(Nonce(0)));
        let records = crate::task::legs_of(&request.steps).map(paid).collect();
        let (time, made, anchored) = Default::default();
        let executed = Executed { request, outcome, place, time, records, made, anchored };
        Some(Ok(Reply::Requests(vec![Some(executed)])))
    }
}

fn outcome_of(
    task: Task,
    read: impl FnMut(NodeId, &Request) -> Reaction,
) -> Result<(Status, bool), Failure> {
    let mut rig = Rig::new();
    let call = rig.call([task], WaitFor::Acknowledged);
    rig.run(2100, read, execute);
    assert_eq!(rig.sent, []);
    rig.outcome(call)
}

#[test]
fn a_payment_a_decline_and_a_cancellation_are_answered_with_no_block_read() {
    let task = pay(2, 1, 4, 5);
    let (id, paid) = (task.0.key().unwrap(), row_of(task.0.request().unwrap()));
    let why = Decline::InsufficientFunds;
    let declined = KeyUse { outcome: Outcome::Declined { step: 0, why }, first: None, ..paid };
    let digest = Task::cancel(id).0.request().unwrap().digest;
    let cancelled = KeyUse { digest, outcome: Outcome::Done { records: 0 }, ..declined };
    for (row, status) in [
        (paid, Status::Credited),
        (declined, Status::Declined { leg: 0, reason: why }),
        (cancelled, Status::Cancelled),
    ] {
        let read = |node, question: &Request| {
            assert!(!matches!(question, Request::Query(_)), "it asks for {question:?}");
            member(node, question, 5, KeyStatus::Used(row))
        };
        assert_eq!(outcome_of(task.clone(), read), Ok((status, true)));
        assert_eq!(outcome_of(Task::read_key(id, false), read), Ok((status, false)));
    }
}

#[test]
fn a_call_that_shares_only_its_short_digest_with_a_rows_is_no_replay() {
    let task = pay(2, 1, 4, 5);
    let row = row_of(task.0.request().unwrap());
    let Digest::Full(kind, mut hash) = row.digest else { unreachable!() };
    hash[15] ^= 1;
    let other = KeyUse { digest: Digest::Full(kind, hash), ..row };
    assert_eq!(outcome_of(task, members(other, None)), Err(Failure::KeyReused));
}

#[test]
fn a_key_from_before_full_digests_replays_by_its_block() {
    let (mut rig, task) = (Rig::new(), pay(2, 1, 4, 5));
    rig.teller.level = Level::STRICT;
    rig.call([task.clone()], WaitFor::Acknowledged);
    rig.run(50, honest, execute);
    let first = rig.sent[0].1.requests[0].clone();
    assert_eq!(rig.sent[0].1.level(), Level::BASE);

    let read = members(row_of(&first), Some(first.clone()));
    assert_eq!(outcome_of(task, &read), Ok((Status::Credited, true)));
    assert_eq!(outcome_of(Task::read_key(first.id, false), &read), Ok((Status::Credited, false)));
    assert_eq!(outcome_of(pay(2, 1, 4, 6), &read), Err(Failure::KeyReused));
}

/// The first request has other metadata, and the resend's short digest.
#[test]
fn other_metadata_with_the_same_digest_is_no_replay_while_its_block_cannot_be_read() {
    let task = pay(2, 1, 4, 5);
    let metadata = b"{}".to_vec();
    let first = KeyedRequest { metadata, ..with_short_digest(task.0.request().unwrap()) };
    let row = row_of(&first);
    assert_eq!(outcome_of(task.clone(), members(row, None)), Err(Failure::Unknown));
    assert_eq!(outcome_of(task, members(row, Some(first))), Err(Failure::KeyReused));
}

/// An empty sweep leaves no records, as a cancellation does.
#[test]
fn an_owners_empty_sweep_is_no_cancellation_while_its_block_cannot_be_read() {
    let task = pay(2, 1, 4, 5);
    let (id, leg) = (task.0.key().unwrap(), testing::leg(2, 4, 5));
    let Leg { payer, payee, currency, reference, .. } = leg;
    let step = Step::Sweep { payer, payee, currency, reference };
    let as_cancellation = with_short_digest(Task::cancel(id).0.request().unwrap()).digest;
    for digest in [as_cancellation, Digest::of_call(CallKind::Update, b"")] {
        let (outcome, sweep) =
            (Outcome::Done { records: 0 }, KeyedRequest::new(id, digest, [step]));
        let row = KeyUse { digest, outcome, place: Place::default(), first: None };
        let check = |block| outcome_of(Task::read_key(id, false), members(row, block));
        assert!(matches!(check(None), Err(Failure::Unavailable(_))));
        assert_eq!(check(Some(sweep.clone())), Ok((Status::Done, false)));
        assert_eq!(outcome_of(task.clone(), members(row, Some(sweep))), Err(Failure::KeyReused));
    }
}

#[test]
fn a_refund_of_all_that_is_left_is_told_from_one_of_that_amount() {
    let leg = OrderId { payer: account(4), nonce: Nonce(0) };
    let (key, reference) = (Key([1; 16]), Reference::default());
    let asked = (leg, Some(Amount(5)), reference, None::<Timestamp>, Vec::<u8>::new());
    let id = ScopedKey { scope: account(2), key };
    let first = KeyedRequest {
        second_key: Some(crate::refund_key(leg, 0)),
        ..KeyedRequest::new(
            id,
            crate::Kind::Refund.digest(&asked),
            [Step::Pay(testing::leg(2, 4, 5))],
        )
    };
    let read = members(row_of(&first), Some(first));
    let resend = |amount| Task::replay_refund((leg, id.scope), (amount, reference), &key.into());
    assert_eq!(outcome_of(resend(Some(Amount(5))), &read), Ok((Status::Credited, true)));
    assert_eq!(outcome_of(resend(None), &read), Err(Failure::KeyReused));
}
