//! What a member asks of whoever drives it.

use kedge_ledger::{AccountId, Checked, Height, NodeId, Order, OrderId, Ticket};
use kedge_service::{Answer, Failure, Finality, Reply, RequestId};
use kedge_wire::Message;

use crate::{AnchoredBlock, CheckJob, Checkpoint, EarlyJob, ProveJob, SealJob};

/// Something to be done for a [`Member`](crate::Member).
#[derive(Debug)]
pub enum Action {
    /// Send a message, which may be to this very member.
    Send(NodeId, Message),
    /// This node has not answered. Find out whether a colleague hears its committee better.
    Doubt(NodeId),
    /// Answer a client.
    Answer(RequestId, Result<Reply, Failure>),
    /// Answer a client from the archive.
    Recall(RequestId, Recall),
    /// Refuse a submission for want of this account, once a linearizable read has confirmed that.
    /// A deposed leader may simply not have heard of it.
    ConfirmAbsent(RequestId, AccountId),
    /// Have [`Member::read_confirmed`](crate::Member::read_confirmed) answer this, after a
    /// linearizable read. A deposed leader may not have heard that an account has a new owner.
    Confirm(RequestId, Checked),
    /// Run this, and hand back the result. There is one at a time.
    Check(CheckJob),
    /// Run this, and hand back the result. There is one at a time.
    Seal(Box<SealJob>),
    /// Run this at low priority, and hand back the result.
    Prove(Box<ProveJob>),
    /// Run this before any later [`Seal`](Self::Seal), and then the job that it gives.
    ProveEarly(Box<EarlyJob>),
    /// Put this block in the archive. Blocks come in order, and stay in memory until released.
    Archive(AnchoredBlock),
    /// Here is the checkpoint that was asked for.
    Checkpoint(Box<Checkpoint>),
    /// More of the shard is final.
    Final(Finality),
    /// This member's header for that block is not its committee's. It must stop, and rebuild.
    Diverged(Height),
}

/// Records that are known to exist, and are no longer in memory.
#[derive(Debug)]
pub enum Recall {
    /// Submitted orders, each with its answer if that was still at hand.
    Orders(Vec<(Order, Option<Answer>)>),
    /// What took this nonce.
    Order(OrderId),
    /// The same for a payer who has moved, and so may have used it on another shard.
    MovedOrder(OrderId),
    /// What became of this receipt.
    Delivery(Ticket),
}
