//! A ledger stops once a ledger that was restored from it has started, since each holds all the money.
//!
//! The restored ledger's operator leaves a mark in this one's object store. It is signed with this
//! ledger's operator's key, because every node can write to that store.

use std::{
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use kedge_ledger::{Format, Genesis, LedgerId, SecretKey, Signed, Successor};
use kedge_store::objects::{ObjectError, Objects};

use crate::{Config, NodeError, open_store};

/// How long a start waits for the store. A ledger must start while its store is down.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
const INTERVAL: Duration = Duration::from_secs(10);

/// Leaves the mark that stops the members of the ledger of `genesis`.
pub fn mark_successor(
    objects: &Arc<dyn Objects>,
    (genesis, operator): (&Genesis, &SecretKey),
    ledger: LedgerId,
) -> Result<(), ObjectError> {
    let signed = Signed::new(genesis.id(), Successor { ledger }, operator);
    objects.put(name_of_mark(genesis), signed.encode())
}

/// Fails if a member's store shows the mark at once, and otherwise calls `stop` if it ever does.
pub(crate) fn watch(
    config: &Config,
    stop: impl FnOnce(NodeError) + Send + 'static,
) -> Result<(), NodeError> {
    if config.node.seat().is_none() {
        return Ok(());
    }
    let Some(objects) = open_store(&config.settings, &config.folder)? else { return Ok(()) };
    let (genesis, (tell, first_look)) = (config.genesis.clone(), mpsc::sync_channel(0));
    let look = move || {
        let mark = name_of_mark(&genesis);
        let signed = Signed::<Successor>::decode(&objects.get(mark.clone()).ok()?).ok()?;
        signed.is_genuine(&genesis).then_some(NodeError::Succeeded { by: signed.body.ledger, mark })
    };
    let keep_looking = move || {
        // It comes back if the start has stopped waiting for it.
        let mut found = tell.send(look()).err().and_then(|unheard| unheard.0);
        loop {
            if let Some(error) = found {
                return stop(error);
            }
            thread::sleep(INTERVAL);
            found = look();
        }
    };
    let spawned = thread::Builder::new().name("successor".into()).spawn(keep_looking);
    spawned.map_err(NodeError::System)?;
    first_look.recv_timeout(FIRST_PATIENCE).ok().flatten().map_or(Ok(()), Err)
}

fn name_of_mark(genesis: &Genesis) -> String {
    format!("{}/successor", genesis.id())
}
