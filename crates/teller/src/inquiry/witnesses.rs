//! Reading history on two members' word, where it decides how much is paid.

use kedge_ledger::{SEATS, Seat};
use kedge_service::{BulkReply, Executed, Recorded, Reply, Request};

use super::{Entry, Inquiry, InquiryId, Topic};
use crate::{Event, Teller, task::Work};

impl Teller {
    /// A procedure acts on the records that it reads. A plain read only shows them.
    pub(super) fn needs_witness(
        &mut self,
        topic: Topic,
        entries: &[Entry],
        request: &Request,
    ) -> bool {
        let is_decisive = |entry: &Entry| {
            let item = self.calls.get(entry.item);
            item.is_some_and(|it| {
                it.needs_witness
                    || matches!(
                        it.work,
                        Work::ReadOldKey { .. }
                            | Work::ReadKey { is_for_write: true, with_content: true, .. }
                    )
            })
        };
        match topic {
            Topic::Single => !matches!(request, Request::Catalog(_)),
            Topic::Content => entries.iter().any(is_decisive),
            Topic::Debit | Topic::Probes | Topic::KeyProbes | Topic::Rebuilds => true,
            _ => false,
        }
    }

    /// Takes a reply once another member has given the same. While replies differ, one more is asked.
    pub(super) fn handle_testimony(&mut self, id: InquiryId, seat: Seat, reply: Reply) {
        let inquiry = self.inquiries.open.get_mut(&id).expect("it is open");
        if let Some((_, earlier)) = inquiry.replies.iter().find(|(_, it)| agree(it, &reply)) {
            // A record is final only if both say so.
            let reply = match earlier {
                Reply::Record(Some(Recorded { anchored: None, .. })) => earlier.clone(),
                Reply::Requests(all)
                    if matches!(all[..], [Some(Executed { anchored: None, .. })]) =>
                {
                    earlier.clone()
                }
                _ => reply,
            };
            let Inquiry { shard, topic, entries, .. } = self.close_inquiry(id);
            return self.handle_replies(shard, (topic, true), entries, vec![(seat, reply)]);
        }
        inquiry.replies.push((seat, reply));
        match inquiry.replies.len() {
            1 => return,
            SEATS => self.give_up(id),
            _ => self.ask_next(id),
        }
        self.counters.count(Event::Disagreements);
    }
}

/// Anchors are left out, since one member hears of them before another.
pub(super) fn agree(one: &Reply, other: &Reply) -> bool {
    let record = |it: &Option<Recorded>| it.map(|it| Recorded { anchored: None, ..it });
    let request = |it: &Option<Executed>| it.clone().map(|it| Executed { anchored: None, ..it });
    match (one, other) {
        (Reply::Record(one), Reply::Record(other)) => record(one) == record(other),
        (Reply::Requests(one), Reply::Requests(other)) => {
            one.iter().map(request).eq(other.iter().map(request))
        }
        (Reply::Feed(one), Reply::Feed(other)) => {
            let first = |items: &[Recorded]| record(&items.first().copied());
            one.items.len().max(other.items.len()) <= 1 && first(&one.items) == first(&other.items)
        }
        (Reply::Catalog(one), Reply::Catalog(other)) => one == other,
        (Reply::Bulk(BulkReply::Credits(one)), Reply::Bulk(BulkReply::Credits(other))) => {
            one.rebuilds == other.rebuilds
        }
        _ => false,
    }
}
