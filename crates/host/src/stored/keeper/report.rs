//! What a member says of the store in its status.

use kedge_committee::Moment;
use kedge_service::{Counter, Readiness, Status};

use super::Keeper;

pub(super) const ADVICE: &str = "see docs/operating/object-store.md#alarms";

impl Keeper {
    pub(crate) fn report(&self, now: Moment, status: &mut Status) {
        self.report_depot(status);
        let mut alarms = Vec::from_iter(self.gate.depositor.too_large().map(|height| {
            format!("block {height} is too large to deposit before `kedge upgrade`, so it waits for the object store")
        }));
        alarms.extend(self.gate.depositor.refused().map(|height| {
            format!("no main member has room for block {height}, so it waits for the object store")
        }));
        if !self.is_store_set() {
            alarms.push("objects.url is not set, and the ledger has an object store".into());
        } else {
            let finds_store = self.is_ledgers_store && self.syncing.trouble.is_none();
            status.counters.add(Counter::FindsLedgerStore, finds_store.into());
            status.counters.add(Counter::StoreLacksId, self.unmarked_since.is_some().into());
            status.counters.add(Counter::BlocksNotStored, self.unstored());
            alarms.extend(self.alarms_of_backlog(now));
            alarms.extend(self.alarm_of_store(now, status.readiness));
        }
        status.alarms.extend(alarms.iter().map(|it| format!("{it}; {ADVICE}")));
    }

    fn unstored(&self) -> u64 {
        self.top.saturating_sub(self.sharing.shared_of(self.through()))
    }

    pub(super) fn is_old(&self, now: Moment, since: Moment) -> bool {
        now.since(since) >= self.settings.sync() * 2
    }

    fn alarms_of_backlog(&self, now: Moment) -> Vec<String> {
        let (mut alarms, unstored) = (Vec::new(), self.unstored());
        if unstored > 0 && self.overdue.is_some_and(|(_, since)| self.is_old(now, since)) {
            alarms.push(format!("{unstored} final blocks are not in the object store"));
        }
        if self.baseless_since.is_some_and(|since| self.is_old(now, since)) {
            alarms.push(
                "this shard cannot be rebuilt until a newer checkpoint is in the object store"
                    .into(),
            );
        }
        alarms
    }

    /// The likeliest cause for which this member cannot use the ledger's store, if it cannot.
    fn alarm_of_store(&self, now: Moment, readiness: Readiness) -> Option<String> {
        let troubles =
            [&self.syncing, &self.uploading, &self.offloading].map(|it| it.trouble.as_ref());
        let lasting = troubles.into_iter().flatten().find(|(since, _)| self.is_old(now, *since));
        if let Some((id, since)) = self.store_id.zip(self.unmarked_since) {
            // The main members, who write the id, may have yet to be started.
            let is_due = self.is_old(now, since) && readiness > Readiness::Waiting;
            is_due.then(|| {
                format!(
                    "objects.url names a store that lacks the ledger's id, {id}, so it is not used"
                )
            })
        } else if let Some((_, error)) = lasting {
            Some(format!("the object store fails: {error}"))
        } else if self.sharing.last_shared().is_some() {
            Some(
                "fewer than three members use this member's object store, so it evicts nothing"
                    .into(),
            )
        } else if self.witnesses.is_disowned() {
            Some("objects.url names a copy of the main members' object store, which lacks what this member writes".into())
        } else {
            None
        }
    }
}
