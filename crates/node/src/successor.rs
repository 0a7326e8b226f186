//! A ledger stops once a ledger that was restored from it has started, since each holds all the money.
//!
//! The restored ledger's operator leaves a mark in this one's object store. It is signed with this
//! ledger's operator's key, because every node can write to that store. A ledger that runs must not
//! get the mark, and may be out of the operator's reach, so its shards are first asked through the store.

use std::{
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use kedge_host::name_of_word;
use kedge_ledger::{Format, Genesis, LedgerId, NodeId, SecretKey, Signed, Successor};
use kedge_store::objects::{ObjectError, Objects, Want};

use crate::{Config, NodeError, former_stores, open_store};

/// How long a start waits for the store. A ledger must start while its store is down.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
const INTERVAL: Duration = Duration::from_secs(5);
/// How long members have to show that they run. Each looks twice meanwhile.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(12);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The shards' members among `nodes` that show through the store that they run: they answer a fresh
/// question, or report progress. It returns as soon as any does.
pub fn members_at_store(
    objects: &Arc<dyn Objects>,
    genesis: &Arc<Genesis>,
    nodes: impl Iterator<Item = NodeId>,
) -> Result<Vec<NodeId>, ObjectError> {
    let (mut members, mut wants) = (Vec::new(), Vec::<Want>::new());
    for node in nodes {
        let NodeId::Shard(shard, seat) = node else { continue };
        members.push(node);
        wants.push(name_of_answer(genesis, node).into());
        wants.push(name_of_word(genesis.clone(), shard, seat).into());
    }
    let read = || -> Result<Vec<_>, ObjectError> {
        let unless_missing = |found| match found {
            Err(ObjectError::Missing(_)) => Ok(None),
            found => found.map(Some),
        };
        objects.get_all(&wants).into_iter().map(unless_missing).collect()
    };
    let before = read()?;
    // An empty mount point would take the question and the mark, and no member would see either.
    if before.iter().all(Option::is_none) {
        return Err(ObjectError::Unavailable("no member of that ledger has written to it".into()));
    }
    objects.put(name_of_question(genesis), rand::random::<[u8; 16]>().into())?;
    let asked_at = Instant::now();
    loop {
        let is_last_look = asked_at.elapsed() >= ANSWER_TIMEOUT;
        let now = read()?;
        let signs = members.iter().zip(before.chunks(2).zip(now.chunks(2)));
        let running = Vec::from_iter(signs.filter(|(_, (was, is))| was != is).map(|it| *it.0));
        if is_last_look || !running.is_empty() {
            return Ok(running);
        }
        thread::sleep(POLL_INTERVAL);
    }
}

/// Leaves the mark that stops the members of the ledger of `genesis`.
pub fn mark_successor(
    objects: &Arc<dyn Objects>,
    (genesis, operator): (&Genesis, &SecretKey),
    ledger: LedgerId,
) -> Result<(), ObjectError> {
    let signed = Signed::new(genesis.id(), Successor { ledger }, operator);
    objects.put(name_of_mark(genesis), signed.encode())
}

/// The ledger that the mark in that store names, if it has a genuine one, and the name of that object.
pub fn successor_at_store(
    objects: &Arc<dyn Objects>,
    genesis: &Genesis,
) -> Result<Option<(LedgerId, String)>, ObjectError> {
    let mark = name_of_mark(genesis);
    let signed = match objects.get(mark.clone()) {
        Err(ObjectError::Missing(_)) => None,
        found => Signed::<Successor>::decode(&found?).ok(),
    };
    Ok(signed.filter(|it| it.is_genuine(genesis)).map(|it| (it.body.ledger, mark)))
}

/// Fails if a member's store, or one that it had before, shows the mark at once. Otherwise it calls
/// `stop` if one ever does.
pub(crate) fn watch(
    config: &Config,
    stop: impl FnOnce(NodeError) + Clone + Send + 'static,
) -> Result<(), NodeError> {
    if config.node.seat().is_none() {
        return Ok(());
    }
    let present = open_store(&config.settings, &config.folder)?;
    let stores = present.into_iter().chain(former_stores::recall(config));
    let first_looks = stores.map(|objects| watch_store(config, objects, stop.clone()));
    let first_looks = first_looks.collect::<Result<Vec<_>, _>>()?;
    let deadline = Instant::now() + FIRST_PATIENCE;
    let found = first_looks.into_iter().find_map(|look| {
        look.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok().flatten()
    });
    found.map_or(Ok(()), Err)
}

/// Looks in one store from now on. What the first look finds goes to the receiver, if that still waits.
fn watch_store(
    config: &Config,
    objects: Arc<dyn Objects>,
    stop: impl FnOnce(NodeError) + Send + 'static,
) -> Result<mpsc::Receiver<Option<NodeError>>, NodeError> {
    let (genesis, (tell, first_look)) = (config.genesis.clone(), mpsc::sync_channel(0));
    let (node, mut answered) = (config.node, None);
    let mut look = move || {
        if let Ok(Some((by, mark))) = successor_at_store(&objects, &genesis) {
            return Some(NodeError::Succeeded { by, mark });
        }
        if matches!(node, NodeId::Shard(..))
            && let Ok(question) = objects.get(name_of_question(&genesis))
            && answered.as_ref() != Some(&question)
            && objects.put(name_of_answer(&genesis, node), question.clone()).is_ok()
        {
            answered = Some(question);
        }
        None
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
    Ok(first_look)
}

fn name_of_mark(genesis: &Genesis) -> String {
    format!("{}/successor", genesis.id())
}

fn name_of_question(genesis: &Genesis) -> String {
    format!("{}/who-runs/question", genesis.id())
}

fn name_of_answer(genesis: &Genesis, node: NodeId) -> String {
    format!("{}/who-runs/{node}", genesis.id())
}
