//! Gathering the word of a source's members on how large a bucket is, for its [`Warrant`].

use std::{cmp::Reverse, collections::BTreeMap};

use kedge_ledger::{BucketSize, HandOver, MAJORITY, Seat, ShardId, Signed};
use kedge_wire::Moving;

use crate::{Measured, Warrant, context::Context};

/// The latest that each member has said of one bucket.
#[derive(Default)]
pub(super) struct Sizes(BTreeMap<Seat, Signed<BucketSize>>);

impl Sizes {
    pub(super) fn hear(&mut self, context: &Context, seat: Seat, size: Signed<BucketSize>) {
        if self.0.get(&seat) != Some(&size)
            && size.signer.signed(context.genesis.id(), &size.body, size.signature)
        {
            self.0.insert(seat, size);
        }
    }

    /// The warrant for the next parcel of `hand_over`, once enough members have answered. They are
    /// asked anew for each parcel, since a bucket that is copied ahead can grow.
    pub(super) fn bound(
        &self,
        context: &mut Context,
        due: Warrant,
        source: ShardId,
        hand_over: HandOver,
    ) -> Option<Warrant> {
        context.tell_shard(source, &Moving::WantSize(hand_over));
        let sizes = self.measure(context, source, hand_over)?;
        let enrolment = context.roster_evidence.as_ref()?.enrolment(source);
        Some(Warrant::Sized(Measured { due, source, enrolment, sizes }.into()))
    }

    /// The answers that a warrant would have.
    pub(super) fn measure(
        &self,
        context: &Context,
        source: ShardId,
        hand_over: HandOver,
    ) -> Option<[Signed<BucketSize>; MAJORITY]> {
        let enrolment = context.roster_evidence.as_ref()?.enrolment(source)?;
        let counts = |(seat, size): &(&Seat, &Signed<BucketSize>)| {
            size.signer == enrolment.keys.0[seat.index()] && size.body.epoch == hand_over.epoch
        };
        // The least of the three counts, so a liar's low figure is left out if three others answer.
        let mut sizes = Vec::from_iter(self.0.iter().filter(counts).map(|it| it.1.clone()));
        sizes.sort_by_key(|it| Reverse(it.body.capacity));
        sizes.first_chunk().cloned()
    }
}
