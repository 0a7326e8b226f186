//! What a procedure has read that a loss of blocks could take away.
//!
//! A shard that loses blocks gives their places, nonces and tickets to others, so what was read before
//! a loss does not fit what is read after it. The loop keeps one rule for every procedure:
//!
//! 1. When a reply shows it something that is not final, it notes that shard's count of rebuilds.
//! 2. A write is signed only for the committee of that count, which loses only the end of its log.
//! 3. Any other answer that took further steps is given only once two members confirm each count.
//!
//! If a count has changed, the procedure begins again. No write can be tied to the fate of another
//! shard's block, so a procedure waits until whatever it relies on there is final.

use std::collections::BTreeSet;

use kedge_ledger::{BucketId, Seen, ShardId};
use kedge_service::{Bulk, BulkReply, KeyStatus, Reply, Request};

use crate::{
    Answer, Answers, Failure, Teller,
    calls::{Found, ItemId},
    inquiry::{Entry, Topic},
    task::{Target, Work},
};

/// What one run of a procedure goes by.
#[derive(Default)]
pub(super) struct Basis {
    /// From the calls before its latest.
    earlier: BTreeSet<Note>,
    latest: BTreeSet<Note>,
    /// The counts that ended its last run. A suspended committee's is told in no other way.
    confirmed: Vec<(ShardId, u32)>,
    /// Whether a write has found that its bucket has another committee.
    pub(super) is_void: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Note {
    shard: ShardId,
    /// The bucket that was asked about, if any was.
    bucket: Option<BucketId>,
    /// The count at some time before the reply. One that is too low only has the procedure begin again.
    rebuilds: u32,
}

impl Basis {
    /// The procedure makes another call.
    pub(super) fn go_on(&mut self) {
        self.earlier.append(&mut self.latest);
    }

    /// What must be asked before an answer is given. [`Self::review`] takes the replies.
    pub(super) fn questions(&self) -> Vec<Work> {
        let question = || Box::new(Request::Bulk(Bulk::REBUILDS));
        self.shards().into_iter().map(|it| Work::Ask(Target::Shard(it), question())).collect()
    }

    /// The basis of a new run, if a count has changed.
    pub(super) fn review(&self, mut answers: Answers) -> Result<Option<Self>, Failure> {
        let count = |shard| match answers.next_found() {
            Some(Found::Reply(reply)) => match *reply {
                Reply::Bulk(BulkReply::Credits(report)) => Ok((shard, report.rebuilds)),
                _ => unreachable!("each reply fits its question"),
            },
            Some(Found::Answer(Answer::Failed(why))) if why.is_transient() => Err(why),
            _ => Err(Failure::Unavailable(None)),
        };
        let confirmed = self.shards().into_iter().map(count).collect::<Result<Vec<_>, _>>()?;
        let stands = self.earlier.iter().all(|it| confirmed.contains(&(it.shard, it.rebuilds)));
        Ok((!stands).then(|| Self { confirmed, ..Self::default() }))
    }

    fn shards(&self) -> BTreeSet<ShardId> {
        self.earlier.iter().map(|it| it.shard).collect()
    }

    fn allows_a_write(&self, bucket: Option<BucketId>, to: Seen) -> bool {
        self.earlier.iter().all(|it| match it.shard == to.shard {
            true => it.rebuilds == to.rebuilds,
            // The bucket's former home may have lost what it showed, before it let the bucket go.
            false => it.bucket != bucket,
        })
    }
}

impl Teller {
    /// Notes what `reply` shows to procedures. The shard had been rebuilt so often when it was asked.
    pub(crate) fn note_basis(
        &mut self,
        (shard, rebuilds): (ShardId, u32),
        (topic, entries): (Topic, &[Entry]),
        reply: &Reply,
    ) {
        for (nth, entry) in entries.iter().enumerate() {
            let Some((basis, bucket)) = self.basis_of(entry.item) else { continue };
            if may_be_lost(topic, reply, nth) {
                let confirmed = basis.confirmed.iter().find(|it| it.0 == shard).map(|it| it.1);
                let told = if let Reply::Keys(it) = reply { it.seen.rebuilds } else { u32::MAX };
                let rebuilds = confirmed.unwrap_or(rebuilds.min(told));
                basis.latest.insert(Note { shard, bucket, rebuilds });
            }
        }
    }

    /// Whether a write that is signed as of `seen` could outlast what it rests on. Its procedure then
    /// begins again.
    pub(crate) fn voids_its_basis(&mut self, id: ItemId, seen: Seen) -> bool {
        let Some((basis, bucket)) = self.basis_of(id) else { return false };
        basis.is_void |= !basis.allows_a_write(bucket, seen);
        basis.latest.insert(Note { shard: seen.shard, bucket, rebuilds: seen.rebuilds });
        basis.is_void
    }

    /// That of the procedure which a task is part of, and the task's bucket.
    fn basis_of(&mut self, id: ItemId) -> Option<(&mut Basis, Option<BucketId>)> {
        let running = self.procedures.get_mut(&self.calls.parent_of(id)?)?;
        Some((&mut running.basis, self.calls.get(id)?.work.bucket()))
    }
}

/// Whether a loss of blocks could undo what `reply` says to its `nth` question. What has not happened
/// has not happened after a loss either.
fn may_be_lost(topic: Topic, reply: &Reply, nth: usize) -> bool {
    match reply {
        // Members tell of an arrival, and a probe of a record, only what outlasts any loss.
        _ if matches!(topic, Topic::Arrivals | Topic::Recall | Topic::Rebuilds) => false,
        Reply::Traces(_) => false,
        // The write that asks is refused on this alone.
        _ if topic == Topic::Payees => false,
        Reply::Keys(report) => {
            matches!(report.keys[nth], KeyStatus::Used(it) if it.place.height > report.finality.height)
        }
        Reply::Record(found) => found.is_some_and(|it| it.anchored.is_none()),
        Reply::Requests(found) => found[nth].as_ref().is_some_and(|it| it.anchored.is_none()),
        _ => true,
    }
}
