//! Gathering procedures' [probes](kedge_service::Probe) into one question.
//!
//! A trace counts only if all the members that answer have found the same. They are as many as the ordinary
//! question would want, so a liar can only have that question asked.

use kedge_ledger::Seat;
use kedge_service::{Probes, Reply, Request, Trace, Traces};

use super::{Entry, InquiryId, Topic};
use crate::{
    Teller,
    calls::{End, Item},
    task::Work,
};

impl Topic {
    pub(super) fn is_of_probes(self) -> bool {
        matches!(self, Self::Probes | Self::KeyProbes)
    }
}

impl Teller {
    pub(super) fn probes_of(&mut self, entries: &[Entry]) -> Request {
        let probe = |item: &Item, _| {
            let Work::Ask(_, request) = &item.work else { return None };
            let Request::Probes(Probes(one)) = &**request else { return None };
            one.first().copied()
        };
        Request::Probes(Probes(self.gather(entries, probe)))
    }

    pub(super) fn handle_traces(&mut self, id: InquiryId, seat: Seat, reply: Reply) {
        let inquiry = self.inquiries.open.get_mut(&id).expect("it is open");
        inquiry.replies.push((seat, reply));
        if inquiry.replies.len() < inquiry.wanted() {
            return;
        }
        let inquiry = self.close_inquiry(id);
        let traces = |(_, reply)| match reply {
            Reply::Traces(Traces(all)) => all.into_iter(),
            _ => unreachable!("each reply fits its question"),
        };
        let mut said = Vec::from_iter(inquiry.replies.into_iter().map(traces));
        for entry in inquiry.entries {
            let each = said.iter_mut().map(|traces| traces.next().flatten());
            let common = each.reduce(|one, other| one.filter(|it| Some(it) == other.as_ref()));
            self.end_probe(entry, common.flatten());
        }
    }

    pub(super) fn end_probe(&mut self, entry: Entry, trace: Option<Trace>) {
        self.calls.end(entry.item, End::Reply(Box::new(Reply::Traces(Traces(vec![trace])))));
    }
}
