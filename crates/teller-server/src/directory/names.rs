//! Which account has a name. That holds for good only once the opening is final, so no other is kept.

use std::{collections::BTreeMap, mem, time::Duration};

use futures_util::future::join_all;
use kedge_client::Client;
use kedge_ledger::{AccountId, AccountName};
use kedge_service::Naming;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::{sync::Notify, time::sleep};

/// The most names that are remembered. Each takes about 60 bytes.
const MAX_NAMES: usize = 1 << 22;
/// The most that wait to be confirmed. A further one is looked up again when it is next used.
const MAX_SEEN: usize = 1 << 16;
/// How long a shard has to confirm them, and the pause in which the next ones gather.
const PATIENCE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(10);

pub(crate) struct FinalNames {
    known: Cache<AccountName, AccountId>,
    seen: Mutex<BTreeMap<AccountName, (Naming, AccountId)>>,
    has_seen: Notify,
}

impl FinalNames {
    pub(super) fn new() -> Self {
        Self { known: Cache::new(MAX_NAMES), seen: Mutex::default(), has_seen: Notify::new() }
    }

    pub(crate) fn get(&self, name: &AccountName) -> Option<AccountId> {
        self.known.get(name)
    }

    /// Takes a name's present number. It is remembered if its shard then says that the opening is final.
    pub(crate) fn insert(&self, account: Naming, id: AccountId) {
        let mut seen = self.seen.lock();
        if seen.len() < MAX_SEEN {
            seen.extend(account.alias().map(|name| (name, (account, id))));
            self.has_seen.notify_one();
        }
    }

    /// Remembers a name whose opening is known to be final.
    pub(crate) fn insert_final(&self, account: Naming, id: AccountId) {
        if let Some(name) = account.alias() {
            self.known.insert(name, id);
        }
    }

    pub(super) fn clear(&self) {
        self.known.clear();
    }

    pub(super) async fn keep_confirming(&self, client: &Client) -> ! {
        let client = client.with_timeout(PATIENCE);
        loop {
            self.has_seen.notified().await;
            let mut by_shard = BTreeMap::<_, Vec<_>>::new();
            let seen = mem::take(&mut *self.seen.lock());
            for (name, id) in seen.into_values() {
                by_shard.entry(client.shard_of(id)).or_default().push((name, id));
            }
            join_all(by_shard.into_values().map(|seen| self.confirm(&client, seen))).await;
            sleep(PAUSE).await;
        }
    }

    async fn confirm(&self, client: &Client, seen: Vec<(Naming, AccountId)>) {
        let names = Vec::from_iter(seen.iter().map(|&(name, _)| name));
        let holders = client.final_holders(&names).await.unwrap_or_default();
        for ((name, id), holder) in seen.into_iter().zip(holders) {
            if holder.is_some_and(|it| it.id == id) {
                self.insert_final(name, id);
            }
        }
    }
}
