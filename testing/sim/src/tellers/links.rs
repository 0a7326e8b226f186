//! The tellers' links to members. A frame can be late or lost, and a link can break in the middle of one.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_ledger::NodeId;
use kedge_service::Cadence;
use kedge_teller::QuestionId;

use super::Process;
use crate::dice::Dice;

/// What each link has been sent, and has not answered.
#[derive(Default)]
pub(super) struct Links(BTreeMap<(Process, NodeId), BTreeSet<QuestionId>>);

impl Links {
    /// Gives whether the link is a new one.
    pub(super) fn note_sent(
        &mut self,
        link: (Process, NodeId),
        ids: impl Iterator<Item = QuestionId>,
    ) -> bool {
        let is_new = !self.0.contains_key(&link);
        self.0.entry(link).or_default().extend(ids);
        is_new
    }

    /// Whether an answer gets through, which it does only on the link that its question came by.
    pub(super) fn take_answer(&mut self, link: (Process, NodeId), id: QuestionId) -> bool {
        self.0.get_mut(&link).is_some_and(|owed| owed.remove(&id))
    }

    /// Gives the questions that the teller is told have failed. Those that had left may still be executed.
    pub(super) fn cut(&mut self, link: (Process, NodeId)) -> BTreeSet<QuestionId> {
        self.0.remove(&link).unwrap_or_default()
    }
}

/// When a member says that its log has a round. Some never do, and the others do not agree.
pub(super) fn round_at(node: NodeId) -> Option<Duration> {
    let seat = node.seat()?.get();
    (seat % 2 == 1).then(|| Duration::from_millis(3 * seat))
}

/// What a member asks of a new link. It may have any number of other tellers.
pub(super) fn cadence(dice: &mut Dice) -> Cadence {
    Cadence::among(dice.pick(&[1, 1, 1, 16, 60]))
}
