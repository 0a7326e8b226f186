//! The cursors of the `Node` service. A member's own name no ledger, so the mark comes off each
//! that a caller brings, and goes on each that it is given.

use kedge_api::{
    Error,
    proto::{self, question, reply},
};
use kedge_ledger::Genesis;
use kedge_service::{Cursor, Mark, Refusal};

/// Takes the mark off a question's cursor, unless that could be another ledger's. Gives whether
/// the question is for a page.
pub(crate) fn unmark(question: &mut proto::Question, genesis: &Genesis) -> Result<bool, Error> {
    let from = match &mut question.kind {
        Some(question::Kind::Statement(it)) => it.from.get_or_insert_default(),
        Some(question::Kind::Feed(it)) => it.from.get_or_insert_default(),
        _ => return Ok(false),
    };
    if !Cursor::from(*from).fits(genesis) {
        return Err(Error::OtherLedger);
    }
    from.ledger = None;
    Ok(true)
}

/// Names this ledger in a page's `next`.
pub(crate) fn mark_page(reply: &mut proto::Reply, genesis: &Genesis) {
    let next = match &mut reply.kind {
        Some(reply::Kind::Statement(page)) => &mut page.next,
        Some(reply::Kind::Feed(page)) => &mut page.next,
        _ => return,
    };
    next.get_or_insert_default().ledger = Some(Mark::of(genesis).0);
}

/// Names this ledger in the cursor that a refused page is to go on from.
pub(crate) fn mark_refusal(error: Error, genesis: &Genesis) -> Error {
    match error {
        Error::Refused(Refusal::Pruned(kept)) => Refusal::Pruned(kept.marked(genesis)).into(),
        error => error,
    }
}
