//! The 16 bytes under which the ledger knows a payment's reference, or a file's run.

use anyhow::{Result, ensure};
use kedge_ledger::{Reference, Tag};

/// ISO 20022 allows 35 characters for a payment's id, and this many for its remittance text.
const MAX_LENGTH: usize = 140;

/// A text that does not fit the ledger's reference is known by its hash.
pub(in crate::pay) fn parse_reference(text: &str) -> Result<Reference> {
    if let Ok(reference) = text.parse() {
        return Ok(reference);
    }
    // A hash would hide that a wrong code page has changed the text.
    ensure!(
        text.len() <= MAX_LENGTH && text.bytes().all(|it| matches!(it, b' '..=b'~')),
        "a reference is up to 16 bytes of any text, or up to {MAX_LENGTH} characters of ASCII"
    );
    Ok(hash(text))
}

/// The reference under which the run `name` pays. It is never [a value](crate::saved::may_be_value).
pub(in crate::pay) fn parse_run(name: &str) -> Result<Reference> {
    ensure!(!name.trim().is_empty(), "a run needs a name");
    let text = format!("run/{}", name.trim());
    Ok(text.parse().unwrap_or_else(|_| hash(&text)))
}

fn hash(text: &str) -> Reference {
    const TAG: Tag = Tag::new("kedge/reference");
    Reference(*TAG.hash(text.as_bytes()).0.first_chunk().expect("a hash has 32 bytes"))
}
