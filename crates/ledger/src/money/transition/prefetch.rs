//! Loading a piece's accounts before it is executed. The loads then overlap, where execution would
//! wait for each in turn.

use crate::{Checked, Input, Order, Parties, Piece, PriorState, Receipt};

pub(super) fn prefetch(prior: &impl PriorState, piece: &Piece<Checked>) {
    let prefetch = |id| prior.prefetch(id);
    for input in piece.inputs.iter().flat_map(Checked::sound) {
        match input {
            Input::Orders(signed) => {
                for Parties { payer, payee } in signed.body.0.iter().map(Order::accounts) {
                    prefetch(payer);
                    payee.map(prefetch);
                }
            }
            Input::Bundle(it) => {
                it.claim.receipts.iter().map(Receipt::beneficiary).for_each(prefetch)
            }
            Input::Requests(batch) => {
                for step in batch.signed.body.requests.iter().flat_map(|it| &it.steps) {
                    step.payers().chain(step.payee()).for_each(prefetch);
                }
            }
            Input::Openings(_)
            | Input::Move(_)
            | Input::Homes(_)
            | Input::Appointments(_)
            | Input::Amended(_) => {}
        }
    }
}
