//! An endpoint's cursor on disk: one line of text, which an operator may replace while no relay runs.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use kedge_events::Position;
use kedge_ledger::LedgerId;
use parking_lot::Mutex;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{Error, metrics::Vitals, progress::Progress};

/// A crash repeats the deliveries of about this long.
const SAVE_INTERVAL: Duration = Duration::from_millis(500);
/// The extension of the file that has the whole [`Progress`], while some accounts are behind.
const AHEAD: &str = "ahead";

pub(crate) struct CursorFile {
    pub(crate) path: PathBuf,
    ledger: LedgerId,
    reached: Arc<Mutex<Option<Progress>>>,
    /// What was last written. It is locked during a write, so that an older cursor never lands last.
    saved: Arc<Mutex<Option<Progress>>>,
}

impl CursorFile {
    /// A file that cannot be understood is an error, since starting afresh would skip events.
    pub(crate) fn open(state: &Path, name: &str, ledger: LedgerId) -> Result<Self, Error> {
        let path = state.join(name).with_extension("cursor");
        let saved = match kedge_text::read_to_string(&path) {
            Ok(text) => Some(Position::parse(text.trim(), ledger).map_err(|error| {
                let why = if error == kedge_events::Error::OtherLedger {
                    "is another ledger's cursor, or is from before a restore"
                } else {
                    "holds no event's id"
                };
                let remedy = "mend it, or delete it to start at the endpoint's `from`";
                Error::of_file(&path, format!("this {why}; {remedy}"))
            })?),
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => return Err(Error::of_file(&path, error)),
        };
        // This file counts only until the cursor is written again, even with the same id. Without it,
        // events are only repeated.
        let ahead = kedge_text::read_to_string(path.with_extension(AHEAD)).ok();
        let ahead =
            ahead.and_then(|text| Progress::parse(text.strip_suffix(&stamp(&path).ok()?)?, ledger));
        let reached =
            saved.map(|at| ahead.filter(|it| it.cursor() == at).unwrap_or(Progress::at(at)));
        Ok(Self { path, ledger, reached: Arc::new(Mutex::new(reached)), saved: Arc::default() })
    }

    pub(crate) fn reached(&self) -> Option<Progress> {
        self.reached.lock().clone()
    }

    pub(crate) fn reach(&self, head: Position) {
        self.reached.lock().get_or_insert_with(|| Progress::at(head)).head = head;
    }

    pub(crate) fn change<T>(&self, change: impl FnOnce(&mut Progress) -> T) -> T {
        change(self.reached.lock().as_mut().expect("the start is noted before any delivery"))
    }

    /// Makes the progress durable, if there has been any.
    pub(crate) async fn save(&self) -> Result<(), Error> {
        let (path, ledger) = (self.path.clone(), self.ledger);
        let (reached, saved) = (self.reached.clone(), self.saved.clone());
        let write = move || {
            let mut saved = saved.lock();
            let reached = reached.lock().clone();
            let Some(progress) = reached.filter(|it| saved.as_ref() != Some(it)) else {
                return Ok(());
            };
            let line = progress.cursor().text(ledger) + "\n";
            // Writing the cursor voids the other file until that is written too.
            let is_unmoved = || fs::read(&path).is_ok_and(|it| it == line.as_bytes());
            if progress.behind.is_empty() || !is_unmoved() {
                kedge_files::write_file(&path, line, kedge_files::PUBLIC)?;
            }
            let ahead = path.with_extension(AHEAD);
            if !progress.behind.is_empty() {
                let stamp = stamp(&path).map_err(|error| Error::of_file(&path, error))?;
                kedge_files::write_file(
                    &ahead,
                    progress.text(ledger) + &stamp,
                    kedge_files::PUBLIC,
                )?;
            } else if ahead.exists() {
                fs::remove_file(&ahead).map_err(|error| Error::of_file(&ahead, error))?;
            }
            *saved = Some(progress);
            Ok(())
        };
        spawn_blocking(write).await.map_err(|error| Error::of_file(&self.path, error))?
    }

    /// Never ends. Deliveries go on while the disk fails, and a restart would repeat them.
    pub(crate) async fn keep_saving(&self, vitals: &Vitals) {
        loop {
            sleep(SAVE_INTERVAL).await;
            if let Err(error) = self.save().await {
                vitals.save_failures.inc();
                tracing::error!("{}", crate::delivery::explain(&error));
            }
        }
    }
}

/// A line that tells one writing of a file from the next.
fn stamp(path: &Path) -> io::Result<String> {
    let written = path.metadata()?.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
    Ok(format!("cursor written {}\n", written.as_nanos()))
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Hash, MainHeight};

    use super::*;

    #[tokio::test]
    async fn a_save_that_is_cut_short_keeps_the_other_accounts_ahead_of_one_that_waits() {
        let state = tempfile::tempdir().unwrap();
        let open = || CursorFile::open(state.path(), "shop", LedgerId(Hash([1; 32]))).unwrap();
        let at = |height| Position::end_of(MainHeight(height));
        let file = open();
        file.reach(at(5));
        file.change(|it| it.behind.insert("3".parse().unwrap(), at(2)));
        file.save().await.unwrap();
        let ahead = file.path.with_extension(AHEAD);
        let (saved, before) = (file.reached(), fs::read(&ahead).unwrap());

        // The clock of a file system is coarse.
        sleep(Duration::from_millis(20)).await;
        file.reach(at(9));
        file.save().await.unwrap();
        assert_eq!(open().reached(), file.reached());
        fs::write(&ahead, before).unwrap();
        assert_eq!(open().reached(), saved);
    }
}
