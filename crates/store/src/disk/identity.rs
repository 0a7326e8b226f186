//! The file that says whose a folder is, and in which format.
//!
//! It holds the line `CHECKSUM VERSION OWNER` twice. It is the one file that peers cannot replace,
//! so flipped bits must not cost it, even if they are in both lines.

use std::io;

use super::Disk;
use crate::{
    OLDEST_FORMAT_VERSION, Result, error::About, frame, migration::newest_format_version, note,
};

pub(crate) const FILE: &str = "identity";
const MAX_BYTES: u64 = 4096;

/// What an identity file says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Identity {
    pub(crate) version: u32,
    pub(crate) owner: String,
}

impl Identity {
    /// Reads the file, unless it is missing or illegible. If both lines are damaged, it is still
    /// legible to the `expected` owner.
    pub(crate) fn read(disk: &dyn Disk, expected: &str) -> io::Result<Option<Self>> {
        let bytes = read_bytes(disk)?;
        let (first, second) = bytes.split_at(bytes.len() / 2);
        let legible = Self::parse(first).or_else(|| Self::parse(second));
        let versions = OLDEST_FORMAT_VERSION..=newest_format_version();
        let mut guesses = versions.map(|version| Self { version, owner: expected.to_owned() });
        Ok(legible.or_else(|| guesses.find(|guess| guess.is_spelled_by(first, second))))
    }

    /// Makes the file say this, durably. A file that already does needs no room on the disk.
    pub(crate) fn write(&self, disk: &dyn Disk) -> Result<()> {
        let bytes = self.line().repeat(2).into_bytes();
        if read_bytes(disk).about(FILE)? != bytes {
            return note::replace_and_keep(disk, FILE, bytes);
        }
        if let Some(kept) = disk.kept_notes() {
            kept.remember(FILE, &bytes);
        }
        // The last process may have died between the rename and its sync.
        disk.sync_folder().about(FILE)
    }

    pub(super) fn line(&self) -> String {
        let body = format!("{} {}", self.version, self.owner);
        format!("{:08x} {body}\n", frame::checksum(&[body.as_bytes()]))
    }

    fn parse(line: &[u8]) -> Option<Self> {
        let line = str::from_utf8(line).ok()?;
        let (version, owner) = line.strip_suffix('\n')?.split_once(' ')?.1.split_once(' ')?;
        let identity = Self { version: version.parse().ok()?, owner: owner.to_owned() };
        (line == identity.line()).then_some(identity)
    }

    /// Whether each byte of its line, the checksum included, is in one damaged copy or the other.
    fn is_spelled_by(&self, first: &[u8], second: &[u8]) -> bool {
        let line = self.line();
        [first.len(), second.len()] == [line.len(); 2]
            && line.bytes().enumerate().all(|(at, byte)| first[at] == byte || second[at] == byte)
    }
}

fn read_bytes(disk: &dyn Disk) -> io::Result<Vec<u8>> {
    match disk.open(FILE) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        file => file?.read_up_to(0, MAX_BYTES),
    }
}
