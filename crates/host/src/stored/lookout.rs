//! A main member as a [witness](super::witnesses): it looks in its own store for what others have written.

use std::mem;

use kedge_ledger::{NodeId, StoreId};
use kedge_store::objects::{ObjectError, Want, unpack};
use kedge_wire::{Deposit, Sought};

use super::{Shelf, depot::DepotOutcome};
use crate::{Lane, effect::Outlet};

/// The most questions of one node that wait. More are dropped, and are asked again.
const MAX_WAITING_EACH: usize = 16;

type Question = (NodeId, Sought);

#[derive(Default)]
pub(super) struct Lookout {
    waiting: Vec<Question>,
    is_busy: bool,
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
        if self.is_busy || self.waiting.is_empty() {
            return;
        }
        self.is_busy = true;
        let (shelf, questions) = (shelf.clone(), mem::take(&mut self.waiting));
        outlet.run(Lane::StoreSealed, move |_| {
            DepotOutcome::Looked(look(&shelf, (id, is_given), questions)).into()
        });
    }

    pub(super) fn handle_looked(&mut self, outlet: &mut Outlet, answers: Vec<(NodeId, Deposit)>) {
        self.is_busy = false;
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
