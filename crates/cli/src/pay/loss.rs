//! Whether a payment that has lost its nonce can be called unpaid.
//!
//! A payment has one nonce for good, so no run can make it once another order has that nonce. But the
//! other order may be the same payment, as a resend that was typed out with other terms.

use kedge_client::{Client, Error};
use kedge_ledger::{OrderId, Record};
use kedge_service::{Recorded, Refusal};

use super::salt;

/// Why a salted payment may have been made, though another order has its nonce.
#[derive(Clone, Copy)]
pub(super) enum Doubt {
    OtherTerms,
    /// The version that made its salt went on to later nonces.
    EarlierVersion,
    NotKept,
    Unanswered,
}

pub(super) async fn doubt(
    client: &Client,
    id: OrderId,
    salt: [u8; 16],
    winner: Recorded,
) -> Option<Doubt> {
    // No version goes on from a cancellation.
    if matches!(winner.record, Record::Cancelled(_)) {
        return None;
    }
    match client.was_salted_with(id, salt).await {
        Ok(true) => Some(Doubt::OtherTerms),
        Ok(false) => salt::is_outdated(salt, client.genesis()).then_some(Doubt::EarlierVersion),
        Err(Error::Refused(Refusal::NotKept)) => Some(Doubt::NotKept),
        Err(_) => Some(Doubt::Unanswered),
    }
}
