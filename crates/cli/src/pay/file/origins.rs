//! Which run made each payment. A statement does not say, but the payment's request does.

use std::collections::HashMap;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::Client;
use kedge_ledger::{AccountId, Height, Nonce, Record, ShardId, Transfer};
use kedge_service::{Line, Recorded};

use crate::pay::read::Run;

/// The most batches of one page that are being asked about at once.
const BATCHES_AT_ONCE: usize = 16;

type Debit = (Nonce, Recorded);

/// Finds the runs in one payer's statement, with a question or two for each batch.
#[derive(Default)]
pub(super) struct Origins {
    /// The block of the payer's last cancellation. A batch leaves one, and its payments are the payer's very
    /// next orders. Other payments can follow those.
    batch: Option<(ShardId, Height)>,
}

impl Origins {
    /// The run of each payment in the statement's next `page`, but for those whose run `is_known`.
    pub(super) async fn read(
        &mut self,
        client: &Client,
        (payer, page): (AccountId, &[Line]),
        is_known: impl Fn(&Transfer) -> bool,
    ) -> Result<HashMap<Nonce, Run>> {
        let mut series = vec![Vec::new()];
        for Line { recorded, .. } in page {
            match recorded.record {
                Record::Cancelled(id) if id.payer == payer => {
                    self.batch = Some(recorded.block());
                    series.push(Vec::new());
                }
                Record::Paid(it) | Record::Sent(it, _)
                    if it.payer == payer
                        && self.batch == Some(recorded.block())
                        && !is_known(&it) =>
                {
                    series.last_mut().expect("it begins with one").push((it.nonce, *recorded));
                }
                _ => {}
            }
        }
        let found = stream::iter(&series).map(|it| start_in_run(client, it));
        let found: Vec<_> = found.buffer_unordered(BATCHES_AT_ONCE).try_collect().await?;
        let each = |(run, debits): (Run, &[Debit])| {
            Vec::from_iter(debits.iter().map(|it| (it.0, run.clone())))
        };
        Ok(found.into_iter().flatten().flat_map(each).collect())
    }
}

/// Those of `debits` that a run's batch made, which come first.
async fn start_in_run<'a>(
    client: &Client,
    debits: &'a [Debit],
) -> Result<Option<(Run, &'a [Debit])>> {
    let (mut run, mut within, mut beyond) = (None, 0, debits.len());
    while within < beyond {
        // Nearly always it is all of them, or none.
        let at = match (within, beyond == debits.len()) {
            (0, true) => beyond - 1,
            (0, false) => 0,
            _ => within.midpoint(beyond),
        };
        match run_of(client, &debits[at].1).await? {
            Some(found) => (run, within) = (Some(found), at + 1),
            None => beyond = at,
        }
    }
    Ok(run.map(|run| (run, &debits[..within])))
}

pub(super) async fn run_of(
    client: &Client,
    debit: &Recorded,
) -> Result<Option<Run>, kedge_client::Error> {
    Ok(client.payout_metadata(debit).await?.and_then(|it| Run::in_metadata(&it)))
}
