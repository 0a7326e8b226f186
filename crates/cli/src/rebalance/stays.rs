//! What the operator is told when a move does not go through.

use kedge_client::Error;
use kedge_ledger::{BucketId, Move, ShardId};
use kedge_service::Refusal;

const STOPPED: &str = "no money is at risk: buckets that are on their way arrive by themselves once \
    both their shards and the main shard are up, and running this again goes on from there";

/// The parts of an order that a message about it names.
pub(super) struct Stays {
    what: String,
    only_bucket: Option<BucketId>,
    source: ShardId,
    destination: ShardId,
}

/// Why an order had no effect, and its bucket if that is too large. Giving it again as it is may never help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Stayed(String, Option<BucketId>);

impl Stays {
    pub(super) fn of(source: ShardId, order: &Move) -> Self {
        let (what, only_bucket) = match &order.buckets[..] {
            [(bucket, _)] => (format!("bucket {bucket}"), Some(*bucket)),
            all => (format!("a wave of {} buckets", all.len()), None),
        };
        Self { what, only_bucket, source, destination: order.destination }
    }

    /// The ledger's own words for these refusals are meant for payers.
    pub(super) fn explain(&self, error: Error) -> anyhow::Error {
        let Self { what, only_bucket, source, destination } = self;
        let too_large = only_bucket.filter(|_| error == Error::Refused(Refusal::TooLarge));
        let advice = format!(
            "A bucket leaves only once its last move is final, and a large one is copied first. Either \
             may need a longer --timeout. If the log of shard {destination} says that more accounts \
             have come than limits.staged_accounts, raise that setting there"
        );
        let why = match error {
            Error::Refused(Refusal::TooLarge) => {
                "it is too large ever to move (see docs/operating/growing.md)"
            }
            Error::Refused(Refusal::Moving) => &format!("it was not ready to go in time. {advice}"),
            Error::Unknown => {
                return anyhow::anyhow!("{what} may or may not have left shard {source}. {advice}");
            }
            other => return other.into(),
        };
        Stayed(format!("{what} stays in use on shard {source}, since {why}"), too_large).into()
    }
}

/// The bucket that is too large ever to move, if `error` is about one.
pub(super) fn too_large(error: anyhow::Error) -> anyhow::Result<BucketId> {
    error.downcast_ref::<Stayed>().and_then(|it| it.1).ok_or(error)
}

/// Says that a move which was broken off finishes by itself, unless none began.
pub(super) fn reassure(error: anyhow::Error) -> anyhow::Error {
    if error.is::<Stayed>() { error } else { error.context(STOPPED) }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{
        Epoch,
        testing::{account, shard},
    };

    use super::*;

    #[test]
    fn a_bucket_that_is_too_large_is_not_said_to_arrive_by_itself() {
        let order = Move { destination: shard(1), buckets: vec![(account(2).bucket(), Epoch(0))] };
        let error = Stays::of(shard(0), &order).explain(Refusal::TooLarge.into());
        let said = format!("{:#}", reassure(error));
        assert!(
            said.starts_with("bucket 2 stays in use on shard 0, since it is too large"),
            "{said}"
        );
    }
}
