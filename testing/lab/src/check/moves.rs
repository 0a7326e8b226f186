//! Judges what concerns moves alone: where receipts were sent, and what was said of buckets.

use rustc_hash::FxHashMap;

use super::{
    Broken, Report,
    answers::{Judge, Judgement, excusable},
    model::{Model, Spot, Stay, bucket},
    require,
};
use crate::history::{Account, Bucket, Epoch, Failure, Node, Promise::*, Shard, Via};

/// Each receipt goes to a home that is sure to have had its bucket first, and to none older than
/// its shard has known of.
pub(super) fn check_routes(model: &Model, report: &mut Report) {
    for source in model.shards() {
        let channels = model.channels.range((source, 0)..=(source, Shard::MAX));
        let mut sent: Vec<_> =
            channels.flat_map(|(&(_, to), it)| it.sent.iter().map(move |it| (it, to))).collect();
        sent.sort_by_key(|(it, _)| it.position);
        let mut known = FxHashMap::default();
        for (passage, destination) in sent {
            let Some(owed) = passage.cargo.owed() else { continue };
            let (known, spot) =
                (known.entry(bucket(owed)).or_default(), (source, passage.position));
            match route(model, owed, spot, destination, *known) {
                Some(epoch) => *known = epoch,
                None => {
                    let (record, homes) = (model.record(spot), model.homes(owed));
                    let what = format!("{record:?} goes to no home that it may know of: {homes:?}");
                    report.add(Broken(Moves, what), []);
                }
            }
        }
    }
}

/// The first epoch, from `known` on, for which the record at `spot` may send to `destination`.
fn route(
    model: &Model,
    owed: Account,
    spot: Spot,
    destination: Shard,
    known: usize,
) -> Option<usize> {
    let (homes, (source, position)) = (model.homes(owed), spot);
    let has_left = |it: &Stay| it.shard == source && it.left.is_some_and(|it| it < position);
    let own = homes.iter().rposition(has_left).map(|epoch| epoch + 1);
    (known.max(own.unwrap_or(0))..homes.len()).find(|&epoch| {
        let Stay { shard, came, .. } = homes[epoch];
        let is_anchored = |came| model.anchoring((shard, came)) < model.anchoring(spot);
        shard == destination && (own == Some(epoch) || came.is_none_or(is_anchored))
    })
}

impl Judge<'_, '_> {
    /// An order that was acknowledged has made each of its buckets leave.
    pub(super) fn moved(
        &mut self,
        buckets: &[(Bucket, Epoch)],
        failure: Option<&Failure>,
    ) -> Judgement {
        if let Some(failure) = failure {
            return excusable(failure);
        }
        for &(bucket, epoch) in buckets {
            let stay = self.model.homes(bucket).get(epoch as usize);
            let left = stay.and_then(|it| Some((it.shard, it.left?)));
            self.saw(left.ok_or_else(|| Broken(P3, format!("bucket {bucket} never left")))?);
        }
        Ok(())
    }

    pub(super) fn departure(
        &mut self,
        (bucket, epoch): (Bucket, Epoch),
        said: Option<(u64, Shard)>,
    ) -> Judgement {
        let homes = self.model.homes(bucket);
        let left = homes.get(epoch as usize).and_then(|it| Some((it.shard, it.left?)));
        if said.is_none() {
            self.missed(left);
            return Ok(());
        }
        let truth = left.zip(homes.get(epoch as usize + 1));
        let truth = truth.map(|(left, next)| (self.model.record(left).place.height, next.shard));
        require!(said == truth, Moves, "its departure was {truth:?}");
        left.into_iter().for_each(|left| self.saw(left));
        Ok(())
    }

    /// A member shows an account as it stands only while its shard holds it. The answer was true
    /// from the epoch `first` to the epoch `last`.
    pub(super) fn at_home(&mut self, account: Account, first: Epoch, last: Epoch) -> Judgement {
        let Via::Member(Node::Shard(shard, _)) = self.operation.via else { return Ok(()) };
        let homes = (0..).zip(self.model.homes(account));
        let mut homes = homes.filter(|it| (first..=last).contains(&it.0) && it.1.shard == shard);
        let Some((_, earliest)) = homes.next() else {
            return Err(Broken(
                Moves,
                format!("account {account} never stood so on shard {shard}"),
            ));
        };
        let latest = homes.last().map_or(earliest, |it| it.1);
        earliest.came.into_iter().for_each(|position| self.saw((shard, position)));
        self.missed(latest.left.map(|position| (shard, position)));
        Ok(())
    }
}
