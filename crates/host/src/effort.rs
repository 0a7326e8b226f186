//! How much work a job was, for a simulator that has to guess how long it took.

use crate::{Done, job::Outcome};

impl Done {
    /// How many operations it checked, whether of committed entries or of a proof.
    pub fn operations(&self) -> u64 {
        match &self.0 {
            Outcome::Checked(entries) => entries.operations(),
            Outcome::Judged(_, judged) => judged.operations,
            _ => 0,
        }
    }
}
