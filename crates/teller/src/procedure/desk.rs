//! What a procedure can ask of its teller.

use std::{
    collections::BTreeSet,
    future::poll_fn,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
    task::Poll,
    time::Duration,
};

use kedge_ledger::{
    AccountId, Assumption, BUCKETS, BucketId, Digest, KeyedRequest, Level, Measure, OrderId, Place,
    PublicKey, ScopedKey, Seen, ShardId, Step, StepSet, Timestamp,
};
use kedge_service::{
    Catalog, Executed, HoldState, Holder, Naming, Query, Recorded, Refusal, Reply, Request,
};

use super::{payee_keys::PayeesCall, traces::Traced};
use crate::{
    Answer, Answers, Failure, Transfer, WaitFor,
    calls::Found,
    catalog::Payee,
    task::{Target, Work, needs_credit},
};

/// How long a search of all shards waits for one that is silent, before it first asks again.
/// Each round waits twice as long, since the shard may only be slow.
const CANVASS_PATIENCE: Duration = Duration::from_secs(1);

/// Why a procedure ends early.
#[derive(Debug)]
pub(super) enum Halt {
    Failed(Failure),
    Unfinished(Box<Transfer>),
}

impl From<Failure> for Halt {
    fn from(failure: Failure) -> Self {
        Self::Failed(failure)
    }
}

#[derive(Clone)]
pub(super) struct Desk {
    tray: Arc<Mutex<Tray>>,
    /// How far the caller's own request is followed.
    pub(super) wait_for: WaitFor,
    /// When the procedure began, by the teller's wall clock.
    pub(super) began: Timestamp,
    level: Level,
    custodian: Option<(PublicKey, Range<u64>)>,
    shards: usize,
    /// How long keys and records are waited for, if the procedure has so long.
    patience: Duration,
    premise: Option<Seen>,
    /// See [`Task::by_proven_payee`](crate::Task::by_proven_payee).
    pub(super) has_proven_payee: bool,
    /// Whether its payments are [forced](crate::Task::forced).
    pub(super) forces: bool,
    /// The call, if a hold's payee makes it.
    pub(super) payees_call: Option<PayeesCall>,
    captures: Vec<Payee>,
}

#[derive(Default)]
struct Tray {
    order: Option<Order>,
    answers: Option<Answers>,
    is_late: bool,
    /// A payer whose signer the procedure wants to know, and then that signer.
    payer: Option<AccountId>,
    signer: Option<PublicKey>,
    traced: Option<Traced>,
}

/// A call that a procedure waits for.
pub(super) struct Order {
    pub(super) works: Vec<Work>,
    pub(super) wait_for: WaitFor,
    pub(super) patience: Duration,
    pub(super) premise: Option<Seen>,
    pub(super) captures: Vec<Payee>,
}

impl Desk {
    pub(super) fn new(
        wait_for: WaitFor,
        custodian: Option<(PublicKey, Range<u64>)>,
        shards: usize,
        (began, level): (Timestamp, Level),
    ) -> Self {
        Self {
            tray: Arc::default(),
            wait_for,
            began,
            level,
            custodian,
            shards,
            patience: Duration::MAX,
            premise: None,
            has_proven_payee: false,
            forces: false,
            payees_call: None,
            captures: Vec::new(),
        }
    }

    pub(super) fn take_order(&self) -> Order {
        self.tray().order.take().expect("a procedure waits only for its desk")
    }

    pub(super) fn deliver(&self, answers: Answers, is_late: bool) {
        let traced = self.tray().traced.take();
        *self.tray() = Tray { answers: Some(answers), is_late, traced, ..Tray::default() };
    }

    /// Keeps the request of a final record, so that it is not asked for again.
    pub(super) fn remember(&self, recorded: Recorded, request: Option<Box<Executed>>) {
        self.tray().traced = Some(Traced(recorded, request));
    }

    fn remembered(&self, of: &Recorded) -> Option<Option<Executed>> {
        self.tray().traced.as_ref()?.request_at(of.shard, of.place)
    }

    /// Answers [`signs_for`](Self::signs_for), if that is what the procedure waits for.
    pub(super) fn name_signer(&self, find: impl FnOnce(AccountId) -> Option<PublicKey>) -> bool {
        let mut tray = self.tray();
        let payer = tray.payer.take();
        tray.signer = payer.and_then(find);
        payer.is_some()
    }

    /// Whether the teller has the key of this account's owner.
    pub(super) async fn signs_for(&self, Holder { id, account, .. }: &Holder) -> bool {
        self.tray().payer = Some(*id);
        let named = |tray: &Tray| tray.payer.map_or(Poll::Ready(tray.signer), |_| Poll::Pending);
        poll_fn(|_| named(&self.tray())).await.is_some_and(|signer| account.obeys(signer))
    }

    /// The same desk, for a write that is followed so far.
    pub(super) fn until(&self, wait_for: WaitFor) -> Self {
        Self { wait_for, ..self.clone() }
    }

    /// The same desk, for writes that are given up after so long.
    pub(super) fn within(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    /// The same desk, for a write that rests on a block which may not be final. Only the committee
    /// that made the block gets the write, so no loss can take the block and leave the write. If the
    /// bucket has another committee by then, the write fails as [overtaken](Failure::Overtaken).
    pub(super) fn after(&self, premise: Option<Seen>) -> Self {
        Self { premise, ..self.clone() }
    }

    /// The same desk, for a write whose `captures` pay these accounts.
    pub(super) fn capturing_for(&self, captures: Vec<Payee>) -> Self {
        Self { captures, ..self.clone() }
    }

    /// Whether the ledger is known to have level 5.
    pub(super) fn is_versioned(&self) -> bool {
        self.has(Level::VERSIONED)
    }

    /// Whether the ledger is known to have reached `level`.
    pub(super) fn has(&self, level: Level) -> bool {
        self.level >= level
    }

    /// Fails unless the ledger is known to keep a call's kind with its request.
    pub(super) fn ensure_versioned(&self) -> Result<(), Failure> {
        self.is_versioned().then_some(()).ok_or(Failure::Refused(Refusal::NeedsUpgrade))
    }

    pub(super) fn has_shard(&self, shard: ShardId) -> bool {
        shard.index() < self.shards
    }

    pub(super) fn custodian(&self) -> Result<PublicKey, Failure> {
        self.custodian.as_ref().map(|it| it.0).ok_or(Failure::NoOfficer)
    }

    pub(super) fn is_lane(&self, account: AccountId) -> bool {
        self.custodian.as_ref().is_some_and(|(_, lanes)| lanes.contains(&account.get()))
    }

    /// The custodian's first lane in `bucket`. It is the same at every teller.
    pub(super) fn lane_in(&self, bucket: BucketId) -> Result<AccountId, Failure> {
        let (_, lanes) = self.custodian.as_ref().ok_or(Failure::NoOfficer)?;
        let row = BUCKETS as u64;
        let number = lanes.start + (bucket.get() + row - lanes.start % row) % row;
        AccountId::new(number).ok().filter(|_| number < lanes.end).ok_or(Failure::NoOfficer)
    }

    /// Does `works` side by side, each of which is about a key or a record.
    pub(super) async fn transfers(&self, mut works: Vec<Work>) -> Vec<Result<Transfer, Halt>> {
        if let [Work::ReadRecord(sighted)] = &mut works[..] {
            sighted.request = sighted.request.take().or_else(|| self.remembered(sighted));
        }
        let transfer = |found| match found {
            Found::Answer(Answer::Transfer(transfer)) => Ok(transfer),
            Found::Answer(Answer::Unfinished(it)) => Err(Halt::Unfinished(Box::new(it))),
            other => Err(failure(other).into()),
        };
        self.call(works, self.patience).await.into_iter().map(transfer).collect()
    }

    pub(super) async fn transfer(&self, work: Work) -> Result<Transfer, Halt> {
        self.transfers(vec![work]).await.remove(0)
    }

    /// A step that some node cannot read would have its whole batch refused.
    pub(super) async fn write(&self, mut request: KeyedRequest) -> Result<Transfer, Halt> {
        if let (true, &[Step::Pay(leg)]) = (self.forces, &request.steps[..]) {
            request.steps[0] = Step::Compute { leg, measure: Measure::Forced, less: StepSet(0) };
        }
        let closes = request.steps.iter().any(|it| matches!(it, Step::Close(_, true)));
        if closes && self.has(Level::EXPLICIT) && request.remarks.assumes == Assumption::Nothing {
            request.remarks.assumes = Assumption::ClosingEndsCredit;
        }
        if request.level() > self.level.max(Level::BASE) {
            return Err(Failure::Refused(Refusal::NeedsUpgrade).into());
        }
        if let Some(call) = self.payees_call.filter(|_| self.is_versioned())
            && let Some(outcome) =
                call.give_notice(&self.capturing_for(Vec::new()), &request).await?
        {
            return Ok(outcome);
        }
        let debtors = request.steps.iter().filter(|it| needs_credit(it)).filter_map(Step::subject);
        let debtors = Vec::from_iter(debtors);
        let outcome = self.transfer(Work::Write(request)).await;
        let (Err(Halt::Failed(why)), Some(&first)) = (&outcome, debtors.first()) else {
            return outcome;
        };
        Err(Halt::Failed(match *why {
            Failure::LoanChanged => Failure::FundedLine(first),
            Failure::Refused(Refusal::Unsupported) => Failure::NoCredit(first),
            Failure::NotAllowed(it) | Failure::NotOwner(it) if debtors.contains(&it) => {
                Failure::NoCredit(it)
            }
            why => why,
        }))
    }

    /// What a write with this key and digest would be told, if the key is used.
    pub(super) async fn replay(
        &self,
        id: ScopedKey,
        digest: Digest,
    ) -> Result<Option<Transfer>, Halt> {
        match self.transfer(Work::Replay { id, digest }).await {
            Err(Halt::Failed(Failure::NotFound)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Writes the request, if one could be `made`. If not, the key's outcome comes before the reason:
    /// an earlier attempt may be why the check failed.
    pub(super) async fn write_or_replay(
        &self,
        (id, digest): (ScopedKey, Digest),
        made: Result<KeyedRequest, Halt>,
    ) -> Result<Transfer, Halt> {
        match made {
            Ok(request) => self.write(request).await,
            Err(Halt::Failed(why)) if !why.is_transient() => {
                self.replay(id, digest).await?.ok_or(why.into())
            }
            Err(halt) => Err(halt),
        }
    }

    pub(super) async fn accounts<const N: usize>(
        &self,
        accounts: [Naming; N],
    ) -> Result<[Option<Holder>; N], Failure> {
        let found = self.many_accounts(accounts.into()).await?;
        Ok(std::array::from_fn(|index| found[index]))
    }

    /// The same for any number of accounts.
    pub(super) async fn many_accounts(
        &self,
        accounts: Vec<Naming>,
    ) -> Result<Vec<Option<Holder>>, Failure> {
        let holder = |found| match found {
            Found::Answer(Answer::Account(it)) => Ok(Some(*it)),
            Found::Answer(Answer::Failed(Failure::NoSuchAccount(_) | Failure::NoSuchName)) => {
                Ok(None)
            }
            other => Err(failure(other)),
        };
        let works = accounts.into_iter().map(Work::ReadAccount).collect();
        self.call(works, Duration::MAX).await.into_iter().map(holder).collect()
    }

    pub(super) async fn account(&self, id: AccountId) -> Result<Holder, Failure> {
        let [found] = self.accounts([id.into()]).await?;
        found.ok_or(Failure::NoSuchAccount(id))
    }

    /// Waits until no loss of blocks can take the openings of `accounts`, which must exist.
    pub(super) async fn await_final_openings(
        &self,
        accounts: impl IntoIterator<Item = AccountId>,
    ) -> Result<(), Failure> {
        let ask = |id: AccountId| {
            (Target::HomeOf(id), Request::Catalog(Catalog::FinalAccounts(vec![id.into()])))
        };
        let questions = BTreeSet::from_iter(accounts).into_iter().map(ask).collect();
        self.ask_all(questions).await.into_iter().try_for_each(|reply| reply.map(drop))
    }

    pub(super) async fn holds(&self, ids: Vec<OrderId>) -> Result<Vec<HoldState>, Failure> {
        let state = |found| match found {
            Found::Hold(state) => Ok(state),
            other => Err(failure(other)),
        };
        let works = ids.into_iter().map(Work::ReadHold).collect();
        self.call(works, Duration::MAX).await.into_iter().map(state).collect()
    }

    pub(super) async fn hold(&self, id: OrderId) -> Result<HoldState, Failure> {
        Ok(self.holds(vec![id]).await?[0])
    }

    /// The reply is of the kind that `request` calls for.
    pub(super) async fn ask(&self, target: Target, request: Request) -> Result<Reply, Failure> {
        self.ask_all(vec![(target, request)]).await.remove(0)
    }

    /// Asks them side by side.
    pub(super) async fn ask_all(&self, all: Vec<(Target, Request)>) -> Vec<Result<Reply, Failure>> {
        let reply = |found| match found {
            Found::Reply(reply) => Ok(*reply),
            other => Err(failure(other)),
        };
        let works = all.into_iter().map(|(target, it)| Work::Ask(target, Box::new(it))).collect();
        self.call(works, Duration::MAX).await.into_iter().map(reply).collect()
    }

    pub(super) async fn record(
        &self,
        target: Target,
        request: Request,
    ) -> Result<Option<Recorded>, Failure> {
        let Reply::Record(found) = self.ask(target, request).await? else { unreachable!() };
        Ok(found)
    }

    /// What took a nonce, in whichever of its payer's homes.
    pub(super) async fn order(&self, id: OrderId) -> Result<Recorded, Failure> {
        if let Some(recorded) = self.trace_order(id).await {
            return Ok(recorded);
        }
        match self.record(Target::HomeOf(id.payer), Request::Order(id)).await {
            Err(Failure::Refused(Refusal::Earlier)) => {}
            Err(Failure::Refused(Refusal::NoSuchAccount(_))) => return Err(Failure::NotFound),
            found => return found?.ok_or(Failure::NotFound),
        }
        let question = || Box::new(Request::Query(Query::Taken(id)));
        let mut patience = CANVASS_PATIENCE;
        loop {
            let shards = ShardId::first(self.shards);
            let works = shards.map(|shard| Work::Ask(Target::Shard(shard), question())).collect();
            let mut obstacle = None;
            for found in self.call(works, patience).await {
                match found {
                    Found::Reply(reply) => {
                        if let Reply::Record(Some(recorded)) = *reply {
                            return Ok(recorded);
                        }
                    }
                    other => {
                        obstacle = Some(failure(other)).filter(|it| it.is_transient()).or(obstacle)
                    }
                }
            }
            match obstacle {
                Some(Failure::Unavailable(_)) if !self.tray().is_late => patience *= 2,
                other => return Err(other.unwrap_or(Failure::Refused(Refusal::NotKept))),
            }
        }
    }

    /// The request that left a record. A payment by nonce belongs to none.
    pub(super) async fn request_of(&self, of: &Recorded) -> Result<Option<Executed>, Failure> {
        self.request_at(of.shard, of.place).await
    }

    /// The same for the record at a place.
    pub(super) async fn request_at(
        &self,
        shard: ShardId,
        place: Place,
    ) -> Result<Option<Executed>, Failure> {
        let remembered = self.tray().traced.as_ref().and_then(|it| it.request_at(shard, place));
        if let Some(request) = remembered {
            return Ok(request);
        }
        let query = Query::Requests { height: place.height, indexes: vec![place.index] };
        let reply = self.ask(Target::Shard(shard), Request::Query(query)).await?;
        let Reply::Requests(mut found) = reply else { unreachable!() };
        Ok(found.remove(0))
    }

    /// The same for each of some records, side by side.
    pub(super) async fn requests_of(
        &self,
        all: &[Recorded],
    ) -> Vec<Result<Option<Executed>, Failure>> {
        if let [one] = all
            && let Some(request) = self.remembered(one)
        {
            return vec![Ok(request)];
        }
        let question = |of: &Recorded| {
            let query = Query::Requests { height: of.place.height, indexes: vec![of.place.index] };
            (Target::Shard(of.shard), Request::Query(query))
        };
        let request = |reply: Result<Reply, Failure>| {
            let Reply::Requests(mut found) = reply? else { unreachable!() };
            Ok(found.remove(0))
        };
        self.ask_all(all.iter().map(question).collect()).await.into_iter().map(request).collect()
    }

    async fn call(&self, works: Vec<Work>, patience: Duration) -> Vec<Found> {
        let Self { wait_for, premise, .. } = *self;
        let captures = self.captures.clone();
        self.tray().order = Some(Order { works, wait_for, patience, premise, captures });
        let answered = || self.tray().answers.take().map_or(Poll::Pending, Poll::Ready);
        let mut answers = poll_fn(|_| answered()).await;
        std::iter::from_fn(|| answers.next_found()).collect()
    }

    fn tray(&self) -> MutexGuard<'_, Tray> {
        self.tray.lock().expect("only the loop takes the lock")
    }
}

fn failure(found: Found) -> Failure {
    match found {
        Found::Answer(Answer::Failed(failure)) => failure,
        _ => unreachable!("each task has its own kind of answer"),
    }
}
