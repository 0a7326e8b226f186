//! Batches of keyed requests, alone and among orders by nonce.

use std::collections::BTreeSet;

use kedge_ledger::{
    Appointments, Clause, Currency, Digest, Issue, KeyedRequest, Level, NodeId, Openings, Rights,
    Seat, Step, Unused,
    testing::{account, key, leg, request, shard, transfer},
};
use kedge_service::{Answer, BatchAnswer, Fate, Opened};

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
            Action::Confirm(id, input) if *id == wanted => {
                match crate::leader::answer_confirmed(&self.rig.chain, *id, input.as_ref()) {
                    Action::Answer(_, answer) => Some(answer),
                    other => panic!("{other:?}"),
                }
            }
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
    assert!(matches!(answers[..], [Answer::Conflict(_)]), "{answers:?}");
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
fn a_submission_waits_until_its_shard_has_taken_up_the_strict_rules() {
    let mut leader = Leader { rig: Rig::without_a_level(0), ..Leader::new() };
    let id = leader.submit_batch(0, &[payment("a")]);
    assert!(leader.admission.has_held() && leader.admission.drafts.is_empty());

    let Rig { ledger, .. } = &mut leader.rig;
    ledger.amend(Clause::Level(Level::highest()));
    let switch = Input::Amended(ledger.roster().of_edition().unwrap().into());
    leader.rig.execute([switch]);
    let Rig { chain, context, .. } = &mut leader.rig;
    leader.admission.acknowledge(context, chain, &Room::new(chain));
    assert_eq!(leader.commit(), 1);
    assert!(leader.batch_answer(id).ran.is_some());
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
fn a_client_deals_no_slots_and_an_appointment_gives_no_name() {
    let mut leader = Leader::new();
    let (rig, ledger) = (&leader.rig, &leader.rig.ledger);
    let batch = rig.batch(0, rig.chain.seen(), &[payment("a")]);
    let dealt = Batch { slots: vec![(0, 9)], ..batch.batch().unwrap().clone() };
    let opening = Opening { account: account(9), owner: ledger.keys.operator().public() };
    let (name, rights) = (Some(name("a")), Rights::default());
    let named = Appointment::Open { opening, currency: Currency::FIRST, name, rights };
    let named = ledger.sign(Appointments(vec![named]), &ledger.keys.operator());
    for input in [Input::Requests(dealt), Input::Appointments(named)] {
        let id = leader.submit(input);
        assert_eq!(leader.answer(id).unwrap().err(), Some(Refusal::Unsupported.into()));
    }
}

#[test]
fn an_order_that_was_paid_gets_its_first_answer_after_a_rekey_and_a_new_one_is_refused() {
    let mut leader = Leader::new();
    let [paid, later] = [0, 1].map(|it| leader.rig.ledger.pay(transfer(PAYER, it, PAYEE, 1)));
    leader.submit(paid.clone());
    let rekey = Step::Rekey(account(PAYER), leader.rig.ledger.keys.operator().public());
    leader.submit_batch(0, &[doing("rekey", [rekey])]);
    let behind = leader.submit(later);
    assert_eq!(leader.commit(), 2);
    assert_eq!(
        leader.answer(behind).unwrap().err(),
        Some(Refusal::NotOwner(account(PAYER)).into())
    );

    let again = leader.submit(paid);
    let Some(Ok(Reply::Orders(answers))) = leader.answer(again) else { panic!("no answer") };
    assert!(matches!(answers[..], [Answer::Replayed(_)]), "{answers:?}");
}

/// The rekey is applied between the submissions and their reads, as on a leader that was deposed.
#[test]
fn what_depends_on_an_owner_is_answered_by_the_state_after_a_read() {
    let mut leader = Leader::new();
    let (ledger, operator) = (&leader.rig.ledger, leader.rig.ledger.keys.operator());
    let opening = Opening { account: account(PAYER), owner: operator.public() };
    let opening = Input::Openings(ledger.sign(Openings(vec![opening]), &operator));
    let orders = Orders(vec![Order::Pay(transfer(PAYER, 1, PAYEE, 1))]);
    let order = Input::Orders(ledger.sign(orders, &operator));
    let [opening, order] = [opening, order].map(|it| leader.submit(it));
    leader.submit_batch(0, &[doing("rekey", [Step::Rekey(account(PAYER), operator.public())])]);
    assert_eq!(leader.commit(), 1);

    let Some(Ok(Reply::Openings { results, .. })) = leader.answer(opening) else { panic!("none") };
    assert_eq!(results, [Opened::Open]);
    assert_eq!(leader.answer(order).unwrap().err(), Some(Refusal::NotYet.into()));
}

#[test]
fn an_order_waits_for_an_officer_who_may_take_its_payer_away() {
    let mut leader = Leader::new();
    let rekey = Step::Rekey(account(PAYEE), leader.rig.ledger.keys.operator().public());
    let rekey = KeyedRequest::new(key(PAYEE, "rekey"), Digest::default(), [rekey]);
    leader.submit_batch(0, &[rekey]);
    let order = leader.submit(leader.rig.ledger.pay(transfer(PAYEE, 0, PAYER, 1)));
    assert_eq!(leader.commit(), 2, "a lane without the right holds nobody up");
    assert!(leader.answer(order).unwrap().is_ok());

    leader.rig = Rig::with_officers(0);
    let rekey = Step::Rekey(account(PAYEE), leader.rig.ledger.keys.operator().public());
    leader.submit_batch(0, &[KeyedRequest::new(key(PAYEE, "b"), Digest::default(), [rekey])]);
    let order = leader.submit(leader.rig.ledger.pay(transfer(PAYEE, 0, PAYER, 1)));
    assert_eq!(leader.commit(), 1);
    assert_eq!(leader.answer(order).unwrap().err(), Some(Refusal::NotOwner(account(PAYEE)).into()));
}

impl Leader {
    /// The accounts that these batches make, if all are admitted before any is applied.
    fn make(&mut self, batches: &[&[KeyedRequest]]) -> Vec<Option<u32>> {
        let ids = Vec::from_iter((0..).zip(batches).map(|(at, it)| self.submit_batch(at, it)));
        self.commit();
        let fates = ids.into_iter().flat_map(|id| self.batch_answer(id).ran.unwrap().fates);
        let slots = Vec::from_iter(fates.map(|fate| Some(made(&fate)?.payer.slot() - FIRST_SLOT)));
        self.rig.finish_block();
        slots
    }
}

/// The first slot of the payer's bucket that is dealt by default.
const FIRST_SLOT: u32 = 2_441_407;

#[test]
fn pending_requests_get_slots_of_their_own_and_a_new_leader_goes_on_where_the_last_stopped() {
    let mut leader = Leader { rig: Rig::with_officers(0), ..Leader::new() };
    let [a, b, c, d, e] = ["a", "b", "c", "d", "e"].map(|it| leader.rig.opening(it, None));
    let declined = hold("declined", 101, 0);
    assert_eq!(leader.make(&[&[a, declined], &[b]]), [Some(0), None, Some(2)]);
    assert_eq!(leader.make(&[&[c, d]]), [Some(1), Some(3)]);
    leader.admission = Admission::default();
    assert_eq!(leader.make(&[&[e]]), [Some(4)]);
}

#[test]
fn the_slots_of_ended_holds_are_dealt_again_each_to_one_request_and_holds_have_a_limit() {
    let mut leader = Leader::new();
    let [a, b, c, d, e, f] = ["a", "b", "c", "d", "e", "f"].map(|it| hold(it, 1, 0));
    assert_eq!(leader.make(&[&[a, b]]), [Some(0), Some(1)]);
    let release = |slot| {
        let payer = account(PAYER).bucket().account(FIRST_SLOT + slot).unwrap();
        Step::Release(OrderId { payer, nonce: Nonce(0) })
    };
    leader.make(&[&[doing("release", [release(0), release(1)])]]);
    assert_eq!(leader.make(&[&[c], &[d, e]]), [Some(0), Some(1), Some(2)]);

    leader.rig.context.settings.accounts.live_holds = 3;
    assert_eq!(leader.make(&[&[f]]), [None]);
}

#[test]
fn one_payer_gets_half_of_a_shards_holds_however_many_it_asks_for_at_once() {
    let mut leader = Leader::new();
    leader.rig.context.settings.accounts.live_holds = 4;
    let [a, b, c, d, e, f] = ["a", "b", "c", "d", "e", "f"].map(|it| hold(it, 1, 0));
    assert_eq!(leader.make(&[&[a, b, c], &[d, e]]), [Some(0), Some(1), None, None, None]);
    assert_eq!(leader.make(&[&[f]]), [None]);
}

/// The leader is one of the rebuilt shard, or of another that has been given its bucket.
#[test]
fn no_account_or_hold_gets_the_id_of_one_that_a_rebuild_has_lost() {
    for rebuilt in [0, 1].map(shard) {
        let mut told = Vec::new();
        for rebuilds in 0..5 {
            let mut leader = Leader { rig: Rig::with_officers(0), ..Leader::new() };
            let payer = account(PAYER).bucket().account(FIRST_SLOT).unwrap();
            leader.make(&[&[hold("final", 1, 0)]]);
            leader.make(&[&[doing("end", [Step::Release(OrderId { payer, nonce: Nonce(0) })])]]);

            let Rig { ledger, context, .. } = &mut leader.rig;
            for seat in Seat::ALL.repeat(rebuilds) {
                let edition = ledger.roster().roster.edition().next();
                ledger.amend(ledger.new_key(NodeId::Shard(rebuilt, seat), edition));
            }
            context.roster = ledger.roster().roster;
            for slot in leader.make(&[&[leader.rig.opening("a", None), hold("b", 1, 0)]]) {
                assert!(slot.is_some() && !told.contains(&slot), "{slot:?} after {told:?}");
                told.push(slot);
            }
        }
    }
}

#[test]
fn an_opening_is_not_told_that_a_tellers_account_with_its_number_and_owner_is_its_own() {
    let mut leader = Leader { rig: Rig::with_officers(0), ..Leader::new() };
    leader.make(&[&[leader.rig.opening("a", Some(name("ada")))]]);
    let (ledger, bucket) = (&leader.rig.ledger, account(PAYER).bucket());
    let (owner, operator) = (ledger.keys.owner(account(PAYER)).public(), ledger.keys.operator());
    let opening = Opening { account: bucket.account(FIRST_SLOT).unwrap(), owner };
    let (currency, name, rights) = Default::default();
    let appointment = Appointment::Open { opening, currency, name, rights };
    for input in [
        Input::Openings(ledger.sign(Openings(vec![opening]), &operator)),
        Input::Appointments(ledger.sign(Appointments(vec![appointment]), &operator)),
    ] {
        let id = leader.submit(input);
        let Some(Ok(Reply::Openings { results, .. })) = leader.answer(id) else { panic!("none") };
        assert_eq!(results, [Opened::Taken]);
    }
}

#[test]
fn an_opening_is_not_told_that_a_hold_with_its_number_and_owner_is_its_account() {
    let mut leader = Leader::new();
    leader.make(&[&[hold("a", 1, 0)]]);
    let (ledger, bucket) = (&leader.rig.ledger, account(PAYER).bucket());
    let owner = ledger.keys.owner(account(PAYER)).public();
    let openings = Openings(vec![Opening { account: bucket.account(FIRST_SLOT).unwrap(), owner }]);
    let id = leader.submit(Input::Openings(ledger.sign(openings, &ledger.keys.operator())));
    let Some(Ok(Reply::Openings { results, .. })) = leader.answer(id) else { panic!("no answer") };
    assert_eq!(results, [Opened::Taken]);
}

impl Leader {
    /// Opens an account in the payer's bucket, for the owner of account `owner`.
    fn appoint(&mut self, slot: u32, owner: u64, rights: Rights) -> AccountId {
        let (ledger, id) = (&self.rig.ledger, account(PAYER).bucket().account(slot).unwrap());
        let opening = Opening { account: id, owner: ledger.keys.owner(account(owner)).public() };
        let open = Appointment::Open { opening, currency: Currency::FIRST, name: None, rights };
        self.by_operator(open);
        id
    }

    fn by_operator(&mut self, appointment: Appointment) {
        let ledger = &self.rig.ledger;
        let signed = ledger.sign(Appointments(vec![appointment]), &ledger.keys.operator());
        self.submit(Input::Appointments(signed));
        self.commit();
    }

    /// Whether `step` is done if the owner of account `signer` asks for it on `lane`.
    fn lets(&mut self, (signer, lane): (u64, AccountId), step: Step) -> bool {
        let Rig { ledger, chain, .. } = &self.rig;
        let id = key(lane.get(), &self.submitted.to_string());
        let lane = OrderId { payer: lane, nonce: chain.account(lane).unwrap().unwrap().nonce };
        let requests = vec![KeyedRequest::new(id, Digest::default(), [step])];
        let body = kedge_ledger::Requests { lane, seen: chain.seen(), requests };
        let id = self.submit(ledger.sign(body, &ledger.keys.owner(account(signer))).into());
        self.commit();
        let fate = self.batch_answer(id).ran.unwrap().fates.remove(0);
        self.rig.finish_block();
        match fate {
            Fate::Used { .. } => true,
            Fate::Unused(Unused::NotAllowed(_)) => false,
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn one_of_several_custodians_controls_only_the_accounts_that_it_owns() {
    let mut leader = Leader::new();
    let rights = Rights { open: true, freeze: true, recover: false, credit: false };
    let [own, others, unheld, issuer] =
        [11, 12, 13, 14].map(|it| leader.appoint(it, it.into(), Rights::default()));
    let custodian = (11, leader.appoint(1, 11, rights));
    let officer = (15, leader.appoint(2, 15, Rights { recover: true, ..rights }));
    let Rig { ledger, context, .. } = &mut leader.rig;
    let opening = Opening { account: issuer, owner: ledger.keys.owner(account(14)).public() };
    let (currency, code) = (Currency(1), *b"EUR\0\0\0\0\0");
    ledger.amend(Clause::Currency(Issue { currency, code, decimals: 2, issuer: opening }));
    context.roster = ledger.roster().roster;

    let controls = |leader: &mut Leader, who| {
        [own, others, unheld, issuer].map(|id| {
            let steps = [true, false].map(|to| [Step::Freeze(id, to), Step::Close(id, to)]);
            let done =
                BTreeSet::from_iter(steps.as_flattened().iter().map(|&it| leader.lets(who, it)));
            assert_eq!(done.len(), 1);
            done.contains(&true)
        })
    };
    assert_eq!(controls(&mut leader, custodian), [true; 4]);
    let second = leader.appoint(3, 12, rights);
    assert_eq!(controls(&mut leader, custodian), [true, false, false, false]);
    assert_eq!(controls(&mut leader, (12, second)), [false, true, false, false]);
    assert_eq!(controls(&mut leader, officer), [true; 4]);
    leader.by_operator(Appointment::Dismiss(second));
    assert_eq!(controls(&mut leader, custodian), [true; 4]);
}

#[test]
fn a_custodian_cannot_freeze_the_account_of_another_while_its_opening_is_in_the_log() {
    let mut leader = Leader::new();
    let rights = Rights { open: true, freeze: true, recover: false, credit: false };
    let [lane, _] = [1, 2].map(|it| leader.appoint(it, it.into(), rights));
    let (ledger, new) = (&leader.rig.ledger, lane.bucket().account(3).unwrap());
    let opening = Opening { account: new, owner: ledger.keys.owner(account(2)).public() };
    leader.submit(Input::Openings(ledger.sign(Openings(vec![opening]), &ledger.keys.operator())));

    assert!(!leader.lets((1, lane), Step::Freeze(new, true)));
    assert!(!leader.rig.chain.account(new).unwrap().unwrap().terms.is_frozen);
}

#[test]
fn a_closing_waits_for_lost_credits_and_holds_up_nothing_else() {
    let mut leader = Leader { rig: Rig::with_officers(0), ..Leader::new() };
    for (is_in_arrears, key) in [(true, "a"), (false, "b")] {
        leader.admission.is_in_arrears = is_in_arrears;
        let closing = doing("close", [Step::Close(account(PAYER), true)]);
        leader.submit_batch(0, &[closing, payment(key)]);
        leader.commit();
        assert_eq!([key, "close"].map(|it| leader.rig.has_used(it)), [true, !is_in_arrears]);
    }
}
