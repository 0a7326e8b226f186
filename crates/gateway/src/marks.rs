//! The cursors of the `Node` service. A member's own cursors have no mark, so the mark comes off each
//! that a caller brings, and goes on each that it is given.

use kedge_api::{
    Error, number,
    proto::{self, question, reply},
};
use kedge_ledger::{Genesis, NodeId};
use kedge_service::{Cursor, List, Refusal};

/// Checks a question's cursor, and takes its mark off. If the question is for a page, this gives the
/// list, and the cursor as it came.
pub(crate) fn unmark(
    question: &mut proto::Question,
    genesis: &Genesis,
    node: NodeId,
) -> Result<Option<(List, Cursor)>, Error> {
    let (list, from) = match (&mut question.kind, node) {
        (Some(question::Kind::Statement(it)), _) => {
            let start = it.start().into();
            (List::Statement(number(it.account)?), it.from.insert(start))
        }
        (Some(question::Kind::Feed(it)), NodeId::Shard(shard, _)) => {
            (List::Feed(shard), it.from.get_or_insert_default())
        }
        _ => return Ok(None),
    };
    let cursor = Cursor::from(*from);
    cursor.check(genesis, list)?;
    from.ledger = None;
    Ok(Some((list, cursor)))
}

/// Marks a page's `next` as a position in `list`.
pub(crate) fn mark_page(reply: &mut proto::Reply, genesis: &Genesis, list: List) {
    let next = match &mut reply.kind {
        Some(reply::Kind::Statement(page)) => &mut page.next,
        Some(reply::Kind::Feed(page)) => &mut page.next,
        _ => return,
    };
    *next = Some(Cursor::from(next.unwrap_or_default()).marked(genesis, list).into());
}

/// Marks the cursor that a refused page of `list` is to go on from.
pub(crate) fn mark_refusal(error: Error, genesis: &Genesis, list: List) -> Error {
    let Error::Refused(Refusal::Pruned(kept)) = error else { return error };
    Refusal::Pruned(kept.marked(genesis, list)).into()
}
