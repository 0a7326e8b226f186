//! What a member says and cannot prove. A checked read believes that only once a second member agrees.
//!
//! No evidence shows that there is no such record, or that a read is refused. So without this, one
//! liar could deny a payment to the very caller who asks for evidence because he trusts no member.

use std::{
    collections::BTreeMap,
    mem::{Discriminant, discriminant},
};

use kedge_api::Error;
use kedge_ledger::{BucketMap, Height, NodeId, Place, Record, ShardId};
use kedge_service::{Executed, Refusal, Reply};
use parking_lot::Mutex;

/// What members have said to one question.
#[derive(Default)]
pub(crate) struct Hearsay {
    /// The last unproved answer of each.
    heard: Mutex<BTreeMap<NodeId, Word>>,
    /// What was made of the last error that nobody had confirmed.
    doubted: Mutex<Option<Error>>,
}

/// An answer, less what may differ between honest members.
#[derive(PartialEq)]
enum Word {
    Record(Option<(ShardId, Place, Record)>),
    Departure(Option<(Height, ShardId)>),
    NoBalance,
    Requests(Vec<Option<Executed>>),
    Map(BucketMap),
    Refusal(Discriminant<Refusal>),
    Error(Discriminant<Error>),
}

/// The error that has another member asked.
pub(crate) fn unconfirmed(member: NodeId) -> Error {
    Error::Unreachable(format!("no second member has confirmed the answer of {member}"))
}

impl Hearsay {
    /// Fails, so that another member is asked, if `reply` is so far only the word of `member`.
    pub(crate) fn weigh(&self, member: NodeId, reply: &Reply) -> Result<(), Error> {
        let word = match reply {
            Reply::Record(it) => Word::Record(it.map(|it| (it.shard, it.place, it.record))),
            Reply::Requests(found) => {
                let settled = |it: &Executed| Executed { anchored: None, ..it.clone() };
                Word::Requests(found.iter().map(|it| it.as_ref().map(settled)).collect())
            }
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
        Err(unconfirmed(member))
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

    /// The error that has another member asked, after `member` has refused as no longer kept.
    pub(crate) fn doubt_pruning(&self, member: NodeId) -> Error {
        let doubt = format!("{member} has pruned the answer, and another member may still keep it");
        self.doubted.lock().insert(Error::Unreachable(doubt)).clone()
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
