//! Ending a read of a pruned block while some members cannot answer.
//!
//! Such a member may have a longer retention. It is done without only if a majority has pruned the
//! block, and one of those knows that no colleague keeps more.

use kedge_ledger::{CallKind, Digest, KeyedRequest, MAJORITY, SEATS, Seat};
use kedge_service::{Counter, Refusal, Reply, Request, Usage};
use rand::seq::IteratorRandom;

use super::{Inquiry, InquiryId, Topic};
use crate::{Effect, Failure, Question, Response, Teller, calls::Item, teller::Purpose};

impl Inquiry {
    pub(super) fn note_refusal(&mut self, seat: Seat, refusal: Refusal) {
        use Refusal::{CatchingUp, HistoryIncomplete, NeedsOperator, NoMajority, NotKept, Pruned};
        let has_pruned = matches!(refusal, Pruned(_) | NotKept);
        let is_unable =
            matches!(refusal, CatchingUp | NeedsOperator | NoMajority | HistoryIncomplete);
        self.has_pruned[seat.index()] = has_pruned;
        self.has_met_busy |= !has_pruned && !is_unable;
    }

    fn pruners(&self) -> impl Iterator<Item = Seat> {
        Seat::ALL.into_iter().filter(|seat| self.has_pruned[seat.index()])
    }

    /// Keys are left out, since an index can have those of a block that its colleagues have lost.
    fn depends_on_retentions(&self) -> bool {
        matches!(self.topic, Topic::Content | Topic::Recall | Topic::Single)
            && self.replies.is_empty()
            && !self.has_met_busy
            && !self.attempts.contains(&0)
            && self.pruners().count() >= MAJORITY
    }
}

impl Teller {
    /// Asks one member that has pruned whether any keeps more, and tells whether that was due.
    pub(super) fn ask_of_retentions(&mut self, id: InquiryId) -> bool {
        let inquiry = self.inquiries.open.get_mut(&id).expect("it is open");
        if inquiry.has_asked_of_retentions || !inquiry.depends_on_retentions() {
            return false;
        }
        inquiry.has_asked_of_retentions = true;
        let seat = inquiry.pruners().choose(&mut self.random).expect("a majority has pruned");
        let shard = inquiry.shard;
        self.ask(shard, seat, Question::Read(Request::Status), Purpose::Retentions(id));
        true
    }

    pub(crate) fn handle_retentions(&mut self, id: InquiryId, response: Response) {
        let open = self.inquiries.open.get(&id);
        let Some(inquiry) = open.filter(|it| it.depends_on_retentions()) else { return };
        match response {
            Some(Ok(Reply::Status(status))) if status.counters.get(Counter::KeepsLongest) > 0 => {
                self.end_as_not_kept(id);
            }
            _ if inquiry.failures >= SEATS => self.give_up(id),
            _ => {}
        }
    }

    pub(super) fn end_as_not_kept(&mut self, id: InquiryId) {
        let Inquiry { topic, entries, .. } = self.close_inquiry(id);
        for entry in entries {
            if topic == Topic::Content && self.read_debits(entry.item) {
                continue;
            }
            // A write's key is used by now, and a bare refusal would be taken for a no.
            match self
                .calls
                .get(entry.item)
                .filter(|item| item.work.is_write())
                .map(|it| it.effect())
            {
                Some(Some(effect)) => self.calls.fail(entry.item, Failure::Forgotten(effect)),
                Some(None) => self.expire(entry.item),
                None => self.calls.fail(entry.item, Failure::Refused(Refusal::NotKept)),
            }
        }
    }
}

impl Item {
    /// What its key's row shows, if no more than that has been read.
    fn effect(&self) -> Option<Effect> {
        let used = self.used.as_ref().filter(|it| !it.is_whole)?;
        // The row of an entry that travels says only that it has set out.
        let kind = self.work.digest().and_then(Digest::kind);
        let may_travel = self.work.request().map_or(
            matches!(kind, Some(CallKind::Entry | CallKind::Exchange)),
            KeyedRequest::travels,
        );
        Some(match Usage::of_outcome(used.outcome) {
            Usage::Done if may_travel => Effect::Unknown,
            Usage::Done => Effect::CarriedOut,
            _ => Effect::NoEffect,
        })
    }
}
