//! What a member says of the store in its status.

use kedge_committee::Moment;
use kedge_service::{Counter, Status};

use super::Keeper;

const ADVICE: &str = "see docs/operating/object-store.md#alarms";

impl Keeper {
    pub(crate) fn report(&self, now: Moment, status: &mut Status) {
        self.report_depot(status);
        let is_old = |since: Moment| now.since(since) >= self.settings.sync() * 2;
        let unstored = self.top.saturating_sub(self.sharing.shared_of(self.through()));
        status.counters.add(Counter::BlocksNotStored, unstored);
        if unstored > 0 && self.overdue.is_some_and(|(_, since)| is_old(since)) {
            status
                .alarms
                .push(format!("{unstored} final blocks are not in the object store; {ADVICE}"));
        }
        if self.baseless_since.is_some_and(is_old) {
            status.alarms.push(format!(
                "this shard cannot be rebuilt until a newer checkpoint is in the object store; {ADVICE}"
            ));
        }
        let troubles =
            [&self.syncing, &self.uploading, &self.offloading].map(|it| it.trouble.as_ref());
        if let Some((_, error)) = troubles.into_iter().flatten().find(|(since, _)| is_old(*since)) {
            status.alarms.push(format!("the object store fails: {error}; {ADVICE}"));
        } else if self.sharing.last_shared().is_some() {
            status.alarms.push(format!(
                "fewer than three members use this member's object store, so it evicts nothing; {ADVICE}"
            ));
        }
    }
}
