//! The clients. Each submission is pursued until it has a definite answer, and each receipt until
//! it has arrived. Reads are asked once, of any member, since the oracle judges every answer.

mod errand;
mod moves;
mod reads;
mod wallets;

use std::collections::BTreeMap;

use kedge_ledger::{Checked, Height, Input, MAX_SHARDS, NodeId, Record, SEATS, Seat, ShardId};
use kedge_service::{Answer, Failure, Recorded, Refusal, Reply, Request, RequestId};

pub(super) use self::wallets::{MARK, Wallets};
use self::{errand::Errand, moves::Mover};
use super::{
    agenda::{Agenda, Time},
    coverage::Path,
    dice::Dice,
    oracle::{Check, records_in, require},
    plan::{Load, Plan},
    world::{Response, World},
};

/// Clients start nothing new while this many of their orders and receipts are unfinished, or four
/// blocks' worth if that is less. It overloads the ledger, and still lets the calm be short.
const MAX_UNFINISHED: u64 = 80;

enum Due {
    Burst,
    Read,
    Move,
    Attempt(Errand),
}

pub(super) struct Clients {
    pub(super) wallets: Wallets,
    mover: Mover,
    load: Load,
    load_until: Time,
    max_unfinished: u64,
    agenda: Agenda<Due>,
    attempts: BTreeMap<RequestId, Errand>,
    /// By shard: who is believed to lead, and the last block that anything was acknowledged in.
    leaders: Vec<Seat>,
    acknowledged: Vec<Height>,
    /// What has been answered, for sending again and for asking about.
    submitted: Vec<(ShardId, Checked)>,
    records: Vec<(ShardId, Recorded)>,
    dice: Dice,
}

impl Clients {
    pub(super) fn new(plan: &Plan, world: &World, mut dice: Dice) -> Self {
        Self {
            wallets: Wallets::new(plan, &world.fixture, dice.split()),
            mover: Mover::new(plan, world),
            load: plan.load,
            load_until: Time::ZERO,
            max_unfinished: MAX_UNFINISHED.min(4 * plan.setup.limits.block_operations),
            agenda: Agenda::default(),
            attempts: BTreeMap::new(),
            leaders: vec![Seat::ALL[0]; MAX_SHARDS],
            acknowledged: vec![Height(0); MAX_SHARDS],
            submitted: Vec::new(),
            records: Vec::new(),
            dice,
        }
    }

    /// Makes random payments and reads from now until `until`.
    pub(super) fn apply_load(&mut self, now: Time, until: Time) {
        self.load_until = until;
        self.agenda.add(now, Due::Burst);
        self.agenda.add(now, Due::Read);
        if self.mover.gap.is_some() {
            self.agenda.add(now, Due::Move);
        }
    }

    /// Sees a submission through, starting at `at`.
    pub(super) fn submit(&mut self, at: Time, (shard, input): (ShardId, Checked)) {
        let open = (0..input.as_ref().size().operations as usize).collect();
        let errand = Errand::Submit { shard, input, may_give_up: self.load_until > at, open };
        self.agenda.add(at, Due::Attempt(errand));
    }

    /// `shard` has been rebuilt up to block `last`, so all that it answered is sent again. Gives how
    /// many of the records that clients were shown are lost.
    #[cfg(test)]
    pub(super) fn send_again(&mut self, now: Time, shard: ShardId, last: Height) -> usize {
        self.wallets.lose_openings(shard, last);
        self.acknowledged[shard.index()] = last;
        for again in Vec::from_iter(self.submitted.extract_if(.., |it| it.0 == shard)) {
            self.submit(now, again);
        }
        let is_rival = |it: &kedge_ledger::Opening| {
            self.wallets.owner_of_lost(it.account).is_some_and(|owner| owner != it.owner)
        };
        let is_moot = |errand: &Errand| match errand {
            Errand::Follow(ticket) => ticket.source == shard,
            Errand::Submit { input, .. } if let Input::Openings(it) = input.as_ref() => {
                it.body.0.iter().any(is_rival)
            }
            _ => false,
        };
        self.attempts.retain(|_, errand| !is_moot(errand));
        self.agenda.retain(|due| !matches!(due, Due::Attempt(errand) if is_moot(errand)));
        self.records.extract_if(.., |(at, it)| *at == shard && it.place.height > last).count()
    }

    pub(super) fn unfinished(&self) -> impl Iterator<Item = &Errand> {
        let waiting = self.agenda.items().filter_map(|due| match due {
            Due::Attempt(errand) => Some(errand),
            Due::Burst | Due::Read | Due::Move => None,
        });
        waiting.chain(self.attempts.values())
    }

    /// An unfinished errand that has no need of the shard that is `down`.
    pub(super) fn unfinished_without(&self, down: ShardId) -> Option<&Errand> {
        let (mut waiting, mut others): (Vec<_>, Vec<_>) =
            self.unfinished().partition(|errand| self.needs(errand, down));
        // A batch waits as a whole, and so do the later nonces of every payer in it.
        while let Some(batch) = waiting.pop() {
            waiting.extend(others.extract_if(.., |errand| errand.comes_after(batch)));
        }
        others.first().copied()
    }

    /// A bucket that was ordered to or from `shard` may be there, or an old outcome of its accounts,
    /// or the word of where it went.
    fn needs(&self, errand: &Errand, shard: ShardId) -> bool {
        errand.shard() == shard
            || matches!(errand, Errand::Follow(ticket) if ticket.source == shard)
            || errand.buckets().into_iter().any(|bucket| self.mover.concerns(bucket, shard))
    }

    pub(super) fn is_loading(&self, now: Time) -> bool {
        now < self.load_until
    }

    /// The last block of `shard` that any client has been told of.
    pub(super) fn acknowledged(&self, shard: ShardId) -> Height {
        self.acknowledged[shard.index()]
    }

    pub(super) fn next_at(&self) -> Time {
        self.agenda.next_at()
    }

    pub(super) fn step(&mut self, world: &mut World) {
        let now = world.now;
        match self.agenda.pop_due(now) {
            Some(Due::Attempt(errand)) => self.attempt(world, errand),
            Some(Due::Burst) if now < self.load_until => {
                let unfinished: u64 = self.unfinished().map(Errand::operations).sum();
                let room = self.max_unfinished.saturating_sub(unfinished);
                (0..self.load.burst_submissions.min(room)).for_each(|_| self.begin(world));
                self.agenda.add(now + self.dice.up_to(2 * self.load.burst_gap), Due::Burst);
            }
            Some(Due::Read) if now < self.load_until => {
                self.read(world);
                self.agenda.add(now + self.dice.up_to(2 * self.load.read_gap), Due::Read);
            }
            Some(Due::Move) if now < self.load_until => self.order_move(world),
            _ => {}
        }
    }

    pub(super) fn handle(
        &mut self,
        world: &mut World,
        id: RequestId,
        response: &Response,
    ) -> Check {
        let (errand, may_prune) = (self.attempts.remove(&id), world.keepers < SEATS);
        if let Some(Err(Failure::Refused(it @ (Refusal::Pruned(_) | Refusal::NotKept)))) = response
        {
            require!(may_prune, "P3", "a member that keeps everything says: {it}");
            world.paths.count(Path::AnswersPruned);
            return Ok(());
        }
        let Some(mut errand) = errand else { return Ok(()) };
        let shard = errand.shard();
        match response {
            Some(Ok(Reply::Record(None))) => {
                if let Errand::Ask(shard, _) = &mut errand {
                    *shard = self.dice.pick(&world.shards());
                }
            }
            Some(Ok(Reply::Orders(answers)))
                if !may_prune
                    // No submission waits for the store, so an evicted outcome is asked for apart.
                    && (errand.orders().zip(answers))
                        .any(|(id, it)| *it == Answer::Used && !world.has_evicted(shard, id))
                    && matches!(&errand, Errand::Submit { input, .. } if !self.has_moved(input)) =>
            {
                errand.commit();
            }
            Some(Err(Failure::Refused(Refusal::Elsewhere(home))))
                if let Some(it) = errand.account() =>
            {
                self.wallets.learn(it.bucket(), *home);
            }
            Some(Ok(reply)) => {
                self.finish(world, errand, reply);
                return Ok(());
            }
            Some(Err(Failure::Refused(Refusal::NotLeader(seat)))) => {
                self.leaders[shard.index()] = *seat
            }
            Some(Err(Failure::Refused(
                Refusal::NoMajority | Refusal::CatchingUp | Refusal::NeedsOperator,
            ))) => self.try_another(shard),
            // Its opening is being sent again too. The oracle judges whether the refusal is true.
            Some(Err(Failure::Refused(Refusal::NoSuchAccount(id))))
                if self.wallets.owner_of_lost(*id).is_some() => {}
            Some(Err(Failure::Refused(refusal))) => {
                let is_for_now = refusal.retry_after().is_some_and(|wait| !wait.is_zero());
                require!(is_for_now, "refusals", "{errand:?} is refused for good: {refusal}");
            }
            Some(Err(Failure::Unknown)) | None => {
                errand.commit();
                self.try_another(shard);
            }
        }
        // Orders that were only ever refused are certainly not in the ledger, so their nonces are free.
        if let Errand::Submit { input, may_give_up: true, .. } = &mut errand
            && world.now < self.load_until
            && self.dice.percent(3)
        {
            world.paths.count(Path::SubmissionsGivenUp);
            *input = self.wallets.rival(input);
        }
        let most = if matches!(response, Some(Err(Failure::Refused(Refusal::NotLeader(_))))) {
            20
        } else {
            250
        };
        self.agenda.add(world.now + self.dice.millis(1..most), Due::Attempt(errand));
        Ok(())
    }

    fn begin(&mut self, world: &mut World) {
        let now = world.now;
        match self.dice.within(0..100) {
            0..5 => {
                let openings = self.wallets.openings();
                self.submit(now, openings);
            }
            5..9 => {
                let (shard, input) = self.wallets.unacceptable();
                world
                    .ask(NodeId::Shard(shard, self.leaders[shard.index()]), Request::Submit(input));
            }
            9..20 if !self.submitted.is_empty() => {
                let (shard, old) = self.dice.pick(&self.submitted);
                let input = if self.dice.percent(25) { self.wallets.rival(&old) } else { old };
                self.submit(now, (shard, input));
            }
            _ => {
                let (shard, input) = self.wallets.orders(self.load);
                if self.dice.percent(6) {
                    let (rival, at) = (self.wallets.rival(&input), now + self.dice.millis(0..10));
                    self.submit(at, (shard, rival));
                }
                // The payer's next orders overtake one that is held back.
                let most = if self.dice.percent(10) { 400 } else { 1 };
                let at = now + self.dice.millis(0..most);
                self.submit(at, (shard, input));
            }
        }
    }

    fn attempt(&mut self, world: &mut World, mut errand: Errand) {
        if let (Some(account), Errand::Submit { shard, .. }) = (errand.account(), &mut errand) {
            *shard = self.wallets.home(account);
        }
        let (shard, astray) = (errand.shard(), self.dice.percent(5));
        let seat = if astray { self.dice.pick(&Seat::ALL) } else { self.leaders[shard.index()] };
        let (node, request) = (NodeId::Shard(shard, seat), errand.request());
        if world.is_up(node) {
            self.attempts.insert(world.ask(node, request), errand);
        } else {
            self.try_another(shard);
            self.agenda.add(world.now + self.dice.millis(1..100), Due::Attempt(errand));
        }
    }

    fn finish(&mut self, world: &mut World, errand: Errand, reply: &Reply) {
        self.follow_moves(world, &errand, reply);
        let shard = errand.shard();
        let acknowledged = &mut self.acknowledged[shard.index()];
        if let Reply::Openings { height, .. } = reply {
            *acknowledged = (*acknowledged).max(*height);
        }
        for recorded in records_in(reply) {
            let acknowledged = &mut self.acknowledged[shard.index()];
            *acknowledged = (*acknowledged).max(recorded.place.height);
            self.records.push((shard, recorded));
            let ticket = match recorded.record {
                Record::HandedOver(_, ticket) => Some(ticket),
                record => record.departure().map(|(ticket, _)| ticket),
            };
            if let Some(ticket) = ticket {
                self.agenda.add(world.now, Due::Attempt(Errand::Follow(ticket)));
            }
        }
        if let Some(last) = records_in(reply).pop().filter(|_| self.dice.percent(40)) {
            self.read_back(world, shard, last);
        }
        if let (Some(_), Errand::Submit { input, .. }) = (errand.account(), errand) {
            if let (Input::Openings(signed), Reply::Openings { results, height }) =
                (input.as_ref(), reply)
            {
                self.wallets.opened(&signed.body.0, results, *height);
            }
            self.submitted.push((shard, input));
        }
    }

    fn try_another(&mut self, shard: ShardId) {
        self.leaders[shard.index()] = self.dice.pick(&Seat::ALL);
    }
}
