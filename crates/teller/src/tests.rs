//! The loop against scripted members. The simulator runs it against real ones.

mod credits;
mod exchanges;
mod frames;
mod full_size;
mod liars;
mod pruned;
mod reach;
mod rebuilds;
mod refunds;
mod resends;
mod rows;
mod surges;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kedge_ledger::{
    testing::{self, account, shard},
    *,
};
use kedge_service::*;

use crate::{
    Answer, Call, CallId, Custodian, Failure, Output, Payment, Payout, Question, QuestionId, Setup,
    Status, Task, Teller, Time, WaitFor,
    limits::{Limit, MAX_PAYER_BACKLOG, MAX_SHARD_BACKLOG},
};

/// What a node does with a question. `None` is silence.
type Reaction = Option<Result<Reply, Refusal>>;

/// A teller on two shards. Even accounts live on shard 0.
struct Rig {
    teller: Teller,
    now: Time,
    sent: Vec<(NodeId, Requests)>,
    /// The nodes that were asked to pass a batch on.
    relays: Vec<NodeId>,
    questions: usize,
    /// How many more milliseconds a node takes over a read.
    delay_ms: fn(NodeId, &Request) -> u64,
    delayed: Vec<(Time, QuestionId, Result<Reply, Refusal>)>,
    timeout: Duration,
    answers: BTreeMap<CallId, Vec<Answer>>,
}

impl Rig {
    fn new() -> Self {
        Self::on(testing::Setup::new(2, [100; 4]).build().genesis, false)
    }

    fn on(genesis: Genesis, accepts_restore: bool) -> Self {
        let keyring = Custodian { key: SecretKey::from_seed([1; 32]), lanes: 1000..1100 }.into();
        let (map, genesis) = (genesis.map(), Arc::new(genesis));
        let mut teller = Teller::new(Setup { genesis, map, keyring, accepts_restore, seed: 1 });
        teller.handle_level(Level::highest());
        let (now, sent, relays, questions, delayed, answers) = Default::default();
        let (delay_ms, timeout) = (|_, _: &Request| 0, Duration::from_secs(2));
        Self { teller, now, sent, relays, questions, delay_ms, delayed, timeout, answers }
    }

    fn call(&mut self, tasks: impl IntoIterator<Item = Task>, wait_for: WaitFor) -> CallId {
        let (tasks, timeout) = (tasks.into_iter().collect(), self.timeout);
        self.teller.handle_call(self.now, Call { tasks, wait_for, timeout })
    }

    /// Lets so many milliseconds pass. Nodes that answer take one.
    fn run(
        &mut self,
        milliseconds: u32,
        mut read: impl FnMut(NodeId, &Request) -> Reaction,
        mut execute: impl FnMut(NodeId, &Requests) -> Reaction,
    ) {
        for _ in 0..milliseconds {
            self.teller.advance(self.now);
            self.now += Duration::from_millis(1);
            let mut questions = Vec::new();
            while let Some(output) = self.teller.poll() {
                match output {
                    Output::Answer(id, answers) => _ = self.answers.insert(id, answers.collect()),
                    Output::Frame(node, all) => {
                        questions.extend(all.into_iter().map(|(id, it)| (id, node, it)));
                    }
                }
            }
            questions.sort_by_key(|&(id, ..)| id);
            for (id, node, question) in questions {
                let (delay_ms, reaction) = match question {
                    Question::Read(request) => {
                        ((self.delay_ms)(node, &request), read(node, &request))
                    }
                    Question::Submit(batch) => {
                        self.sent.push((node, batch.requests.clone()));
                        self.relays.extend(batch.is_relayed.then_some(node));
                        (0, execute(node, &batch.requests))
                    }
                };
                self.questions += 1;
                let due = self.now + Duration::from_millis(delay_ms);
                self.delayed.extend(reaction.map(|result| (due, id, result)));
            }
            for (_, id, result) in self.delayed.extract_if(.., |it| it.0 <= self.now) {
                self.teller.handle_response(self.now, id, Some(result.map_err(Into::into)));
            }
        }
    }

    /// The status and `replayed` of a call's first answer.
    fn outcome(&self, call: CallId) -> Result<(Status, bool), Failure> {
        match &self.answers[&call][0] {
            Answer::Transfer(transfer) => Ok((transfer.status, transfer.replayed)),
            Answer::Failed(failure) => Err(*failure),
            other => panic!("{other:?}"),
        }
    }
}

fn pay(from: u64, key: usize, to: u64, amount: u64) -> Task {
    let legs =
        [Payout { to: account(to), amount: Amount(amount), reference: Reference::default() }];
    let (from, key) = (account(from), Key::of(&key.to_le_bytes()));
    Task::pay(Payment {
        from,
        key,
        currency: Currency::FIRST,
        legs,
        deadline: None,
        metadata: Vec::new(),
    })
    .unwrap()
}

fn row_of(request: &KeyedRequest) -> KeyUse {
    let Step::Pay(leg) = request.steps[0] else { unreachable!() };
    let is_sent = leg.payee.get() % 2 != leg.payer.get() % 2;
    let sent = is_sent.then(|| (shard(leg.payee.get() % 2), Sequence(0)));
    KeyUse {
        digest: request.digest,
        outcome: Outcome::Done { records: 1 },
        place: Place { height: Height(3), index: 1 },
        first: Some(Debit { nonce: Nonce(0), sent }),
    }
}

const UNUSED: KeyStatus = KeyStatus::Unused { epoch: Epoch(0), earlier: None };

/// A member that has searched up to `height`, and says `status` of every key. All else is done at once.
fn member(node: NodeId, request: &Request, height: u64, status: KeyStatus) -> Reaction {
    let NodeId::Shard(shard, _) = node else { unreachable!() };
    Some(Ok(match request {
        Request::Keys(lookup) => Reply::Keys(KeyReport {
            seen: Seen { shard, rebuilds: 0, height: Height(height) },
            finality: Finality::default(),
            keys: vec![status; lookup.keys.len()],
        }),
        Request::Bulk(Bulk::Arrivals(tickets) | Bulk::Watch { tickets, .. }) => {
            let arrivals = vec![Arrival::Credited; tickets.len()];
            Reply::Bulk(BulkReply::Progress { final_height: Height(9), rebuilds: 0, arrivals })
        }
        // Every receipt has arrived before these ranges begin, so each is asked about by its ticket.
        Request::Bulk(Bulk::Credits { .. }) => credits::report(0, 1, 1000..1000, &[]),
        Request::Probes(asked) => Reply::Traces(Traces(vec![None; asked.0.len()])),
        Request::Query(Query::Requests { .. } | Query::Taken(_)) => {
            return Some(Err(Refusal::HistoryIncomplete));
        }
        _ => return None,
    }))
}

fn honest(node: NodeId, request: &Request) -> Reaction {
    member(node, request, 2, UNUSED)
}

fn execute(_: NodeId, batch: &Requests) -> Reaction {
    let fates = batch.requests.iter().map(|it| Fate::Used {
        row: row_of(it),
        later: Vec::new(),
        effects: None,
    });
    let ran = Some(Ran { time: Timestamp(0), replayed: false, fates: fates.collect() });
    Some(Ok(Reply::Batch(BatchAnswer { next_nonce: batch.lane.nonce.next(), ran })))
}

#[test]
fn a_retry_has_the_digest_that_earlier_versions_gave_it() {
    let legs = [Payout { to: account(2), amount: Amount(250), reference: Reference([7; 16]) }];
    let (key, deadline, metadata) = (Key::of(b"order-1041"), Some(Timestamp(5)), b"{}".to_vec());
    let task = Task::pay(Payment {
        from: account(1),
        key,
        currency: Currency::FIRST,
        legs,
        deadline,
        metadata,
    })
    .unwrap();
    assert_eq!(hex::encode(key.0), "65f6ba6abde01e9ca8a1a0944a2b2f65");
    let digest = task.0.request().unwrap().digest;
    assert_eq!(hex::encode(crate::kind::shortened(digest)), "15dfab23e4fdfd89");
    assert_eq!(format!("{digest:?}"), "Payment 15dfab23e4fdfd89c0c974d926bf0d47");
}

#[test]
fn thousands_of_payments_are_followed_to_their_credits_in_a_few_calls_to_nodes() {
    let mut rig = Rig::new();
    let calls =
        Vec::from_iter((0..4000).map(|key| rig.call([pay(2, key, 1, 5)], WaitFor::Settled)));
    rig.run(50, honest, execute);
    assert!(calls.into_iter().all(|call| rig.outcome(call) == Ok((Status::Credited, false))));
    assert!(rig.questions <= 8, "{} questions", rig.questions);
}

#[test]
fn one_member_that_denies_a_used_key_cannot_have_it_signed() {
    let task = pay(2, 1, 4, 5);
    let used = KeyStatus::Used(row_of(task.0.request().unwrap()));
    for liar in Seat::ALL {
        let mut rig = Rig::new();
        let same = rig.call([task.clone()], WaitFor::Settled);
        let other = rig.call([pay(2, 1, 4, 6)], WaitFor::Settled);
        let status = |node: NodeId| if node.seat() == Some(liar) { UNUSED } else { used };
        rig.run(1900, |node, request| member(node, request, 5, status(node)), execute);
        assert_eq!(rig.sent, []);
        assert_eq!(rig.outcome(same), Ok((Status::Credited, true)));
        assert_eq!(rig.outcome(other), Err(Failure::KeyReused));
    }
}

/// K25.
#[test]
fn two_members_that_deny_a_used_key_cannot_have_it_signed() {
    let task = pay(2, 1, 4, 5);
    let used = KeyStatus::Used(row_of(task.0.request().unwrap()));
    for liars in Seat::ALL.into_iter().flat_map(|one| Seat::ALL.map(|other| [one, other])) {
        let mut rig = Rig::new();
        rig.call([task.clone()], WaitFor::Settled);
        let lies = |node: NodeId| liars.map(Some).contains(&node.seat());
        let status = |node| if lies(node) { UNUSED } else { used };
        rig.run(1900, |node, request| member(node, request, 5, status(node)), execute);
        assert!(rig.sent.is_empty(), "a used key was signed again");
    }
}

#[test]
fn one_member_that_invents_an_outcome_or_a_height_is_not_believed() {
    let task = pay(2, 1, 4, 5);
    let used = KeyStatus::Used(row_of(task.0.request().unwrap()));
    for (liar, lie) in Seat::ALL.into_iter().flat_map(|seat| [(seat, used), (seat, UNUSED)]) {
        let mut rig = Rig::new();
        let call = rig.call([task.clone()], WaitFor::Settled);
        let read = |node: NodeId, request: &Request| match node.seat() == Some(liar) {
            true => member(node, request, 7, lie),
            false => honest(node, request),
        };
        rig.run(1900, read, execute);
        assert_eq!(rig.outcome(call), Ok((Status::Credited, false)));
        assert_eq!(rig.sent[0].1.seen.height, Height(2));
    }
}

#[test]
fn a_used_key_is_not_refused_for_its_payee_on_the_word_of_members_that_are_behind() {
    let (amount, reference) = (Amount(5), Reference::default());
    let legs = [1, 3].map(|to| Payout { to: account(to), amount, reference });
    let (from, key, (currency, deadline, metadata)) =
        (account(2), Key([1; 16]), Default::default());
    let task = Task::pay(Payment { from, key, currency, legs, deadline, metadata }).unwrap();
    let other = KeyStatus::Used(row_of(pay(2, 1, 4, 5).0.request().unwrap()));
    for (status, failure) in
        [(other, Failure::KeyReused), (UNUSED, Failure::NoSuchPayee(account(1)))]
    {
        let mut rig = Rig::new();
        let call = rig.call([task.clone()], WaitFor::Settled);
        let read = |node, request: &Request| match request {
            Request::Keys(lookup) if lookup.fresh => member(node, request, 5, status),
            Request::Bulk(Bulk::Accounts(all)) => {
                Some(Ok(Reply::Bulk(BulkReply::Accounts(vec![Ok(None); all.len()]))))
            }
            _ => honest(node, request),
        };
        rig.run(100, read, execute);
        assert_eq!((rig.outcome(call), rig.sent.len()), (Err(failure), 0));
    }
}

#[test]
fn nothing_is_signed_until_the_earlier_home_has_answered() {
    let task = pay(2, 1, 4, 5);
    let earlier = Some(Home { shard: shard(1), epoch: Epoch(0) });
    let used = KeyStatus::Used(row_of(task.0.request().unwrap()));
    for (there, outcome) in [
        (KeyStatus::NotYet, Err(Failure::Unavailable(None))),
        (used, Ok((Status::Credited, true))),
        (UNUSED, Ok((Status::Credited, false))),
    ] {
        let mut rig = Rig::new();
        let call = rig.call([task.clone()], WaitFor::Settled);
        let read = |node, request: &Request| match node {
            NodeId::Shard(at, _) if at == shard(1) => member(node, request, 8, there),
            _ => member(node, request, 2, KeyStatus::Unused { epoch: Epoch(1), earlier }),
        };
        rig.run(2100, read, execute);
        assert_eq!(rig.outcome(call), outcome);
        let signed = rig.sent.iter().map(|(_, it)| (it.seen.height, it.requests[0].epoch));
        assert!(signed.eq((there == UNUSED).then_some((Height(2), Epoch(1)))));
    }
}

#[test]
fn a_silent_leader_is_left_for_the_one_that_its_colleagues_name() {
    let (mut rig, [old, _, _, new, _]) = (Rig::new(), Seat::ALL);
    let call = rig.call([pay(2, 1, 4, 5)], WaitFor::Acknowledged);
    let read = |node: NodeId, request: &Request| match request {
        _ if node.seat() == Some(old) => None,
        Request::Bulk(_) if node.seat() != Some(new) => Some(Err(Refusal::NotLeader(new))),
        _ => honest(node, request),
    };
    rig.run(450, read, |node, batch| execute(node, batch).filter(|_| node.seat() == Some(new)));
    assert_eq!(rig.outcome(call), Ok((Status::Credited, false)));
}

#[test]
fn a_timeout_is_called_a_refusal_only_if_no_attempt_can_have_run() {
    for (reaction, failure) in [
        (None, Failure::Unknown),
        (Some(Refusal::NoMajority), Failure::Unavailable(Some(Refusal::NoMajority))),
    ] {
        let mut rig = Rig::new();
        let call = rig.call([pay(2, 1, 4, 5)], WaitFor::Settled);
        rig.run(2100, honest, |_, _| reaction.map(Err));
        assert_eq!(rig.outcome(call), Err(failure));
        let sent = rig.sent.len();
        rig.run(6000, honest, execute);
        assert_eq!((rig.sent.len(), rig.teller.deadline()), (sent, None));
    }
}

#[test]
fn one_payers_backlog_neither_delays_nor_crowds_out_another() {
    let mut rig = Rig::new();
    let flood =
        rig.call((0..=MAX_PAYER_BACKLOG).map(|key| pay(2, key, 4, 5)), WaitFor::Acknowledged);
    let modest = rig.call([pay(6, 0, 4, 5)], WaitFor::Acknowledged);
    rig.run(100, honest, execute);
    assert!(rig.sent[0].1.requests.iter().any(|request| request.id.scope == account(6)));
    assert_eq!(rig.outcome(modest), Ok((Status::Credited, false)));
    let failed = rig.answers[&flood].iter().filter(|it| matches!(it, Answer::Failed(_)));
    assert!(failed.eq([&Answer::Failed(Failure::Full(Limit::PayerBacklog))]));
    assert_eq!(rig.teller.open_tasks(), 0);
}

#[test]
fn a_payer_whose_batches_a_full_shard_refuses_holds_up_no_other() {
    let mut rig = Rig::new();
    let retry_after = Duration::from_millis(125);
    let full = Refusal::Overloaded { cause: Overload::BlockFull, retry_after };
    let takes_small = |node, batch: &Requests| match batch.requests.len() {
        ..100 => execute(node, batch),
        _ => Some(Err(full)),
    };
    rig.call((0..20_000).map(|key| pay(2, key, 4, 5)), WaitFor::Acknowledged);
    for key in 0..100 {
        let modest = rig.call([pay(6, key, 4, 5)], WaitFor::Acknowledged);
        rig.run(10, honest, takes_small);
        assert_eq!(rig.outcome(modest), Ok((Status::Credited, false)));
    }
}

#[test]
fn reads_are_shed_only_for_a_refusal_that_fewer_reads_would_ease() {
    let overloaded = |cause| Refusal::Overloaded { cause, retry_after: Duration::from_secs(1) };
    for (refusal, sheds) in [
        (overloaded(Overload::Queue), true),
        (overloaded(Overload::Disk), false),
        (overloaded(Overload::Unanchored), false),
        (Refusal::NeedsUpgrade, false),
    ] {
        let mut rig = Rig::new();
        let refuse = |_, _: &Requests| Some(Err(refusal));
        rig.call([pay(2, 0, 4, 5)], WaitFor::Acknowledged);
        rig.run(50, honest, refuse);
        let id = ScopedKey { scope: account(6), key: Key([1; 16]) };
        let read = rig.call([Task::read_key(id, false)], WaitFor::Acknowledged);
        rig.run(50, honest, refuse);
        let is_shed = rig.outcome(read) == Err(Failure::Full(Limit::Reads));
        assert_eq!(is_shed, sheds, "{refusal}");
    }
}

#[test]
fn reads_of_history_that_hang_hold_up_no_question_about_the_present() {
    let (mut rig, mut is_asked) = (Rig::new(), false);
    let old = |nonce| {
        Task(crate::task::Work::Ask(
            crate::task::Target::Shard(shard(0)),
            Request::Order(OrderId { payer: account(2), nonce: Nonce(nonce) }).into(),
        ))
    };
    rig.call((0..100).map(old), WaitFor::Acknowledged);
    rig.run(50, |_, _| None, execute);
    rig.call([Task::release_due(shard(0), Timestamp(1))], WaitFor::Acknowledged);
    let note = |_, request: &Request| {
        is_asked |= matches!(request, Request::Catalog(Catalog::Due { .. }));
        None
    };
    rig.run(50, note, execute);
    assert!(is_asked);
}

#[test]
fn one_payers_splits_leave_room_for_another() {
    let (mut rig, currency) = (Rig::new(), Currency::FIRST);
    let leg = Payout { to: account(4), amount: Amount(1), reference: Reference::default() };
    let split = |number: usize| {
        let (from, key, legs) = (account(2), Key::of(&number.to_le_bytes()), [leg; MAX_STEPS]);
        Task::pay(Payment {
            from,
            key,
            currency,
            legs,
            deadline: None,
            metadata: vec![b'1'; MAX_METADATA_BYTES],
        })
        .unwrap()
    };
    let first = rig.call((0..1000).map(split), WaitFor::Acknowledged);
    rig.call((1000..17_000).map(split), WaitFor::Acknowledged);
    assert!(!rig.teller.is_nearly_full());
    let modest = rig.call([pay(6, 0, 4, 5)], WaitFor::Acknowledged);
    rig.run(100, honest, execute);
    assert_eq!(rig.outcome(modest), Ok((Status::Credited, false)));
    rig.run(2000, honest, execute);
    assert!(!rig.answers[&first].iter().any(|it| matches!(it, Answer::Failed(Failure::Full(_)))));
}

#[test]
fn a_stopped_shard_does_not_make_the_teller_full() {
    let mut rig = Rig::new();
    for (shard, is_full) in [(0, false), (1, true)] {
        let payer = |key: usize| 2 * (key as u64 % 8) + shard;
        rig.call((0..MAX_SHARD_BACKLOG).map(|key| pay(payer(key), key, 99, 5)), WaitFor::Settled);
        assert_eq!(rig.teller.is_nearly_full(), is_full);
    }
    rig.run(2100, |_, _| None, execute);
    assert!(!rig.teller.is_nearly_full());
}

#[test]
fn an_overloaded_shards_status_checks_are_shed_and_its_payments_are_kept() {
    let mut rig = Rig::new();
    let retry_after = Duration::from_millis(50);
    let overloaded = Refusal::Overloaded { cause: Overload::BlockFull, retry_after };
    rig.call([pay(2, 1, 4, 5)], WaitFor::Settled);
    rig.run(20, honest, |_, _| Some(Err(overloaded)));

    let check =
        |scope| Task::read_key(ScopedKey { scope: account(scope), key: Key([0; 16]) }, false);
    let [here, elsewhere, payment] =
        [check(2), check(1), pay(2, 2, 4, 5)].map(|task| rig.call([task], WaitFor::Settled));
    rig.run(100, honest, execute);
    assert_eq!(rig.outcome(here), Err(Failure::Full(Limit::Reads)));
    assert_eq!(rig.outcome(elsewhere), Err(Failure::NotFound));
    assert_eq!(rig.outcome(payment), Ok((Status::Credited, false)));
}

#[test]
fn a_restored_ledger_takes_no_key_until_the_operator_accepts_it() {
    let mut charter = Charter::clone(&testing::Setup::new(2, [100; 4]).build().genesis);
    charter.salt[..8].copy_from_slice(&Charter::RESTORED);
    let id = ScopedKey { scope: account(2), key: Key([0; 16]) };
    let mut rig = Rig::on(Genesis::new(charter.clone()).unwrap(), false);
    let call =
        rig.call([pay(2, 1, 4, 5), Task::cancel(id), Task::read_key(id, false)], WaitFor::Final);
    rig.run(50, honest, execute);
    assert_eq!(rig.answers[&call], vec![Answer::Failed(Failure::Restored); 3]);

    let mut rig = Rig::on(Genesis::new(charter).unwrap(), true);
    let call = rig.call([pay(2, 1, 4, 5)], WaitFor::Settled);
    rig.run(50, honest, execute);
    assert_eq!(rig.outcome(call), Ok((Status::Credited, false)));
}
