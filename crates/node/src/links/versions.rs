//! Peers whose builds cannot talk to this one, so that the status can say which nodes to upgrade.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::NodeId;
use kedge_wire::Traffic;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::Instant,
};

use super::{
    Endpoint,
    connection::{Hello, VERSION},
    error::LinkError,
};

/// A peer that has said no hello for this long may have been stopped, and is no longer named.
const ALARM_LIFE: Duration = Duration::from_secs(60);
/// The most peers that one alarm names.
const MAX_NAMED: usize = 8;

/// For each peer whose last hello had another version, that version and when it came.
#[derive(Default)]
pub(super) struct OtherBuilds(Mutex<BTreeMap<NodeId, (u16, Instant)>>);

impl OtherBuilds {
    pub(super) fn alarms(&self) -> impl Iterator<Item = String> {
        let older = self
            .name(|theirs| theirs < VERSION)
            .map(|peers| format!("upgrade {peers}: this node cannot talk to so old a build"));
        let newer = self.name(|theirs| theirs > VERSION).map(|peers| {
            format!("upgrade this node: it cannot talk to the newer build of {peers}")
        });
        older.into_iter().chain(newer)
    }

    fn name(&self, is_meant: impl Fn(u16) -> bool) -> Option<String> {
        let mut peers = self.0.lock();
        peers.retain(|_, (_, heard)| heard.elapsed() < ALARM_LIFE);
        let mut meant = peers.iter().filter(|(_, (version, _))| is_meant(*version));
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
        let mut peers = self.other_builds.0.lock();
        if let Err(LinkError::Version { theirs, .. }) = heard {
            peers.insert(peer, (theirs, Instant::now()));
        } else if heard.is_ok() {
            peers.remove(&peer);
        }
        heard
    }
}
