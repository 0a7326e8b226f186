//! The cursors of the `Node` service. A member's own name no ledger, so the mark comes off each
//! that a caller brings, and goes on each that it is given.

use kedge_api::{
    Error,
    proto::{self, question, reply},
};
use kedge_ledger::Genesis;
use kedge_service::{Cursor, Query, Refusal, Request};

/// Takes the mark off a question's cursor, unless that could be another ledger's. Gives the cursor
/// as it came, if the question is for a page.
pub(crate) fn unmark(
    question: &mut proto::Question,
    genesis: &Genesis,
) -> Result<Option<Cursor>, Error> {
    let from = match &mut question.kind {
        Some(question::Kind::Statement(it)) => it.from.get_or_insert_default(),
        Some(question::Kind::Feed(it)) => it.from.get_or_insert_default(),
        _ => return Ok(None),
    };
    let cursor = Cursor::from(*from);
    if !cursor.fits(genesis) {
        return Err(Error::OtherLedger);
    }
    from.ledger = None;
    Ok(Some(cursor))
}

/// Names this ledger in a page's `next`.
pub(crate) fn mark_page(reply: &mut proto::Reply, genesis: &Genesis) {
    let (next, marked): (_, fn(Cursor, &Genesis) -> Cursor) = match &mut reply.kind {
        Some(reply::Kind::Statement(page)) => (&mut page.next, Cursor::marked_for_statement),
        Some(reply::Kind::Feed(page)) => (&mut page.next, Cursor::marked),
        _ => return,
    };
    *next = Some(marked(next.unwrap_or_default().into(), genesis).into());
}

/// Names this ledger in the cursor that a refused page is to go on from.
pub(crate) fn mark_refusal(error: Error, request: &Request, genesis: &Genesis) -> Error {
    let Error::Refused(Refusal::Pruned(kept)) = error else { return error };
    let kept = match request {
        Request::Query(Query::Statement { .. }) => kept.marked_for_statement(genesis),
        _ => kept.marked(genesis),
    };
    Refusal::Pruned(kept).into()
}
