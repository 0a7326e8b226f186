//! The log against a model that remembers every state that it was ever in.

use kedge_committee::{Ballot, Entry, Term};
use proptest::prelude::*;

use super::tests::{entries, settings, write};
use super::*;
use crate::MemoryDisk;
use crate::testing::at;

#[derive(Clone, Debug)]
enum Step {
    Append(Vec<Change>),
    /// Moves the base this many entries on, and discards up to it.
    Checkpoint(usize),
    Prepare,
    FailAfter(u64),
    FailNextSync,
    Crash,
    LosePower(u64),
    FlipBit(u64),
}

#[derive(Clone, Debug)]
enum Change {
    Extend(u64),
    Overwrite(u64),
    Vote,
    InstallCheckpoint(u64),
}

fn step() -> impl Strategy<Value = Step> {
    let change = prop_oneof![
        12 => (1..4u64).prop_map(Change::Extend),
        3 => (0..9u64).prop_map(Change::Overwrite),
        2 => Just(Change::Vote),
        1 => (0..9u64).prop_map(Change::InstallCheckpoint),
    ];
    prop_oneof![
        16 => prop::collection::vec(change, 1..4).prop_map(Step::Append),
        4 => (0..12usize).prop_map(Step::Checkpoint),
        2 => Just(Step::Prepare),
        4 => (0..40u64).prop_map(Step::FailAfter),
        1 => Just(Step::FailNextSync),
        1 => Just(Step::Crash),
        2 => any::<u64>().prop_map(Step::LosePower),
        1 => any::<u64>().prop_map(Step::FlipBit),
    ]
}

#[derive(Clone, Debug, Default)]
struct State {
    ballot: Ballot,
    start: Position,
    entries: Vec<Entry>,
}

impl State {
    fn apply(&mut self, write: &Write) {
        if let Some(start) = write.reset {
            (self.start, self.entries) = (start, Vec::new());
        }
        if let Some(first) = write.entries.first() {
            self.entries.retain(|entry| entry.position.index < first.position.index);
        }
        self.entries.extend(write.entries.clone());
        self.ballot = write.ballot.unwrap_or(self.ballot);
    }

    fn seen_from(&self, base: Position) -> Durable {
        let holds = self.start == base || self.entries.iter().any(|entry| entry.position == base);
        let after = self.entries.iter().filter(|entry| holds && entry.position.index > base.index);
        Durable {
            ballot: self.ballot,
            base,
            entries: after.cloned().collect(),
            ..Durable::default()
        }
    }
}

struct Member {
    disk: MemoryDisk,
    log: Log,
    base: Position,
    term: u64,
    history: Vec<State>,
    /// The place in the history that a start may not fall behind.
    acknowledged: usize,
    lost_a_header: bool,
}

impl Member {
    fn now(&self) -> State {
        self.history[self.history.len() - 1].clone()
    }

    fn plan(&mut self, change: &Change) -> Write {
        let mut state = self.now();
        let last = self.base.index.0 + state.seen_from(self.base).entries.len() as u64;
        self.term += u64::from(!matches!(change, Change::Extend(_)));
        let write = match *change {
            Change::Extend(count) => write(entries(self.term, last + 1..=last + count)),
            Change::Overwrite(back) => {
                let first = last.saturating_sub(back).max(self.base.index.0 + 1);
                write(entries(self.term, first..=first))
            }
            Change::Vote => {
                let ballot = Some(Ballot { term: Term(self.term), vote: None });
                Write { ballot, ..write(Vec::new()) }
            }
            Change::InstallCheckpoint(ahead) => {
                self.base = at(self.term, self.base.index.0 + ahead + 1);
                Write { reset: Some(self.base), ..write(Vec::new()) }
            }
        };
        state.apply(&write);
        self.history.push(state);
        write
    }

    fn take(&mut self, step: &Step) -> Result<()> {
        match *step {
            Step::Append(ref changes) => {
                let writes: Vec<_> = changes.iter().map(|change| self.plan(change)).collect();
                self.log.append(&writes)?;
                self.acknowledged = self.history.len() - 1;
            }
            Step::Checkpoint(count) => {
                let covered = self.now().seen_from(self.base).entries.into_iter().take(count);
                self.base = covered.last().map_or(self.base, |entry| entry.position);
                self.log.discard_through(self.base.index)?;
            }
            Step::Prepare => self.log.spares().prepare()?,
            Step::FailAfter(operations) => self.disk.fail_after(operations),
            Step::FailNextSync => self.disk.fail_next_sync(),
            Step::Crash => self.restart()?,
            Step::LosePower(seed) => {
                self.disk.power_loss(seed);
                self.restart()?;
            }
            Step::FlipBit(seed) => {
                self.disk.crash();
                self.disk.flip_bit(seed);
                self.acknowledged = 0;
                self.restart()?;
            }
        }
        Ok(())
    }

    fn restart(&mut self) -> Result<()> {
        let (log, durable, recovery) = Log::open(self.disk.shared(), &settings(), self.base)?;
        let allowed = &self.history[self.acknowledged..];
        // Without its first segment, a log keeps a later ballot but cannot reach back to the base.
        self.lost_a_header |= matches!(recovery.damage.first(), Some(Damage::Header { .. }));
        let beheaded = self.lost_a_header && self.acknowledged == 0 && recovery.reset;
        let moment = allowed.iter().rposition(|state| {
            state.seen_from(self.base) == durable || (beheaded && state.ballot == durable.ballot)
        });
        let moment =
            moment.unwrap_or_else(|| panic!("{durable:?} never was, or is too old: {recovery:?}"));

        // What came after that moment must never be seen again.
        self.history.truncate(self.acknowledged + moment + 1);
        if recovery.reset {
            assert_eq!(durable.entries, []);
        }
        let Durable { ballot, base: start, entries, .. } = durable;
        self.history.push(State { ballot, start, entries });
        (self.log, self.acknowledged) = (log, self.history.len() - 1);
        Ok(())
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn a_start_finds_a_past_log_and_only_damage_takes_it_behind_an_acknowledgement(
        steps in prop::collection::vec((step(), any::<Option<u64>>()), 0..80),
    ) {
        let (disk, base) = (MemoryDisk::with_sector_bytes(16), Position::default());
        let log = Log::open(disk.shared(), &settings(), base).unwrap().0;
        let history = vec![State::default()];
        let mut member =
            Member { disk, log, base, term: 1, history, acknowledged: 0, lost_a_header: false };

        for (step, power_loss) in steps.into_iter().chain([(Step::LosePower(0), None)]) {
            if member.take(&step).is_err() {
                match power_loss {
                    Some(seed) => member.disk.power_loss(seed),
                    None => member.disk.crash(),
                }
                member.restart().unwrap();
            }
        }
    }

    /// A false alarm would stop a sound node.
    #[test]
    fn a_scrub_finds_no_damage_in_a_log_that_has_none_since_its_start(
        steps in prop::collection::vec(step(), 0..60),
    ) {
        let (disk, base) = (MemoryDisk::with_sector_bytes(16), Position::default());
        let log = Log::open(disk.shared(), &settings(), base).unwrap().0;
        let history = vec![State::default()];
        let mut member =
            Member { disk, log, base, term: 1, history, acknowledged: 0, lost_a_header: false };

        for step in steps {
            if member.take(&step).is_err() {
                member.disk.crash();
                member.restart().unwrap();
            }
            let scrubbed = member.log.scrub();
            assert!(!matches!(scrubbed, Err(crate::StoreError::Damaged { .. })), "{scrubbed:?}");
        }
    }
}
