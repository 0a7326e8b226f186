//! Final blocks, as the stream of events reads them.

use kedge_ledger::{Height, Level, Place};
use kedge_service::{MAX_SECTIONS, Refusal, Reply, Section, Sections};

use super::{Past, Result};

/// A reply takes no further section once it has this much.
const REPLY_BYTES: usize = 1 << 20;

impl Past<'_> {
    /// As many sections as one step allows. What comes before a block that cannot be given is
    /// given, and only the next question is refused.
    pub(super) fn events(&self, from: Place, level: Level) -> Result<Reply> {
        let mut sections = vec![self.section(from)?];
        let mut size_bytes = 0;
        while let Some(last) = sections.last() {
            size_bytes += last.size_bytes();
            if size_bytes >= REPLY_BYTES || sections.len() == MAX_SECTIONS || self.budget.is_spent()
            {
                break;
            }
            let Ok(section) = self.section(last.next) else { break };
            sections.push(section);
        }
        let sections = Sections(sections);
        Ok(Reply::Events(if level >= Level::EXPLICIT {
            sections
        } else {
            sections.without_steps()
        }))
    }

    fn section(&self, Place { height, index }: Place) -> Result<Section> {
        if height == Height(0) {
            return Err(Refusal::NoSuchRecord);
        }
        let sealed = self.block(height)?;
        let anchored = sealed.anchored().ok_or(Refusal::NotYet)?;
        Section::of(&sealed.block, anchored, index).ok_or(Refusal::HistoryIncomplete)
    }
}
