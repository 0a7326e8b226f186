//! Going round a shard that is stopped, or has pruned its past, when it is needed only as a signpost.

use std::{collections::BTreeMap, future::ready, pin::pin, time::Duration};

use futures_util::{StreamExt, future::Either, stream::FuturesUnordered};
use kedge_api::Error;
use kedge_ledger::{AccountId, Nonce, OrderId, ShardId};
use kedge_service::Refusal;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep, timeout},
};

use crate::{
    access::{Access, HEDGE},
    homes::SILENCE,
    network::Committee,
};

/// How many detours may be in their first second. Calls that do need a stopped shard would otherwise
/// all search the sound ones, and hold up the calls about those.
const DETOUR_TURNS: usize = 8;
/// How many lookups that are likely to need a stopped home may be asking their payers' present homes.
const DOOMED_TURNS: usize = 4;
/// For how long a lookup that was blocked makes that likely, and for how many payers.
const BLOCK_MEMORY: (Duration, usize) = (Duration::from_secs(5), 4096);

/// What a client's calls share.
#[derive(Debug)]
pub(crate) struct Detours {
    turns: Semaphore,
    doomed_turns: Semaphore,
    /// Each payer's highest nonce that no former home in reach could find, and when.
    blocked: Mutex<BTreeMap<AccountId, (Nonce, Instant)>>,
}

impl Default for Detours {
    fn default() -> Self {
        let [turns, doomed_turns] = [DETOUR_TURNS, DOOMED_TURNS].map(Semaphore::new);
        Self { turns, doomed_turns, blocked: Mutex::default() }
    }
}

impl Detours {
    pub(crate) fn note_blocked(&self, OrderId { payer, nonce }: OrderId) {
        let mut blocked = self.blocked.lock();
        if blocked.len() >= BLOCK_MEMORY.1 {
            blocked.clear();
        }
        let highest = blocked.get(&payer).map_or(nonce, |known| known.0.max(nonce));
        blocked.insert(payer, (highest, Instant::now()));
    }

    fn is_doomed(&self, id: OrderId) -> bool {
        let known = self.blocked.lock().get(&id.payer).copied();
        known.is_some_and(|(nonce, at)| id.nonce <= nonce && at.elapsed() < BLOCK_MEMORY.0)
    }
}

/// Gives the answer of the `usual` way, or what `detour` finds first. The detour begins after `delay`,
/// or once the usual way is blocked. It is called pruned only if the detour is sure to find nothing.
/// It needs one of `turns`, unless the usual way is pruned, or it `has_own_lines` and begins beside the usual way.
/// A call that has been refused holds no share of the stopped shard, so nothing else would bound those.
pub(crate) async fn with_detour<T>(
    turns: &Semaphore,
    has_own_lines: bool,
    usual: impl Future<Output = Result<T, Error>>,
    delay: Duration,
    detour: impl Future<Output = Result<Option<T>, Error>>,
) -> Result<T, Error> {
    let (mut usual, mut detour) = (pin!(usual), pin!(detour));
    let beside = async {
        sleep(delay).await;
        if has_own_lines {
            return (&mut detour).await;
        }
        in_turn(turns.acquire().await.ok(), &mut detour).await
    };
    let (answer, missed) = tokio::select! {
        biased;
        answer = &mut usual => (answer, None),
        found = beside => match found {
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
        None if is_pruned(&blocked) => detour.await,
        None => match turns.try_acquire() {
            Ok(turn) => in_turn(Some(turn), detour).await,
            Err(_) => return Err(blocked),
        },
    };
    match found {
        Ok(Some(found)) => Ok(found),
        Err(error) if is_pruned(&blocked) => Err(error),
        _ => Err(blocked),
    }
}

/// A detour that finds nothing waits for the stopped shard, so it keeps its turn only for a while.
async fn in_turn<F: Future + Unpin>(turn: Option<SemaphorePermit<'_>>, mut detour: F) -> F::Output {
    if let Ok(found) = timeout(SILENCE, &mut detour).await {
        return found;
    }
    drop(turn);
    detour.await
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
    pub(crate) fn detour_turns(&self) -> &Semaphore {
        &self.detours().turns
    }

    pub(crate) fn detours(&self) -> &Detours {
        &self.network.detours[self.tier as usize]
    }

    /// A gate refuses lookups at once while a stopped home's share is full, so they come again and
    /// again. Each first asks its payer's present home, and together they would fill that share too.
    pub(crate) async fn turn_to_ask_about(
        &self,
        id: OrderId,
    ) -> Result<Option<SemaphorePermit<'_>>, Error> {
        if self.gate.is_none() || !self.detours().is_doomed(id) {
            return Ok(None);
        }
        let turn = timeout(SILENCE, self.detours().doomed_turns.acquire()).await;
        let home = Committee::Shard(self.network.home(id.payer.bucket()).shard);
        turn.map(Result::ok).map_err(|_| home.silent())
    }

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
            let access = left();
            tokio::select! {
                newest = access.roster() => drop(newest?),
                Ok(()) = Box::pin(access.match_editions_of_shards()) => {}
            }
            first_found(Vec::from_iter(self.network.shards().skip(known.len()).map(&ask))).await
        };
        first_found([Either::Left(among_known), Either::Right(among_added)]).await
    }
}
