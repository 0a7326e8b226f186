//! The mark that says that a member has taken part in its committee.
//!
//! It is kept apart from the data folder, so that a member whose volume is missing can still tell
//! that its committee is not new. If the mark is lost too, the object store may still show that.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, mpsc},
    thread,
    time::Duration,
};

use kedge_service::{Readiness, Status};
use kedge_store::objects::ObjectError;

use crate::file;

/// A start waits this long for the store's answer, and the store is asked again after as long.
const STORE_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct Mark {
    path: PathBuf,
    /// It names the ledger, so the mark of one that was here before a restore does not count.
    text: String,
    /// Whether it was there at this start. `None` if it could not have been left.
    was_found: Option<bool>,
    is_owed: bool,
    /// Whether the object store has blocks of its committee, once it has answered.
    has_stored: Arc<OnceLock<bool>>,
    /// Why the store's first answer was none.
    store_error: Arc<OnceLock<ObjectError>>,
    has_asked: bool,
}

impl Mark {
    /// Looks in the node's own `folder`.
    pub(crate) fn read(folder: &Path, ledger: impl std::fmt::Display) -> Self {
        let (path, text) = (folder.join(file::HAS_RUN), format!("{ledger}\n"));
        let found = match fs::read(&path) {
            Ok(bytes) if bytes == text.as_bytes() => Ok(true),
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => draft(&path, &text).and_then(fs::remove_file).map(|()| false),
        };
        let was_found = found.inspect_err(|error| warn(&path, error)).ok();
        Self {
            path,
            text,
            was_found,
            is_owed: was_found == Some(false),
            has_stored: Arc::default(),
            store_error: Arc::default(),
            has_asked: false,
        }
    }

    /// Whether `folder` has the mark. This writes nothing.
    pub(crate) fn is_in(folder: &Path, ledger: impl std::fmt::Display) -> bool {
        fs::read_to_string(folder.join(file::HAS_RUN)).is_ok_and(|it| it == format!("{ledger}\n"))
    }

    /// Unless the mark is there, calls `has_blocks` until the store answers.
    pub(crate) fn ask_store(
        &mut self,
        has_blocks: impl Fn() -> Result<bool, ObjectError> + Send + 'static,
    ) {
        if self.forbids_bootstrap() {
            return;
        }
        self.has_asked = true;
        let (has_stored, (tried, first_try)) = (self.has_stored.clone(), mpsc::channel());
        let store_error = self.store_error.clone();
        drop(thread::Builder::new().spawn(move || {
            while let Err(error) = has_blocks().map(|it| has_stored.set(it)) {
                _ = store_error.set(error);
                _ = tried.send(());
                thread::sleep(STORE_PATIENCE);
            }
        }));
        _ = first_try.recv_timeout(STORE_PATIENCE);
    }

    /// Leaves the mark, durably, once the member's log has an entry. Call it before anything is sent.
    ///
    /// Three disks hold a vote by then, so a crash cannot leave a mark beside five that are empty.
    pub(crate) fn keep(&mut self, has_entry: impl FnOnce() -> bool) {
        if self.is_owed && has_entry() {
            self.is_owed = false;
            self.write().unwrap_or_else(|error| warn(&self.path, &error));
        }
    }

    /// Whether the member had run before this start, and so must take no word that it has not.
    pub(crate) fn forbids_bootstrap(&self) -> bool {
        self.was_found == Some(true) || self.has_stored.get() == Some(&true)
    }

    pub(crate) fn report(&self, status: &mut Status) {
        status.has_run_before = self.forbids_bootstrap().then_some(true).or(self.was_found);
        if self.has_asked && self.has_stored.get().is_none() && status.readiness == Readiness::Empty
        {
            status.waiting_for = Some(Status::AWAITS_STORE.to_owned());
            let error = self.store_error.get();
            status.alarms.extend(error.map(|it| format!("{}: {it}", Status::CANNOT_ASK_STORE)));
        }
        if self.forbids_bootstrap() && status.readiness == Readiness::Empty {
            // The host's own alarm cannot know this, and may offer a bootstrap.
            let alarm =
                "this member has run before, so its committee is not new, and takes no bootstrap";
            status.alarms.push(alarm.to_owned());
        }
    }

    fn write(&self) -> io::Result<()> {
        fs::rename(draft(&self.path, &self.text)?, &self.path)?;
        // The folder that holds it may be new too.
        let folders = self.path.ancestors().skip(1).take(2);
        folders.map(|it| Path::new(".").join(it)).try_for_each(|it| File::open(it)?.sync_all())
    }
}

fn draft(path: &Path, text: &str) -> io::Result<PathBuf> {
    path.parent().map(fs::create_dir_all).transpose()?;
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all().map(|()| draft)
}

fn warn(path: &Path, error: &io::Error) {
    let path = path.display();
    tracing::warn!("cannot keep {path}, which guards against a second bootstrap: {error}");
}
