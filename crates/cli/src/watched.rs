//! Showing how far the reading of a whole ledger has got.

use indicatif::ProgressBar;
use kedge_client::Cut;
use kedge_ledger::{
    BUCKETS, Books, BucketId, BucketSink, BucketSummary, Bundle, Evidence, Genesis, Issue,
    Residents, Scanned, Sequence, ShardId,
};
use kedge_load::Source;

use crate::output;

/// A ledger or a backup whose buckets move a progress bar as they are read.
#[derive(Clone)]
pub(crate) struct Watched<L> {
    ledger: L,
    bar: ProgressBar,
}

impl<L: Source> Watched<L> {
    pub(crate) fn new(ledger: &L) -> Self {
        Self { ledger: ledger.clone(), bar: output::progress("buckets read", BUCKETS as u64) }
    }
}

impl<L: Source> Source for Watched<L> {
    type Error = L::Error;

    fn genesis(&self) -> &Genesis {
        self.ledger.genesis()
    }

    async fn currencies(&self) -> Result<Vec<Issue>, L::Error> {
        self.ledger.currencies().await
    }

    async fn scan<S: BucketSink>(
        &self,
        cut: &Cut,
        shard: ShardId,
        new_sink: impl Fn(&Books) -> S + Send + Sync,
    ) -> Result<(Scanned, S), L::Error> {
        let sinks =
            |books: &Books| (new_sink(books), Attempt { bar: self.bar.clone(), buckets: 0 });
        let (scanned, (sink, mut attempt)) = self.ledger.scan(cut, shard, sinks).await?;
        attempt.buckets = 0;
        Ok((scanned, sink))
    }

    async fn in_flight(
        &self,
        cut: &Cut,
        source: &Books,
        received: Vec<(ShardId, Sequence)>,
    ) -> Result<Vec<Evidence<Bundle>>, L::Error> {
        self.ledger.in_flight(cut, source, received).await
    }

    async fn handed_over(
        &self,
        shard: ShardId,
        bundles: &[Evidence<Bundle>],
    ) -> Result<Vec<Residents>, L::Error> {
        self.ledger.handed_over(shard, bundles).await
    }
}

/// One attempt at a shard's accounts.
struct Attempt {
    bar: ProgressBar,
    /// How far the bar goes back if the attempt is given up.
    buckets: u64,
}

impl BucketSink for Attempt {
    fn take(&mut self, _: BucketId, _: &Residents, _: BucketSummary) {
        self.buckets += 1;
        self.bar.inc(1);
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.bar.dec(self.buckets);
    }
}
