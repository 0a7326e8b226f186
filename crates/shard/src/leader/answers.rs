//! What orders and openings are answered, once the log has had its say.

use kedge_ledger::{Input, Opening, Order, OrderId};
use kedge_service::{Answer, Opened, Refusal, Reply, RequestId};

use super::appointments;
use crate::{Action, Chain, Recall, chain::Lookup};

/// Gives nothing unless every nonce is taken, or its payer lives elsewhere. Outcomes that have left
/// memory are recalled from the archive.
pub(super) fn answer_orders(
    chain: &Chain,
    id: RequestId,
    orders: Vec<Order>,
    repeats: &[usize],
) -> Option<Action> {
    let mut answers = Vec::with_capacity(orders.len());
    for (index, order) in orders.iter().enumerate() {
        chain.look_ahead(&orders, index);
        let is_repeat = repeats.binary_search(&index).is_ok();
        let answer = match chain.account(order.id().payer) {
            Err(Refusal::Elsewhere(home)) => Some(Answer::Elsewhere(home)),
            payer => match chain.order(order.id(), &payer.ok()??) {
                Lookup::NotYet => return None,
                Lookup::Found(it) if !is_repeat => Some(Answer::to(order, it)),
                Lookup::Found(it) if chain.has_payment_by_key(it.place) => {
                    Some(Answer::Conflict(it))
                }
                Lookup::Found(it) => Some(Answer::to_repeat(order, it)),
                Lookup::Archived => None,
            },
        };
        answers.push(answer);
    }
    Some(if answers.iter().all(Option::is_some) {
        Action::Answer(id, Ok(Reply::Orders(answers.into_iter().collect::<Option<_>>()?)))
    } else {
        Action::Recall(id, Recall::Orders(orders.into_iter().zip(answers).collect()))
    })
}

/// Answers an [`Action::Confirm`] by the state as it is now, or has the submission sent again.
pub(crate) fn answer_confirmed(chain: &Chain, id: RequestId, input: &Input) -> Action {
    let refuse = |refusal: Refusal| Action::Answer(id, Err(refusal.into()));
    let not_owner = |order: OrderId, signer| {
        let payer = chain.account(order.payer).ok()??;
        let is_foreign = order.nonce >= payer.nonce && !payer.obeys(signer);
        is_foreign.then(|| refuse(Refusal::NotOwner(order.payer)))
    };
    let answer = match input {
        Input::Orders(it) => it.body.0.iter().find_map(|order| not_owner(order.id(), it.signer)),
        Input::Requests(it) => not_owner(it.signed.body.lane, it.signed.signer),
        Input::Openings(it) => answer_openings(chain, id, &it.body.0),
        Input::Appointments(it) => {
            appointments::results(chain, &it.body.0).map(|all| answer_opened(chain, id, all))
        }
        Input::Bundle(_)
        | Input::Move(_)
        | Input::Homes(_)
        | Input::Expiries(_)
        | Input::Amended(_) => None,
    };
    answer.unwrap_or_else(|| refuse(Refusal::NotYet))
}

/// Gives nothing unless every account is open here.
pub(super) fn answer_openings(
    chain: &Chain,
    id: RequestId,
    openings: &[Opening],
) -> Option<Action> {
    let result = |opening: &Opening| {
        let account = chain.account(opening.account).ok()??;
        let is_as_asked = account.owner == opening.owner && account.terms.fit_an_opening();
        Some(if is_as_asked { Opened::Open } else { Opened::Taken })
    };
    Some(answer_opened(chain, id, openings.iter().map(result).collect::<Option<_>>()?))
}

pub(super) fn answer_opened(chain: &Chain, id: RequestId, results: Vec<Opened>) -> Action {
    let is_open = chain.open_size().operations > 0;
    let height = if is_open { chain.closed().next() } else { chain.closed() };
    Action::Answer(id, Ok(Reply::Openings { results, height }))
}
