//! What is wrong with the lines of a file.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

/// A writer that dies can leave `1 2 70` of `1 2 7000`. What it leaves of a reference is another
/// reference, so the whole line would be paid again.
pub(crate) const CUT_SHORT: &str =
    "it has no line break at its end, so it may have been cut short. If it is whole, add one";
/// The most bad lines that are named.
const MAX_NAMED: usize = 20;

/// The first few bad lines, and a count of the rest.
#[derive(Clone, Default)]
pub(crate) struct Flaws {
    first: BTreeSet<(u64, String)>,
    more: u64,
}

impl Flaws {
    pub(crate) fn add(&mut self, line: u64, what: impl ToString) {
        self.first.insert((line, what.to_string()));
        if self.first.len() > MAX_NAMED {
            self.first.pop_last();
            self.more += 1;
        }
    }

    pub(crate) fn extend(&mut self, other: Self) {
        other.first.into_iter().for_each(|(line, what)| self.add(line, what));
        self.more += other.more;
    }

    pub(crate) fn count(&self) -> u64 {
        self.first.len() as u64 + self.more
    }

    pub(crate) fn ensure_none(&self) -> Result<()> {
        self.ensure_none_of("nothing was sent; mend these and run it again")
    }

    pub(crate) fn ensure_none_of(&self, heading: &str) -> Result<()> {
        let named = self.first.iter().map(|(line, what)| format!("\n  line {line}: {what}"));
        let more = (self.more > 0).then(|| format!("\n  and {} more", self.more));
        ensure!(self.first.is_empty(), "{heading}:{}", String::from_iter(named.chain(more)));
        Ok(())
    }
}
