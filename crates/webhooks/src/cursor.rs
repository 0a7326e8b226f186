//! An endpoint's cursor on disk: one line of text, which an operator may replace while no relay runs.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use kedge_events::Position;
use kedge_ledger::LedgerId;
use parking_lot::Mutex;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{Error, metrics::Vitals};

/// A crash repeats the deliveries of about this long.
const SAVE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct CursorFile {
    pub(crate) path: PathBuf,
    ledger: LedgerId,
    /// Everything up to here has been delivered.
    reached: Mutex<Option<Position>>,
    /// What the file has. It is locked during a write, so that an older cursor never lands last.
    saved: Arc<Mutex<Option<Position>>>,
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
        Ok(Self { path, ledger, reached: Mutex::new(saved), saved: Arc::new(Mutex::new(saved)) })
    }

    pub(crate) fn reached(&self) -> Option<Position> {
        *self.reached.lock()
    }

    pub(crate) fn reach(&self, position: Position) {
        *self.reached.lock() = Some(position);
    }

    /// Makes the cursor durable, if it has moved.
    pub(crate) async fn save(&self) -> Result<(), Error> {
        let Some(reached) = self.reached() else { return Ok(()) };
        let (path, saved) = (self.path.clone(), self.saved.clone());
        let line = reached.text(self.ledger) + "\n";
        let write = move || {
            let mut saved = saved.lock();
            if *saved < Some(reached) {
                kedge_files::write_file(&path, line, kedge_files::PUBLIC)?;
                *saved = Some(reached);
            }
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
