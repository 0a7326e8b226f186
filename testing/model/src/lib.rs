//! The ledger's rules, stated a second time from the documents. The simulator and the checker of real
//! processes both [replay](Past::replay) every feed by them, and judge answers by what that gives.
//!
//! Its [`facts`] are plain numbers, so that no mistake in the ledger's types or arithmetic can hide
//! in both. Only [`translate`] knows the ledger's types.
//!
//! `kedge-lab`'s `check::tests` falsify a history for each rule.

pub mod facts;
mod past;
mod replay;
mod requests;
pub mod terms;
pub mod translate;

pub use self::past::{
    BUCKETS, Cargo, Channel, Life, Line, Passage, Past, Spot, Stay, Totals, bucket,
};

/// An answer is false, or a record breaks the rules.
#[derive(Debug)]
pub struct Broken(pub facts::Promise, pub String);

/// Gives up with a [`Broken`] promise unless the condition holds.
#[macro_export]
macro_rules! require {
    ($condition:expr, $promise:expr, $($what:tt)+) => {
        if !$condition {
            return Err($crate::Broken($promise, format!($($what)+)));
        }
    };
}
