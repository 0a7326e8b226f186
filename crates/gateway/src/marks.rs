//! The cursors of the `Node` service. A member's own cursors have no mark, so the mark comes off each
//! that a caller brings, and goes on each that it is given.
//!
//! A shard that loses blocks gives their places to other records. So the mark of a place that is not
//! final tells how many losses came before it, and such a cursor goes back to where a later loss began.

use kedge_api::{
    Error, number,
    proto::{self, question, reply},
};
use kedge_ledger::{Genesis, Height, NodeId, Place, Rebuilds, Roster};
use kedge_service::{Cursor, Finality, List, Refusal};

/// What this member's committee has lost, and may yet lose.
pub(crate) struct Losses {
    /// The last block that was kept each time, oldest first.
    kept: Vec<Height>,
    final_height: Height,
}

impl Losses {
    pub(crate) fn of(node: NodeId, roster: &Roster, finality: Finality) -> Result<Self, Error> {
        let NodeId::Shard(shard, _) = node else { return Err(Refusal::WrongRole.into()) };
        if roster.edition().0 < finality.rebuilds.into() {
            return Err(Refusal::CatchingUp.into());
        }
        let rebuilds = Rebuilds::of(roster);
        let own = rebuilds.of_shard(shard).filter(|(_, it)| it.0 <= finality.rebuilds.into());
        Ok(Self { kept: own.map(|(kept, _)| kept).collect(), final_height: finality.height })
    }
}

/// Checks a question's cursor, and takes its mark off. If the question is for a page, this gives the list.
pub(crate) fn unmark(
    question: &mut proto::Question,
    genesis: &Genesis,
    node: NodeId,
    losses: Option<&Losses>,
) -> Result<Option<List>, Error> {
    let (list, from, cursor) = match (&mut question.kind, node) {
        (Some(question::Kind::Statement(it)), _) => {
            let account = number(it.account)?;
            let cursor = it.start().admit(genesis, account, it.selection())?;
            (List::Statement(account), &mut it.from, cursor)
        }
        (Some(question::Kind::Feed(it)), NodeId::Shard(shard, _)) => {
            let cursor = Cursor::from(it.from.unwrap_or_default());
            cursor.check(genesis, List::Feed(shard))?;
            (List::Feed(shard), &mut it.from, cursor)
        }
        _ => return Ok(None),
    };
    let since = cursor.losses(genesis, list).and_then(|known| losses?.kept.get(known..));
    let place = since.into_iter().flatten().map(|&kept| after(kept)).fold(cursor.place, Place::min);
    *from = Some(Cursor::new(cursor.epoch, place).into());
    Ok(Some(list))
}

/// Marks a page's `next` as a position in `list`.
pub(crate) fn mark_page(reply: &mut proto::Reply, genesis: &Genesis, list: List, losses: &Losses) {
    let next = match &mut reply.kind {
        Some(reply::Kind::Statement(page)) => &mut page.next,
        Some(reply::Kind::Feed(page)) => &mut page.next,
        _ => return,
    };
    let cursor = Cursor::from(next.unwrap_or_default());
    let cursor = if cursor.place > after(losses.final_height) {
        cursor.stamped(genesis, list, losses.kept.len())
    } else {
        cursor.marked(genesis, list)
    };
    *next = Some(cursor.into());
}

fn after(block: Height) -> Place {
    Place { height: block.next(), index: 0 }
}

/// Marks the cursor that a refused page of `list` is to go on from.
pub(crate) fn mark_refusal(error: Error, genesis: &Genesis, list: List) -> Error {
    let Error::Refused(Refusal::Pruned(kept)) = error else { return error };
    Refusal::Pruned(kept.marked(genesis, list)).into()
}
