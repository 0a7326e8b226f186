//! Which colleagues may keep what this member has pruned. A reader waits for one of those even while it
//! is down, and for no other. So this is noted on the disk, and outlasts a restart.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{SEATS, Seat};
use kedge_store::{Disk, read_note, write_note};

use crate::{Lane, effect::Outlet, job::DiskOutcome};

const FILE: &str = "retentions";

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
enum Keeps {
    #[default]
    PerhapsMore,
    /// An earlier build found that it gives records up when this member does. Its own word replaces this.
    NoMore,
    /// Its setting, by its own word. With 0 it keeps all.
    Blocks(u64),
}

pub(super) struct Keepers {
    seat: Seat,
    disk: Arc<dyn Disk>,
    keeps: [Keeps; SEATS],
    noted: [Keeps; SEATS],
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
        Self { seat, disk, keeps, noted }
    }

    pub(super) fn handle_setting(&mut self, seat: Seat, retention_blocks: u64) {
        self.keeps[seat.index()] = Keeps::Blocks(retention_blocks);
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
