//! Real links without a host behind them, for tools that play the part of some nodes.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use kedge_host::Event;
use kedge_ledger::{Generation, Genesis, NodeId};
use kedge_wire::Message;
use tokio::{net::TcpListener, runtime::Handle, sync::watch};

use crate::{
    Credentials, Directory, LinkSettings, PkiError,
    inbox::{Arrivals, Inbox, Input, inbox},
    level::NodeLevel,
    links::{Endpoint, Links},
    pki::Tls,
    process,
};

/// The links of several nodes, whose events all arrive in one place.
pub struct Switchboard {
    genesis: Arc<Genesis>,
    peers: watch::Sender<Directory>,
    links: BTreeMap<NodeId, Links>,
    inbox: Arc<Inbox>,
    arrivals: Arrivals,
}

impl Switchboard {
    /// One with no nodes yet, that can reach `peers`.
    pub fn new(genesis: Arc<Genesis>, peers: Directory) -> Self {
        process::allow_many_files();
        let (inbox, arrivals) = inbox(LinkSettings::default().receive_queue_bytes.get());
        Self { genesis, peers: watch::Sender::new(peers), links: BTreeMap::new(), inbox, arrivals }
    }

    /// Accepts `node`'s peers on `listener`. It must be called within a tokio runtime.
    pub fn add(
        &mut self,
        node: NodeId,
        credentials: &Credentials,
        listener: TcpListener,
    ) -> Result<(), PkiError> {
        let (genesis, tls) = (self.genesis.clone(), Tls::new(node, credentials)?);
        let (addresses, inbox) = (self.peers.subscribe(), self.inbox.clone());
        let settings = LinkSettings::default();
        let level = NodeLevel::new(genesis.level(), None);
        let endpoint =
            Endpoint::new((node, Generation(0)), level, genesis, tls, addresses, settings, inbox);
        self.links.insert(node, Links::start(endpoint, listener, Handle::current()));
        Ok(())
    }

    /// Sends `message`, or drops it as a node would. `from` must have been added.
    pub fn send(&mut self, from: NodeId, to: NodeId, message: impl Into<Message>) {
        self.links.get_mut(&from).expect("the sender was added").send(to, message.into());
    }

    /// The events that have come. If there are none, it waits for some, but not past `deadline`.
    pub fn receive(&mut self, deadline: Instant) -> Vec<Event> {
        let event = |input| match input {
            Input::Event(event) => Some(event),
            Input::Call(_) => None,
        };
        loop {
            let events: Vec<_> = self.arrivals.batch().filter_map(event).collect();
            if !events.is_empty() || Instant::now() >= deadline {
                return events;
            }
            self.arrivals.wait(0, deadline);
        }
    }
}
