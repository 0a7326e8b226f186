//! What a member says and cannot prove. A checked read believes that only once a second member agrees.
//!
//! No evidence shows that there is no such record, or that a read is refused. So without this, one
//! liar could deny a payment to the very caller who asks for evidence because he trusts no member.
//!
//! That history is no longer kept is true only of the member that says so. Every read waits for a
//! majority to say it, since a block has three copies until three members have given it up.

use std::{
    collections::BTreeMap,
    mem::{Discriminant, discriminant},
};

use kedge_api::Error;
use kedge_ledger::{BucketMap, Height, MAJORITY, NodeId, Place, Record, ShardId};
use kedge_service::{Refusal, Reply};
use parking_lot::Mutex;

/// What members have said to one question.
#[derive(Default)]
pub(crate) struct Hearsay {
    /// The last unproved answer of each.
    heard: Mutex<BTreeMap<NodeId, Word>>,
    /// The refusal of each member that no longer keeps the answer.
    pruned: Mutex<BTreeMap<NodeId, Refusal>>,
    /// What was made of the last error that nobody had confirmed.
    doubted: Mutex<Option<Error>>,
}

/// An answer, less what may differ between honest members.
#[derive(PartialEq)]
enum Word {
    Record(Option<(ShardId, Place, Record)>),
    Departure(Option<(Height, ShardId)>),
    NoBalance,
    Map(BucketMap),
    Refusal(Discriminant<Refusal>),
    Error(Discriminant<Error>),
}

impl Hearsay {
    /// Fails, so that another member is asked, if `reply` is so far only the word of `member`.
    pub(crate) fn weigh(&self, member: NodeId, reply: &Reply) -> Result<(), Error> {
        let word = match reply {
            Reply::Record(it) => Word::Record(it.map(|it| (it.shard, it.place, it.record))),
            Reply::Departure(it) => Word::Departure(*it),
            Reply::BalanceInclusion(None) => Word::NoBalance,
            _ => return Ok(()),
        };
        self.ensure_seconded(member, word)
    }

    /// The same for a shard's present map, which no header vouches for yet.
    pub(crate) fn weigh_map(&self, member: NodeId, map: &BucketMap) -> Result<(), Error> {
        self.ensure_seconded(member, Word::Map(map.clone()))
    }

    fn ensure_seconded(&self, member: NodeId, word: Word) -> Result<(), Error> {
        if self.is_seconded(member, word) {
            return Ok(());
        }
        Err(Error::Unreachable(format!("no second member has confirmed the answer of {member}")))
    }

    /// Turns an error that would end or steer the read into one that does not, unless another member
    /// gave it too.
    pub(crate) fn doubt(&self, member: NodeId, error: Error) -> Error {
        let word = match &error {
            // These say whom to ask next, or when, so a liar could use up the caller's time.
            Error::Refused(
                it @ (Refusal::Elsewhere(_)
                | Refusal::Earlier
                | Refusal::NotLeader(_)
                | Refusal::Overloaded { .. }),
            ) => Word::Refusal(discriminant(it)),
            _ if error.retry_after().is_some() => return error,
            Error::Refused(it) => Word::Refusal(discriminant(it)),
            it => Word::Error(discriminant(it)),
        };
        if self.is_seconded(member, word) {
            return error;
        }
        let doubt = format!("no second member has confirmed what {member} says: {error}");
        self.doubted.lock().insert(Error::Unreachable(doubt)).clone()
    }

    /// Turns a `refusal` as no longer kept into an error that has another member asked, until a
    /// majority has refused so. The cursor is then the earliest that any of them gave.
    pub(crate) fn doubt_pruning(&self, member: NodeId, refusal: Refusal) -> Error {
        let mut pruned = self.pruned.lock();
        pruned.insert(member, refusal);
        if pruned.len() < MAJORITY {
            let doubt = format!("{member} has pruned the answer, and too few others have answered");
            return self.doubted.lock().insert(Error::Unreachable(doubt)).clone();
        }
        let cursor = |it: &Refusal| if let Refusal::Pruned(kept) = it { Some(*kept) } else { None };
        pruned.values().filter_map(cursor).min().map_or(refusal, Refusal::Pruned).into()
    }

    /// Whether any member has said that it no longer keeps the answer.
    pub(crate) fn tells_of_pruning(&self) -> bool {
        !self.pruned.lock().is_empty()
    }

    /// The error for a read that has failed. A lone refusal tells more than that others are silent.
    pub(crate) fn explain(&self, error: Error) -> Error {
        let doubted = self.doubted.lock().take();
        doubted.filter(|_| matches!(error, Error::Unreachable(_))).unwrap_or(error)
    }

    fn is_seconded(&self, member: NodeId, word: Word) -> bool {
        let mut heard = self.heard.lock();
        let is_seconded = heard.iter().any(|(&other, said)| other != member && *said == word);
        heard.insert(member, word);
        is_seconded
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Epoch, Seat};
    use kedge_service::Cursor;

    use super::*;
    use crate::network::Committee;

    /// ST66.
    #[test]
    fn three_members_must_have_pruned_and_the_cursor_skips_nothing_that_one_of_them_keeps() {
        let pruned = |height| Refusal::Pruned(Cursor::at(Epoch(0), Height(height)));
        let hearsay = Hearsay::default();
        let say = |seat: usize, height| {
            hearsay.doubt_pruning(Committee::Main.member(Seat::ALL[seat]), pruned(height))
        };
        for (seat, height) in [(0, 25), (1, 10), (0, 25)] {
            assert!(say(seat, height).retry_after().is_some());
        }
        assert_eq!(say(2, 30), pruned(10).into());
    }
}
