//! Which lines of a statement are wanted, and in which order.

use kedge_ledger::Timestamp;

use crate::Cursor;

/// The default is every line, oldest first.
///
/// A time cuts a shard's records in two, just after the last record that is earlier. So the lines of a
/// period are consecutive, and adjacent periods have each line once, whatever times old blocks have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Selection {
    /// Whether to give the lines before the cursor, newest first, in place of those after it.
    pub newest_first: bool,
    /// Leaves out the lines before this time.
    pub since: Option<Timestamp>,
    /// Leaves out the lines from this time on.
    pub before: Option<Timestamp>,
}

impl Selection {
    /// Whether the page from `from`, which has `more` or not, reaches the statement's very beginning.
    pub fn has_beginning(self, from: Cursor, more: bool) -> bool {
        self.since.is_none() && if self.newest_first { !more } else { from.is_beginning() }
    }

    /// Where its first page begins.
    pub fn start(self) -> Cursor {
        if self.newest_first { Cursor::END } else { Cursor::default() }
    }
}
