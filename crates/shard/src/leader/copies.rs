//! Copying large buckets to their destination while they are still in use.
//!
//! The leader rehearses the hand-over: it offers one that names the bucket as it stands, and puts it
//! in no block. Once the destination has those accounts the real one follows, and only what has
//! changed since is fetched while it is proved. None of this is replicated here, or trusted there. If
//! a copy is lost with its leader, the move is only slower.

use std::{collections::BTreeMap, time::Duration};

use kedge_committee::Moment;
use kedge_ledger::{BucketId, Epoch, HandOver, Parcel, Residents, ShardId, Wanted};

use crate::{Chain, context::Context, settings::millis};

/// A copy is given up when the operator has not asked for its move for this long.
const LIFE: Duration = millis(5000);

/// At most one for each bucket. It shares its memory with the bucket, but for what has changed.
#[derive(Default)]
pub(crate) struct Copies(BTreeMap<BucketId, Copy>);

struct Copy {
    destination: ShardId,
    hand_over: HandOver,
    accounts: Residents,
    has_arrived: bool,
    until: Moment,
}

impl Copies {
    /// Whether `destination` has a copy of a bucket that is here in `epoch`. If not, it is sent one.
    pub(super) fn has_sent(
        &mut self,
        context: &Context,
        chain: &Chain,
        (bucket, epoch): (BucketId, Epoch),
        destination: ShardId,
    ) -> bool {
        let (epoch, until) = (epoch.next(), context.now + LIFE);
        if let Some(copy) = self.0.get_mut(&bucket)
            && (copy.destination, copy.hand_over.epoch) == (destination, epoch)
        {
            copy.until = until;
            return copy.has_arrived;
        }
        if let Some((summary, accounts)) = chain.bucket(bucket) {
            let hand_over = HandOver { bucket, epoch, summary };
            self.0.insert(
                bucket,
                Copy { destination, hand_over, accounts, has_arrived: false, until },
            );
        }
        false
    }

    pub(crate) fn handle_staged(&mut self, from: ShardId, hand_overs: &[HandOver]) {
        for hand_over in hand_overs {
            if let Some(copy) = self.0.get_mut(&hand_over.bucket) {
                copy.has_arrived |= (copy.destination, copy.hand_over) == (from, *hand_over);
            }
        }
    }

    /// One whose bucket has left is kept for as long as the bucket's accounts are.
    pub(super) fn expire(&mut self, context: &Context, chain: &Chain) {
        self.0.retain(|_, it| context.now < it.until || chain.departed().has(&it.hand_over));
    }

    /// Those of buckets that are still here.
    pub(super) fn offers(&self, chain: &Chain) -> impl Iterator<Item = (ShardId, HandOver)> {
        let is_here = |it: &&Copy| chain.map().home(it.hand_over.bucket).epoch < it.hand_over.epoch;
        self.0.values().filter(is_here).map(|it| (it.destination, it.hand_over))
    }

    /// The next accounts of each bucket that is `wanted`, up to `most` or one parcel's worth. A
    /// follower has no copies, and sends every account of a bucket that has left.
    pub(crate) fn parcels(&self, chain: &Chain, wanted: &[Wanted], most: usize) -> Vec<Parcel> {
        let (mut parcels, mut room) = (Vec::new(), most.clamp(1, Parcel::MAX));
        for &Wanted { hand_over, first, base } in wanted {
            let copy = self.0.get(&hand_over.bucket);
            let rehearsed = copy.filter(|it| it.hand_over == hand_over).map(|it| &it.accounts);
            let Some(accounts) = chain.departed().accounts(&hand_over).or(rehearsed) else {
                continue;
            };
            let parcel = match copy.filter(|it| Some(it.hand_over.summary.root) == base) {
                Some(copy) => accounts.changes(&copy.accounts, hand_over, first, room),
                None => accounts.parcel(hand_over, first, room),
            };
            room -= parcel.accounts.len();
            let is_full = room == 0 || !parcel.is_last;
            parcels.push(parcel);
            if is_full {
                break;
            }
        }
        parcels
    }
}
