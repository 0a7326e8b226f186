//! The part of the story that has keyed requests, with every kind of step and of terms.

use kedge_ledger::{
    AccountName, Accounts, Amount, Appointment, Appointments, Assumption, BUCKETS, Batch, CallKind,
    Clause, Currency, Debit, Digest, Epoch, Height, Home, Input, Issue, Key, KeyUse, KeyedRequest,
    Leg, LoanShare, Nonce, Opening, Outcome, Place, Record, Remarks, Requests, Rights, Screened,
    Seen, Sequence, Spelling, State, Step, Steps, Timestamp, Unused,
    testing::{account, key, leg, request, shard, transfer},
};
use kedge_service::{BatchAnswer, Fate, Finality, KeyReport, KeyStatus, Ran};

use super::Story;

/// Accounts in the treasury's bucket, by slot.
pub(super) const fn at(slot: u64) -> u64 {
    slot * BUCKETS as u64
}
pub(super) const OFFICER: u64 = at(3);
const ISSUER: u64 = at(4);
const CUSTOMER: u64 = at(5);
const HOLD: u64 = at(6);
const EUROS: Currency = Currency(1);

impl Story {
    /// The treasury's owner gets an officer and a second currency, and takes on a customer.
    pub(super) fn make_requests(&mut self, mut state: State) -> State {
        let (mut ledger, keys) = (self.ledger.clone(), self.ledger.keys);
        let custodian = keys.owner(account(0));
        let opening = |number| Opening { account: account(number), owner: custodian.public() };
        let (code, issuer) = (*b"EUR\0\0\0\0\0", opening(ISSUER));
        ledger.amend(Clause::Currency(Issue { currency: EUROS, code, decimals: 2, issuer }));
        let issue = ledger.roster().of_edition().expect("it has been amended");
        let officer = |number| Appointment::Open {
            opening: opening(number),
            currency: Currency::FIRST,
            name: None,
            rights: Rights { open: true, freeze: true, recover: false, credit: false },
        };
        let all = vec![officer(OFFICER), officer(at(9)), Appointment::Dismiss(account(at(9)))];
        let appointments = ledger.sign(Appointments(all), &keys.operator());
        self.block(
            &mut state,
            vec![Input::Amended(issue.into()), Input::Appointments(appointments)],
        );

        let seen = Seen { shard: shard(0), rebuilds: 1, height: Height(2) };
        for (nonce, requests) in (0..).zip(batches(opening(CUSTOMER))) {
            let body = Requests { lane: transfer(OFFICER, nonce, 0, 0).id(), seen, requests };
            let slots = vec![(0, account(CUSTOMER).slot()), (1, account(HOLD).slot())];
            let mut batch = Batch { slots, ..ledger.sign(body, &custodian).into() };
            batch.screened[2] = [Screened::Repeated, Screened::Stale][nonce as usize];
            self.block(&mut state, vec![Input::Requests(batch)]);
        }
        for number in [OFFICER, ISSUER, CUSTOMER, HOLD] {
            self.keep(&state.account(account(number)).expect("it was opened"));
        }
        self.keep_full_digests(seen);
        state
    }

    /// A request of each kind of call, and what a member says of its key.
    fn keep_full_digests(&mut self, seen: Seen) {
        use CallKind::{Capture, Exchange, Hold, Refund, Release, Sweep, Update};
        let steps = [Step::Pay(leg(0, 1, 3))][..].into();
        let payment = KeyedRequest {
            remarks: Remarks { spelling: Some(Spelling([8; 16])), assumes: Assumption::Currency },
            ..KeyedRequest::payment(key(0, "paid"), steps, None, b"order 42".into())
        };
        let cancellation = KeyedRequest::payment(key(0, "late"), Steps::new(), None, Vec::new());
        let others =
            [Sweep, Exchange, Refund, Hold, Capture, Release, Update].map(|kind| KeyedRequest {
                second_key: (kind == Refund).then(|| Key::of(b"second")),
                ..KeyedRequest::new(key(0, "other"), Digest::of_call(kind, b"content"), [])
            });
        let requests = Vec::from_iter([payment, cancellation].into_iter().chain(others));
        let (outcome, place) =
            (Outcome::Done { records: 1 }, Place { height: seen.height, index: 2 });
        requests.iter().for_each(|it| self.keep(&Record::Requested(it.ended(outcome))));

        let first = Some(Debit { nonce: Nonce(6), sent: Some((shard(1), Sequence(7))) });
        let rows = [requests[0].digest, Digest::of(b"content")].map(|digest| KeyUse {
            digest,
            outcome,
            place,
            first,
        });
        let home = Home { shard: shard(1), epoch: Epoch(1) };
        let unused = KeyStatus::Unused { epoch: Epoch(2), earlier: Some(home) };
        let mut keys = Vec::from(rows.map(KeyStatus::Used));
        keys.extend([unused, KeyStatus::Elsewhere(home), KeyStatus::NotYet]);
        self.keep(&KeyReport { seen, finality: Finality::default(), keys });

        let later = Vec::from_iter(first);
        let mut fates =
            Vec::from(rows.map(|row| Fate::Used { row, later: later.clone(), effects: None }));
        fates.push(Fate::Unused(Unused::OtherCurrency));
        let ran = Some(Ran { time: Timestamp(9), replayed: false, fates });
        self.keep(&BatchAnswer { next_nonce: Nonce(3), ran });
        self.keep(&Requests { lane: transfer(OFFICER, 2, 0, 0).id(), seen, requests });

        let assumes = Assumption::Repays(LoanShare {
            lent: Amount(150),
            rest: Amount(100),
            till: (Nonce(2), Amount(3)),
        });
        let requests = vec![KeyedRequest {
            remarks: Remarks { spelling: None, assumes },
            ..KeyedRequest::new(key(0, "limit"), Digest::of_call(Update, b"content"), [])
        }];
        self.keep(&Requests { lane: transfer(OFFICER, 3, 0, 0).id(), seen, requests });
        let fates = vec![Fate::Unused(Unused::OtherLoan)];
        let ran = Some(Ran { time: Timestamp(9), replayed: false, fates });
        self.keep(&BatchAnswer { next_nonce: Nonce(4), ran });
    }
}

/// The third request of each is to be skipped.
fn batches(Opening { account: customer, owner }: Opening) -> [Vec<KeyedRequest>; 2] {
    let euros = |payer, payee, amount| Leg { currency: EUROS, ..leg(payer, payee, amount) };
    let of = |text, steps: &[Step]| {
        KeyedRequest::new(key(OFFICER, text), Digest::of(b"content"), steps.iter().copied())
    };
    let open = Step::Open { owner, currency: EUROS, name: Some(AccountName([7; 16])) };
    let limit = Step::Limit { account: customer, till: account(ISSUER), limit: Amount(50) };
    let hold = Step::Hold { leg: euros(CUSTOMER, 1, 20), expires: Timestamp(1 << 51) };
    let split = KeyedRequest {
        second_key: Some(Key::of(b"second")),
        deadline: Some(Timestamp(1 << 51)),
        metadata: b"order 42".into(),
        ..request(key(0, "split"), [leg(0, 1, 3), leg(0, OFFICER, 4)])
    };
    let late = KeyedRequest { deadline: Some(Timestamp(1)), ..of("late", &[]) };

    let release = Step::Release(transfer(HOLD, 0, 0, 0).id());
    let Leg { payer, payee, currency, reference, .. } = euros(CUSTOMER, 1, 0);
    let sweep = Step::Sweep { payer, payee, currency, reference };
    let controls =
        [Step::Rekey(customer, owner), Step::Freeze(customer, true), Step::Close(customer, true)];
    [
        vec![of("open", &[open, limit]), of("hold", &[hold]), of("skipped", &[]), late, split],
        vec![
            of("sweep", &[release, Step::Pay(euros(ISSUER, CUSTOMER, 9)), sweep]),
            of("controls", &controls),
            of("skipped", &[]),
            of("released", &[release]),
            of("frozen", &[sweep]),
            of("no euros", &[Step::Pay(euros(0, 1, 1))]),
        ],
    ]
}
