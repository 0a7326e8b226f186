//! Which rules a shard executes by.

use crate::{Books, Genesis};

/// The rules of the transition function. It sees nothing else of a ledger's level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    /// The rules below [level 4](crate::Level::STRICT). They remain so that old blocks and logs can be
    /// replayed, and a leader admits no submission under them.
    Lenient,
    /// Officers are confined to their rights, credit lines are guarded, a till's state uses up no key,
    /// and an exchange pays both of its sides.
    Strict,
}

impl Rules {
    /// Those of the next input on a shard with these `books`. Only a ledger whose genesis has no level
    /// can have shards with lenient rules, until each has executed the amendment that raised it.
    pub fn of(genesis: &Genesis, books: &Books) -> Self {
        if genesis.founding.is_some() || books.strict.is_some() {
            Self::Strict
        } else {
            Self::Lenient
        }
    }

    /// Whether they are at least [`Self::Strict`].
    pub fn are_strict(self) -> bool {
        self >= Self::Strict
    }
}
