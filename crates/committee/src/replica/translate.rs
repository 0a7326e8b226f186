//! Between our types and those of `raft`.

use bytes::Bytes;
use kedge_ledger::Seat;
use raft::CAMPAIGN_TRANSFER;
use raft::eraftpb::{self, MessageType};

use crate::checksum::Checksum;
use crate::log::{Entry, LogIndex, Position};
use crate::message::RaftBody;
use crate::term::Term;

/// `raft` keeps the id 0 for "nobody".
pub(super) fn raft_id(seat: Seat) -> u64 {
    seat.get() + 1
}

pub(super) fn seat_of(id: u64) -> Option<Seat> {
    Seat::new(id.checked_sub(1)?).ok()
}

pub(super) fn raft_entry((entry, checksum): (Entry, Checksum)) -> eraftpb::Entry {
    let Entry { position: Position { term, index }, payload: data } = entry;
    let context = checksum.to_context();
    eraftpb::Entry { term: term.0, index: index.0, data, context, ..Default::default() }
}

pub(super) fn own_entry(entry: &eraftpb::Entry) -> (Entry, Checksum) {
    let position = Position { term: Term(entry.term), index: LogIndex(entry.index) };
    (Entry { position, payload: entry.data.clone() }, Checksum::from_context(&entry.context))
}

pub(super) fn bare(msg_type: MessageType) -> eraftpb::Message {
    eraftpb::Message { msg_type, ..Default::default() }
}

pub(super) fn raft_message(from: Seat, term: Term, body: RaftBody) -> eraftpb::Message {
    use MessageType::*;
    use eraftpb::Message;

    let at = |msg_type, position: Position| Message {
        log_term: position.term.0,
        index: position.index.0,
        ..bare(msg_type)
    };
    let message = match body {
        RaftBody::Append { previous, entries, committed } => {
            let numbered = entries.into_iter().zip(previous.index.next().0..);
            let entries = numbered.map(|((term, payload, checksum), index)| {
                let position = Position { term, index: LogIndex(index) };
                raft_entry((Entry { position, payload }, checksum))
            });
            Message { entries: entries.collect(), commit: committed.0, ..at(MsgAppend, previous) }
        }
        // To a log that reaches that far after all, this is an append of nothing.
        RaftBody::Compacted { through, .. } => {
            Message { commit: through.index.0, ..at(MsgAppend, through) }
        }
        RaftBody::Appended { through } => Message { index: through.0, ..bare(MsgAppendResponse) },
        RaftBody::Mismatch { previous, hint } => Message {
            reject: true,
            index: previous.0,
            reject_hint: hint.index.0,
            log_term: hint.term.0,
            ..bare(MsgAppendResponse)
        },
        RaftBody::Heartbeat { committed } => Message { commit: committed.0, ..bare(MsgHeartbeat) },
        RaftBody::HeartbeatReply => bare(MsgHeartbeatResponse),
        RaftBody::AskPreVote { last } => at(MsgRequestPreVote, last),
        RaftBody::PreVote { granted } => {
            Message { reject: !granted, ..bare(MsgRequestPreVoteResponse) }
        }
        RaftBody::AskVote { last, handed_over } => {
            let context = Bytes::from_static(if handed_over { CAMPAIGN_TRANSFER } else { &[] });
            Message { context, ..at(MsgRequestVote, last) }
        }
        RaftBody::Vote { granted } => Message { reject: !granted, ..bare(MsgRequestVoteResponse) },
        RaftBody::TimeoutNow => bare(MsgTimeoutNow),
    };
    Message { from: raft_id(from), term: term.0, ..message }
}

pub(super) fn own_message(message: eraftpb::Message) -> (Seat, Term, RaftBody) {
    use MessageType::*;

    let position = Position { term: Term(message.log_term), index: LogIndex(message.index) };
    let (committed, granted) = (LogIndex(message.commit), !message.reject);
    let body = match message.msg_type {
        MsgAppend => {
            let entries = message.entries.iter().map(own_entry);
            let entries = entries.map(|(it, checksum)| (it.position.term, it.payload, checksum));
            RaftBody::Append { previous: position, entries: entries.collect(), committed }
        }
        MsgAppendResponse if granted => RaftBody::Appended { through: position.index },
        MsgAppendResponse => RaftBody::Mismatch {
            previous: position.index,
            hint: Position { index: LogIndex(message.reject_hint), ..position },
        },
        MsgHeartbeat => RaftBody::Heartbeat { committed },
        MsgHeartbeatResponse => RaftBody::HeartbeatReply,
        MsgRequestPreVote => RaftBody::AskPreVote { last: position },
        MsgRequestPreVoteResponse => RaftBody::PreVote { granted },
        MsgRequestVote => {
            RaftBody::AskVote { last: position, handed_over: message.context == CAMPAIGN_TRANSFER }
        }
        MsgRequestVoteResponse => RaftBody::Vote { granted },
        MsgTimeoutNow => RaftBody::TimeoutNow,
        other => unreachable!("nothing that we ask of raft makes it send {other:?}"),
    };
    (seat_of(message.to).expect("raft sends only to voters"), Term(message.term), body)
}
