//! The map as it is now, for a caller who will act on it and cannot be redirected.
//!
//! A finished move is in the maps of both its shards, so all shards but one know of every such move
//! between them. Nothing is taken from the client's own map, which may be old, or one liar's word.

use std::{collections::BTreeSet, pin::pin, sync::Arc};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use kedge_api::Error;
use kedge_ledger::{BucketMap, ShardId};
use kedge_service::{Query, Reply, Request};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
};

use crate::{
    Client, Member,
    access::{Access, Errand},
    boxed,
    hearsay::Hearsay,
    homes::SILENCE,
    network::Committee,
};

/// Where the buckets live, by what the shards have said since they were asked.
#[derive(Clone, Debug)]
pub struct Survey {
    /// It has every move that was finished before the call, but see `silent_shards`.
    pub map: BucketMap,
    /// How many shards there are. While the main shard is silent, it can lack one that has just
    /// been added and has no bucket.
    pub shards: usize,
    /// Empty, unless so many were silent that a move may have been missed. Only a bucket that the
    /// map puts on one of these can be elsewhere.
    pub silent_shards: Vec<ShardId>,
}

/// A client's last survey, and when it began. Its lock lets only one be made at a time.
pub(crate) type LastSurvey = Arc<Mutex<Option<(Instant, Survey)>>>;

impl Client {
    /// Asks every shard for its map, and believes one only from two members. It waits for no single
    /// shard, and for several only a second. It fails if none answers.
    ///
    /// Calls that wait together share one survey, but never one that began before they did.
    #[boxed]
    pub async fn survey(&self) -> Result<Survey, Error> {
        // Those that wait their turn must count against some share, and all begin with the main shard.
        let mut access = self.access.clone();
        let _pass = access.gate.take().map(|gate| gate(None)).transpose()?;
        let called = Instant::now();
        let silence = || Error::Unreachable("no shard gave its map in time".into());
        let mut last =
            timeout(access.timeout, self.last_survey.lock()).await.map_err(|_| silence())?;
        if let Some((_, survey)) = last.as_ref().filter(|(began, _)| *began > called) {
            return Ok(survey.clone());
        }
        let began = Instant::now();
        let survey = access.survey(called + access.timeout).await?;
        *last = Some((began, survey.clone()));
        Ok(survey)
    }
}

impl Access {
    async fn survey(&self, deadline: Instant) -> Result<Survey, Error> {
        let left = || deadline.duration_since(Instant::now());
        // Without the main shard's word, the one shard to spare may be one that is not known here.
        let spare = usize::from(self.within(left().min(SILENCE)).roster().await.is_ok());
        let (access, known) = (self.within(left()), self.network.roster().committees.len());
        let ask = |shard| access.seconded_map(shard).map(move |answer| (shard, answer));
        let mut answers = FuturesUnordered::from_iter(ShardId::first(known).map(ask));
        let (mut map, mut heard) = (self.network.genesis.map(), BTreeSet::new());
        let (mut patience, mut failure) = (pin!(sleep(SILENCE)), None);
        while heard.len() + spare < known {
            tokio::select! {
                biased;
                answer = answers.next() => match answer {
                    Some((shard, Ok(theirs))) => {
                        heard.insert(shard);
                        theirs.lines().for_each(|(bucket, home)| _ = map.learn(bucket, home));
                    }
                    Some((_, Err(error))) => failure = Some(error),
                    None => break,
                },
                () = &mut patience, if !heard.is_empty() => break,
            }
        }
        if let Some(error) = failure.filter(|_| heard.is_empty()) {
            return Err(error);
        }
        let shards = known.max(map.shards());
        let unheard = Vec::from_iter(ShardId::first(shards).filter(|it| !heard.contains(it)));
        let silent_shards = if unheard.len() > spare { unheard } else { Vec::new() };
        Ok(Survey { map, shards, silent_shards })
    }

    /// The present map of `shard`, once two of its members have given the same.
    #[boxed]
    pub(crate) async fn seconded_map(&self, shard: ShardId) -> Result<BucketMap, Error> {
        let hearsay = &Hearsay::default();
        let attempt = |member: Member| async move {
            let Reply::Map { map, .. } = member.ask(Request::Query(Query::Map(None))).await? else {
                return Err(member.bad_reply());
            };
            hearsay.weigh_map(member.id(), &map).map(|()| map)
        };
        let map = self.wary().persist(Committee::Shard(shard), Errand::Read, attempt).await?;
        self.heed(Some(shard), &map);
        Ok(map)
    }
}
