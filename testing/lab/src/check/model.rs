//! The replayed ledger, with what a history says about its anchors.

use std::ops::Range;

use derive_more::Deref;
use kedge_model::Past;
pub(super) use kedge_model::{Cargo, Life, Spot, Stay, Totals, bucket};

use super::Report;
use crate::history::{Account, Cut, Decline, Delivery, Fact, Truth};

#[derive(Deref)]
pub(super) struct Model {
    #[deref]
    past: Past,
    pub(super) supply: u64,
    pub(super) own: Range<Account>,
    pub(super) cuts: Vec<Cut>,
}

impl Model {
    pub(super) fn replay(truth: Truth, report: &mut Report) -> Self {
        let Truth { supply, own, origin, feeds, cuts } = truth;
        let founders = cuts.first().map_or(0, |it| it.headers.len()).clamp(1, feeds.len().max(1));
        feeds.iter().flatten().for_each(|entry| report.cover(kind(&entry.fact)));
        let past = Past::replay(founders, origin, feeds, |broken| report.add(broken, []));
        Self { past, supply, own: own.0..own.1, cuts }
    }

    /// The first anchored height that includes a record. If none does, it is the one past the last.
    pub(super) fn anchoring(&self, spot @ (shard, _): Spot) -> usize {
        let height = self.record(spot).place.height;
        let header = |cut: &Cut| cut.headers.get(usize::from(shard)).map(|it| it.height);
        self.cuts.partition_point(|cut| header(cut) < Some(height))
    }
}

fn kind(fact: &Fact) -> &'static str {
    match fact {
        Fact::Opened(..) => "ledger: opened",
        Fact::Cancelled(_) => "ledger: cancelled",
        Fact::Declined(_, Decline::InsufficientFunds) => "ledger: declined, insufficient funds",
        Fact::Declined(_, Decline::NoSuchPayee) => "ledger: declined, no such payee",
        Fact::Declined(_, Decline::DestinationBusy) => "ledger: declined, destination busy",
        Fact::Paid(_) => "ledger: paid within a shard",
        Fact::Sent(..) => "ledger: sent to another shard",
        Fact::Received { delivery, .. } => match delivery {
            Delivery::Credited => "ledger: received and credited",
            Delivery::Returned(_) => "ledger: received and returned",
            Delivery::Refunded => "ledger: received and refunded",
            Delivery::Forwarded(_) => "ledger: received and forwarded",
        },
        Fact::HandedOver(..) => "ledger: buckets handed over",
        Fact::Adopted(..) => "ledger: buckets adopted",
        Fact::Requested { .. } => "ledger: keys used",
        Fact::Declined(..)
        | Fact::Changed(_)
        | Fact::Expired(_)
        | Fact::PaidNothing
        | Fact::Lent { .. }
        | Fact::Debited(..)
        | Fact::Resolved(..)
        | Fact::Step(_)
        | Fact::Passport(_)
        | Fact::Stayed { .. }
        | Fact::Issued(..) => "ledger: other",
    }
}
