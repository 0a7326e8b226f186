//! Messages for the members of a shard.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use derive_more::Debug;
use kedge_ledger::{
    Anchor, BUCKETS, BucketId, BucketMap, BucketSize, Candidate, Certified, Channel, Edition,
    Epoch, Evidence, HandOver, Hash, Height, MainHeight, MapPage, MoveOrder, Parcel, Quorum, Seat,
    Sequence, ShardId, Shipment, Signature, Signed, Timestamp, Verdict, Wanted, at_most,
};
use kedge_proof::{Share, Span};

use crate::{Preloading, limits::MAX_ITEMS};

/// A message for a shard's member.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ToShard {
    /// From a colleague: it computed this header for a committed block.
    Endorsement {
        /// The block.
        height: Height,
        /// The header's hash.
        header: Hash,
        /// Its signature over the header.
        signature: Signature,
    },
    /// From a colleague who is proving this block and lacks a quorum.
    WantEndorsement(Height),
    /// From the leader or its deputy: prove this.
    Prove(ProofTask),
    /// From a colleague to the leader, or to all while it hears no leader.
    Pulse(Pulse),
    /// From a verifier. A prompt acceptance goes to the prover, and any other verdict to the whole committee.
    Verdict {
        /// The block.
        height: Height,
        /// Who sent the proof.
        prover: Seat,
        /// What the verifier found.
        verdict: Verdict,
    },
    /// From a colleague: the block is proved and accepted. The leader repeats it to have it passed on
    /// to the main shard.
    Proved(Box<Candidate>),
    /// From a main member: these consecutive blocks are anchored.
    Anchors(#[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")] Vec<Anchor>),
    /// From another shard's leader.
    Pull(Pull),
    /// From another shard's member, in answer to a pull.
    Receipts(Receipts),
    /// From another shard's leader: it has receipts for this shard, and no pull to answer.
    Nudge,
    /// From another shard's member, about buckets that move.
    Moving(Moving),
    /// From a colleague to the gatherer: a segment that it has proved.
    Segment {
        /// The block.
        height: Height,
        /// The pieces that the segment covers.
        span: Span,
        /// Its encoding, which the gatherer passes on unread.
        #[debug("{} bytes", bytes.len())]
        bytes: Bytes,
    },
    /// From a main member: the operator waits until a shard has this edition of the roster in its log.
    WantLogged(Edition),
    /// From another shard's leader to a follower, and then from that follower to its own leader.
    Detour(Detour),
    /// From the leader, to a colleague that asks for endorsements and may be unable to hear the others.
    Endorsed(Height, Quorum),
    /// From a main member: a client waits until a shard has a main block of this height, or a later one,
    /// in its log. It comes with one once the shards' own anchors have failed to bring any. A block that
    /// is not needed for that is logged only if the disks have room.
    WantMainBlock(MainHeight, Option<Box<Certified>>),
    /// From a main member: the main block that was asked for, as its archive has it.
    Certificate(Box<Certified>),
    /// As `Pulse`, from level 5 on.
    FullPulse(FullPulse),
    /// From the leader: prove this, though its block may be open, and pay at least this share.
    ProveStreamed(ProofTask, Share),
    /// As `Segment`, for such a task.
    StreamedSegment {
        /// The block.
        height: Height,
        /// The pieces that the segment covers.
        span: Span,
        /// What it has paid.
        share: Share,
        /// Its encoding.
        #[debug("{} bytes", bytes.len())]
        bytes: Bytes,
    },
    /// About a segment whose bytes travel during its burn.
    Preloading(Preloading),
}

/// A message between two shards' leaders that have lost their link, or a warning of full disks in case
/// they have. A follower passes it on unchanged.
/// That follower could have made it up, so it is believed no more than any member of `from`'s shard.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Detour {
    /// The leader that sent it.
    pub from: (ShardId, Seat),
    /// The leader that it is for.
    pub to: Seat,
    /// What the one has to say to the other.
    pub errand: Errand,
}

/// What only a shard's leader can use, of all that another shard sends.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Errand {
    /// It tells how the destination is doing, and is not answered with receipts.
    Pull(Pull),
    /// It is about buckets that move.
    Moving(Moving),
}

/// A block to prove, or one segment of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProofTask {
    /// The block.
    pub height: Height,
    /// The pieces to prove.
    pub span: Span,
    /// The member that collects the block's segments, and sends them to the verifiers.
    pub gatherer: Seat,
}

/// What shards tell each other about buckets. Nothing in it is believed without a check, unless it
/// can cost only time or a decline.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Moving {
    /// These hand-overs are not yet anchored, are only rehearsed, or wait for a destination that is
    /// short of disk. Their accounts can be fetched.
    Offer(#[borsh(deserialize_with = "at_most::<BUCKETS, _>")] Vec<HandOver>),
    /// Asks any member for these parcels.
    WantAccounts(#[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")] Vec<Wanted>),
    /// Some of those, with no more accounts together than one parcel can hold.
    Accounts(#[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")] Vec<Parcel>),
    /// The sum of the epochs of the buckets that the sender held at its last anchor.
    Epochs(u64),
    /// Asks for the adoptions that this map has not heard of.
    WantHomes(BucketMap),
    /// Evidence of them.
    Homes(#[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")] Vec<Evidence<MapPage>>),
    /// The sender can only forward into a backlog what it gets for these buckets, at these epochs.
    Stranded(#[borsh(deserialize_with = "at_most::<BUCKETS, _>")] Vec<(BucketId, Epoch)>),
    /// The sender has all the accounts of these, which it was offered.
    Staged(#[borsh(deserialize_with = "at_most::<BUCKETS, _>")] Vec<HandOver>),
    /// The operator's order for buckets that are being copied. Large ones cannot be staged without it.
    Order(Arc<MoveOrder>),
    /// Asks any member how large this bucket is. It takes level 4.
    WantSize(HandOver),
    /// The answer. Three let a large bucket be staged.
    Size(Box<Signed<BucketSize>>),
    /// As `WantAccounts`, for at most so many accounts, since the link is slow. It takes level 4.
    WantFewAccounts(u32, #[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")] Vec<Wanted>),
    /// The sender's shard is short of disk, and this one must send it no bucket. A leader has its
    /// followers pass it on, in case its own links are lost. It takes level 4.
    Short(ShardId),
    /// Asks any member that has made this hand-over for its shard's time.
    WantTime(HandOver),
    /// The answer. The bucket is adopted no earlier.
    Time(HandOver, Timestamp),
}

/// What a member is doing. It goes to the leader several times a second, unless it says nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pulse {
    /// The tasks that it is proving, or is about to.
    #[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")]
    pub proving: Vec<ProofTask>,
    /// The tasks that it has proved, of blocks that have no verdicts yet.
    #[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")]
    pub proved: Vec<ProofTask>,
    /// The colleagues' segments that have reached it, of proofs that it has not yet sent on.
    #[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")]
    pub received: Vec<(Height, Span)>,
    /// The blocks whose proofs it has gathered, and sent to the verifiers.
    #[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")]
    pub submitted: Vec<Height>,
    /// Whether it wants no more turns: it is about to stop, is drained, or has yet to replay its log.
    pub declines_turns: bool,
    /// How the task that it is at work on is going.
    pub forecast: Option<Forecast>,
    /// The last block that it has executed.
    pub executed: Height,
}

/// A pulse, with what level 4 has no room for.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FullPulse {
    /// What the member is doing.
    pub pulse: Pulse,
    /// What it could do.
    pub capacity: Capacity,
    /// What its streamed tasks pay, for a leader that did not deal them.
    #[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")]
    pub shares: Vec<(Height, Span, Share)>,
}

/// What a member's machine can give to proofs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Capacity {
    /// How much of the last few seconds it has stood still for.
    pub stolen_percent: u8,
    /// Whether it could prove two segments at once.
    pub has_spare_core: bool,
    /// Whether its links are much slower than its colleagues', or lose more.
    pub lags: bool,
}

/// How long a prover expects a task to take, going by the share of a processor that it has had so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Forecast {
    /// The block.
    pub height: Height,
    /// The pieces that it is proving.
    pub span: Span,
    /// From the start of the work to its end.
    pub takes_ms: u32,
}

/// Asks for anchored receipts. If there are none, the answer is held back for a while. A leader may
/// go on answering for a few blocks, until one of its answers says that the pull [has ended](Receipts::next).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Pull {
    /// The first receipt that is wanted.
    pub from: Sequence,
    /// How many are welcome, with an entry counted as its weight. The last bundle may run past that.
    pub window: u32,
    /// Nothing has come for a while, so it may be held for long. A source that cannot answer it
    /// must [nudge](ToShard::Nudge).
    pub is_quiet: bool,
    /// The destination is short of disk, so it must be sent no further bucket. A window of 0 says less.
    pub lacks_disk: bool,
    /// How many have been credited, so that the source can tell the backlog.
    pub credited: Sequence,
    /// Now and then: proof of how many are final, which the source need keep no longer.
    pub settled: Option<Box<Evidence<Channel>>>,
}

/// Answers a [`Pull`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Receipts {
    /// Consecutive bundles, if any were ready.
    #[borsh(deserialize_with = "at_most::<MAX_ITEMS, _>")]
    pub bundles: Vec<Arc<Shipment>>,
    /// If the pull still stands, the receipt that the next answer will begin with.
    pub next: Option<Sequence>,
    /// How many receipts the source knows to be final at the destination.
    pub settled: Sequence,
    /// The source's leader, which hears of anchors first.
    pub leader: Option<Seat>,
}
