//! Opening a node's data folder and its host.

use std::{
    fs, io,
    sync::Arc,
    thread,
    time::{Instant, SystemTime},
};

use kedge_committee::{BootId, Moment};
use kedge_host::{Host, Identity, Now, ObjectSettings, StateSource, Storage, has_stored_blocks};
use kedge_ledger::{Generation, NodeId, Timestamp};
use kedge_objects::Location;
use kedge_store::{Disk, FORMAT_VERSION, FolderDisk, objects::Objects, raise};

use crate::{
    Config, NodeError, cgroup::Limits, checkers::Checkers, file, level::NodeLevel, mark::Mark,
    origin::read_holdings, rebuild::NEVER_STARTED,
};

/// Where folders of version 6 had their index, which nothing reads any more.
pub(crate) const OLD_INDEX_FOLDER: &str = "index";

/// An old machine that is given its successor's folder must not start as that one's twin.
pub(crate) fn owner(config: &Config) -> String {
    let machine = match config.generation {
        Generation(0) => config.node.to_string(),
        generation => format!("generation {generation} of {}", config.node),
    };
    format!("{machine} of ledger {}", config.genesis.id())
}

pub(crate) fn identity(Config { genesis, node, generation, key, .. }: &Config) -> Identity {
    Identity { genesis: genesis.clone(), node: *node, generation: *generation, key: key.clone() }
}

/// A verifier has no history, and needs no credentials.
pub(crate) fn objects(config: &Config) -> Result<Option<Arc<dyn Objects>>, NodeError> {
    let ObjectSettings { url, endpoint, region, credentials, .. } = &config.settings.host.objects;
    let location = Location { url, endpoint, region, credentials };
    Ok(config.node.seat().map(|_| location.open(&config.folder)).transpose()?.flatten())
}

pub(crate) fn source(config: &Config, threads: Arc<Checkers>) -> StateSource {
    let path = config.folder.join(file::ACCOUNTS);
    let holdings = Arc::new(move |offset, buffer: &mut [u8]| {
        read_holdings(&path, offset, buffer)
            .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    });
    let has_run = Mark::is_in(&config.folder, config.genesis.id());
    StateSource { holdings, threads, has_run, was_spare: config.refill.is_some() }
}

/// Opens hosts, and tells them the time.
pub(crate) struct Opener {
    pub(crate) config: Arc<Config>,
    /// It keeps the data folder locked from one host to the next.
    storage: Storage,
    pub(crate) checkers: Arc<Checkers>,
    pub(crate) epoch: Instant,
    pub(crate) limits: Limits,
}

impl Opener {
    /// Locks the data folder, and gives its level too. A node never migrates a folder unasked.
    pub(crate) fn new(config: Arc<Config>) -> Result<(Self, Arc<NodeLevel>), NodeError> {
        let owner = owner(&config);
        let folder = Arc::new(FolderDisk::open(&config.data, &owner)?);
        let found = folder.found_version();
        if found < FORMAT_VERSION {
            let (config, data) = (config.folder.clone(), config.data.clone());
            return Err(NodeError::NeedsMigration { config, data, found });
        }
        let level = raise(&*folder, &owner, config.genesis.level())?;
        let level = NodeLevel::new(level, Some((folder.clone(), owner)));
        drop(fs::remove_file(folder.path().join(NEVER_STARTED)));
        let old_index = folder.path().join(OLD_INDEX_FOLDER);
        if old_index.is_dir() {
            // It may be large, and what is left is removed at the next start.
            drop(thread::Builder::new().spawn(|| fs::remove_dir_all(old_index)));
        }
        Ok((Self::on(config, folder)?, level))
    }

    pub(crate) fn on(config: Arc<Config>, disk: Arc<dyn Disk>) -> Result<Self, NodeError> {
        let checkers = Arc::new(Checkers::new(config.settings.runtime.signature_threads.get()));
        let storage = Storage { disk, objects: objects(&config)? };
        Ok(Self { config, storage, checkers, epoch: Instant::now(), limits: Limits::read() })
    }

    /// A host with a boot id of its own.
    pub(crate) fn open(&self) -> Result<Host, NodeError> {
        let (Config { node, settings, .. }, identity) = (&*self.config, identity(&self.config));
        let (settings, boot) = (settings.host.clone(), BootId(rand::random()));
        Ok(match *node {
            NodeId::Verifier(_) => {
                Host::open_verifier(identity, &settings, self.storage.disk.clone(), self.now())?
            }
            NodeId::Main(_) => {
                Host::open_main(identity, settings, self.storage.clone(), boot, self.now())?
            }
            NodeId::Shard(..) => {
                let source = source(&self.config, self.checkers.clone());
                Host::open_shard(
                    identity,
                    settings,
                    self.storage.clone(),
                    source,
                    boot,
                    self.now(),
                )?
            }
        })
    }

    /// What shows whether a member has run before.
    pub(crate) fn mark(&self) -> Mark {
        let Config { node, folder, genesis, .. } = &*self.config;
        let (mut mark, genesis) = (Mark::read(folder, genesis.id()), genesis.clone());
        let shard = if let NodeId::Shard(shard, _) = *node { Some(shard) } else { None };
        if let Some(objects) = self.storage.objects.clone() {
            mark.ask_store(move || has_stored_blocks(objects.clone(), genesis.clone(), shard));
        }
        mark
    }

    pub(crate) fn now(&self) -> Now {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { moment: Moment(self.epoch.elapsed()), wall: Timestamp(wall.as_micros() as u64) }
    }
}
