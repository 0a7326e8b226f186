//! One of 64 tellers at 600,000 payments a second with their reads, in virtual time.
//!
//! The teller and the members' [`Holding`] are real, and the rest is a model. Run it with `--nocapture` to
//! see where the time goes.

mod model;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::model::{Model, SHARDS, ms};
use super::*;
use crate::Event;

/// Figures are taken between these times, once the teller has found its members and its gap.
const MEASURED: std::ops::Range<Time> = Time::from_secs(6)..Time::from_secs(10);
const PAYMENTS_PER_S: u32 = 9400;
const STATUS_DELAY: Duration = Duration::from_secs(1);
/// Linux acknowledges by itself after this long, or once it has two frames.
const ACK_DELAY: Duration = Duration::from_millis(40);

#[expect(clippy::large_enum_variant, reason = "answers are most of what is due")]
enum Due {
    Payment,
    Status(ScopedKey),
    Frame(NodeId, Vec<(QuestionId, Question)>, Duration),
    Ready(NodeId, (u64, bool), Answered),
    Release(NodeId),
    Answers(NodeId, Vec<Answered>, Time),
}

struct Answered {
    id: QuestionId,
    served: (Time, Time),
    /// A read is answered from the state at the end of its wait.
    reply: Result<Result<Reply, Refusal>, Request>,
}

#[derive(Clone, Copy)]
enum Wish {
    Payment(ScopedKey),
    Balance,
    Status,
}

#[derive(Default)]
struct Link {
    holding: Holding<Answered>,
    frames: u64,
    /// Since when each end has owed an acknowledgement: the member, and the teller.
    owes_since: [Option<Time>; 2],
}

#[derive(Default)]
struct Figures {
    balance: Vec<Duration>,
    status: Vec<Duration>,
    /// From a payment's call until its batch is at the leader, and from its credit until its answer.
    way_in: Vec<Duration>,
    way_back: Vec<Duration>,
    /// From its call to its answer.
    whole: Vec<Duration>,
    /// Frames to members, frames from them, and bare acknowledgements.
    packets: [u32; 3],
    questions: u32,
}

struct World {
    teller: Teller,
    model: Model,
    now: Time,
    agenda: BTreeMap<(Time, u64), Due>,
    count: u64,
    links: BTreeMap<NodeId, Link>,
    calls: BTreeMap<CallId, (Time, Wish)>,
    figures: Figures,
    random: ChaCha8Rng,
}

impl World {
    fn run(model: Model) -> Self {
        let genesis = Arc::new(testing::Setup::new(SHARDS, [100; SHARDS]).build().genesis);
        let keyring = Custodian { key: SecretKey::from_seed([1; 32]), lanes: 1024..2048 }.into();
        let setup = Setup { map: genesis.map(), genesis, keyring, accepts_restore: false, seed: 1 };
        let (now, agenda, count, links, calls, figures) = Default::default();
        let (mut teller, random) = (Teller::new(setup), ChaCha8Rng::seed_from_u64(1));
        teller.handle_level(Level::highest());
        for (shard, seat) in ShardId::first(SHARDS).flat_map(|it| Seat::ALL.map(|seat| (it, seat)))
        {
            teller.handle_cadence(NodeId::Shard(shard, seat), Cadence::among(64));
        }
        let mut world = Self { teller, model, now, agenda, count, links, calls, figures, random };
        world.add(now, Due::Payment);
        while world.now < MEASURED.end {
            world.step();
        }
        world
    }

    fn add(&mut self, at: Time, due: Due) {
        self.count += 1;
        self.agenda.insert((at, self.count), due);
    }

    fn step(&mut self) {
        let (&(next, _), _) = self.agenda.first_key_value().unwrap();
        self.now = self.teller.deadline().map_or(next, |it| it.clamp(self.now, next));
        if let Some(due) = self.agenda.first_entry().filter(|_| self.now == next) {
            let due = due.remove();
            self.handle(due);
        }
        self.teller.advance(self.now);
        while let Some(output) = self.teller.poll() {
            match output {
                Output::Frame(node, frame) => {
                    self.note_packet(node, 0);
                    self.figures.questions += frame.len() as u32 * u32::from(self.is_measuring());
                    let at = self.model.awake_at(node, self.now + self.model.one_way(node));
                    self.add(at, Due::Frame(node, frame, self.teller.hold(node)));
                }
                Output::Answer(call, mut answers) => {
                    self.note_answer(call, answers.next().unwrap())
                }
            }
        }
    }

    fn handle(&mut self, due: Due) {
        let now = self.now;
        match due {
            Due::Payment => {
                let [from, to] =
                    [0, 1 << 20].map(|it| it + self.random.random_range(2048..1 << 20));
                let payment = pay(from, self.count as usize, to, 5);
                let key = payment.0.key().unwrap();
                self.call(payment, Wish::Payment(key));
                self.call(Task::read_account(key.scope), Wish::Balance);
                self.add(now + STATUS_DELAY, Due::Status(key));
                let gap = Duration::from_secs(2) / PAYMENTS_PER_S;
                let gap = self.random.random_range(Duration::ZERO..gap);
                self.add(now + gap, Due::Payment);
            }
            Due::Status(key) => self.call(Task::read_key(key, false), Wish::Status),
            Due::Frame(node, frame, hold) => self.serve(node, frame, hold),
            Due::Ready(node, question, mut answered) => {
                if let Err(request) = &answered.reply {
                    answered.reply = Ok(self.model.read(now, node, request));
                }
                let holding = &mut self.links.entry(node).or_default().holding;
                match (holding.add(now, question, answered), holding.deadline()) {
                    (false, Some(deadline)) => self.add(deadline, Due::Release(node)),
                    _ => self.release(node),
                }
            }
            Due::Release(node) => match self.links[&node].holding.deadline() {
                Some(deadline) if deadline > now => self.add(deadline, Due::Release(node)),
                Some(_) => self.release(node),
                None => {}
            },
            Due::Answers(node, answers, left_at) => {
                self.note_packet(node, 1);
                for Answered { id, served: (from, to), reply } in answers {
                    let timing =
                        Timing { served: to - from, held: left_at - to, until_round: None };
                    self.teller.handle_timing(id, timing);
                    self.teller.handle_response(now, id, Some(reply.unwrap().map_err(Into::into)));
                }
            }
        }
    }

    fn call(&mut self, task: Task, wish: Wish) {
        let (tasks, timeout) = (vec![task], Duration::from_secs(10));
        let call = Call { tasks, wait_for: WaitFor::Settled, timeout };
        self.calls.insert(self.teller.handle_call(self.now, call), (self.now, wish));
    }

    fn serve(&mut self, node: NodeId, frame: Vec<(QuestionId, Question)>, hold: Duration) {
        let (now, link) = (self.now, self.links.entry(node).or_default());
        link.holding.set_hold(hold);
        link.frames += 1;
        let number = link.frames;
        for (id, question) in frame {
            let (is_lazy, ready_at, reply) = match question {
                Question::Read(it) => (it.is_lazy(), self.model.ready_at(now, node, &it), Err(it)),
                Question::Submit(batch) => {
                    let (ready_at, reply) = self.model.execute(now, node, &batch.requests);
                    (batch.is_lazy, ready_at, Ok(reply))
                }
            };
            self.links.entry(node).or_default().holding.note_question(now, number, is_lazy);
            let ready_at = self.model.awake_at(node, ready_at);
            let answered = Answered { id, served: (now, ready_at), reply };
            self.add(ready_at, Due::Ready(node, (number, is_lazy), answered));
        }
    }

    fn release(&mut self, node: NodeId) {
        let answers = self.links.entry(node).or_default().holding.release(self.now);
        let left_at = self.model.awake_at(node, self.now);
        self.add(left_at + self.model.one_way(node), Due::Answers(node, answers, left_at));
    }

    fn is_measuring(&self) -> bool {
        MEASURED.contains(&self.now)
    }

    /// The way is 0 to the member, and 1 from it.
    fn note_packet(&mut self, node: NodeId, way: usize) {
        let (now, weight) = (self.now, u32::from(self.is_measuring()));
        let owes_since = &mut self.links.entry(node).or_default().owes_since;
        let is_late = |since: &mut Time| now > *since + ACK_DELAY;
        let mut acks = owes_since.iter_mut().filter_map(|it| it.take_if(is_late)).count() as u32;
        acks += u32::from(owes_since[way].is_some());
        (owes_since[way], owes_since[1 - way]) = (owes_since[way].xor(Some(now)), None);
        self.figures.packets[way] += weight;
        self.figures.packets[2] += acks * weight;
    }

    fn note_answer(&mut self, call: CallId, answer: Answer) {
        let (began, wish) = self.calls.remove(&call).unwrap();
        let (now, is_measuring, figures) = (self.now, self.is_measuring(), &mut self.figures);
        match (wish, answer) {
            _ if !is_measuring => {}
            (Wish::Balance, Answer::Account(_)) => figures.balance.push(now - began),
            (Wish::Status, Answer::Transfer(_) | Answer::Failed(Failure::NotFound)) => {
                figures.status.push(now - began);
            }
            (Wish::Payment(key), Answer::Transfer(it)) if it.status == Status::Credited => {
                let (arrived, settled) = self.model.times_of(key);
                figures.way_in.push(arrived - began);
                figures.way_back.push(now - settled);
                figures.whole.push(now - began);
            }
            (_, other) => panic!("{other:?}"),
        }
    }

    /// Prints the figures. Gives the mean and the p99 of each wait, and the packets a second.
    fn report(self) -> ([[Duration; 2]; 5], u32) {
        let Figures { balance, status, way_in, way_back, whole, packets, questions } = self.figures;
        let seconds = (MEASURED.end - MEASURED.start).as_secs() as u32;
        let waits = [balance, status, way_in, way_back, whole].map(|mut waits| {
            waits.sort_unstable();
            [waits.iter().sum::<Duration>() / waits.len() as u32, waits[waits.len() * 99 / 100]]
        });
        let (packets, questions) = (packets.map(|it| it / seconds), questions / seconds);
        let (gap, by_ticket) =
            (self.teller.own_gap(), self.teller.counters().get(Event::TicketsAsked));
        println!(
            "balance, status, way in, way back, whole: {:?}",
            waits.map(|it| it.map(|it| it.as_millis()))
        );
        println!(
            "packets {packets:?}, questions {questions}, gap {gap:.0?}, {by_ticket} by ticket"
        );
        for (stage, part, it) in self.teller.stages().iter() {
            print!("{stage:?} {part:?} {:.0?}; ", it.sum() / it.count() as u32);
        }
        println!();
        (waits, packets.iter().sum())
    }
}

/// A read needs 22 ms here, and so does a payment's way in.
#[test]
fn reads_and_payments_of_64_shards_wait_little_beyond_their_round_trips() {
    let ([balance, status, way_in, way_back, _], packets) = World::run(Model::calm()).report();
    assert!(balance[0] <= ms(22 + 20) && status[0] <= ms(22 + 22) && status[1] <= ms(90));
    assert!(way_in[0] <= ms(60) && way_back[0] <= ms(27));
    assert!(packets <= 13_500);
}

#[test]
fn members_that_stall_are_soon_passed_over_and_soon_used_again() {
    let model = Model::crowded(MEASURED.end);
    let ([balance, status, way_in, ..], packets) = World::run(model).report();
    assert!(balance[0] <= ms(55) && balance[1].max(status[1]) <= ms(190) && way_in[0] <= ms(80));
    assert!(packets <= 15_500);
}
