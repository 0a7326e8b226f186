//! Faults of a request that an earlier release let pass.
//!
//! Such a request may have been carried out, so it is refused only once its key is known to be unused.
//! A check that is added to a released call belongs here.

use kedge_ledger::ScopedKey;
use kedge_teller::{Answer, Call, Failure, Task, WaitFor};

use super::{Caller, Problem};

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(super) enum Flaw {
    #[error("an object in `metadata` has one name twice")]
    NameTwice,
    #[error("an array is in the place of an object")]
    Array,
    #[error("an account named `float:CODE` needs CODE as its `currency`")]
    ForeignFloat,
    #[error(
        "a key cannot begin or end with `/`, or have `//`, `.` or `..` between slashes, since proxies \
         change those in a path; for random keys use a UUID, hexadecimal digits or URL-safe Base64"
    )]
    UntidyKey,
}

impl Flaw {
    /// The answer if `problem` keeps the key's scope from being known.
    pub(super) fn beside(self, problem: Problem) -> Problem {
        if problem.reason.is_transient() { problem } else { Problem::malformed(self) }
    }
}

impl Caller {
    /// Refuses a write for its `flaw`, unless its key is used.
    pub(super) async fn excuse(&self, id: ScopedKey, flaw: Flaw) -> Result<(), Problem> {
        let (tasks, timeout) = (vec![Task::recall(id)], self.time_left());
        let call = Call { tasks, wait_for: WaitFor::Acknowledged, timeout };
        match self.app.teller.call(call).await.next().expect("it has one task") {
            Answer::Failed(Failure::NotFound) => Err(Problem::malformed(flaw)),
            Answer::Failed(failure) => Err(failure.into()),
            _ => Ok(()),
        }
    }
}
