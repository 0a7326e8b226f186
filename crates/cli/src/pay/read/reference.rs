//! The 16 bytes under which the ledger knows a payment's reference, or a file's run.

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

use anyhow::{Result, ensure};
use kedge_ledger::{Reference, Tag};
use serde_json::{Value, json};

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

/// The name that a file is paid under. The ledger has it as the metadata of each payment.
#[derive(Clone, Debug)]
pub(in crate::pay) struct Run {
    /// An index has only the hash of a long name, so another run's is read only when it must be shown.
    name: Arc<OnceLock<String>>,
    /// A payment with this reference is the run's too.
    pub(in crate::pay) reference: Reference,
}

impl PartialEq for Run {
    fn eq(&self, other: &Self) -> bool {
        self.reference == other.reference
    }
}

impl fmt::Display for Run {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self.name.get().map_or("<its name is in your books>", String::as_str))
    }
}

impl Run {
    pub(in crate::pay) fn parse(name: &str) -> Result<Self> {
        let name = name.trim();
        ensure!(!name.is_empty(), "a run needs a name");
        ensure!(
            name.chars().count() <= MAX_LENGTH && !name.contains(char::is_control),
            "a run's name is one line of up to {MAX_LENGTH} characters"
        );
        let text = format!("run/{name}");
        Ok(Self {
            name: Arc::new(String::from(name).into()),
            reference: text.parse().unwrap_or_else(|_| hash(&text)),
        })
    }

    pub(in crate::pay) fn metadata(&self) -> Vec<u8> {
        json!({ "run": self.to_string() }).to_string().into()
    }

    /// The run with this `reference`, which may not show its name.
    pub(in crate::pay) fn with_reference(reference: Reference) -> Self {
        Self::in_reference(&reference).unwrap_or(Self { name: Arc::default(), reference })
    }

    pub(in crate::pay) fn has_name(&self) -> bool {
        self.name.get().is_some()
    }

    /// Gives it and its clones the name of `same`.
    pub(in crate::pay) fn take_name(&self, same: &Self) {
        self.name.get_or_init(|| same.to_string());
    }

    pub(in crate::pay) fn in_metadata(metadata: &[u8]) -> Option<Self> {
        Self::parse(serde_json::from_slice::<Value>(metadata).ok()?["run"].as_str()?).ok()
    }

    /// The run that `reference` names, unless that name is so long that it was hashed.
    pub(in crate::pay) fn in_reference(reference: &Reference) -> Option<Self> {
        let name = str::from_utf8(reference.0.strip_prefix(b"run/")?).ok()?;
        Self::parse(name.trim_end_matches('\0')).ok()
    }
}

fn hash(text: &str) -> Reference {
    const TAG: Tag = Tag::new("kedge/reference");
    Reference(*TAG.hash(text.as_bytes()).0.first_chunk().expect("a hash has 32 bytes"))
}
