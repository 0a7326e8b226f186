//! What a request says of being a refund. Any owner can say so, and only history shows whether it is true.

use kedge_ledger::{Key, KeyedRequest, Leg};

/// The second key and the payment of a request that has the shape of a refund.
pub fn refund_claim(request: &KeyedRequest) -> Option<(Key, Leg)> {
    let [step] = request.steps[..] else { return None };
    request.second_key.zip(step.fixed_leg().filter(|leg| leg.payer == request.id.scope))
}
