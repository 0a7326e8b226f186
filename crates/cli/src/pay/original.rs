//! Before a resend that has lost its nonce calls the payment unpaid, it looks for the first run's.
//!
//! That has the same salt. But the resend may have been typed out with other terms, or with a nonce
//! that the first run lost and went on from.

use kedge_client::{Client, Error};
use kedge_ledger::{Nonce, Order, Transfer};
use kedge_service::{Cursor, MAX_PAGE, Recorded, Refusal};

/// The nonce that an order with `salt` has taken, which is that of `resent` or a later one.
pub(super) async fn find(
    client: &Client,
    resent: Transfer,
    salt: [u8; 16],
) -> Result<Option<Nonce>, Error> {
    if client.was_salted_with(resent.id(), salt).await? {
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
            if is_alike(order) && client.was_salted_with(order.id(), salt).await? {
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
