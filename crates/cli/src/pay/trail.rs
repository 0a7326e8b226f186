//! Where a run and its resend settle whether a payment goes on from a nonce that it has lost.
//!
//! The ledger cannot show an order that is yet to be signed, or is on its way. So before a run takes
//! another nonce, and before a resend sends anything, each makes a link that is named for the salt and
//! the nonce. Only one of them can. The run's link gives its next nonce, and the resend's stops the run.

use std::{
    env,
    fs::{self, DirBuilder},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, MetadataExt, symlink},
    path::{Path, PathBuf},
};

use hex::FromHex;
use kedge_ledger::Nonce;
use rustix::process::geteuid;

use super::salt::{self, Mark};

/// What a resend's link holds.
const RESENT: &str = "resent";

/// This user's folder of links, on this machine.
pub(super) struct Trail {
    /// Without it, a run goes on as it likes, and no resend knows its mark.
    folder: Option<PathBuf>,
    /// It is in each salt, so that a resend can tell whether the first run used this folder.
    pub(super) mark: Mark,
}

/// What a resend knows of the run that made its salt.
#[derive(Clone, Copy)]
pub(super) enum FirstRun {
    /// It will send no later nonce, and none is on its way. One may be in the ledger.
    Stopped,
    WentOn(Nonce),
    OutOfSight,
}

impl Trail {
    pub(super) fn open() -> Self {
        let folder = env::temp_dir().join(format!("kedge-pay-{}", geteuid().as_raw()));
        match mark_of(&folder) {
            Some(mark) => Self { folder: Some(folder), mark },
            None => Self { folder: None, mark: rand::random() },
        }
    }

    /// Whether the run may send `next` in place of `lost`.
    pub(super) fn go_on(&self, salt: [u8; 16], lost: Nonce, next: Nonce) -> bool {
        self.link(salt, lost).is_none_or(|link| symlink(next.to_string(), link).is_ok())
    }

    /// Keeps the first run from going beyond `nonce`, unless it has done so.
    pub(super) fn stop(&self, salt: [u8; 16], nonce: Nonce) -> FirstRun {
        let link = self.link(salt, nonce).filter(|_| salt::trail(salt) == self.mark);
        match link.and_then(|link| settle(&link, RESENT).ok()) {
            Some(text) if text == RESENT => FirstRun::Stopped,
            Some(text) => text.parse().map_or(FirstRun::OutOfSight, FirstRun::WentOn),
            None => FirstRun::OutOfSight,
        }
    }

    /// Whether a resend may have sent the order that the run is still at.
    pub(super) fn is_resent(&self, salt: [u8; 16], nonce: Nonce) -> bool {
        self.link(salt, nonce).is_some_and(|link| link.is_symlink())
    }

    /// The payment is in the ledger, where a resend will find it.
    pub(super) fn forget(&self, salt: [u8; 16], lost: Nonce) {
        // A link that stays is still true.
        let _ = self.link(salt, lost).map(fs::remove_file);
    }

    fn link(&self, salt: [u8; 16], nonce: Nonce) -> Option<PathBuf> {
        Some(self.folder.as_ref()?.join(format!("{}-{nonce}", hex::encode(salt))))
    }
}

/// Makes the folder if need be. One that somebody else could change is of no use.
fn mark_of(folder: &Path) -> Option<Mark> {
    let _ = DirBuilder::new().mode(0o700).create(folder);
    let found = fs::symlink_metadata(folder).ok()?;
    if !found.is_dir() || found.uid() != geteuid().as_raw() || found.mode() & 0o022 != 0 {
        return None;
    }
    let fresh = hex::encode(rand::random::<Mark>());
    Mark::from_hex(settle(&folder.join("mark"), &fresh).ok()?).ok()
}

/// Makes `link` hold `text`, unless another process came first. Gives what it holds.
fn settle(link: &Path, text: &str) -> io::Result<String> {
    match symlink(text, link) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            Ok(fs::read_link(link)?.to_string_lossy().into_owned())
        }
        made => made.map(|()| text.to_owned()),
    }
}
