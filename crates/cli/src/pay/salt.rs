//! The salts that the command makes up. Each begins as its ledger's id does, because a resend is
//! signed anew, and so would work in a restored ledger, where its nonce means something else.

use anyhow::{Context, Result};
use hex::FromHex;
use kedge_ledger::Genesis;

use crate::output::{Explained, Unpaid};

/// How many of a salt's bytes name its ledger.
const MARK_BYTES: usize = 4;

const OF_OLD_LEDGER: &str = "nothing was sent: this ledger was restored, and that salt is not its \
    own. The payment may be in the backup, or have been signed again since, so go by the runbook's \
    list of lost payments, and by your own books";

pub(super) fn new(genesis: &Genesis) -> [u8; 16] {
    let mut salt: [u8; 16] = rand::random();
    salt[..MARK_BYTES].copy_from_slice(&genesis.id().0.0[..MARK_BYTES]);
    salt
}

pub(super) fn parse(text: &str) -> Result<[u8; 16]> {
    FromHex::from_hex(text).context("a salt is 32 hexadecimal digits")
}

/// Fails if `salt` could be from before a restore.
pub(super) fn ensure_own(salt: [u8; 16], genesis: &Genesis) -> Result<()> {
    if genesis.is_restored() && !genesis.id().0.0.starts_with(&salt[..MARK_BYTES]) {
        return Err(Explained(Unpaid::NotKept, OF_OLD_LEDGER).into());
    }
    Ok(())
}
