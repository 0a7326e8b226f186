//! Where a run and its resend settle whether a payment goes on from a nonce that it has lost.
//!
//! The ledger cannot show an order that is yet to be signed, or is on its way. So before a run takes
//! another nonce, and before a resend sends anything, each makes a link that is named for the salt and
//! the nonce. Only one of them can. The run's link gives its next nonce, and the resend's stops the run.
//! For a resend that leaves the salt out, they do the same with a link that is named for the terms.

use std::{
    env,
    fs::{self, DirBuilder},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, MetadataExt, symlink},
    path::{Path, PathBuf},
};

use kedge_ledger::{Genesis, Nonce, Transfer};
use rustix::process::geteuid;

use super::salt::{self, Mark};

/// What a resend's link holds.
const RESENT: &str = "resent";

/// Linux makes this up afresh at each boot.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// This user's folder of links, on this machine, as it was when a payment began.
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

    /// Whether the run may send `next` in place of `lost`. `names` are its salt and its [`terms`].
    pub(super) fn go_on(&self, names: [[u8; 16]; 2], lost: Nonce, next: Nonce) -> bool {
        let Some(folder) = &self.folder else { return true };
        // An identical payment of another run may have gone on from the same nonce.
        let is_free = |link: PathBuf| settle(&link, &next.to_string()).is_ok_and(|it| it != RESENT);
        // The terms come first, so that a run which stops there leaves no false link for its salt.
        // A folder that was emptied meanwhile may have held a resend's link.
        names.into_iter().rev().filter_map(|name| self.link(name, lost)).all(is_free)
            && mark_of(folder) == Some(self.mark)
    }

    /// Keeps the first run from going beyond `nonce`, unless it has done so.
    pub(super) fn stop(&self, salt: [u8; 16], nonce: Nonce) -> FirstRun {
        if salt::trail(salt) != self.mark {
            return FirstRun::OutOfSight;
        }
        self.stop_any(salt, nonce)
    }

    /// The same for any run that uses this folder, and whose salt or [`terms`] are `name`.
    pub(super) fn stop_any(&self, name: [u8; 16], nonce: Nonce) -> FirstRun {
        match self.link(name, nonce).and_then(|link| settle(&link, RESENT).ok()) {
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
    pub(super) fn forget(&self, names: [[u8; 16]; 2], lost: Nonce) {
        // A link that stays is still true.
        let _ = names.map(|name| self.link(name, lost).map(fs::remove_file));
    }

    fn link(&self, name: [u8; 16], nonce: Nonce) -> Option<PathBuf> {
        Some(self.folder.as_ref()?.join(format!("{}-{nonce}", hex::encode(name))))
    }
}

/// All that a resend with no salt knows of its first run, but for the nonce.
pub(super) fn terms(genesis: &Genesis, transfer: Transfer) -> [u8; 16] {
    let Transfer { payer, payee, amount, reference, .. } = transfer;
    let numbers = format!("{payer} {payee} {amount}");
    digest(&[&genesis.id().0.0, &reference.0, numbers.as_bytes()])
}

/// Makes the folder if need be. One that somebody else could change is of no use.
///
/// A copy must have another mark, since no run goes by its links. So must the folder after a crash of
/// the machine, which may have lost some.
fn mark_of(folder: &Path) -> Option<Mark> {
    let _ = DirBuilder::new().mode(0o700).create(folder);
    let found = fs::symlink_metadata(folder).ok()?;
    if !found.is_dir() || found.uid() != geteuid().as_raw() || found.mode() & 0o022 != 0 {
        return None;
    }
    let link = folder.join("mark");
    let random = settle(&link, &hex::encode(rand::random::<Mark>())).ok()?;
    let made = fs::symlink_metadata(link).ok()?;
    let place = format!("{:?}", (found.dev(), found.ino(), made.ctime(), made.ctime_nsec()));
    Some(digest(&[random.as_bytes(), place.as_bytes(), &fs::read(BOOT_ID).unwrap_or_default()]))
}

fn digest<const N: usize>(parts: &[&[u8]]) -> [u8; N] {
    *blake3::hash(&parts.concat()).as_bytes().first_chunk().expect("a hash has 32 bytes")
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
