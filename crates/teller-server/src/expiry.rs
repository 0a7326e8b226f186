//! Releasing the money that is left in tills, and the holds that have expired on a ledger below level 5.
//! Every teller does, and they meet on the same keys.

use std::time::Duration;

use kedge_client::Client;
use kedge_ledger::{Level, ShardId, Timestamp};
use kedge_service::MAX_BULK;
use kedge_teller::{Answer, Call, Leftovers, Task, WaitFor};
use tokio::{task::JoinSet, time::sleep};

use crate::Handle;

/// The mean rest between two looks at one shard.
const INTERVAL: Duration = Duration::from_secs(1);
/// How long one look may take. What it leaves is found by the next.
const TIMEOUT: Duration = Duration::from_secs(30);
/// How long releases that are stuck hold up those that are due after them.
const PAGE_PATIENCE: Duration = Duration::from_secs(2);

/// Each shard has a task of its own, so that one that is down holds up no other.
pub(crate) async fn release_due_holds(teller: &Handle, client: &Client) -> ! {
    let mut watchers = JoinSet::new();
    loop {
        let shards = ShardId::first(client.known_roster().committees.len());
        for shard in shards.skip(watchers.len()) {
            let (teller, client) = (teller.clone(), client.clone());
            watchers.spawn(async move {
                tokio::join!(watch_holds(&teller, &client, shard), watch_tills(&teller, shard))
            });
        }
        sleep(INTERVAL).await;
    }
}

/// From level 5 on, each shard's leader does this.
async fn watch_holds(teller: &Handle, client: &Client, shard: ShardId) {
    let look = async |patience| {
        let Ok(now) = client.time().await else { return };
        let tasks = vec![Task::release_due_within(shard, now, patience)];
        teller.call(Call { tasks, wait_for: WaitFor::Acknowledged, timeout: TIMEOUT }).await;
    };
    // From here on the teller knows the ledger's time, even while no node answers.
    _ = client.time().await;
    while client.known_roster().level() < Level::VERSIONED {
        sleep(INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
        // A release can be slow, or need a shard that is down. Meanwhile quicker looks pass it by.
        let meanwhile = async {
            loop {
                sleep(PAGE_PATIENCE).await;
                look(PAGE_PATIENCE).await;
            }
        };
        tokio::select! {
            () = look(TIMEOUT) => {}
            _ = meanwhile => {}
        }
    }
}

async fn watch_tills(teller: &Handle, shard: ShardId) {
    let call =
        |tasks| teller.call(Call { tasks, wait_for: WaitFor::Acknowledged, timeout: TIMEOUT });
    let mut leftovers = Leftovers::default();
    loop {
        sleep(Leftovers::INTERVAL.mul_f64(rand::random_range(1.0..1.2))).await;
        if let Some(Answer::Tills(tills)) = call(vec![Task::read_tills(shard)]).await.next() {
            for tasks in leftovers.note(&tills, now()).chunks(MAX_BULK) {
                call(tasks.to_vec()).await;
            }
        }
    }
}

/// The time by this machine's clock.
pub(crate) fn now() -> Timestamp {
    Timestamp(jiff::Timestamp::now().as_microsecond().try_into().unwrap_or(0))
}
