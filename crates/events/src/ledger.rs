//! The source that asks a ledger's nodes.

use std::sync::Arc;

use kedge_client::Client;
use kedge_ledger::{Hash, MainHeight, OrderId, Place, Rebuilds, ShardId, Timestamp};
use kedge_service::{Probe, Recorded, Section, Trace};
use parking_lot::Mutex;

use crate::{Error, Horizon, Past, Source, Stream, Wording};

/// About five seconds of a ledger that makes 300,000 keyed payments a second.
const CACHE_BYTES: usize = 512 << 20;

/// A running ledger.
pub struct Ledger {
    client: Client,
    /// How events are written, and the root of the roster that this is known to be good for.
    wording: Mutex<(Arc<Wording>, Option<Hash>)>,
}

impl Stream<Ledger> {
    /// The events of the ledger that `client` talks to.
    pub fn of(client: Client) -> Arc<Self> {
        let wording = Arc::new(Wording::new(client.genesis(), []));
        Self::new(Ledger { client, wording: Mutex::new((wording, None)) }, CACHE_BYTES)
    }

    /// How to write the events that have been read so far. A later event may be of a new currency.
    pub fn wording(&self) -> Arc<Wording> {
        self.source().wording.lock().0.clone()
    }
}

impl Source for Ledger {
    async fn horizon(&self, at: Option<MainHeight>) -> Result<Horizon, Error> {
        let cut = self.client.cut(at).await?;
        let registry = cut.anchors.first().map(|anchor| anchor.main.block.registry);
        // The roster has a currency or a rebuild before any block has its money or its committee.
        if at.is_none() && self.wording.lock().1 != registry {
            let evidence = self.client.roster().await?;
            let wording = Wording::new(self.client.genesis(), evidence.roster.currencies());
            *self.wording.lock() =
                (Arc::new(wording.after(Rebuilds::of(&evidence.roster))), registry);
        }
        let heights = cut.anchors.iter().map(|anchor| anchor.header.height()).collect();
        Ok(Horizon { anchored: cut.height, heights })
    }

    async fn height_before(&self, time: Timestamp) -> Result<MainHeight, Error> {
        Ok(self.client.cut_before(time).await?.height)
    }

    async fn sections(&self, shard: ShardId, from: Place) -> Result<Vec<Section>, Error> {
        Ok(self.client.sections(shard, from).await?)
    }

    async fn order(&self, id: OrderId) -> Result<Option<Recorded>, Error> {
        match self.client.trace(self.client.shard_of(id.payer), Probe::Order(id)).await {
            Some(Trace::Record(found)) => Ok(Some(found)),
            _ => Ok(self.client.wary().order(id).await?),
        }
    }

    fn past(&self) -> &impl Past {
        &self.client
    }
}
