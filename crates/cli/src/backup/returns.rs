//! Learning which of the payments that are in flight at a backup's height came back.
//!
//! A restore can go only by each payee's terms at that height. If the payee was closed a moment later,
//! the payer was told that the money is back, and may have paid it anew.

use std::{collections::BTreeMap, time::Duration};

use futures_util::future::join_all;
use kedge_client::{Client, Error};
use kedge_ledger::{Anchor, Bundle, Delivery, Evidence, OrderId, Place, Receipt, Record, Ticket};
use tokio::time::{Instant, sleep, timeout};

use super::feed::Feed;

/// How long a receipt that has not arrived is waited for.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Those of the payments in `bundles` that `destinations` sent back, in order, and how many have no known end.
pub(super) async fn find(
    client: &Client,
    destinations: impl Iterator<Item = &Anchor>,
    bundles: &[Evidence<Bundle>],
    limit: Duration,
) -> (Vec<OrderId>, usize) {
    let at_shard = async |anchor: &Anchor| {
        let own = bundles.iter().filter(|it| it.claim.destination == anchor.header.shard());
        let mut search = Search { awaited: own.flat_map(credits).collect(), came_back: Vec::new() };
        // What a shard does not tell stays unknown.
        _ = timeout(limit, search.run(client, anchor)).await;
        search
    };
    let searches = join_all(destinations.map(at_shard)).await;
    let mut came_back = Vec::from_iter(searches.iter().flat_map(|it| &it.came_back).copied());
    came_back.sort();
    (came_back, searches.iter().map(|it| it.awaited.len()).sum())
}

struct Search {
    awaited: BTreeMap<Ticket, OrderId>,
    came_back: Vec<OrderId>,
}

impl Search {
    async fn run(&mut self, client: &Client, anchor: &Anchor) -> Result<(), Error> {
        let mut from = Place { height: anchor.header.height().next(), index: 0 };
        let deadline = Instant::now() + PATIENCE;
        let mut feed = Feed::new(client, anchor.header.shard());
        while !self.awaited.is_empty() {
            let page = feed.read(from).await?;
            for recorded in &page.items {
                self.take(client, recorded.record, deadline).await?;
            }
            if !page.more {
                if Instant::now() > deadline {
                    break;
                }
                sleep(POLL_INTERVAL).await;
            }
            from = page.next;
        }
        Ok(())
    }

    async fn take(
        &mut self,
        client: &Client,
        mut record: Record,
        deadline: Instant,
    ) -> Result<(), Error> {
        let Some(ticket) = record.arrival().filter(|it| self.awaited.contains_key(it)) else {
            return Ok(());
        };
        while let Record::Received(_, _, Delivery::Forwarded(onward)) = record {
            match client.wary().delivery(onward).await? {
                Some(arrival) => record = arrival.record,
                None if Instant::now() > deadline => return Ok(()),
                None => sleep(POLL_INTERVAL).await,
            }
        }
        let is_back = !matches!(record, Record::Received(_, _, Delivery::Credited));
        self.came_back.extend(self.awaited.remove(&ticket).filter(|_| is_back));
        Ok(())
    }
}

/// The payments that a bundle takes to their payees.
fn credits(bundle: &Evidence<Bundle>) -> impl Iterator<Item = (Ticket, OrderId)> {
    let (source, Bundle { destination, .. }) = (bundle.anchor.header.shard(), &bundle.claim);
    bundle.claim.numbered_receipts().filter_map(move |(sequence, receipt)| {
        let Receipt::Credit(transfer) = receipt else { return None };
        Some((Ticket { source, destination: *destination, sequence }, transfer.id()))
    })
}
