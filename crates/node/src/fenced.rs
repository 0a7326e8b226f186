//! A rebuilt shard's old members learn of that from the object store, if they cannot reach the main shard.
//!
//! A rebuild leaves the roster there that has retired them. The main shard has signed it, so no node that
//! can write to the store can stop another.

use std::{sync::Arc, thread, time::Duration};

use kedge_gateway::{Call, Responder};
use kedge_ledger::{Format, Genesis, NodeId, RosterEvidence, ShardId};
use kedge_service::Request;

use crate::{Config, NodeError, inbox::Inbox, open_store};

const INTERVAL: Duration = Duration::from_secs(5);

/// Leaves `roster` for the old members of `shard`, in the store that `config` names.
pub fn announce_fence(
    config: &Config,
    shard: ShardId,
    roster: &RosterEvidence,
) -> Result<(), NodeError> {
    let Some(objects) = open_store(&config.settings, &config.folder)? else { return Ok(()) };
    let stored = objects.put(name_of_roster(&config.genesis, shard), roster.encode());
    Ok(stored.map_err(kedge_host::RebuildError::Store)?)
}

/// Gives a shard's member any roster in its store that retires this machine. The host checks that.
pub(crate) fn watch(config: &Config, inbox: Arc<Inbox>) -> Result<(), NodeError> {
    let (node @ NodeId::Shard(shard, _), own) = (config.node, config.generation) else {
        return Ok(());
    };
    let Some(objects) = open_store(&config.settings, &config.folder)? else { return Ok(()) };
    let name = name_of_roster(&config.genesis, shard);
    let retires =
        move |it: &RosterEvidence| it.roster.retirements().get(&node).is_some_and(|&it| own < it);
    let keep_looking = move || {
        while !inbox.is_closed() {
            let found = objects.get(name.clone()).ok();
            let found = found.and_then(|it| RosterEvidence::decode(&it).ok());
            if let Some(evidence) = found.filter(retires) {
                let responder = Responder::new(0, tokio::sync::mpsc::unbounded_channel().0);
                inbox.push_calls(vec![Call {
                    request: Request::Inform(evidence.into()),
                    responder,
                }]);
            }
            thread::sleep(INTERVAL);
        }
    };
    let spawned = thread::Builder::new().name("fenced".into()).spawn(keep_looking);
    spawned.map(drop).map_err(NodeError::System)
}

fn name_of_roster(genesis: &Genesis, shard: ShardId) -> String {
    format!("{}/fenced/shard-{shard}", genesis.id())
}
