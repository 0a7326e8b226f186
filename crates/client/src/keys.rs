//! Finding a request by its idempotency key, or by a record that it left.

use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_api::Error;
use kedge_ledger::{
    AccountId, Deed, Height, HoldTurn, Home, Key, Place, Record, ScopedKey, ShardId,
};
use kedge_service::{
    DeepLookup, Executed, FirstUses, KeyLookup, KeySeries, KeyStatus, MAX_PLACES, Query, Recorded,
    Refusal, Reply, Request, Resolution,
};
use tokio::time::sleep;

use crate::{Client, Member, boxed, homes::ARRIVAL_POLL, network::Committee};

/// The most blocks that are asked about at once for the changes of holds.
const BLOCKS_AT_ONCE: usize = 8;

impl Client {
    /// The request that has used `key` within the window, and the shard that it ran on. This is one
    /// member's word, so it is no ground for paying again.
    #[boxed]
    pub async fn request(&self, key: ScopedKey) -> Result<Option<(ShardId, Executed)>, Error> {
        let (remaining, network, bucket) =
            (self.countdown(), &self.access.network, key.scope.bucket());
        let (mut shard, mut epoch) = (network.home(bucket).shard, None);
        loop {
            let lookup = Request::Keys(KeyLookup { keys: vec![(key, epoch)], fresh: true });
            let accept = |reply| match reply {
                Reply::Keys(report) => report.keys.first().copied(),
                _ => None,
            };
            match remaining().access.read(Committee::Shard(shard), lookup, accept).await? {
                KeyStatus::Used(row) => {
                    return Ok(Some((shard, remaining().request_at(shard, row.place).await?)));
                }
                KeyStatus::Unused { earlier: None, .. } => return Ok(None),
                KeyStatus::Unused { earlier: Some(home), .. } => {
                    (shard, epoch) = (home.shard, Some(home.epoch))
                }
                KeyStatus::Elsewhere(home) => {
                    network.learn(bucket, home);
                    (shard, epoch) = (network.home(bucket).shard, None);
                    sleep(ARRIVAL_POLL).await;
                }
                KeyStatus::NotYet => sleep(ARRIVAL_POLL).await,
            }
            if remaining().access.timeout <= 2 * ARRIVAL_POLL {
                return Err(Refusal::Moving.into());
            }
        }
    }

    /// The scope of a recent request whose second key is of `series`, on whichever shard. This is one
    /// member's word, so it only says under which account to look a key up.
    #[boxed]
    pub async fn scope_of(&self, series: KeySeries) -> Result<Option<AccountId>, Error> {
        let accept = |reply| match reply {
            Reply::Record(found) => {
                Some(found.and_then(|it| Some(it.record.requested()?.id.scope)))
            }
            _ => None,
        };
        let ask = |shard| {
            self.access.read(
                Committee::Shard(shard),
                Request::Query(Query::LastInSeries(series)),
                accept,
            )
        };
        self.access.canvass(ask).await
    }

    /// The request that first used each of some keys on `shard`.
    #[boxed]
    pub async fn first_uses(
        &self,
        shard: ShardId,
        asked: FirstUses,
    ) -> Result<Vec<Option<Executed>>, Error> {
        let count = asked.keys.len();
        let accept = |reply| match reply {
            Reply::Requests(found) if found.len() == count => Some(found),
            _ => None,
        };
        let request = Request::Query(Query::FirstUses(asked));
        self.access.read(Committee::Shard(shard), request, accept).await
    }

    /// Where `account` lived before `home`, unless it was there already in the block `since`.
    #[boxed]
    pub async fn home_before(
        &self,
        account: AccountId,
        home: Home,
        since: (ShardId, Height),
    ) -> Result<Option<Home>, Error> {
        // Only an unused key shows that. The stay may have ended or not, so it is asked about both ways.
        let key = ScopedKey { scope: account, key: Key(rand::random()) };
        let lookup = KeyLookup { keys: vec![(key, Some(home.epoch)), (key, None)], fresh: false };
        let of_stay = |status: &KeyStatus| match *status {
            KeyStatus::Unused { epoch, earlier } if epoch == home.epoch => {
                earlier.is_none_or(|it| it.epoch < epoch).then_some(earlier)
            }
            _ => None,
        };
        let accept = |reply| match reply {
            Reply::Keys(report) => report.keys.iter().find_map(of_stay),
            _ => None,
        };
        let request = Request::DeepKeys(DeepLookup { lookup, since: Some(since) });
        self.access.read(Committee::Shard(home.shard), request, accept).await
    }

    /// The record with which the money of `debit` set out for its payee or went back. That is the debit
    /// itself, unless it is a travelling entry's, which has none until it is decided.
    #[boxed]
    pub async fn resolution(&self, debit: Recorded) -> Result<Option<Recorded>, Error> {
        let Record::Debited(leg, _) = debit.record else { return Ok(Some(debit)) };
        let mut next = Some(debit);
        while let Some(Recorded { shard, place, .. }) = next {
            next = match Resolution::of(leg, shard, &self.request_at(shard, place).await?) {
                Some(Resolution::Decided(decided)) => return Ok(Some(decided)),
                Some(Resolution::Onward(ticket)) => self.delivery(ticket).await?,
                None => None,
            };
        }
        Ok(None)
    }

    /// What was done to a hold by each of `returns`, which are payments from holds' accounts. That is the
    /// word of two members. An expiry has no request, and gives `None`.
    #[boxed]
    pub async fn hold_turns(&self, returns: &[Recorded]) -> Result<Vec<Option<HoldTurn>>, Error> {
        let blocks = returns.chunk_by(|one, next| one.block() == next.block());
        let parts = Vec::from_iter(blocks.flat_map(|it| it.chunks(MAX_PLACES)).map(<[_]>::to_vec));
        let turns = stream::iter(parts).map(|part| self.turns_in_block(part));
        turns.buffered(BLOCKS_AT_ONCE).try_concat().await
    }

    async fn turns_in_block(&self, returns: Vec<Recorded>) -> Result<Vec<Option<HoldTurn>>, Error> {
        let ((shard, height), returns) = (returns[0].block(), &returns);
        let turn = |(back, request): (&Recorded, Option<Executed>)| {
            let Some(Executed { request, records, .. }) = request else { return Some(None) };
            Deed::of(&request.steps, &records)?.turn_at(back.record.order()?.id()).map(Some)
        };
        let ask = |member: Member| async move {
            let indexes = returns.iter().map(|it| it.place.index).collect();
            let turns =
                match member.ask(Request::Query(Query::Requests { height, indexes })).await? {
                    Reply::Requests(found) if found.len() == returns.len() => {
                        returns.iter().zip(found).map(turn).collect::<Option<Vec<_>>>()
                    }
                    _ => None,
                };
            turns.ok_or_else(|| member.bad_reply())
        };
        let agree = |new: &Vec<_>, earlier: &[&Vec<_>]| earlier.contains(&new).then(|| new.clone());
        self.access.corroborate(Committee::Shard(shard), ask, agree).await
    }

    async fn request_at(&self, shard: ShardId, place: Place) -> Result<Executed, Error> {
        let query = Query::Requests { height: place.height, indexes: vec![place.index] };
        let accept = |reply| match reply {
            Reply::Requests(mut found) => found.pop().flatten(),
            _ => None,
        };
        self.access.read(Committee::Shard(shard), Request::Query(query), accept).await
    }
}
