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
//!
//! No node is below level 4, even while the roster of a migrated ledger still is.
//!
//! There is no way back, so a peer's word is not enough. It sends a [`Switch`] first.

use std::sync::{
    Arc,
    atomic::{AtomicU8, Ordering},
};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_ledger::{
    Amendment, Clause, Edition, EditionEvidence, Genesis, Level, RosterEvidence, Signed,
};
use kedge_service::Request;
use kedge_store::{Disk, StoreError, read_note, write_note};
use parking_lot::Mutex;

/// The switch that raised the node, which no roster may have yet.
const FILE: &str = "switch";

/// Why a node cannot take part at a level.
#[derive(Debug, thiserror::Error)]
pub(crate) enum RaiseError {
    #[error("the ledger is at level {0}, which this build does not have; upgrade this node")]
    TooHigh(Level),
    #[error("this node cannot raise its data folder to level {0}: {1}")]
    Disk(Level, StoreError),
    #[error("it has not shown that the operator switched to level {0}")]
    Unsigned(Level),
}

/// Shows that the operator has switched the ledger to a level.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Switch {
    Signed(Arc<Signed<Amendment>>),
    Made(Arc<EditionEvidence>),
}

impl Switch {
    /// The one that gave a roster its level.
    fn of(evidence: &RosterEvidence) -> Option<Self> {
        let (all, clause) =
            (evidence.roster.since(Edition(0)), Clause::Level(evidence.roster.level()));
        let edition = all.iter().find(|it| it.clause == clause)?.edition;
        Some(Self::Made(evidence.of_amendment(edition)?.into()))
    }

    /// The level that it claims.
    pub(crate) fn level(&self) -> Level {
        let amendment = match self {
            Self::Signed(signed) => &signed.body,
            Self::Made(evidence) => &evidence.amendment,
        };
        if let Clause::Level(level) = amendment.clause { level } else { Level::BASE }
    }

    fn is_genuine(&self, genesis: &Genesis) -> bool {
        match self {
            Self::Signed(signed) => signed.check_operator(genesis).is_ok(),
            Self::Made(evidence) => evidence.check(genesis).is_ok(),
        }
    }
}

/// The level that a node has raised itself to.
pub(crate) struct NodeLevel {
    level: AtomicU8,
    /// The highest that it can show. It is set before the level is.
    switch: Mutex<Option<Switch>>,
    /// The data folder and its owner. A node that is only imitated has none.
    folder: Mutex<Option<(Arc<dyn Disk>, String)>>,
}

impl NodeLevel {
    pub(crate) fn new(level: Level, folder: Option<(Arc<dyn Disk>, String)>) -> Arc<Self> {
        let level = level.max(Level::STRICT);
        let kept = folder.as_ref().and_then(|(disk, _)| read_note(&**disk, FILE).ok()?);
        let kept = kept.and_then(|bytes| Switch::try_from_slice(&bytes).ok());
        let switch = Mutex::new(kept.filter(|it| it.level() <= level));
        Arc::new(Self { level: level.0.into(), switch, folder: Mutex::new(folder) })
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
        let switch = match request {
            Request::Amend(signed) => Some(Switch::Signed(Arc::new(Signed::clone(signed)))),
            Request::Inform(evidence) => Switch::of(evidence),
            _ => None,
        };
        switch.map_or(Ok(()), |switch| self.follow(genesis, switch))
    }

    /// Raises the node as far as `switch` shows, if that is genuine.
    pub(crate) fn follow(&self, genesis: &Genesis, switch: Switch) -> Result<(), RaiseError> {
        let level = switch.level();
        if level <= self.get().min(self.shown()) || !switch.is_genuine(genesis) {
            return Ok(());
        }
        if level <= Level::highest() {
            // Peers and the roster have it too, so a failure to keep it must not hold the node back.
            if let Some((disk, _)) = &*self.folder.lock() {
                drop(borsh::to_vec(&switch).map(|bytes| write_note(&**disk, FILE, &bytes)));
            }
            self.remember(switch);
        }
        self.raise(level)
    }

    /// Takes the switch from a peer's roster, if every node's own file of it has been lost.
    pub(crate) fn note_roster(&self, genesis: &Genesis, evidence: &RosterEvidence) {
        if self.shown() < self.get().min(evidence.roster.level())
            && let Some(switch) = Switch::of(evidence).filter(|it| it.is_genuine(genesis))
        {
            self.remember(switch);
        }
    }

    /// What to show a peer before a message of this node's level.
    pub(crate) fn switch(&self) -> Option<Switch> {
        self.switch.lock().clone()
    }

    /// The level that its switch proves.
    pub(crate) fn shown(&self) -> Level {
        self.switch().map_or(Level::BASE, |it| it.level())
    }

    fn remember(&self, switch: Switch) {
        let mut kept = self.switch.lock();
        if kept.as_ref().is_none_or(|it| it.level() < switch.level()) {
            *kept = Some(switch);
        }
    }
}
