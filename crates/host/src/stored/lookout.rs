//! A main member as a [witness](super::witnesses): it looks in its own store for what others have written.

use std::{mem, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{NodeId, StoreId};
use kedge_store::objects::{ObjectError, Want, unpack};
use kedge_wire::{Deposit, Sought};

use super::{Shelf, depot::DepotOutcome};
use crate::{Lane, effect::Outlet};

/// The most questions of one node that wait. More are dropped, and are asked again.
const MAX_WAITING_EACH: usize = 16;
/// A job waits for its slowest read. So that one slow object does not hold up every shard, another job
/// begins beside it after this time, up to so many.
const OVERTAKE_AFTER: Duration = Duration::from_millis(40);
const MAX_JOBS: usize = 4;

type Question = (NodeId, Sought);

#[derive(Default)]
pub(super) struct Lookout {
    waiting: Vec<Question>,
    /// When each lane's job began.
    lanes: [Option<Moment>; MAX_JOBS],
}

impl Lookout {
    pub(super) fn handle_question(&mut self, from: NodeId, sought: Sought) {
        let theirs = || self.waiting.iter().filter(|it| it.0 == from);
        if theirs().count() < MAX_WAITING_EACH && theirs().all(|it| it.1 != sought) {
            self.waiting.push((from, sought));
        }
    }

    /// It speaks only for a store that has the `id`. While no store is known to have that, it also
    /// confirms the probes by which one [gets it](super::marker).
    pub(super) fn advance(
        &mut self,
        outlet: &mut Outlet,
        shelf: &Shelf,
        (id, is_given): (StoreId, bool),
    ) {
        let now = outlet.now.moment;
        let is_busy = self.lanes.iter().flatten().any(|&began| now.since(began) < OVERTAKE_AFTER);
        let free = (0..).zip(&mut self.lanes).find(|(_, began)| began.is_none());
        let Some((lane, began)) = free.filter(|_| !is_busy && !self.waiting.is_empty()) else {
            return;
        };
        *began = Some(now);
        let (shelf, questions) = (shelf.clone(), mem::take(&mut self.waiting));
        outlet.run(Lane::Look(lane), move |_| {
            DepotOutcome::Looked(lane, look(&shelf, (id, is_given), questions)).into()
        });
    }

    pub(super) fn handle_looked(
        &mut self,
        outlet: &mut Outlet,
        lane: u8,
        answers: Vec<(NodeId, Deposit)>,
    ) {
        self.lanes.iter_mut().skip(lane.into()).take(1).for_each(|began| *began = None);
        answers.into_iter().for_each(|(to, answer)| outlet.send(to, answer));
    }
}

fn look(
    shelf: &Shelf,
    (id, is_given): (StoreId, bool),
    questions: Vec<Question>,
) -> Vec<(NodeId, Deposit)> {
    let with_want = |question| Some((question, want_for(shelf, question)?));
    let (questions, mut wants): (Vec<_>, Vec<_>) =
        questions.into_iter().filter_map(with_want).unzip();
    wants.push(shelf.marker_name(id).into());
    let mut found = shelf.objects.get_all(&wants);
    let has_id = found.pop().is_some_and(|it| it.is_ok());
    let mut answers = Vec::new();
    for (((asker, sought), want), found) in questions.into_iter().zip(wants).zip(found) {
        let is_seen = match (sought, found) {
            (_, Err(ObjectError::Missing(_))) => false,
            (_, Err(_)) => continue,
            (Sought::Block(..), Ok(_)) => true,
            (Sought::Probe(value), Ok(bytes)) => {
                unpack(&want.name, &bytes).is_ok_and(|it| it == [value.0])
            }
        };
        if is_seen && (has_id || !is_given && matches!(sought, Sought::Probe(_))) {
            answers.push((asker, Deposit::Seen(sought)));
        } else if has_id {
            answers.push((asker, Deposit::Unseen(sought)));
        }
    }
    answers
}

fn want_for(shelf: &Shelf, question: Question) -> Option<Want> {
    match question {
        (NodeId::Shard(shard, _), Sought::Block(height, header)) => {
            Some(Want { name: shelf.of(shard).body_name_at(height.0, header), range: Some(0..1) })
        }
        (NodeId::Main(seat), Sought::Probe(_)) => Some(shelf.probe_name(seat).into()),
        _ => None,
    }
}
