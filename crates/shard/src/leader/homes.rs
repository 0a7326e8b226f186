//! Spreading word of where buckets live, and of those that cannot be reached.
//!
//! Receipts are forwarded until their senders have heard, so none of this can lose money. Each
//! leader tells those who pull from it a sum of the epochs that it holds. One whose own map gives
//! another sum asks for evidence, so a shard that was down, or is new, catches up in the same way.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use kedge_committee::Moment;
use kedge_ledger::{
    AccountId, BucketId, BucketMap, Busy, Checked, Epoch, Evidence, Home, Input, MapPage, Seat,
    ShardId, Size, check_inputs,
};
use kedge_wire::Moving;

use super::{Log, channels::Channels, room::Room};
use crate::{Chain, context::Context, settings::millis};

/// How often a shard that keeps pulling is told the same sum.
const REMINDER: Duration = millis(2000);
/// How often senders are told of stranded buckets, and how long that is good for.
const WARNING_INTERVAL: Duration = millis(250);
const WARNING_LIFE: Duration = millis(1500);

#[derive(Default)]
pub(crate) struct Homes {
    /// The anchored map, and the sum of the epochs that it holds.
    own: Option<(BucketMap, u64)>,
    /// Each other shard's leader, and when it was last told.
    pullers: BTreeMap<ShardId, (Seat, Moment)>,
    /// Checked pages that wait for room in a block, by holder and position.
    news: BTreeMap<(ShardId, u32), Checked>,
    /// What each shard last said that it could only forward into a backlog, and until when.
    stranded: BTreeMap<ShardId, (BTreeSet<BucketId>, Moment)>,
    warn_at: Moment,
}

impl Homes {
    pub(crate) fn handle_pull(&mut self, context: &mut Context, (shard, seat): (ShardId, Seat)) {
        let known = self.pullers.get(&shard);
        if known.is_none_or(|&(it, told_at)| it != seat || context.now.since(told_at) >= REMINDER) {
            self.pullers.insert(shard, (seat, context.now));
            self.tell(context, (shard, seat));
        }
    }

    pub(crate) fn handle_sum(
        context: &mut Context,
        chain: &Chain,
        from: (ShardId, Seat),
        sum: u64,
    ) {
        if sum != sum_of_epochs(chain.map(), from.0) {
            context.tell_member(from, Moving::WantHomes(chain.map().clone()));
        }
    }

    pub(crate) fn handle_pages(
        &mut self,
        context: &Context,
        chain: &Chain,
        pages: Vec<Evidence<MapPage>>,
    ) {
        let key = |it: &Evidence<MapPage>| (it.anchor.header.shard(), it.path.position);
        let pages: Vec<_> = pages.into_iter().filter(|page| is_news(page, chain)).collect();
        let keys: Vec<_> = pages.iter().map(key).collect();
        let checked =
            check_inputs(&context.genesis, pages.into_iter().map(Arc::new).map(Input::Homes));
        self.news.extend(keys.into_iter().zip(checked).filter(|(_, page)| page.sound().is_ok()));
    }

    pub(crate) fn handle_stranded(
        &mut self,
        context: &Context,
        chain: &Chain,
        shard: ShardId,
        buckets: &[(BucketId, Epoch)],
    ) {
        let goes_there = |&&(bucket, epoch): &&(BucketId, Epoch)| {
            let home = chain.map().home(bucket);
            home.shard == shard && home.epoch < epoch
        };
        let buckets = buckets.iter().filter(goes_there).map(|it| it.0).collect();
        self.stranded.insert(shard, (buckets, context.now + WARNING_LIFE));
    }

    /// The stranded buckets among those that `inputs` pay into.
    pub(crate) fn busy(
        &self,
        chain: &Chain,
        inputs: &[Checked],
    ) -> impl Iterator<Item = Busy> + use<> {
        let inputs = inputs.iter().take_while(|_| !self.stranded.is_empty());
        let buckets = inputs.flat_map(|input| input.as_ref().payees()).map(AccountId::bucket);
        let busy = BTreeSet::from_iter(buckets.filter(|&it| self.is_stranded(chain, it)));
        busy.into_iter().map(Busy::Bucket)
    }

    pub(crate) fn advance(&mut self, context: &mut Context, chain: &Chain, channels: &Channels) {
        if let Some(map) = chain.anchored_map()
            && self.own.as_ref().is_none_or(|(own, _)| !Arc::ptr_eq(&own.0, &map.0))
        {
            let sum = sum_of_epochs(map, context.shard);
            if self.own.replace((map.clone(), sum)).is_none_or(|(_, before)| before != sum) {
                self.pullers
                    .iter()
                    .for_each(|(&shard, &(seat, _))| self.tell(context, (shard, seat)));
            }
        }
        if context.now >= self.warn_at {
            self.warn_at = context.now + WARNING_INTERVAL;
            self.stranded.retain(|_, (_, until)| context.now < *until);
            self.warn(context, chain, &channels.busy(context, chain));
        }
    }

    /// If a proposal fails, the holder will remind this shard.
    pub(crate) fn propose(
        &mut self,
        context: &Context,
        room: &mut Room,
        drafted: Size,
        log: &mut Log,
    ) {
        while let Some(page) = self.news.first_entry()
            && let size = page.get().as_ref().size()
            && room.admits_credits(context, drafted, size)
            && log.propose_piece(Vec::new(), vec![page.remove()]).is_ok()
        {
            room.add_credits(size);
        }
    }

    fn tell(&self, context: &mut Context, to: (ShardId, Seat)) {
        if let Some(&(_, sum @ 1..)) = self.own.as_ref() {
            context.tell_member(to, Moving::Epochs(sum));
        }
    }

    /// Forwarding needs no room in a channel, so it is bounded where the payments are made. To stop
    /// pulling from their shards instead would hold up all else that those send here.
    fn warn(&self, context: &mut Context, chain: &Chain, busy: &[Busy]) {
        if busy.is_empty() && self.stranded.is_empty() {
            return;
        }
        let is_stranded = |&(bucket, home): &(BucketId, Home)| {
            home.epoch > Epoch(0)
                && (busy.contains(&Busy::Shard(home.shard)) || self.is_stranded(chain, bucket))
        };
        let lines = chain.map().lines().filter(is_stranded);
        let stranded: Vec<_> = lines.map(|(bucket, home)| (bucket, home.epoch)).collect();
        if !stranded.is_empty() {
            let warning = Moving::Stranded(stranded);
            let senders = chain.books().channels.iter().filter(|it| it.received.count.0 > 0);
            senders.for_each(|sender| context.tell_shard(sender.peer, &warning));
        }
    }

    fn is_stranded(&self, chain: &Chain, bucket: BucketId) -> bool {
        let warning = self.stranded.get(&chain.map().home(bucket).shard);
        warning.is_some_and(|(buckets, _)| buckets.contains(&bucket))
    }
}

fn sum_of_epochs(map: &BucketMap, shard: ShardId) -> u64 {
    let held = map.lines().filter(|(_, home)| home.shard == shard);
    held.fold(0, |sum, (_, home)| sum.wrapping_add(home.epoch.0))
}

fn is_news(page: &Evidence<MapPage>, chain: &Chain) -> bool {
    page.claim.news(page.path.position, page.anchor.header.shard(), chain.map()).next().is_some()
}
