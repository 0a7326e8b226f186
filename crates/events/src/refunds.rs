//! Any signer can give its payment a refund's second key, so each is held against the leg that it names,
//! and against that leg's [earlier refunds](crate::tally).
//!
//! That leg may be on a shard that is down. Only the readers that are given the payment wait for it.

use std::{collections::BTreeMap, ops::Deref, sync::OnceLock, time::Duration};

use futures_util::{
    StreamExt,
    future::{BoxFuture, Shared},
    stream,
};
use kedge_ledger::{Leg, OrderId, ShardId, Transfer};
use kedge_service::{Entry, Fact, Recorded, Refusal, Section};
use kedge_teller::{pays_back, refund_position, refunded_leg};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{
    Error, Source, Tally,
    event::{Blocks, Refunded},
    json::leg_of,
    tally,
};

/// The most legs that are looked up at once for one section.
const LOOKUPS_AT_ONCE: usize = 16;
/// The same as the section is fetched. Those lookups share their questions.
const FIRST_LOOKUPS_AT_ONCE: usize = 64;
/// A section's claims are left to its readers once none has been settled for so long.
const PATIENCE: Duration = Duration::from_secs(1);

pub(crate) type Lookup = Shared<BoxFuture<'static, Result<(), Error>>>;

/// A section, and what is known of its claims of refunds.
pub(crate) struct Checked {
    pub(crate) shard: ShardId,
    section: Section,
    /// By the index of the entry.
    claims: BTreeMap<u32, Claim>,
    /// Ends once the claims that can be [settled soon](Self::settle_soon) are. The next section is fetched meanwhile.
    pub(crate) first_pass: OnceLock<Shared<BoxFuture<'static, ()>>>,
    /// Those that readers have asked to have settled, until that ends.
    pub(crate) lookups: Mutex<BTreeMap<u32, Lookup>>,
}

struct Claim {
    leg: OrderId,
    payment: Leg,
    /// The payment and the position that it claims, unless it was declined.
    made: Option<(Transfer, u16)>,
    verdict: OnceLock<Refunded>,
}

impl Checked {
    pub(crate) fn new(shard: ShardId, section: Section) -> Self {
        let claim = |entry: &Entry| {
            let (leg, payment) = claim_in(entry)?;
            let position = refund_position(entry.cause.as_ref()?.second_key?);
            let made = match entry.fact {
                Fact::Paid(it) | Fact::Sent(it) => Some((it, position)),
                _ => None,
            };
            Some((entry.index, Claim { leg, payment, made, verdict: OnceLock::new() }))
        };
        let claims = section.entries.iter().filter_map(claim).collect();
        Self { shard, section, claims, first_pass: OnceLock::new(), lookups: Mutex::default() }
    }

    /// Settles as many claims as can be soon.
    pub(crate) async fn settle_soon(&self, source: (&impl Source, &Tally)) {
        let indexes = stream::iter(Vec::from_iter(self.claims.keys().copied()));
        let mut settled =
            indexes.map(|index| self.settle(source, index)).buffer_unordered(FIRST_LOOKUPS_AT_ONCE);
        while let Ok(Some(_)) = timeout(PATIENCE, settled.next()).await {}
    }

    pub(crate) async fn await_first_pass(&self) {
        if let Some(pass) = self.first_pass.get() {
            pass.clone().await;
        }
    }

    /// The blocks that an entry's ids go by, unless it has a claim that is not settled.
    pub(crate) fn blocks_of(&self, entry: &Entry) -> Option<Blocks> {
        let refunded = match self.claims.get(&entry.index) {
            Some(claim) => *claim.verdict.get()?,
            None => Refunded::Nothing,
        };
        Some(Blocks { debit: (self.shard, self.start.height), refunded })
    }

    /// The first few claims that are not settled, from the entry at `index` on.
    pub(crate) fn open_claims(&self, index: u32) -> impl Iterator<Item = u32> {
        let open = self.claims.range(index..).filter(|(_, claim)| claim.verdict.get().is_none());
        open.map(|(&index, _)| index).take(LOOKUPS_AT_ONCE)
    }

    /// Finds out whether the entry at `index` is the refund that it claims to be.
    pub(crate) async fn settle(
        &self,
        source: (&impl Source, &Tally),
        index: u32,
    ) -> Result<(), Error> {
        let claim = &self.claims[&index];
        let verdict = match self.leg_refunded_by(source, claim).await {
            Ok(Some(leg)) => Refunded::Leg(leg.shard, leg.place.height),
            Ok(None) => Refunded::Nothing,
            Err(Error::NotKept) => Refunded::Unknown,
            Err(error) => return Err(error),
        };
        claim.verdict.get_or_init(|| verdict);
        Ok(())
    }

    async fn leg_refunded_by(
        &self,
        (source, tally): (&impl Source, &Tally),
        Claim { leg, payment, made, .. }: &Claim,
    ) -> Result<Option<Recorded>, Error> {
        let (leg, anchored) = (claimed_leg(source.order(*leg).await)?, self.anchored);
        let mut leg = leg.filter(|leg| pays_back(payment, &leg.record));
        // A leg that is made later must not change an event that has been read. Members hear of
        // anchors at different times, so it takes a cut to show that.
        if let Some(it) = leg.filter(|it| it.anchored.is_none_or(|at| at > anchored))
            && !source.horizon(Some(anchored)).await?.covers(it.shard, it.place)
        {
            leg = None;
        }
        if let Some((debit, (payment, position))) = leg.zip(*made) {
            let claim = tally::Claim { leg: debit, payment, shard: self.shard, position };
            leg = tally.counts(source.past(), &claim).await?.then_some(debit);
        }
        Ok(leg)
    }
}

impl Deref for Checked {
    type Target = Section;

    fn deref(&self) -> &Section {
        &self.section
    }
}

/// What a search for the leg that a payment claims to refund has `found`. A signer can name any leg,
/// so one of an account that does not exist is no error.
pub fn claimed_leg(found: Result<Option<Recorded>, Error>) -> Result<Option<Recorded>, Error> {
    use kedge_client::Error::Refused;
    match found {
        Err(Error::Ledger(Refused(Refusal::NoSuchAccount(_)))) => Ok(None),
        found => found,
    }
}

fn claim_in(entry: &Entry) -> Option<(OrderId, Leg)> {
    let second_key = entry.cause.as_ref()?.second_key?;
    let payment = match entry.fact {
        Fact::Paid(it) | Fact::Sent(it) => leg_of(it),
        Fact::RequestDeclined(_, leg, _) => leg?,
        _ => return None,
    };
    Some((refunded_leg(second_key, &payment)?, payment))
}
