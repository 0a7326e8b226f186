//! The raising rule, which keeps an old build from ever seeing a value of a later level.
//!
//! An old build would apply a log entry that it cannot read as nothing, and so diverge. Therefore a
//! node *raises* itself before its host is given anything of a later level:
//!
//! 1. It gives its data folder that level's version, durably. An old build refuses the folder.
//! 2. It starts every later message with that level's version. An old build refuses the message,
//!    and a new one raises itself in turn.
//!
//! So an old build is like a node behind a partition, and catches up once it is upgraded.

use std::sync::{
    Arc,
    atomic::{AtomicU8, Ordering},
};

use kedge_ledger::{Clause, Genesis, Level};
use kedge_service::Request;
use kedge_store::{Disk, StoreError};
use parking_lot::Mutex;

/// Why a node cannot take part at a level.
#[derive(Debug, thiserror::Error)]
pub(crate) enum RaiseError {
    #[error("the ledger is at level {0}, which this build does not have; upgrade this node")]
    TooHigh(Level),
    #[error("this node cannot raise its data folder to level {0}: {1}")]
    Disk(Level, StoreError),
}

/// The level that a node has raised itself to.
pub(crate) struct NodeLevel {
    level: AtomicU8,
    /// The data folder and its owner. A node that is only imitated has none.
    folder: Mutex<Option<(Arc<dyn Disk>, String)>>,
}

impl NodeLevel {
    pub(crate) fn new(level: Level, folder: Option<(Arc<dyn Disk>, String)>) -> Arc<Self> {
        Arc::new(Self { level: level.0.into(), folder: Mutex::new(folder) })
    }

    pub(crate) fn get(&self) -> Level {
        Level(self.level.load(Ordering::SeqCst))
    }

    /// Raises the node to at least `level`. It waits for the disk only if the level is new.
    pub(crate) fn raise(&self, level: Level) -> Result<(), RaiseError> {
        if level > Level::highest() {
            return Err(RaiseError::TooHigh(level));
        }
        let folder = self.folder.lock();
        if level <= self.get() {
            return Ok(());
        }
        if let Some((disk, owner)) = &*folder {
            kedge_store::raise(&**disk, owner, level).map_err(|it| RaiseError::Disk(level, it))?;
        }
        self.level.store(level.0, Ordering::SeqCst);
        tracing::info!("this node is at level {level} from now on");
        Ok(())
    }

    /// Raises the node to the level that a client's request would show its host. A forged one
    /// raises nothing, and the host refuses it.
    pub(crate) fn raise_for(&self, genesis: &Genesis, request: &Request) -> Result<(), RaiseError> {
        let level = match request {
            Request::Amend(signed) => match signed.body.clause {
                Clause::Level(level) if signed.check_operator(genesis).is_ok() => level,
                _ => return Ok(()),
            },
            Request::Inform(it) if it.roster.level() > self.get() && it.check(genesis).is_ok() => {
                it.roster.level()
            }
            _ => return Ok(()),
        };
        self.raise(level)
    }
}
