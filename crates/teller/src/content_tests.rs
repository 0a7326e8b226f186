//! Requests that no teller would make.

use kedge_ledger::{
    Currency, Nonce, PublicKey, Reference, Timestamp,
    testing::{account, key, leg, transfer},
};

use super::*;

const HOLD: u64 = 4097;

fn read(mark: Kind, steps: &[Step], records: &[Record]) -> (Content, Vec<Record>) {
    let request = KeyedRequest::new(key(1, "key"), mark.digest(&0), steps.iter().copied());
    Content::of(request, Effects { records: records.to_vec(), made: None })
}

fn paid(payer: u64, payee: u64, amount: u64) -> Record {
    Record::Paid(transfer(payer, 0, payee, amount))
}

fn sweep(payer: u64, payee: u64) -> Step {
    let (currency, reference) = (Currency::FIRST, Reference::default());
    Step::Sweep { payer: account(payer), payee: account(payee), currency, reference }
}

#[test]
fn an_empty_sweep_is_not_shown_as_the_payment_after_it() {
    let steps =
        [sweep(1, 2), Step::Pay(leg(1, 2, 500)), Step::Rekey(account(1), PublicKey([1; 32]))];
    let (content, legs) =
        read(Kind::Sweep, &steps, &[paid(1, 2, 500), Record::Changed(account(1))]);
    assert_eq!((content.legs().count(), legs), (1, vec![paid(1, 2, 500)]));
    assert_eq!(content.kind(), Some(Kind::Update));
}

#[test]
fn an_empty_sweep_is_not_shown_as_the_hold_after_it() {
    let hold = Step::Hold { leg: leg(1, 2, 5), expires: Timestamp(9) };
    let records = [paid(1, HOLD, 5), paid(8193, 2, 70)];
    let (_, legs) = read(Kind::Update, &[sweep(1, HOLD), hold, sweep(8193, 2)], &records);
    assert_eq!(legs, records[1..]);
}

#[test]
fn only_a_payment_by_a_holds_payer_and_within_the_hold_is_its_capture() {
    let release = Step::Release(OrderId { payer: account(HOLD), nonce: Nonce(0) });
    for (holder, amount, is_capture) in [(1, 500, true), (1, 501, false), (8193, 500, false)] {
        let records = [paid(HOLD, holder, 500), paid(1, 2, amount)];
        let (content, _) = read(Kind::Capture, &[release, Step::Pay(leg(1, 2, amount))], &records);
        assert_eq!(content.kind() == Some(Kind::Capture), is_capture);
        assert_eq!([content.hold().is_some(), content.holder().is_some()], [is_capture; 2]);
    }
}
