//! Peers whose builds cannot talk to this one, so that the status can say which nodes to upgrade.

use std::{collections::BTreeMap, io, time::Duration};

use kedge_ledger::{Level, NodeId};
use kedge_wire::Traffic;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    task,
    time::{Instant, sleep},
};

use super::{
    Endpoint,
    connection::{Hello, VERSION},
    error::LinkError,
};
use crate::level::{RaiseError, Switch};

/// A peer that has not been heard for this long may have been stopped, and is no longer named.
const ALARM_LIFE: Duration = Duration::from_secs(60);
/// How long a link that cannot be read stays open. Its peer dials again as soon as it is closed.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);
/// The most peers that one alarm names.
const MAX_NAMED: usize = 8;

/// How a peer's build stands to this one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Age {
    Older,
    Newer,
}

/// The peers that this node could not understand, each with the last time that it happened.
#[derive(Default)]
pub(super) struct OtherBuilds(Mutex<BTreeMap<NodeId, (Age, Instant)>>);

impl OtherBuilds {
    /// Notes that a message of `peer` has been understood, so it is not too old any more.
    pub(super) fn forget(&self, peer: NodeId) {
        self.0.lock().retain(|it, (age, _)| *it != peer || *age == Age::Newer);
    }

    fn note(&self, peer: NodeId, age: Age) {
        self.0.lock().insert(peer, (age, Instant::now()));
    }

    pub(super) fn alarms(&self) -> impl Iterator<Item = String> {
        let older = self
            .name(Age::Older)
            .map(|peers| format!("upgrade {peers}: this node cannot talk to so old a build"));
        let newer = self.name(Age::Newer).map(|peers| {
            format!("upgrade this node: it cannot talk to the newer build of {peers}")
        });
        older.into_iter().chain(newer)
    }

    fn name(&self, age: Age) -> Option<String> {
        let mut peers = self.0.lock();
        peers.retain(|_, (_, heard)| heard.elapsed() < ALARM_LIFE);
        let mut meant = peers.iter().filter(|(_, (theirs, _))| *theirs == age);
        let named = Vec::from_iter(meant.by_ref().take(MAX_NAMED).map(|it| it.0.to_string()));
        match meant.count() {
            _ if named.is_empty() => None,
            0 => Some(named.join(", ")),
            more => Some(format!("{} and {more} more", named.join(", "))),
        }
    }
}

impl Endpoint {
    /// Says hello to `peer`, whom TLS has vouched for, and hears its hello.
    pub(super) async fn exchange_hellos(
        &self,
        peer: NodeId,
        traffic: Traffic,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> Result<Hello, LinkError> {
        let heard = Hello::of(self, peer, traffic).exchange(stream).await;
        if let Err(LinkError::Version { theirs, .. }) = heard {
            self.other_builds.note(peer, if theirs < VERSION { Age::Older } else { Age::Newer });
        }
        heard
    }

    /// Raises this node to the `level` of a frame from `peer`, before the host may have any message of
    /// that level. The first such frame must be a `switch`.
    pub(super) async fn follow_level(
        &self,
        peer: NodeId,
        level: Level,
        switch: Option<Switch>,
    ) -> Result<(), LinkError> {
        let followed = if level < Level::STRICT {
            self.other_builds.note(peer, Age::Older);
            Err(LinkError::Unmigrated)
        } else if level > Level::highest() {
            self.other_builds.note(peer, Age::Newer);
            Err(RaiseError::TooHigh(level).into())
        } else {
            self.follow_switch(level, switch).await
        };
        if followed.is_err() {
            sleep(REFUSAL_PAUSE).await;
        }
        followed
    }

    async fn follow_switch(&self, level: Level, switch: Option<Switch>) -> Result<(), LinkError> {
        if let Some(switch) = switch.filter(|it| it.level() > self.level.shown()) {
            let (own, genesis) = (self.level.clone(), self.genesis.clone());
            let follow = task::spawn_blocking(move || own.follow(&genesis, switch));
            follow.await.map_err(io::Error::from)??;
        }
        if self.level.get() < level { Err(RaiseError::Unsigned(level).into()) } else { Ok(()) }
    }
}
