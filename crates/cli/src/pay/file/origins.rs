//! Which file made each payment. A statement does not say, but the payment's batch does.

use std::collections::HashMap;

use futures_util::{StreamExt, stream};
use kedge_client::{BatchTag, Client, Error, Label};
use kedge_ledger::{AccountId, Nonce, Record, Reference, Transfer};
use kedge_service::{Line, Recorded};

use crate::pay::read::Run;

/// The most blocks that are being asked about at once.
pub(super) const BLOCKS_AT_ONCE: usize = 16;
/// The tag of every file with no name. A file's tag is also the salt of the lines that it sends singly.
pub(super) const UNNAMED: [u8; 16] = *b"an unnamed file\0";

type Debit = (Nonce, Recorded);

/// The file that has made a payment. One that an earlier release has paid has left no trace.
#[derive(Clone, PartialEq)]
pub(super) enum Origin {
    Run(Run),
    Unnamed,
    /// It follows the start of a batch that has no label.
    Unlabelled,
}

/// Finds the origins in one payer's statement.
#[derive(Default)]
pub(super) struct Origins {
    /// The payer's last cancellation. A batch leaves one, and its payments are the payer's very next
    /// orders. Other payments can follow those.
    batch: Option<Recorded>,
    /// Each run that has been seen, by its reference, with one of its payments.
    runs: HashMap<[u8; 16], (Run, Recorded)>,
}

/// What a file's batches say of it.
pub(super) fn label_of(run: Option<&Run>) -> Label {
    match run {
        Some(run) => Label { tag: run.reference.0, metadata: run.metadata() },
        None => Label { tag: UNNAMED, metadata: Vec::new() },
    }
}

impl Origins {
    /// The origin of each payment in the statement's next `page`, but for those whose origin `is_known`.
    pub(super) async fn read(
        &mut self,
        client: &Client,
        (payer, page): (AccountId, &[Line]),
        is_known: impl Fn(&Transfer) -> bool,
    ) -> Result<HashMap<Nonce, Origin>, Error> {
        let (mut starts, mut series) = (Vec::new(), Vec::<Vec<Debit>>::new());
        for &Line { recorded, .. } in page {
            match (recorded.record, self.batch) {
                (Record::Cancelled(id), _) if id.payer == payer => self.batch = Some(recorded),
                (Record::Paid(it) | Record::Sent(it, _), Some(start))
                    if it.payer == payer && start.block() == recorded.block() && !is_known(&it) =>
                {
                    if starts.last() != Some(&start) {
                        starts.push(start);
                        series.push(Vec::new());
                    }
                    series.last_mut().expect("it has a start").push((it.nonce, recorded));
                }
                _ => {}
            }
        }
        let mut found = HashMap::new();
        let tags = client.batch_tags(&starts).await?;
        for ((start, debits), tag) in starts.iter().zip(&series).zip(tags) {
            let (origin, count) = match tag {
                BatchTag::Absent => {
                    // A batch has one time, and a single line that follows it has a later one.
                    (Origin::Unlabelled, debits.partition_point(|it| it.1.time == start.time))
                }
                BatchTag::Present { tag, end } => {
                    (self.origin(tag, debits[0].1), debits.partition_point(|it| it.1.place < end))
                }
                BatchTag::Unknown => match start_in_run(client, debits).await? {
                    Some((run, count)) => (Origin::Run(run), count),
                    None => continue,
                },
            };
            found.extend(debits[..count].iter().map(|it| (it.0, origin.clone())));
        }
        Ok(found)
    }

    fn origin(&mut self, tag: [u8; 16], debit: Recorded) -> Origin {
        if tag == UNNAMED {
            return Origin::Unnamed;
        }
        let new = || (Run::with_reference(Reference(tag)), debit);
        Origin::Run(self.runs.entry(tag).or_insert_with(new).0.clone())
    }
}

/// Reads the names of the runs that have none yet, as far as their blocks can be had. It gives whether it has
/// found any.
pub(super) async fn name_runs(client: &Client, all: impl Iterator<Item = &Origins>) -> bool {
    let mut nameless = HashMap::<_, Vec<_>>::new();
    for it in all.flat_map(|it| it.runs.values()).filter(|(run, _)| !run.has_name()) {
        nameless.entry(it.0.reference.0).or_default().push(it);
    }
    let name = async |alike: Vec<&(Run, Recorded)>| {
        let named = run_of(client, &alike[0].1).await.ok().flatten().filter(|it| *it == alike[0].0);
        named.map(|named| alike.iter().for_each(|(run, _)| run.take_name(&named))).is_some()
    };
    let named = stream::iter(nameless.into_values()).map(name).buffer_unordered(BLOCKS_AT_ONCE);
    named.collect::<Vec<_>>().await.contains(&true)
}

/// The run whose batch has made the first of `debits`, and how many of them, by their block.
async fn start_in_run(client: &Client, debits: &[Debit]) -> Result<Option<(Run, usize)>, Error> {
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
    Ok(run.map(|run| (run, within)))
}

async fn run_of(client: &Client, debit: &Recorded) -> Result<Option<Run>, Error> {
    Ok(client.payout_metadata(debit).await?.and_then(|it| Run::in_metadata(&it)))
}
