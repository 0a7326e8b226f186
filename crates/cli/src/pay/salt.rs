//! The salts that the command makes up. Each begins as its ledger's id does, because a resend is
//! signed anew, and so would work in a restored ledger, where its nonce means something else.

use anyhow::{Context, Result};
use hex::FromHex;
use kedge_ledger::Genesis;

use crate::output::{self, Explained, Unpaid};

/// The start of a ledger's id.
pub(crate) type Mark = [u8; 4];

const OF_OLD_LEDGER: &str = "nothing was sent: this ledger was restored, and that salt is not its \
    own. The payment may be in the backup, or have been signed again since, so go by the \
    list of lost payments (docs/operating/restoring.md), and by your own books";
const OF_ANY_LEDGER: &str = "nothing was sent: this ledger was restored, and a nonce from before that \
    now means something else. Such a payment may be in the backup, or have been signed again since, so \
    go by the list of lost payments (docs/operating/restoring.md), and by your own books";
const OF_OTHER_LEDGER: &str = "nothing was sent: --ledger names another ledger than this one. If that was \
    restored as this, go by the list of lost payments (docs/operating/restoring.md), and by your own books";

pub(crate) fn new(genesis: &Genesis) -> [u8; 16] {
    let parts = [mark(genesis), rand::random(), rand::random(), rand::random()];
    parts.as_flattened().try_into().expect("four parts have 16 bytes")
}

pub(super) fn parse(text: &str) -> Result<[u8; 16]> {
    FromHex::from_hex(text).context("a salt is 32 hexadecimal digits")
}

pub(crate) fn parse_mark(text: &str) -> Result<Mark> {
    FromHex::from_hex(text).context("give the first 8 hexadecimal digits of the ledger's id")
}

/// Fails if a nonce that the user has named could be from before a restore. Its `salt` tells which
/// ledger it is for, and so does `--ledger`.
pub(super) fn ensure_own(
    salt: Option<[u8; 16]>,
    ledger: Option<Mark>,
    genesis: &Genesis,
) -> Result<()> {
    let own = mark(genesis);
    let doubt = match (salt, ledger) {
        (_, Some(named)) if named != own => OF_OTHER_LEDGER,
        _ if !genesis.is_restored() => return Ok(()),
        (Some(salt), _) if !salt.starts_with(&own) => OF_OLD_LEDGER,
        (None, None) => {
            output::remark!(
                "for a nonce that was chosen since the restore, add --ledger {}",
                hex::encode(own)
            );
            OF_ANY_LEDGER
        }
        _ => return Ok(()),
    };
    Err(Explained(Unpaid::NotKept, doubt).into())
}

pub(crate) fn mark(genesis: &Genesis) -> Mark {
    *genesis.id().0.0.first_chunk().expect("a hash has 32 bytes")
}
