//! Batches of keyed requests, alone and among orders by nonce.

use kedge_ledger::{
    Digest, KeyedRequest, Leg, Step, Transfer, Unused,
    testing::{account, key, leg, request, transfer},
};
use kedge_service::{BatchAnswer, Fate};

use super::*;
use crate::{Entry, chain::rig::*};

struct Leader {
    rig: Rig,
    admission: Admission,
    submitted: u64,
}

impl Leader {
    fn new() -> Self {
        Self { rig: Rig::new(0), admission: Admission::default(), submitted: 0 }
    }

    fn submit(&mut self, input: Input) -> RequestId {
        let Rig { ledger, chain, context, .. } = &mut self.rig;
        self.submitted += 1;
        let (id, checked) = (RequestId(self.submitted), ledger.piece([input]).inputs.remove(0));
        self.admission.submit(context, chain, &Room::new(chain), id, checked);
        id
    }

    fn submit_batch(&mut self, ahead: u64, requests: &[KeyedRequest]) -> RequestId {
        self.submit(self.rig.batch(ahead, self.rig.chain.seen(), requests))
    }

    /// Takes the draft through the log, and tells how many inputs it had.
    fn commit(&mut self) -> usize {
        let Draft { inputs, waiters, .. } = self.admission.drafts.pop_front().unwrap();
        let (index, count) = (self.rig.chain.applied().index.next(), inputs.len());
        self.admission.proposed.push_back((index, Moment::default(), waiters));
        self.rig.apply(Entry::Piece(kedge_ledger::Piece { inputs, ..self.rig.ledger.piece([]) }));
        let Rig { chain, context, .. } = &mut self.rig;
        self.admission.acknowledge(context, chain, &Room::new(chain));
        count
    }

    fn answer(&self, wanted: RequestId) -> Option<Result<Reply, Failure>> {
        self.rig.context.actions.iter().find_map(|action| match action {
            Action::Answer(id, answer) if *id == wanted => Some(answer.clone()),
            _ => None,
        })
    }

    fn batch_answer(&self, id: RequestId) -> BatchAnswer {
        let Some(Ok(Reply::Batch(answer))) = self.answer(id) else {
            panic!("{:?}", self.answer(id))
        };
        answer
    }
}

/// Both leave the same record, so the order's sender would take the request's payment for its own.
#[test]
fn an_order_is_not_called_paid_when_a_request_with_the_same_terms_took_its_nonce() {
    let mut leader = Leader::new();
    leader.submit_batch(0, &[payment("a")]);
    let order = leader.submit(leader.rig.ledger.pay(transfer(PAYER, 0, PAYEE, 1)));
    assert_eq!(leader.commit(), 1);
    let Some(Ok(Reply::Orders(answers))) = leader.answer(order) else { panic!("no answer") };
    assert!(matches!(answers[..], [Answer::Replayed(_)]), "{answers:?}");
    assert_eq!((leader.admission.pending(), leader.admission.drafts.len()), (0, 0));
}

#[test]
fn a_stream_of_requests_does_not_starve_an_order_of_their_payer() {
    let mut leader = Leader::new();
    let declined = |text| [request(key(PAYER, text), [leg(PAYER, PAYEE, 101)])];
    leader.submit_batch(0, &declined("a"));
    let order = leader.submit(leader.rig.ledger.pay(transfer(PAYER, 0, PAYEE, 1)));
    let later = leader.submit_batch(1, &declined("b"));
    assert_eq!([leader.commit(), leader.commit()], [1, 2]);
    let Some(Ok(Reply::Orders(answers))) = leader.answer(order) else { panic!("no answer") };
    assert!(matches!(answers[..], [Answer::Recorded(_)]), "{answers:?}");
    assert!(leader.batch_answer(later).ran.is_some());
}

#[test]
fn nobody_holds_an_order_back_by_naming_a_payer_that_is_not_theirs() {
    let mut leader = Leader::new();
    leader.submit_batch(0, &[request(key(PAYEE, "a"), [leg(PAYEE, PAYER, 1)])]);
    leader.submit(leader.rig.ledger.pay(transfer(PAYEE, 0, PAYER, 1)));
    assert_eq!(leader.commit(), 2);
}

#[test]
fn a_batch_is_not_told_of_another_that_took_its_nonce_and_a_resent_one_gets_its_first_answer() {
    let mut leader = Leader::new();
    let [first, rival, resent] = ["a", "b", "a"].map(|it| leader.submit_batch(0, &[payment(it)]));
    let early = leader.submit_batch(2, &[payment("c")]);
    assert_eq!(leader.batch_answer(early), BatchAnswer { next_nonce: Nonce(0), ran: None });
    assert_eq!(leader.commit(), 1);

    let [first, resent] = [first, resent].map(|id| leader.batch_answer(id).ran.unwrap());
    assert_eq!((first.replayed, resent.replayed, first.fates), (false, true, resent.fates));
    assert_eq!(leader.batch_answer(rival), BatchAnswer { next_nonce: Nonce(1), ran: None });
}

#[test]
fn each_request_of_a_batch_is_told_its_own_fate() {
    let mut leader = Leader::new();
    let split = request(key(PAYER, "split"), [leg(PAYER, 1, 1), leg(PAYER, PAYEE, 1)]);
    let missing = request(key(9, "missing"), []);
    let id = leader.submit_batch(0, &[missing, split, payment("split"), payment("a")]);
    leader.commit();

    let debits = |fate: Fate| match fate {
        Fate::Used { row, later, .. } => {
            let all = row.first.into_iter().chain(later);
            Ok(Vec::from_iter(all.map(|debit| (debit.nonce.0, debit.sent.is_some()))))
        }
        Fate::Unused(why) => Err(why),
    };
    let fates = leader.batch_answer(id).ran.unwrap().fates.into_iter().map(debits);
    let expected = [
        Err(Unused::NoSuchAccount(account(9))),
        Ok(vec![(0, true), (1, false)]),
        Err(Unused::Repeated),
        Ok(vec![(2, false)]),
    ];
    assert_eq!(Vec::from_iter(fates), expected);
}

#[test]
fn nothing_is_admitted_that_would_make_an_account_or_a_transfer_other_than_plain() {
    let mut leader = Leader::new();
    let (rig, currency) = (&leader.rig, Currency(1));
    let of = |step| {
        let request = KeyedRequest::new(key(PAYER, "a"), Digest::default(), [step]);
        rig.batch(0, rig.chain.seen(), &[request])
    };
    let (ledger, leg) = (&rig.ledger, leg(PAYER, PAYEE, 1));
    let dealt = Batch { slots: vec![(0, 9)], ..of(Step::Pay(leg)).batch().unwrap().clone() };
    for input in [
        of(Step::Rekey(account(PAYER), ledger.keys.operator().public())),
        of(Step::Hold { leg, expires: Default::default() }),
        of(Step::Pay(Leg { currency, ..leg })),
        Input::Requests(dealt),
        ledger.pay(Transfer { currency, ..transfer(PAYER, 0, PAYEE, 1) }),
    ] {
        let id = leader.submit(input);
        assert_eq!(leader.answer(id).unwrap().err(), Some(Refusal::Unsupported.into()));
    }
}
