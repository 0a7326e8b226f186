//! Holding a member's page or account against a second member's, so that one liar cannot change it.
//!
//! Honest members answer at different instants, so they may differ in what is not final. A member's word
//! stands alone only if no other gives any: the rest may be out of reach, or have pruned the page.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::OnceLock,
    time::Duration,
};

use kedge_api::Error;
use kedge_ledger::{Place, SEATS};
use kedge_service::{Cursor, Line, Page, Query, Recorded, Reply, Request};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    Client, Member,
    access::{Access, Errand},
    boxed,
    hearsay::unconfirmed,
    network::Committee,
};

/// How long an answer waits for a second one.
const PATIENCE: Duration = Duration::from_secs(3);
/// How often it looks meanwhile whether a member that was asked has fallen silent.
const GLANCE: Duration = Duration::from_millis(20);

impl Client {
    /// The same client, which asks two members for each account, past balance, outcome and page.
    // With it, one liar cannot change those while another member answers. Off by default, because it
    // doubles the reads, and a node that passes an answer on could lie itself. Turn it on wherever an
    // answer is acted on. See journal/bugs/k23-one-members-word.md.
    #[must_use]
    pub fn corroborating(&self) -> Self {
        let mut client = self.clone();
        client.access.corroborates = true;
        client
    }
}

impl Access {
    /// The reply to `request` that two members bear out, if this access wants one for its kind.
    #[boxed]
    pub(crate) async fn corroborated_reply(
        &self,
        committee: Committee,
        request: &Request,
    ) -> Result<Option<Reply>, Error> {
        let ask = |member: Member| async move { member.ask(request.clone()).await };
        match *request {
            Request::Account(_) => {
                // Two honest members differ on a busy account, and no third may be in reach.
                let disputed = OnceLock::new();
                let agree = |new: &Reply, earlier: &[&Reply]| {
                    earlier.first().inspect(|&&first| _ = disputed.set(first.clone()));
                    common_account(new, earlier)
                };
                let stalemate = async {
                    while disputed.get().is_none() {
                        sleep(GLANCE).await;
                    }
                    sleep(PATIENCE.min(self.timeout / 4)).await;
                };
                tokio::select! {
                    biased;
                    agreed = self.corroborate(committee, ask, agree) => agreed.map(Some),
                    () = stalemate => Ok(disputed.get().cloned()),
                }
            }
            Request::Query(Query::Statement { from, selection, .. }) => {
                let common = if selection.newest_first { backwards } else { forwards };
                let agree = |new: &Reply, earlier: &[&Reply]| {
                    earlier.iter().find_map(|other| match (new, other) {
                        (Reply::Statement(one), Reply::Statement(other)) => {
                            common(from, [one, other]).map(Reply::Statement)
                        }
                        _ => None,
                    })
                };
                self.corroborate(committee, ask, agree).await.map(Some)
            }
            Request::Order(_) | Request::Query(Query::AccountsAt { .. }) => {
                let agree = |new: &Reply, earlier: &[&Reply]| {
                    earlier.iter().find_map(|other| common_fact(new, other))
                };
                self.corroborate(committee, ask, agree).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Asks members until a new answer and the earlier ones `agree` on something.
    pub(crate) async fn corroborate<T: Clone, F: Future<Output = Result<T, Error>>>(
        &self,
        committee: Committee,
        ask: impl Fn(Member) -> F,
        agree: impl Fn(&T, &[&T]) -> Option<T>,
    ) -> Result<T, Error> {
        let (heard, unable) = (&Mutex::new(BTreeMap::<_, T>::new()), &Mutex::new(BTreeSet::new()));
        let lone = &|| {
            let heard = heard.lock();
            heard.values().next().filter(|_| heard.len() == 1).cloned()
        };
        let is_last = &|| unable.lock().len() >= SEATS - 1;
        let (ask, agree) = (&ask, &agree);
        let left = &self.countdown();
        let attempt = |member: Member| async move {
            let id = member.id();
            // Without this, each of many pages would wait out the hedge for a paused member.
            let silence = async {
                while lone().is_none() || !self.is_silent(id) {
                    sleep(GLANCE).await;
                }
            };
            let answer = tokio::select! {
                biased;
                answer = ask(member) => answer,
                () = silence => Err(committee.silent()),
            };
            let answer = match answer {
                Ok(answer) => answer,
                Err(error) => {
                    unable.lock().insert(id);
                    return lone().filter(|_| is_last()).ok_or(error);
                }
            };
            unable.lock().remove(&id);
            {
                let mut heard = heard.lock();
                heard.remove(&id);
                if let Some(agreed) = agree(&answer, &Vec::from_iter(heard.values())) {
                    return Ok(agreed);
                }
                heard.insert(id, answer);
            }
            if lone().is_some() && !is_last() {
                sleep(PATIENCE.min(left().timeout / 4)).await;
            }
            lone().ok_or_else(|| unconfirmed(id))
        };
        self.persist(committee, Errand::Witnessed, attempt).await
    }
}

/// A record or some past balances, if both replies have the same.
fn common_fact(one: &Reply, other: &Reply) -> Option<Reply> {
    match (one, other) {
        (Reply::Record(one), Reply::Record(other)) => {
            Some(Reply::Record(same(one.as_slice(), other.as_slice())?.pop()))
        }
        (Reply::Standings(these), Reply::Standings(those)) => (these == those).then(|| one.clone()),
        _ => None,
    }
}

/// A busy account is never the same at two members. The middle one of three balances is at worst
/// between two true ones. That member's answer is taken whole.
fn common_account(new: &Reply, earlier: &[&Reply]) -> Option<Reply> {
    let account = |reply: &Reply| if let Reply::Account(it) = reply { Some(*it) } else { None };
    let (new, mut all) =
        (account(new)?, Vec::from_iter(earlier.iter().filter_map(|it| account(it))));
    if all.contains(&new) {
        return Some(Reply::Account(new));
    }
    all.push(new);
    all.sort_by_key(|it| it.map(|it| (it.balance, it.nonce)));
    (all.len() > 2).then(|| Reply::Account(all[all.len() / 2]))
}

/// An item of a page.
pub(crate) trait Listed: Copy + PartialEq {
    fn recorded(&mut self) -> &mut Recorded;

    fn place(mut self) -> Place {
        self.recorded().place
    }

    fn is_final(&self) -> bool {
        { *self }.recorded().anchored.is_some()
    }
}

impl Listed for Recorded {
    fn recorded(&mut self) -> &mut Recorded {
        self
    }
}

impl Listed for Line {
    fn recorded(&mut self) -> &mut Recorded {
        &mut self.recorded
    }
}

/// The stretch after `from` that both pages cover, if they have the same in it.
pub(crate) fn forwards<T: Listed>(
    from: Cursor,
    mut pages: [&Page<T, Cursor>; 2],
) -> Option<Page<T, Cursor>> {
    pages.sort_by_key(|page| (page.next.epoch, page.next.place));
    let ([shorter, longer], next) = (pages, pages[0].next);
    let count =
        longer.items.partition_point(|it| (from.epoch, it.place()) < (next.epoch, next.place));
    let (common, beyond) = longer.items.split_at(count);
    let more = shorter.more || longer.more || beyond.iter().any(T::is_final);
    let is_stuck = more && !shorter.more && (next.epoch, next.place) <= (from.epoch, from.place);
    Some(Page { items: same(&shorter.items, common).filter(|_| !is_stuck)?, next, more })
}

/// The same for pages that go back from `from`.
fn backwards(_: Cursor, mut pages: [&Page<Line, Cursor>; 2]) -> Option<Page<Line, Cursor>> {
    let newest = |page: &Page<Line, Cursor>| page.items.first().map(|it| it.place());
    pages.sort_by_key(|page| newest(page));
    let [earlier, later] = pages;
    let count = later.items.partition_point(|it| Some(it.place()) > newest(earlier));
    let (since, older) = later.items.split_at(count);
    let next = [earlier.next, later.next].into_iter().max_by_key(|it| (it.epoch, it.place))?;
    if since.iter().any(Line::is_final) {
        return None;
    }
    // A page that ends the statement covers all before it.
    let is_covered =
        |page: &Page<Line, Cursor>, it: &Line| !page.more || it.place() >= page.next.place;
    let cut =
        |lines: &[Line]| lines.partition_point(|it| pages.iter().all(|page| is_covered(page, it)));
    let items = same(&earlier.items[..cut(&earlier.items)], &older[..cut(older)])?;
    Some(Page { items, next, more: earlier.more || later.more })
}

/// The items, if both lists have just those. One is final only if both say so.
fn same<T: Listed>(one: &[T], other: &[T]) -> Option<Vec<T>> {
    let both = |(mut one, mut other): (T, T)| {
        if one.recorded().anchored != other.recorded().anchored {
            (one.recorded().anchored, other.recorded().anchored) = (None, None);
        }
        (one == other).then_some(one)
    };
    let pairs = one.iter().copied().zip(other.iter().copied());
    pairs.map(both).collect::<Option<_>>().filter(|_| one.len() == other.len())
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{
        Account, Amount, Height, MainHeight, Nonce, PublicKey, Record, Timestamp, testing,
    };

    use super::*;

    /// One line in each of these blocks, of which the first five are final, and a cursor at block `next`.
    fn page(heights: &[u64], next: u64, more: bool) -> Page<Line, Cursor> {
        let place = |height| Place { height: Height(height), index: 0 };
        let line = |&height: &u64| Line {
            recorded: Recorded {
                record: Record::Paid(testing::transfer(0, height, 2, 1)),
                shard: testing::shard(0),
                place: place(height),
                time: Timestamp(0),
                anchored: (height <= 5).then_some(MainHeight(1)),
            },
            balance: Amount(height),
        };
        Page { items: heights.iter().map(line).collect(), next: place(next).into(), more }
    }

    /// TQ1.
    #[test]
    fn a_busy_account_is_shown_as_one_member_had_it() {
        let [first, second, third] = [(90, 0), (80, 1), (170, 2)].map(|(balance, nonce)| {
            let account = Account::new(PublicKey([0; 32]), Amount(balance));
            Reply::Account(Some(Account { nonce: Nonce(nonce), ..account }))
        });
        assert!(common_account(&second, &[&first]).is_none());
        let Some(Reply::Account(Some(shown))) = common_account(&third, &[&first, &second]) else {
            panic!("three answers give no account")
        };
        assert_eq!((shown.balance, shown.nonce), (Amount(90), Nonce(0)));
    }

    #[test]
    fn a_page_may_lack_the_newest_lines_but_hides_no_final_one() {
        let (from, whole) = (Cursor::default(), page(&[4, 5, 6], 7, false));
        let with = |other| forwards(from, [&whole, &other]);
        assert_eq!(with(page(&[4, 5], 6, false)), Some(page(&[4, 5], 6, false)));
        assert_eq!(with(page(&[4], 5, false)), Some(page(&[4], 5, true)));
        assert_eq!(with(page(&[4, 6], 7, false)), None);
        assert_eq!(with(page(&[], 0, false)), None);

        let whole = page(&[6, 5, 4], 0, false);
        let with = |other| backwards(from, [&whole, &other]);
        assert_eq!(with(page(&[5, 4], 0, false)), Some(page(&[5, 4], 0, false)));
        assert_eq!(with(page(&[7, 6, 5], 5, true)), Some(page(&[6, 5], 5, true)));
        assert_eq!(with(page(&[9, 8, 7], 7, true)), Some(page(&[], 7, true)));
        for hiding in [&[4][..], &[6, 4], &[6, 5]] {
            assert_eq!(with(page(hiding, 0, false)), None);
        }
    }
}
