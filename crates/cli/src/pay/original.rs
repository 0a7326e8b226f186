//! Before a resend that has lost its nonce calls the payment unpaid, it looks for the first run's.
//!
//! That has the same salt. But the resend may have been typed out with other terms, or with a nonce
//! that the first run lost and went on from.

use kedge_client::{Client, Error};
use kedge_ledger::{Genesis, Nonce, Order, Record, Transfer};
use kedge_service::{Cursor, MAX_PAGE, Recorded, Refusal};

use super::{
    salt,
    trail::{self, FirstRun, Trail},
};
use crate::output::{self, Explained, Unpaid};

const OTHER_TERMS: &str = "the payment that has the nonce was sent with this salt, so it is your own, \
    with another payee, amount or reference; do not pay anew. Its own terms tell how it ended";
const LATER_NONCE: &str = "the first run lost this nonce, and sent the payment with a later one, so do \
    not pay anew. The same with that nonce tells how it ended";
const OUT_OF_SIGHT: &str = "cannot tell: another order has the nonce, but the first run may go on with a \
    later one, and it ran on another machine or has left no trace here. Pay anew only if that run has \
    ended, this is the last nonce that it printed, and you never sent the payment without --salt";
const LATER_TWIN: &str = "cannot tell: another order has the nonce, but an identical payment may \
    have gone on to a later one. If a first run printed a salt, do not pay anew: give --salt too, which tells. \
    If you chose the nonce yourself, this order has had no effect, and never will";
const NO_SALT: &str = "refused: the order has had no effect, and never will. But if its first run printed \
    a salt, give --salt too before you pay anew, since a run on another machine may yet take a later nonce";

/// A payment that is sent with the nonce that the user names.
pub(super) struct Resend {
    transfer: Transfer,
    salt: Option<[u8; 16]>,
    terms: [u8; 16],
    first_run: FirstRun,
}

impl Resend {
    /// Call it before anything is sent.
    pub(super) fn begin(transfer: Transfer, salt: Option<[u8; 16]>, genesis: &Genesis) -> Self {
        let picked = salt.filter(|&salt| salt::is_picked(salt, genesis));
        let first_run =
            picked.map_or(FirstRun::Stopped, |it| Trail::open().stop(it, transfer.nonce));
        Self { transfer, salt, terms: trail::terms(genesis, transfer), first_run }
    }

    /// How it ends, given that another batch has its nonce. That alone would make it `unpaid`.
    pub(super) async fn judge(self, client: &Client, unpaid: Unpaid) -> Result<Unpaid, Explained> {
        let Transfer { payer, nonce, .. } = self.transfer;
        // Most who give no salt have had no first run, so they leave a link only when they have lost.
        let first_run = match self.salt {
            Some(_) => self.first_run,
            None => Trail::open().stop_any(self.terms, nonce),
        };
        let found = match first_run {
            FirstRun::WentOn(later) => Ok(Some(later)),
            _ => find(client, self.transfer, self.salt).await,
        };
        let doubt = match found {
            Ok(None) if self.salt.is_none() => return Err(Explained(unpaid, NO_SALT)),
            Ok(None) if self.is_over(client).await => return Ok(unpaid),
            Ok(None) => OUT_OF_SIGHT,
            Ok(Some(found)) if found == nonce => OTHER_TERMS,
            Ok(Some(found)) => {
                let salt =
                    self.salt.map(hex::encode).ok_or(Explained(Unpaid::Lookalike, LATER_TWIN))?;
                output::remark!(
                    "it went on as {payer}/{found}; to send it again, add --nonce {found} --salt {salt}"
                );
                LATER_NONCE
            }
            Err(Error::Refused(Refusal::NotKept)) => return Ok(Unpaid::NotKept),
            Err(_) => return Ok(Unpaid::Unknown),
        };
        Err(Explained(Unpaid::Lookalike, doubt))
    }

    /// Whether the first run is sure to send nothing more. None goes on from a cancellation.
    async fn is_over(&self, client: &Client) -> bool {
        matches!(self.first_run, FirstRun::Stopped)
            || matches!(
                client.order(self.transfer.id()).await,
                Ok(Some(Recorded { record: Record::Cancelled(_), .. }))
            )
    }
}

/// The nonce that an order with `salt` has taken, which is that of `resent` or a later one.
/// With no salt, any later order with the same terms counts.
async fn find(
    client: &Client,
    resent: Transfer,
    salt: Option<[u8; 16]>,
) -> Result<Option<Nonce>, Error> {
    if let Some(salt) = salt
        && client.was_salted_with(resent.id(), salt).await?
    {
        return Ok(Some(resent.nonce));
    }
    let Transfer { payer, payee, amount, .. } = resent;
    let is_alike = |it| matches!(it, Order::Pay(it) if (it.payee, it.amount) == (payee, amount));
    let winner = client.order(resent.id()).await?.ok_or(Error::Unknown)?;
    let end = client.account(payer).await?.ok_or(Error::Unknown)?.nonce;
    let (mut next, mut from) = (resent.nonce.next(), start(client, resent, winner).await);
    while next < end {
        let page = match client.statement(payer, from, MAX_PAGE).await {
            Err(Error::Refused(Refusal::Pruned(kept))) if kept != from => {
                from = kept;
                continue;
            }
            page => page?,
        };
        for order in page.items.iter().filter_map(|line| line.recorded.record.order()) {
            if (order.id().payer, order.id().nonce) != (payer, next) {
                continue;
            }
            let is_own = match salt {
                Some(salt) => is_alike(order) && client.was_salted_with(order.id(), salt).await?,
                None => order == Order::Pay(Transfer { nonce: next, ..resent }),
            };
            if is_own {
                return Ok(Some(next));
            }
            next = next.next();
        }
        if !page.more && next < end {
            return Err(Refusal::NotKept.into());
        }
        from = page.next;
    }
    Ok(None)
}

/// Where to read the payer's statement from. A record does not say which of its homes it is from.
async fn start(client: &Client, resent: Transfer, winner: Recorded) -> Cursor {
    let epoch = client.map().home(resent.payer.bucket()).epoch;
    let guess = client.cursor(Cursor::new(epoch, winner.place));
    let page = client.statement(resent.payer, guess, 1).await;
    let first = page.ok().and_then(|page| page.items.first().map(|line| line.recorded.record));
    if first == Some(winner.record) { guess } else { Cursor::default() }
}
