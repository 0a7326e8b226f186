//! The teller's loop. It pays each idempotency key once, and keeps nothing that a crash could lose.
//!
//! A [`Teller`] does no I/O. Its driver gives it calls, the nodes' responses and the time, and carries
//! out its [`Output`]s. `kedge-teller-server` drives it over the network, and the simulator from a seed.
//!
//! A payment passes through these modules. Each step asks about thousands of payments in one call.
//!
//! | Module | Step |
//! |---|---|
//! | `calls` | It is admitted, within the [`limits`]. |
//! | `lookup` | Three members of the payer's shard, and of each earlier home, must agree that its key is unused. |
//! | `submit` | It is signed in a batch, with the height that all had searched, and sent on a lane. |
//! | `follow` | Its block becomes final, and its receipts arrive. |
//! | `journey` | If it is an entry that travels, another shard decides it before that. |
//!
//! Members skip a request whose key was used after the signed height. So whatever becomes of one
//! attempt, another is safe, from this teller or any other.
//!
//! Whatever must read before it can write, such as a capture or a refund, is a `procedure` over those steps.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod answer;
mod backlog;
mod beat;
mod calls;
mod catalog;
mod congestion;
mod content;
mod credits;
mod debits;
mod dense;
mod effect;
mod fingerprint;
mod follow;
mod inquiry;
mod journey;
mod kind;
mod lanes;
mod leader;
mod likeness;
pub mod limits;
mod lookup;
mod marked;
mod procedure;
mod queue;
mod remarks;
mod stages;
mod submit;
mod task;
mod teller;
#[cfg(test)]
mod tests;
mod ticks;

pub use answer::{Answer, Failure, LegStatus, Status, Transfer, TransferId};
pub use calls::{Answers, CallId};
pub use content::Content;
pub use effect::Effect;
pub use kedge_service::Till;
pub use kind::{Kind, pays_back, refund_key, refund_position, refunded_leg};
pub use lanes::{Custodian, Keyring};
pub use likeness::{Reckoning, reckoning};
pub use marked::{FullId, Marked, OtherLedger};
pub use procedure::{
    Adjustment, BadEntry, Capture, Captured, Change, CreditLine, Ending, FoundLeg, HoldId,
    HoldReport, Instruction, Keyed, Leftovers, LegId, MAX_REFUNDS, Manner, NewAccount, Refund,
    Refunds, StepFlaw, Unrefundable, account_name, key_of_payee, naming,
};
pub use stages::{Part, Spread, Stage, Stages};
pub use task::{Call, InvalidPayment, Payment, Payout, Task, WaitFor};
pub use teller::{Event, Output, Question, QuestionId, Response, Setup, Teller, Unsigned};

/// The time since any fixed start, by a clock that never goes back.
pub type Time = std::time::Duration;
