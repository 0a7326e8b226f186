//! Going round a shard that is stopped, or has pruned its past, when it is needed only as a signpost.

use std::{future::ready, pin::pin, time::Duration};

use futures_util::{FutureExt, StreamExt, future::Either, stream::FuturesUnordered};
use kedge_api::Error;
use kedge_ledger::ShardId;
use kedge_service::Refusal;
use tokio::time::{sleep, timeout};

use crate::access::{Access, HEDGE};

/// Gives the answer of the `usual` way, or what `detour` finds first. The detour begins after `delay`,
/// or once the usual way is blocked. It is called pruned only if the detour is sure to find nothing.
pub(crate) async fn with_detour<T>(
    usual: impl Future<Output = Result<T, Error>>,
    delay: Duration,
    detour: impl Future<Output = Result<Option<T>, Error>>,
) -> Result<T, Error> {
    let (mut usual, mut detour) = (pin!(usual), pin!(detour));
    let (answer, missed) = tokio::select! {
        biased;
        answer = &mut usual => (answer, None),
        found = sleep(delay).then(|()| &mut detour) => match found {
            Ok(Some(found)) => return Ok(found),
            missed => (usual.await, Some(missed)),
        },
    };
    let is_pruned = |error: &Error| matches!(error, Error::Refused(Refusal::Pruned(_)));
    let blocked = match answer {
        Err(error) if is_pruned(&error) || error.retry_after().is_some() => error,
        answer => return answer,
    };
    let found = match missed {
        Some(missed) => missed,
        None => detour.await,
    };
    match found {
        Ok(Some(found)) => Ok(found),
        Err(error) if is_pruned(&blocked) => Err(error),
        _ => Err(blocked),
    }
}

/// Makes a refusal for good into an answer, so that even a pruned past causes no detour.
pub(crate) fn settled<T>(result: Result<T, Error>) -> Result<Result<T, Error>, Error> {
    match result {
        Err(error) if error.retry_after().is_some() => Err(error),
        answer => Ok(answer),
    }
}

/// What any of `searches` finds first. It gives `None` only if all have found nothing.
pub(crate) async fn first_found<T>(
    searches: impl IntoIterator<Item = impl Future<Output = Result<Option<T>, Error>>>,
) -> Result<Option<T>, Error> {
    let (mut answers, mut otherwise) = (FuturesUnordered::from_iter(searches), Ok(None));
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(Some(found)) => return Ok(Some(found)),
            Ok(None)
            | Err(Error::Refused(Refusal::Pruned(_) | Refusal::Earlier | Refusal::Elsewhere(_))) => {
            }
            Err(error) => otherwise = Err(error),
        }
    }
    otherwise
}

impl Access {
    /// Asks every shard at once. It gives `None` only if all have answered.
    pub(crate) async fn canvass<T, F: Future<Output = Result<Option<T>, Error>>>(
        &self,
        ask: impl Fn(ShardId) -> F,
    ) -> Result<Option<T>, Error> {
        let (left, known) = (self.countdown(), Vec::from_iter(self.network.shards()));
        let mut among_known = pin!(first_found(Vec::from_iter(known.iter().map(|&it| ask(it)))));
        let among_known = match timeout(HEDGE, &mut among_known).await {
            Ok(Ok(Some(found))) => return Ok(Some(found)),
            Ok(missed) => Either::Left(ready(missed)),
            Err(_) => Either::Right(among_known),
        };
        // A client has no roster but the genesis's until it has had reason to ask for one.
        let among_added = async {
            left().roster().await?;
            first_found(Vec::from_iter(self.network.shards().skip(known.len()).map(&ask))).await
        };
        first_found([Either::Left(among_known), Either::Right(among_added)]).await
    }
}
