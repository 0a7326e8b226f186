//! How far an endpoint has got.

use std::collections::BTreeMap;

use kedge_events::Position;
use kedge_ledger::{AccountId, LedgerId};

/// Every event up to `head` has been delivered, apart from those of the accounts that are `behind`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Progress {
    pub(crate) head: Position,
    /// The accounts that wait for a refused event, and up to where theirs have been delivered.
    pub(crate) behind: BTreeMap<AccountId, Position>,
}

impl Progress {
    pub(crate) fn at(head: Position) -> Self {
        Self { head, behind: BTreeMap::new() }
    }

    /// Everything up to here has been delivered.
    pub(crate) fn cursor(&self) -> Position {
        self.behind.values().copied().fold(self.head, Position::min)
    }

    /// The head, and then a line for each account that is behind.
    pub(crate) fn text(&self, ledger: LedgerId) -> String {
        let line = |(account, at): (_, &Position)| format!("{account} {}\n", at.text(ledger));
        self.head.text(ledger) + "\n" + &String::from_iter(self.behind.iter().map(line))
    }

    pub(crate) fn parse(text: &str, ledger: LedgerId) -> Option<Self> {
        let mut lines = text.lines();
        let head = Position::parse(lines.next()?, ledger).ok()?;
        let entry = |line: &str| {
            let (account, position) = line.split_once(' ')?;
            Some((account.parse().ok()?, Position::parse(position, ledger).ok()?))
        };
        Some(Self { head, behind: lines.map(entry).collect::<Option<_>>()? })
    }
}
