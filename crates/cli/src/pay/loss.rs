//! Whether a payment that has lost its nonce can be called unpaid.
//!
//! A payment has one nonce for good, so no run can make it once another order has that nonce. But the
//! other order may be the same payment, as a resend that was typed out with other terms.

use kedge_client::{Client, Error};
use kedge_ledger::{OrderId, Record};
use kedge_service::{Recorded, Refusal};

/// Why a salted payment may have been made, though another order has its nonce.
#[derive(Clone, Copy)]
pub(super) enum Doubt {
    OtherTerms,
    NotKept,
    Unanswered,
}

pub(super) async fn doubt(
    client: &Client,
    id: OrderId,
    salt: [u8; 16],
    winner: Recorded,
) -> Option<Doubt> {
    // A cancellation has no salt.
    if matches!(winner.record, Record::Cancelled(_)) {
        return None;
    }
    match client.was_salted_with(id, salt).await {
        Ok(true) => Some(Doubt::OtherTerms),
        Ok(false) => None,
        Err(Error::Refused(Refusal::NotKept)) => Some(Doubt::NotKept),
        Err(_) => Some(Doubt::Unanswered),
    }
}
