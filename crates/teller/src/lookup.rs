//! Whether a key is used. This is the half of exactly-once that the teller answers for.
//!
//! A request is signed only once two members have given the same answer, at the payer's present home
//! and at every earlier one within the window. It is signed with the lower of the two heights that
//! the present home searched, and the members screen it against everything after that.

use kedge_ledger::{Account, AccountId, Epoch, Height, Home, Seat, Seen};
use kedge_service::{KeyReport, KeyStatus};
use rand::RngExt;

use crate::{
    Event, Failure, Teller, Time,
    calls::{End, Item, ItemId},
    inquiry::{Entry, Topic},
    task::{Work, legs_of},
};

/// A member that is this many blocks behind another is no longer asked first.
const MAX_LAG_BLOCKS: u64 = 2;
/// Members differ for a moment whenever one is ahead. After so many tries, one of the two is changed.
const USUAL_DISAGREEMENTS: u8 = 3;

/// Two members' word that a key is unused at its bucket's home.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clearance {
    pub(crate) seen: Seen,
    pub(crate) epoch: Epoch,
    /// The member whose height that is.
    pub(crate) seat: Seat,
    pub(crate) at: Time,
}

impl Teller {
    /// Takes two members' reports on the keys of `entries`. A linearizable read gives one, twice.
    pub(crate) fn handle_reports(
        &mut self,
        topic: Topic,
        entries: Vec<Entry>,
        mut reports: [(Seat, &KeyReport); 2],
    ) {
        reports.sort_by_key(|(_, report)| (report.seen.rebuilds, report.seen.height));
        let [(seat, lower), (other_seat, higher)] = reports;
        let seen = lower.seen;
        let are_comparable = seen.rebuilds == higher.seen.rebuilds;
        if !are_comparable || higher.seen.height.since(seen.height) > MAX_LAG_BLOCKS {
            self.shard(seen.shard).ranking.demote(seat);
        }
        let final_height = lower.finality.height.max(higher.finality.height);
        let mut is_stuck = false;
        for ((entry, status), other) in entries.into_iter().zip(&lower.keys).zip(&higher.keys) {
            let Some(item) = self.calls.get(entry.item) else { continue };
            if are_comparable && status == other && *status != KeyStatus::NotYet {
                self.handle_status(topic, entry.item, *status, (seen, seat), final_height);
            } else {
                is_stuck |= item.retries >= USUAL_DISAGREEMENTS;
                self.counters.count(Event::Disagreements);
                self.retry(topic, entry);
            }
        }
        if is_stuck {
            let suspect = if self.random.random() { seat } else { other_seat };
            self.shard(seen.shard).ranking.demote(suspect);
        }
    }

    fn handle_status(
        &mut self,
        topic: Topic,
        id: ItemId,
        status: KeyStatus,
        (seen, seat): (Seen, Seat),
        final_height: Height,
    ) {
        let Some(item) = self.calls.get(id) else { return };
        match status {
            KeyStatus::Used(row) => {
                self.handle_used_key(id, seen.shard, row, row.place.height <= final_height);
            }
            KeyStatus::Unused { epoch, earlier } => {
                if topic == Topic::Lookup {
                    item.clearance = Some(Clearance { seen, epoch, seat, at: self.now });
                }
                item.earlier = earlier;
                if earlier.is_some() {
                    self.counters.count(Event::Retraced);
                    self.enqueue(Topic::Retrace, id.into());
                } else if item.work.request().is_some() {
                    self.check_payees(id);
                } else {
                    self.calls.fail(id, Failure::NotFound);
                }
            }
            KeyStatus::Elsewhere(home) => {
                let scope = item.work.key().expect("its key was looked up").scope;
                self.set_home(scope, home.shard);
                self.retry(topic, id.into());
            }
            KeyStatus::NotYet => self.retry(topic, id.into()),
        }
    }

    /// The payer's shard declines a split whose payee it lacks. On another shard only that leg would
    /// come back, so those payees are looked for first. Accounts are never deleted.
    fn check_payees(&mut self, id: ItemId) {
        let Some(item) = self.calls.get(id) else { return };
        let (Some(request), Some(clearance)) = (item.work.request(), item.clearance) else {
            return;
        };
        if request.steps.len() < 2 || item.has_checked_payees {
            return self.post(id);
        }
        let is_remote =
            |payee: AccountId| self.homes[payee.bucket().index()] != clearance.seen.shard;
        let legs = (0..).zip(legs_of(&request.steps));
        let remote = Vec::from_iter(legs.filter(|(_, it)| is_remote(it.payee)).map(|(leg, _)| leg));
        (item.asking, item.has_checked_payees) = (remote.len() as u8, true);
        if remote.is_empty() {
            return self.post(id);
        }
        remote.into_iter().for_each(|leg| self.enqueue(Topic::Accounts, Entry { item: id, leg }));
    }

    pub(crate) fn handle_accounts(
        &mut self,
        entries: Vec<Entry>,
        accounts: Vec<Result<Option<Account>, Home>>,
    ) {
        for (entry, found) in entries.into_iter().zip(accounts) {
            let Some(item) = self.calls.get(entry.item) else { continue };
            let account = item.account(entry.leg).expect("it was asked about");
            match (found, item.work.request()) {
                (Err(home), _) => {
                    self.set_home(account, home.shard);
                    self.retry(Topic::Accounts, entry);
                }
                (Ok(Some(found)), None) => self.calls.end(entry.item, End::Account(found.into())),
                (Ok(None), None) => self.calls.fail(entry.item, Failure::NoSuchAccount(account)),
                (Ok(None), Some(_)) => self.calls.fail(entry.item, Failure::NoSuchPayee(account)),
                (Ok(Some(_)), Some(_)) => {
                    item.asking -= 1;
                    if item.asking == 0 {
                        self.post(entry.item);
                    }
                }
            }
        }
    }
}

impl Item {
    /// The account that is read, or the payee of this leg.
    pub(crate) fn account(&self, leg: u8) -> Option<AccountId> {
        match &self.work {
            Work::ReadAccount(account) => Some(*account),
            work => Some(legs_of(&work.request()?.steps).nth(leg.into())?.payee),
        }
    }
}
