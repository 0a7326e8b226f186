//! How many members' word settles an inquiry.
//!
//! Each topic has the fewest [members](Topic::members) that must answer. Most [want](Inquiry::wanted)
//! one more, so that two liars cannot have a key paid twice, and one cannot change what is shown. The
//! fewest do only if no other member gives an answer: the rest may be down, or have pruned it.

use std::time::Duration;

use kedge_ledger::{Home, Seat};
use kedge_service::{
    BulkReply, Catalog, CatalogReply, Executed, Holder, KeyReport, KeyStatus, Reply, Request,
};

use super::{Inquiry, InquiryId, Topic, witnesses::agree};
use crate::{Teller, lookup::MAX_LAG_BLOCKS};

/// How long the fewest replies wait for another. A member that takes longer is not waited for again
/// until it has answered something.
const PATIENCE: Duration = Duration::from_millis(600);

type Sighting = Result<Option<Holder>, Home>;

impl Teller {
    /// Closes the inquiry and acts on its replies, if those will do. Tells whether it has.
    pub(super) fn settle(&mut self, id: InquiryId) -> bool {
        let inquiry = self.inquiries.open.get_mut(&id).expect("it is open");
        if !inquiry.has_fewest() {
            return false;
        }
        let common = inquiry.common_reply();
        if common.is_none() && !inquiry.has_enough_reports() {
            let times = self.shards.of(inquiry.shard).ranking.of(inquiry.topic);
            let is_late = self.now >= *inquiry.could_end_at.get_or_insert(self.now) + PATIENCE;
            for seat in Seat::ALL.into_iter().filter(|&seat| is_late && inquiry.awaits(seat)) {
                times.note_silence(seat);
            }
            let may_answer = |seat: Seat| {
                let is_untried = inquiry.attempts[seat.index()] == 0;
                (is_untried || inquiry.awaits(seat)) && !times.is_silent(seat)
            };
            if Seat::ALL.into_iter().any(may_answer) {
                self.answer_undisputed(id);
                return false;
            }
        }
        let mut inquiry = self.close_inquiry(id);
        let (shard, topic) = (inquiry.shard, inquiry.topic);
        let entries = std::mem::take(&mut inquiry.entries);
        let reports = inquiry.apt_reports();
        if reports.is_empty() {
            inquiry.replies.truncate(topic.members());
            for (_, reply) in &mut inquiry.replies {
                common.iter().for_each(|common| reply.clone_from(common));
            }
            self.handle_replies(shard, (topic, false), entries, inquiry.replies);
            return true;
        }
        for &(seat, _) in &inquiry.replies {
            if reports.iter().all(|&(by, _)| by != seat) {
                self.shard(shard).ranking.demote(seat);
            }
        }
        self.handle_reports(topic, entries, reports);
        true
    }

    /// Answers the reads of accounts that two members agree on, so that one busy account keeps no others
    /// waiting for a third.
    fn answer_undisputed(&mut self, id: InquiryId) {
        let inquiry = &self.inquiries.open[&id];
        let (
            topic @ (Topic::Accounts | Topic::Names),
            [
                (_, Reply::Catalog(CatalogReply::Accounts(one))),
                (_, Reply::Catalog(CatalogReply::Accounts(other))),
            ],
        ) = (inquiry.topic, &inquiry.replies[..])
        else {
            return;
        };
        let all = inquiry.entries.iter().zip(one.iter().zip(other));
        let agreed = all.filter(|(_, (one, other))| one == other && one.is_ok());
        for (entry, found) in Vec::from_iter(agreed.map(|(&entry, (&found, _))| (entry, found))) {
            self.handle_account(topic, entry, (found, found));
        }
    }

    /// Asks a member that has not been asked, unless those that owe a reply are enough.
    pub(super) fn ask_for_more(&mut self, id: InquiryId) {
        let inquiry = &self.inquiries.open[&id];
        let lacking = inquiry.wanted().saturating_sub(inquiry.replies.len()).max(1);
        if inquiry.awaited() < lacking && inquiry.attempts.contains(&0) {
            self.ask_next(id);
        }
    }
}

impl Inquiry {
    /// How many members are asked at first.
    pub(super) fn wanted(&self) -> usize {
        match self.topic {
            Topic::KeyProbes => 3,
            _ if self.needs_witness => 2,
            Topic::Lookup | Topic::Retrace | Topic::OldKeys | Topic::OldRetrace => 3,
            Topic::Single if matches!(self.request, Request::Catalog(Catalog::HoldsOf { .. })) => 2,
            // No caller is shown these.
            Topic::Payees | Topic::Single => 1,
            _ => 2,
        }
    }

    pub(super) fn has_fewest(&self) -> bool {
        !self.needs_witness && self.replies.len() >= self.topic.members()
    }

    /// How many members owe a reply.
    pub(super) fn awaited(&self) -> usize {
        Seat::ALL.into_iter().filter(|&seat| self.awaits(seat)).count()
    }

    fn awaits(&self, seat: Seat) -> bool {
        self.is_engaged[seat.index()]
            && !self.has_pruned[seat.index()]
            && self.replies.iter().all(|&(by, _)| by != seat)
    }

    /// The reports on keys, but for those of members that cannot yet tell what two others can.
    fn apt_reports(&self) -> Vec<(Seat, &KeyReport)> {
        let mut all = Vec::from_iter(self.replies.iter().filter_map(|(seat, reply)| match reply {
            Reply::Keys(report) => Some((*seat, report)),
            _ => None,
        }));
        all.sort_by_key(|(_, report)| (report.seen.rebuilds, report.seen.height));
        let [_, .., (_, second), _] = all[..] else { return all };
        let is_apt = |(_, it): &&(Seat, &KeyReport)| {
            let mut statuses = it.keys.iter().zip(&second.keys);
            let is_level = it.seen.rebuilds >= second.seen.rebuilds
                && second.seen.height.0.saturating_sub(it.seen.height.0) <= MAX_LAG_BLOCKS;
            (is_level && !it.keys.contains(&KeyStatus::NotYet))
                || statuses.any(|(own, other)| is_used(own) && own != other)
        };
        let apt = Vec::from_iter(all.iter().filter(is_apt).copied());
        if apt.len() >= 2 { apt } else { all }
    }

    /// Two members suffice for keys that are used, since nothing is then signed.
    fn has_enough_reports(&self) -> bool {
        match &self.apt_reports()[..] {
            [(_, one), (_, other)] if one.keys.iter().all(is_used) && one.keys == other.keys => {
                true
            }
            reports => reports.len() >= self.wanted(),
        }
    }

    /// What two members bear out, unless it is about keys.
    fn common_reply(&self) -> Option<Reply> {
        let ((_, newest), earlier) = self.replies.split_last()?;
        let all = || self.replies.iter().map(|(_, reply)| reply);
        match newest {
            _ if self.wanted() == 1 => Some(newest.clone()),
            Reply::Keys(_) => None,
            Reply::Catalog(CatalogReply::Holds(_)) => {
                let lists = all().filter_map(|reply| match reply {
                    Reply::Catalog(CatalogReply::Holds(found)) => Some(&found[..]),
                    _ => None,
                });
                Some(Reply::Catalog(CatalogReply::Holds(by_entry(lists, |said| repeated(said))?)))
            }
            Reply::Catalog(CatalogReply::Accounts(_)) => {
                let lists = all().filter_map(|reply| match reply {
                    Reply::Catalog(CatalogReply::Accounts(found)) => Some(&found[..]),
                    _ => None,
                });
                Some(Reply::Catalog(CatalogReply::Accounts(by_entry(lists, common_account)?)))
            }
            &Reply::Bulk(BulkReply::Progress { final_height, rebuilds, .. }) => {
                let lists = all().filter_map(|reply| match reply {
                    Reply::Bulk(BulkReply::Progress { arrivals, .. }) => Some(&arrivals[..]),
                    _ => None,
                });
                let arrivals = by_entry(lists, |said| repeated(said))?;
                Some(Reply::Bulk(BulkReply::Progress { final_height, rebuilds, arrivals }))
            }
            _ => {
                let (_, other) = earlier.iter().find(|(_, it)| agree(it, newest))?;
                let finals = |reply: &&Reply| match reply {
                    Reply::Requests(all) => {
                        all.iter().flatten().filter(|it: &&Executed| it.anchored.is_some()).count()
                    }
                    _ => 0,
                };
                [newest, other].into_iter().min_by_key(finals).cloned()
            }
        }
    }
}

fn is_used(status: &KeyStatus) -> bool {
    matches!(status, KeyStatus::Used(_))
}

/// What the members' `lists` have in `common` at each position.
fn by_entry<'a, T: Copy + 'a>(
    lists: impl Iterator<Item = &'a [T]>,
    common: impl Fn(&mut [T]) -> Option<T>,
) -> Option<Vec<T>> {
    let lists = Vec::from_iter(lists);
    let at = |index| common(&mut Vec::from_iter(lists.iter().map(|list| list[index])));
    (0..lists.first()?.len()).map(at).collect()
}

/// Something that was `said` twice.
pub(crate) fn repeated<T: Copy + PartialEq>(said: &[T]) -> Option<T> {
    (1..said.len()).find(|&index| said[..index].contains(&said[index])).map(|index| said[index])
}

/// A busy account is never the same at two members. The middle one of three balances is at worst
/// between two true ones.
fn common_account(said: &mut [Sighting]) -> Option<Sighting> {
    if let Some(same) = repeated(said) {
        return Some(same);
    }
    let holder = |it: &Sighting| it.ok().flatten();
    said.sort_by_key(|it| holder(it).map(|it| (it.account.balance, it.account.nonce, it.held)));
    let middle = holder(&said[said.len() / 2]).filter(|_| said.len() > 2)?;
    let lasting = |it: Holder| (it.id, it.account.owner, it.account.terms);
    let alike = said.iter().filter_map(holder).filter(|&it| lasting(it) == lasting(middle));
    (alike.count() > 1).then_some(Ok(Some(middle)))
}
