//! Commands on one machine take turns at a payer's next nonce, so that they do not fail each other.
//!
//! No answer depends on this. A command that cannot have the lock goes on without it, and if it then
//! loses its nonce, it says so.

use std::{
    env,
    fs::{self, File, TryLockError},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use kedge_ledger::AccountId;
use rustix::{
    fs::{FlockOperation, OFlags, fcntl_lock},
    process::geteuid,
};
use tokio::time::sleep;

use crate::target::Connection;

/// The share of the timeout after which one holder is taken to be stuck.
const PATIENCE: f64 = 0.5;
/// How often a lock that is held is tried.
const POLL: Duration = Duration::from_millis(5);

/// It is held from before a payer's nonce is read until the orders that were signed are answered.
///
/// It is a file in the temporary folder, which its holder removes. Whoever waits gives it a length.
pub(super) struct PayerLock {
    path: PathBuf,
    /// None if the lock could not be had.
    file: Option<File>,
}

impl PayerLock {
    pub(super) async fn take(connection: &Connection, payer: AccountId) -> Self {
        let ledger = hex::encode(&connection.cluster.genesis.id().0.0[..8]);
        let name = format!("kedge-pay-{}-{ledger}-{payer}.lock", geteuid().as_raw());
        let path = env::temp_dir().join(name);
        let file = lock(&path, connection.timeout).await;
        Self { path, file }
    }

    /// Whether another command waits for it, or has given up and removed it.
    pub(super) fn is_wanted(&self) -> bool {
        let found = self.file.as_ref().and_then(|file| file.metadata().ok());
        found.is_some_and(|it| it.len() > 0 || it.nlink() == 0)
    }

    /// Drops it, for a holder that is about to take it again.
    pub(super) async fn hand_over(self) {
        if self.is_wanted() {
            drop(self);
            Self::give_way().await;
        }
    }

    /// Gives those who wait the time to take a lock that has just been dropped.
    pub(super) async fn give_way() {
        sleep(2 * POLL).await;
    }
}

impl Drop for PayerLock {
    fn drop(&mut self) {
        if let Some(file) = &self.file {
            remove(file, &self.path);
        }
    }
}

/// Waits for as long as the lock changes hands, up to `timeout`. If all who waited went on at once,
/// one would be paid.
async fn lock(path: &Path, timeout: Duration) -> Option<File> {
    let began = Instant::now();
    loop {
        let (file, opened) = (open(path)?, Instant::now());
        // It has no name once its holder is done.
        while has_name(&file) {
            match file.try_lock() {
                Ok(()) if has_name(&file) => return Some(file),
                Ok(()) => break,
                Err(TryLockError::WouldBlock) if began.elapsed() < timeout => {}
                Err(_) => return None,
            }
            // A holder that is paused is to hold up those who wait now, and not each that follows.
            if opened.elapsed() >= timeout.mul_f64(PATIENCE) {
                remove(&file, path);
            }
            if file.metadata().is_ok_and(|it| it.len() == 0) {
                let _ = file.set_len(1);
            }
            sleep(POLL).await;
        }
    }
}

/// Anybody may have put something there: a link, a pipe, a second name of some other file, or a
/// file of their own that they keep locked.
fn open(path: &Path) -> Option<File> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
    let mut options = File::options();
    let file = options.write(true).create(true).mode(0o600).custom_flags(flags).open(path).ok()?;
    let found = file.metadata().ok()?;
    let is_private = found.uid() == geteuid().as_raw() && found.mode() & 0o777 == 0o600;
    (is_private && found.nlink() <= 1 && found.len() <= 1).then_some(file)
}

/// Of two who both saw that it has its name, the slower would remove the next holder's file. So they
/// look under a lock of the other kind, which does not meet the holder's, and lasts until they close it.
fn remove(file: &File, path: &Path) {
    // Other systems have only one kind.
    let may_remove = !cfg!(target_os = "linux")
        || fcntl_lock(file, FlockOperation::NonBlockingLockExclusive).is_ok();
    if may_remove && has_name(file) {
        let _ = fs::remove_file(path);
    }
}

fn has_name(file: &File) -> bool {
    file.metadata().is_ok_and(|it| it.nlink() > 0)
}
