//! Which colleagues may keep what this member has pruned. A reader waits for one of those even while it
//! is down, and for no other. So this is noted on the disk, and outlasts a restart.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{SEATS, Seat};
use kedge_store::{Disk, read_note, write_note};

use crate::{Lane, effect::Outlet, job::DiskOutcome};

const FILE: &str = "retentions";
/// Members with one retention prune at slightly different times. A colleague that is behind in so many
/// answers in a row keeps more.
const MOST_LAGS: u64 = 4;
/// An answer can cost a sync, so such a colleague is asked only once in so many rounds of upkeep.
const ROUNDS_BETWEEN_QUESTIONS: u64 = 64;

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
enum Keeps {
    #[default]
    PerhapsMore,
    /// It has not told its setting, as before level 4. It gives records up when this member does.
    NoMore,
    /// Its setting, by its own word. With 0 it keeps all.
    Blocks(u64),
}

pub(super) struct Keepers {
    seat: Seat,
    disk: Arc<dyn Disk>,
    keeps: [Keeps; SEATS],
    noted: [Keeps; SEATS],
    /// How far each has said that it has given records up.
    given_up: [u64; SEATS],
    lags: [u64; SEATS],
    rounds: u64,
}

impl Keepers {
    /// A member that has `pruned` with no note did so under an earlier build, which waited for nobody.
    /// That holds for each colleague until it is heard.
    pub(super) fn open(seat: Seat, disk: Arc<dyn Disk>, pruned: u64) -> Self {
        let note = read_note(&*disk, FILE).ok().flatten();
        let noted: Option<[Keeps; SEATS]> = note.and_then(|it| borsh::from_slice(&it).ok());
        let unheard = |it| if pruned > 0 && it != seat { Keeps::NoMore } else { Keeps::default() };
        let keeps = noted.unwrap_or(Seat::ALL.map(unheard));
        let noted = noted.unwrap_or_default();
        Self { seat, disk, keeps, noted, given_up: [0; SEATS], lags: [0; SEATS], rounds: 0 }
    }

    pub(super) fn handle_setting(&mut self, seat: Seat, retention_blocks: u64) {
        self.keeps[seat.index()] = Keeps::Blocks(retention_blocks);
    }

    /// A colleague has given up the records up to `through`, while this member has `pruned` so many.
    pub(super) fn handle_given_up(&mut self, seat: Seat, through: u64, pruned: u64) {
        let (keeps, lags) = (&mut self.keeps[seat.index()], &mut self.lags[seat.index()]);
        self.given_up[seat.index()] = through;
        *lags = if through < pruned { lags.saturating_add(1) } else { 0 };
        match *keeps {
            Keeps::PerhapsMore if (1..=through).contains(&pruned) => *keeps = Keeps::NoMore,
            Keeps::NoMore if *lags >= MOST_LAGS => *keeps = Keeps::PerhapsMore,
            _ => {}
        }
    }

    /// Whom to ask, in this round of upkeep, whether it has given up the records up to `pruned`.
    pub(super) fn next_to_ask(&mut self, pruned: u64) -> Vec<Seat> {
        self.rounds = self.rounds.wrapping_add(1);
        let is_rare_round = self.rounds.is_multiple_of(ROUNDS_BETWEEN_QUESTIONS);
        let is_due = |seat: &Seat| {
            let is_open = match self.keeps[seat.index()] {
                Keeps::PerhapsMore => pruned > 0,
                Keeps::NoMore => self.given_up[seat.index()] < pruned,
                Keeps::Blocks(_) => false,
            };
            is_open && (is_rare_round || self.lags[seat.index()] < MOST_LAGS)
        };
        self.seat.others().filter(is_due).collect()
    }

    /// Whether no colleague keeps more than so many `blocks`.
    pub(super) fn keep_at_most(&self, blocks: u64) -> bool {
        self.seat.others().all(|seat| match self.keeps[seat.index()] {
            Keeps::PerhapsMore => false,
            Keeps::NoMore => true,
            Keeps::Blocks(theirs) => (1..=blocks).contains(&theirs),
        })
    }

    /// Replaces the note, if it is out of date.
    pub(super) fn note(&mut self, outlet: &mut Outlet) {
        if std::mem::replace(&mut self.noted, self.keeps) == self.keeps {
            return;
        }
        let disk = self.disk.clone();
        let bytes = borsh::to_vec(&self.keeps).expect("writing to memory cannot fail");
        outlet.run(Lane::Archive, move |_| {
            DiskOutcome::Noted(write_note(&*disk, FILE, &bytes)).into()
        });
    }
}
