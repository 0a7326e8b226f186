//! From the ledger's types to the history's, field by field.

use kedge_client::{Cut, Error};
use kedge_ledger::{self as ledger, Format, NodeId};
pub(super) use kedge_model::translate::*;
use kedge_service::{self as service, Cursor, Line, Recorded};

use crate::history::{self, Answer, Entry, Epoch, Failure, Header, Node, Page, Place};

pub(super) fn node(node: NodeId) -> Node {
    match node {
        NodeId::Main(seat) => Node::Main(seat.get() as u8),
        NodeId::Shard(id, seat) => Node::Shard(shard(id), seat.get() as u8),
        NodeId::Verifier(verifier) => Node::Verifier(verifier.get() as u16),
    }
}

pub(super) fn answer(answer: &Result<service::Answer, Error>) -> Answer {
    match answer {
        Ok(service::Answer::Recorded(it) | service::Answer::Replayed(it)) => {
            Answer::Recorded(entry(*it))
        }
        Ok(service::Answer::Conflict(it)) => Answer::Conflict(entry(*it)),
        Ok(service::Answer::Used) => Answer::Used,
        Ok(service::Answer::Elsewhere(home)) => {
            Answer::Failed(failure(&service::Refusal::Elsewhere(*home).into()))
        }
        Err(error) => Answer::Failed(failure(error)),
    }
}

pub(super) fn failure(error: &Error) -> Failure {
    match error {
        Error::Unknown => Failure::Unknown,
        Error::BadReply(why) => Failure::Garbled(why.clone()),
        // The height was the newest when it was asked for, and a pause has aged it.
        Error::Refused(service::Refusal::TooOld) => Failure::Refused(error.to_string()),
        _ if error.retry_after().is_some() => Failure::Refused(error.to_string()),
        _ => Failure::Rejected(error.to_string()),
    }
}

pub(super) fn feed(from: ledger::Place, limit: u32, page: &service::Page<Recorded>) -> Page<Entry> {
    let items = page.items.iter().copied().map(entry).collect();
    Page { from: place(from), limit, items, next: place(page.next), more: page.more }
}

pub(super) fn statement(
    from: Cursor,
    limit: u32,
    page: &service::Page<Line, Cursor>,
) -> Page<(Entry, u64), (Epoch, Place)> {
    let items = page.items.iter().map(|it| (entry(it.recorded), it.balance.0)).collect();
    let [from, next] = [from, page.next].map(|it| (it.epoch.0, place(it.place)));
    Page { from, limit, items, next, more: page.more }
}

pub(super) fn cut(cut: &Cut) -> history::Cut {
    let header = |anchor: &ledger::Anchor| {
        let ledger::Summary { height, balances, sent, received, .. } = anchor.header.state;
        Header { height: height.0, balances: balances.into(), sent, received }
    };
    let hash = cut.anchors[0].main.block.hash().0;
    history::Cut { height: cut.height.0, hash, headers: cut.anchors.iter().map(header).collect() }
}
