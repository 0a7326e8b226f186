//! Real tellers, which crash, on a network that delays and loses their frames to the nodes.

mod callers;
mod check;
#[cfg(test)]
pub(crate) mod lapses_tests;
mod lies;
mod links;
pub(crate) mod market;
mod tills;

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use kedge_ledger::{
    AccountId, Appointment, BUCKETS, Currency, Input, NodeId, Opening, Openings, Rights, Seat,
    SecretKey, ShardId, check_inputs, testing::account,
};
use kedge_service::{Failure, Overload, Refusal, Reply, Request, RequestId};
use kedge_teller::{
    Answer, Call, CallId, Custodian, Event, Keyring, Output, Question, QuestionId, Setup, Teller,
};

use self::{
    callers::{Attempt, Callers},
    lies::Lie,
    links::Links,
    market::{Errand, Market},
};
use crate::{
    agenda::{Agenda, Time, millis},
    bank,
    coverage::Path,
    dice::Dice,
    oracle::Check,
    plan::Growth,
    run::Run,
    world::{Response, World},
};

const TELLERS: usize = 3;
/// The tellers' payers and lanes share buckets with the first accounts, and so move with them.
const FIRST_PAYER: u64 = 3 * BUCKETS as u64;
const PAYERS: u64 = 4;
const FIRST_LANE: u64 = 5 * BUCKETS as u64;

/// One life of one teller.
type Process = u64;
type Link = (Process, NodeId);

enum Due {
    Begin,
    Crash,
    Call(Wish),
    Deliver(Process, NodeId, Vec<(QuestionId, Request)>),
    Respond((Process, NodeId), QuestionId, Response),
    /// A teller finds that its link has broken.
    Cut(Process, NodeId),
}

#[derive(Debug)]
enum Wish {
    Attempt(Attempt),
    Errand(Errand),
    /// A call that is made once.
    Chore(Call),
    /// The same, of a story that goes on meanwhile, and the position of its answer.
    #[cfg(test)]
    Aside(Call, usize),
}

pub(super) struct Tellers {
    callers: Callers,
    market: Market,
    running: BTreeMap<Process, Teller>,
    started: Process,
    /// So few that tellers take each other's nonces, and some shards have none.
    lanes: Range<u64>,
    /// The mean time between two new keys, and between two crashes.
    gaps: (Duration, Duration),
    /// How many in a hundred messages are lost, and how many are held up for seconds. As many frames are cut.
    trouble_percent: u64,
    storm_until: Time,
    agenda: Agenda<Due>,
    links: Links,
    questions: BTreeMap<RequestId, (Link, QuestionId, Option<Lie>)>,
    calls: BTreeMap<(Process, CallId), Wish>,
    /// The answer to the last chore.
    chore: Option<Answer>,
    #[cfg(test)]
    asides: Vec<Option<Answer>>,
    /// When a teller last heard from each shard that it had no room.
    full_at: BTreeMap<ShardId, Time>,
    /// Whether their wall clocks stand still. No resend is late then, so resends alone must empty the tills.
    pub(super) are_clocks_still: bool,
    dice: Dice,
}

fn custodian_key() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

/// The first payer has a key of its own, and so is its own lane.
fn own_key(payer: AccountId) -> Option<SecretKey> {
    if payer == bank::issuer() {
        return Some(bank::key_of(0));
    }
    (payer.get() == FIRST_PAYER).then(|| SecretKey::from_seed([2; 32]))
}

fn payers() -> impl Iterator<Item = AccountId> {
    (FIRST_PAYER..FIRST_PAYER + PAYERS).map(account)
}

impl Tellers {
    pub(super) fn new(mut dice: Dice) -> Self {
        Self {
            market: Market::new(Dice::new(0), false),
            callers: Callers::new(dice.split()),
            running: BTreeMap::new(),
            started: 0,
            lanes: FIRST_LANE..FIRST_LANE + dice.pick(&[2, 5, 12]),
            gaps: (millis(dice.pick(&[30, 100])), millis(dice.pick(&[200, 1000, 5000]))),
            trouble_percent: dice.pick(&[0, 1, 5]),
            storm_until: Time::ZERO,
            agenda: Agenda::default(),
            links: Links::default(),
            questions: BTreeMap::new(),
            calls: BTreeMap::new(),
            chore: None,
            #[cfg(test)]
            asides: Vec::new(),
            full_at: BTreeMap::new(),
            are_clocks_still: false,
            dice,
        }
    }

    /// Has callers bring new keys, and tellers crash, from now until `until`.
    pub(super) fn apply_load(&mut self, world: &World, payees: Vec<AccountId>, until: Time) {
        (self.storm_until, self.callers.payees) = (until, payees);
        while self.running.len() < TELLERS {
            self.start(world);
        }
        self.agenda.add(world.now, Due::Begin);
        self.agenda.add(world.now, Due::Crash);
    }

    /// Has each key cancelled, or its outcome followed to the end, so that nothing is left on its way.
    pub(super) fn settle_every_key(&mut self, now: Time) {
        for attempt in self.callers.last_attempts() {
            self.agenda.add(now, Due::Call(Wish::Attempt(attempt)));
        }
    }

    /// Has callers send what is void. A teller that sent it again and again would never answer them.
    pub(super) fn send_voids(&mut self, world: &World) {
        for attempt in self.callers.void_attempts(world) {
            self.agenda.add(world.now, Due::Call(Wish::Attempt(attempt)));
        }
    }

    /// The market has lanes of its own, which are officers.
    fn is_at_market(&self) -> bool {
        self.lanes == market::LANES
    }

    fn schedule_errands(&mut self) {
        for (at, errand) in self.market.take_due() {
            self.agenda.add(at, Due::Call(Wish::Errand(errand)));
        }
    }

    /// Begins or ends a time in which a shard loses what is not final. Callers forget all else.
    #[cfg(test)]
    pub(super) fn set_may_lose(&mut self, may_lose: bool) {
        self.callers.may_lose = may_lose;
        for story in self.callers.stories.values_mut().filter(|_| may_lose) {
            story.outcomes.retain(|told| told.transfer.is_final);
            story.reused.clear();
        }
    }

    pub(super) fn next_at(&self) -> Time {
        self.running.values().filter_map(Teller::deadline).fold(self.agenda.next_at(), Time::min)
    }

    /// What a caller still waits for, or what is still on its way to a node.
    pub(super) fn unfinished(&self) -> Option<String> {
        let due = self.agenda.items().find_map(|due| match due {
            Due::Call(wish) => Some(format!("{wish:?}")),
            Due::Deliver(.., frame) => Some(format!("{frame:?}")),
            _ => None,
        });
        self.calls.values().next().map(|attempt| format!("{attempt:?}")).or(due)
    }

    pub(super) fn handle(&mut self, now: Time, id: RequestId, response: &Response) {
        if let Some((link, question, lie)) = self.questions.remove(&id) {
            let response =
                lie.map_or_else(|| response.clone(), |lie| lie.told_in_place_of(response));
            self.carry(now, Due::Respond(link, question, response));
        }
    }

    pub(super) fn step(&mut self, world: &mut World) -> Check {
        let (now, mut woken) = (world.now, None);
        match self.agenda.pop_due(now) {
            Some(Due::Begin) if now < self.storm_until => {
                if self.is_at_market() {
                    self.market.begin(world);
                    self.schedule_errands();
                } else {
                    for (at, attempt) in self.callers.begin(world) {
                        self.agenda.add(at, Due::Call(Wish::Attempt(attempt)));
                    }
                }
                self.agenda.add(now + self.dice.up_to(2 * self.gaps.0), Due::Begin);
            }
            Some(Due::Crash) if now < self.storm_until => self.crash(world),
            Some(Due::Call(mut wish)) => {
                let process = self.any_process();
                let call = match &mut wish {
                    Wish::Attempt(attempt) => self.callers.call(attempt),
                    Wish::Errand(errand) => self.market.call(world, *errand),
                    Wish::Chore(call) => call.clone(),
                    #[cfg(test)]
                    Wish::Aside(call, _) => call.clone(),
                };
                let teller = self.running.get_mut(&process).expect("it was just picked");
                teller.handle_level(world.roster.level());
                if !self.are_clocks_still {
                    teller.handle_wall_clock(market::wall_clock(world));
                }
                self.calls.insert((process, teller.handle_call(now, call)), wish);
                woken = Some(process);
            }
            Some(Due::Deliver(process, node, frame)) => {
                for (question, request) in frame {
                    let lie = Lie::of(process, node, &request);
                    self.questions
                        .insert(world.ask(node, request), ((process, node), question, lie));
                }
            }
            Some(Due::Respond(link @ (process, node), question, response)) => {
                if self.links.take_answer(link, question)
                    && let Some(teller) = self.running.get_mut(&process)
                {
                    if let NodeId::Shard(shard, _) = node
                        && is_for_lack_of_room(&response)
                    {
                        self.full_at.insert(shard, now);
                    }
                    teller.handle_response(now, question, response);
                    woken = Some(process);
                }
            }
            Some(Due::Cut(process, node)) => {
                let lost = self.links.cut((process, node));
                if let Some(teller) = self.running.get_mut(&process) {
                    lost.into_iter().for_each(|id| teller.handle_response(now, id, None));
                    woken = Some(process);
                }
            }
            _ => {}
        }
        let is_due = |teller: &Teller| teller.deadline().is_some_and(|at| at <= now);
        let due =
            self.running.iter().filter(|&(&process, it)| woken == Some(process) || is_due(it));
        Vec::from_iter(due.map(|(&process, _)| process))
            .into_iter()
            .try_for_each(|process| self.advance(world, process))
    }

    fn advance(&mut self, world: &mut World, process: Process) -> Check {
        let teller = self.running.get_mut(&process).expect("it is running");
        teller.advance(world.now);
        for output in Vec::from_iter(std::iter::from_fn(|| teller.poll())) {
            match output {
                Output::Frame(node, frame) => self.send(world, (process, node), frame),
                Output::Answer(call, mut answers) => {
                    let wish =
                        self.calls.remove(&(process, call)).expect("a call is answered once");
                    let answer = answers.next().expect("it has one task");
                    world.trace("a caller", format_args!("gets {answer:?} for {wish:?}"));
                    let is_definite = match &wish {
                        Wish::Attempt(attempt) => self.callers.hear(world, attempt, answer),
                        Wish::Errand(errand) => self.market.hear(world, *errand, answer),
                        Wish::Chore(_) => {
                            self.chore = Some(answer);
                            Ok(true)
                        }
                        #[cfg(test)]
                        &Wish::Aside(_, position) => {
                            self.asides[position] = Some(answer);
                            Ok(true)
                        }
                    }?;
                    if !is_definite {
                        self.agenda.add(world.now + self.dice.millis(0..200), Due::Call(wish));
                    }
                    self.schedule_errands();
                }
            }
        }
        Ok(())
    }

    /// What is before a cut arrives whole, and the rest never does.
    fn send(
        &mut self,
        world: &mut World,
        link @ (process, node): (Process, NodeId),
        frame: Vec<(QuestionId, Question)>,
    ) {
        if self.links.note_sent(link, frame.iter().map(|&(id, _)| id)) {
            let teller = self.running.get_mut(&process).expect("it is running");
            teller.handle_cadence(node, links::cadence(&mut self.dice));
            if let Some(round_at) = links::round_at(node) {
                teller.handle_round(node, round_at);
            }
        }
        let request = |question| match question {
            Question::Read(request) => request,
            Question::Submit(batch) => {
                Request::Submit(check_inputs(&world.fixture.genesis, [batch.sign()]).remove(0))
            }
        };
        let mut frame = Vec::from_iter(frame.into_iter().map(|(id, it)| (id, request(it))));
        if world.now < self.storm_until && self.dice.percent(self.trouble_percent) {
            world.paths.count(Path::TellerLinksCut);
            frame.truncate(self.dice.pick(&Vec::from_iter(0..=frame.len())));
            self.agenda.add(world.now + self.dice.millis(0..10), Due::Cut(process, node));
        }
        self.carry(world.now, Due::Deliver(process, node, frame));
    }

    fn carry(&mut self, now: Time, message: Due) {
        let trouble = if now < self.storm_until { self.trouble_percent } else { 0 };
        let most_ms = if self.dice.percent(trouble) { 6000 } else { 3 };
        if !self.dice.percent(trouble) {
            self.agenda.add(now + self.dice.millis(0..most_ms), message);
        }
    }

    /// What it has sent still arrives. Its callers get no answer, and try again.
    fn crash(&mut self, world: &mut World) {
        let victim = self.any_process();
        count_events(world, &self.running.remove(&victim).expect("it was just picked"));
        for (_, wish) in self.calls.extract_if(.., |&(process, _), _| process == victim) {
            world.paths.count(Path::TellerCallsLost);
            if let Wish::Attempt(attempt) = &wish {
                self.callers.note_doubt(attempt);
            }
            self.agenda.add(world.now + self.dice.millis(0..200), Due::Call(wish));
        }
        self.start(world);
        self.agenda.add(world.now + self.dice.up_to(2 * self.gaps.1), Due::Crash);
    }

    /// It knows only the map of the genesis.
    fn start(&mut self, world: &World) {
        let genesis = Arc::new(world.fixture.genesis.clone());
        let custodian = Custodian { key: custodian_key(), lanes: self.lanes.clone() };
        let keyring = Keyring { custodian: Some(custodian), own_key: Box::new(own_key) };
        let (map, seed) = (genesis.map(), self.dice.any());
        let mut teller = Teller::new(Setup { genesis, map, keyring, accepts_restore: false, seed });
        teller.handle_shard_count(world.shards().len());
        // With so small a budget it is frugal in a storm.
        if let Some(budget) = std::num::NonZeroU32::new(self.dice.pick(&[0, 0, 40])) {
            teller.set_frame_budget(budget);
        }
        self.started += 1;
        self.running.insert(self.started, teller);
    }

    fn any_process(&mut self) -> Process {
        self.dice.pick(&Vec::from_iter(self.running.keys().copied()))
    }
}

fn is_for_lack_of_room(response: &Response) -> bool {
    matches!(
        response,
        Some(Err(Failure::Refused(Refusal::Overloaded {
            cause: Overload::BlockFull | Overload::Queue,
            ..
        })))
    )
}

fn count_events(world: &mut World, teller: &Teller) {
    for (event, path) in [
        (Event::BatchesUnknown, Path::TellerBatchesUnknown),
        (Event::LanesLost, Path::TellerLanesLost),
        (Event::Skipped, Path::TellerRequestsSkipped),
        (Event::Retraced, Path::TellerKeysRetraced),
        (Event::Replays, Path::TellerReplays),
        (Event::RangeAnswers, Path::TellerRangeAnswers),
        (Event::TicketsAsked, Path::TellerTicketsAsked),
    ] {
        world.paths.add(path, teller.counters().get(event));
    }
}

impl Run {
    /// Opens the tellers' payers and lanes, and has the richest of the `first` accounts fund the payers.
    pub(super) fn open_tellers_accounts(&mut self, first: usize) -> Check {
        let lanes = self.tellers.lanes.clone().map(account);
        for id in payers().chain(lanes) {
            let (fixture, owner) = (&self.world.fixture, own_key(id).unwrap_or_else(custodian_key));
            let openings = Openings(vec![Opening { account: id, owner: owner.public() }]);
            let input = Input::Openings(fixture.sign(openings, &fixture.keys.operator()));
            let checked = check_inputs(&fixture.genesis, [input]).remove(0);
            self.clients.submit(self.world.now, (self.clients.wallets.home(id), checked));
        }
        self.fund(first, &Vec::from_iter(payers()))
    }

    /// A storm in which a marketplace makes every call that a teller has.
    pub(super) fn market_storm(&mut self, first: usize, length: Duration) -> Check {
        if self.plan.debts && self.world.roster.debts_allowed().is_none() {
            self.operator.begin(self.world.now, Growth::Debts);
            self.calm()?;
        }
        let credit = self.world.roster.debts_allowed().is_some();
        let clerk = Rights { open: true, freeze: true, recover: false, credit };
        let lanes = market::LANES.map(|lane| (account(lane), Currency::FIRST, clerk));
        let customers = market::accounts().map(|(id, currency)| (id, currency, Rights::default()));
        for (id, currency, rights) in lanes.chain(customers) {
            let opening = Opening { account: id, owner: custodian_key().public() };
            self.appoint(Appointment::Open { opening, currency, name: None, rights });
        }
        self.calm()?;
        let funded = market::accounts().filter(|it| it.1 == Currency::FIRST).map(|it| it.0);
        self.fund(first, &Vec::from_iter(funded))?;

        self.tellers.market = Market::new(self.dice.split(), self.plan.debts);
        self.tellers.lanes = market::LANES;
        for teller in std::mem::take(&mut self.tellers.running).into_values() {
            count_events(&mut self.world, &teller);
        }
        self.tellers.apply_load(&self.world, Vec::new(), self.world.now + length);
        self.storm(length)?;
        self.calm()?;
        // An outcome that is heard only now can lead to further deals.
        while self.tellers.market.settle_every_deal(self.world.now) {
            self.tellers.schedule_errands();
            self.calm()?;
        }
        if !self.tellers.are_clocks_still {
            self.empty_tills()?;
        }
        self.await_all_final()?;
        self.tellers.market.read_every_hold(self.world.now);
        self.tellers.schedule_errands();
        self.await_all_final()
    }

    fn fund(&mut self, first: usize, payers: &[AccountId]) -> Check {
        let mut richest = (0, account(0));
        for id in (0..first as u64).map(account) {
            let member = NodeId::Shard(self.clients.home_of(id.bucket()).shard, Seat::ALL[0]);
            if let Reply::Account(Some(found)) = self.insist(member, Request::Account(id))? {
                richest = richest.max((found.balance.0, id));
            }
        }
        let share = (richest.0 / (payers.len() as u64 + 1)).clamp(1, 1000);
        for &payer in payers {
            let funding = self.clients.wallets.pay(richest.1, payer, share);
            self.clients.submit(self.world.now, funding);
        }
        self.calm()
    }
}
