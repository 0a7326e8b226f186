//! A hold looks like a payment in its payer's statement, but one that is released has paid nobody.

use std::collections::HashMap;

use anyhow::Result;
use kedge_client::Client;
use kedge_ledger::{AccountId, Place, Record, Transfer};
use kedge_service::{Naming, Recorded};

/// Finds the released holds among one payer's records.
#[derive(Default)]
pub(super) struct Holds {
    /// The last payment to each account of the payer's bucket, where its holds are kept.
    last: HashMap<AccountId, Transfer>,
    /// One that has just come back. A capture gives it back too, and pays in the block's very next
    /// record. After a release, that record is the end of the request.
    ended: Option<(Transfer, Place)>,
    repaid: Vec<Transfer>,
}

impl Holds {
    pub(super) fn note(&mut self, payer: AccountId, recorded: &Recorded) {
        let pays =
            matches!(recorded.record, Record::Paid(it) | Record::Sent(it, _) if it.payer == payer);
        let ended = self.ended.take().filter(|&(_, next)| !pays || next != recorded.place);
        self.repaid.extend(ended.map(|(placed, _)| placed));
        let Record::Paid(transfer) = recorded.record else { return };
        if !pays {
            let next = Place { index: recorded.place.index + 1, ..recorded.place };
            self.ended = self.last.remove(&transfer.payer).map(|placed| (placed, next));
        } else if transfer.payee.bucket() == payer.bucket() {
            self.last.insert(transfer.payee, transfer);
        }
    }

    /// The payments into holds that have been released. The statement must have been read to its end.
    pub(super) async fn take_released(&mut self, client: &Client) -> Result<Vec<Transfer>> {
        self.repaid.extend(self.ended.take().map(|(placed, _)| placed));
        let payees = Vec::from_iter(self.repaid.iter().map(|it| Naming::from(it.payee)));
        let holders = client.holders(&payees).await?;
        let are_holds =
            holders.iter().map(|it| it.is_some_and(|it| it.account.terms.role.is_hold()));
        Ok(self
            .repaid
            .drain(..)
            .zip(are_holds)
            .filter_map(|(it, is_hold)| is_hold.then_some(it))
            .collect())
    }
}
