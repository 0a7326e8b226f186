//! A node of any role.

use std::{io, sync::Arc, time::Duration};

use kedge_anchor::Verifier;
use kedge_committee::{BootId, Moment};
use kedge_ledger::{Genesis, Height, MainHeight, NodeId, SecretKey, State};
use kedge_service::{Gauges, Readiness, Refusal, Reply, Request, RequestId, Status};
use kedge_store::{Disk, Index, StoreError};
use kedge_wire::Message;

use crate::{
    Done, Effect, Event, Halt, Now, Settings, effect::Outlet, job::Outcome, main_role::MainRole,
    shard_role::ShardRole, stopping::Stopping, verifying::Verifying,
};

/// How long a rejected proof or candidate stays in a node's status.
const ALARM_LIFE: Duration = Duration::from_secs(3600);

/// Who a node is.
#[derive(Clone, Debug)]
pub struct Identity {
    /// Its ledger.
    pub genesis: Arc<Genesis>,
    /// Its name.
    pub node: NodeId,
    /// What it signs headers, verdicts and main blocks with.
    pub key: SecretKey,
}

/// Where a member keeps things.
#[derive(Clone)]
pub struct Storage {
    /// For the log, the checkpoints and the archive.
    pub disk: Arc<dyn Disk>,
    /// For what is derived from a shard's archive.
    pub index: Arc<dyn Index>,
}

/// Gives a shard's starting state. It is called only if the disk has no usable checkpoint.
pub type Origin = Arc<dyn Fn() -> io::Result<State> + Send + Sync>;

/// Why a node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The genesis has no such node in this role, or gives it another key.
    #[error("this key is not that of {0} in this ledger; check the node's folder")]
    Identity(NodeId),
    /// A setting makes no sense.
    #[error("{0}")]
    Setting(String),
    /// The disk cannot be used.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The shard's starting accounts cannot be read.
    #[error("cannot read the shard's starting accounts: {0}")]
    Origin(io::Error),
    /// They are not the ones that the genesis names.
    #[error("the shard's starting accounts are not those of this ledger's genesis")]
    WrongOrigin,
}

/// What a committee's members have that a bare verifier has not.
pub(crate) trait Role: Send {
    fn handle_message(&mut self, outlet: &mut Outlet, from: NodeId, message: Message);
    fn handle_link_down(&mut self, outlet: &mut Outlet, node: NodeId);
    fn handle_request(&mut self, outlet: &mut Outlet, id: RequestId, request: Request);
    fn handle_outcome(&mut self, outlet: &mut Outlet, outcome: Outcome);
    /// Does all that is due, and tells whether that may have made more due.
    fn advance(&mut self, outlet: &mut Outlet) -> bool;
    fn deadline(&self) -> Moment;
    /// Passes on whatever others count on it for, and tells whether any of that is left.
    fn wind_down(&mut self, _now: Moment) -> bool {
        false
    }
    /// Fills in the role's part of a status, and gives its last alarm.
    fn report(&self, status: &mut Status) -> Option<&(Moment, String)>;
}

/// One node.
pub struct Host {
    outlet: Outlet,
    role: Option<Box<dyn Role>>,
    verifying: Option<Verifying>,
    stopping: Option<Stopping>,
}

impl Host {
    /// Starts a shard's member from whatever its disk holds.
    pub fn open_shard(
        identity: Identity,
        settings: Settings,
        storage: Storage,
        origin: Origin,
        boot: BootId,
        now: Now,
    ) -> Result<Self, OpenError> {
        let mut host = Self::open_verifier(identity.clone(), &settings)?;
        host.role =
            Some(Box::new(ShardRole::open(identity, &settings, storage, &origin, boot, now)?));
        Ok(host)
    }

    /// Starts a main member from whatever its disk holds. It verifies proofs as well.
    pub fn open_main(
        identity: Identity,
        settings: Settings,
        storage: Storage,
        boot: BootId,
        now: Now,
    ) -> Result<Self, OpenError> {
        let mut host = Self::open_verifier(identity.clone(), &settings)?;
        host.role = Some(Box::new(MainRole::open(identity, &settings, storage, boot, now)?));
        Ok(host)
    }

    /// Starts a node that only verifies, and so has no disk.
    pub fn open_verifier(identity: Identity, settings: &Settings) -> Result<Self, OpenError> {
        let Identity { genesis, node, key } = identity;
        if genesis.registry.key(node) != Some(key.public()) {
            return Err(OpenError::Identity(node));
        }
        let verifying = |id| Verifying::new(Verifier { genesis, id, key }, settings.verifier);
        let outlet = Outlet::new(node, Now::default());
        Ok(Self { outlet, role: None, verifying: node.verifier().map(verifying), stopping: None })
    }

    /// Takes note of an event. Most of what follows from it happens in [`advance`](Self::advance).
    pub fn handle(&mut self, now: Now, event: Event) {
        if self.outlet.halted {
            return;
        }
        self.set_time(now);
        let outlet = &mut self.outlet;
        match (event, &mut self.role, &mut self.verifying) {
            (Event::Stop, ..) => {
                self.stopping.get_or_insert(Stopping::new(outlet.now.moment));
            }
            (Event::Request(id, Request::Status), ..) => {
                let status = self.status();
                self.outlet.reply(id, Reply::Status(Box::new(status)));
            }
            (Event::Message { from, message: Message::Verifier(proof) }, _, Some(verifying)) => {
                verifying.handle_proof(outlet, from, proof);
            }
            (Event::Done(Done(Outcome::Judged(thread, judged))), _, Some(verifying)) => {
                verifying.handle_judged(outlet, thread, judged);
            }
            (Event::Message { from, message }, Some(role), _) => {
                role.handle_message(outlet, from, message);
            }
            (Event::LinkDown(node), Some(role), _) => role.handle_link_down(outlet, node),
            (Event::Request(id, request), Some(role), _) => {
                role.handle_request(outlet, id, request)
            }
            (Event::Done(Done(outcome)), Some(role), _) => role.handle_outcome(outlet, outcome),
            (Event::Request(id, _), None, _) => outlet.refuse(id, Refusal::WrongRole),
            (_, None, _) => {}
        }
    }

    /// Does all that events and the time have made due.
    pub fn advance(&mut self, now: Now) {
        self.set_time(now);
        self.wind_down();
        let (Some(role), outlet) = (&mut self.role, &mut self.outlet) else { return };
        while !outlet.halted && (role.advance(outlet) || !outlet.loopback.is_empty()) {
            if let Some(successor) = outlet.successor.take() {
                *role = successor;
            }
            while let Some(message) = outlet.loopback.pop_front() {
                role.handle_message(outlet, outlet.node, message);
            }
        }
    }

    /// When [`advance`](Self::advance) is next needed, if nothing happens before.
    pub fn deadline(&self) -> Moment {
        let role = self.role.as_ref().filter(|_| !self.outlet.halted);
        let idle = self.outlet.now.moment + Duration::from_secs(3600);
        let deadline = role.map_or(idle, |role| role.deadline());
        self.stopping.map_or(deadline, |stopping| stopping.halt_at().min(deadline))
    }

    /// Whether it has been asked to stop.
    pub fn is_stopping(&self) -> bool {
        self.stopping.is_some()
    }

    /// The next thing that the node must do.
    pub fn poll(&mut self) -> Option<Effect> {
        self.outlet.effects.pop_front()
    }

    /// How it is doing.
    pub fn status(&self) -> Status {
        let mut status = Status {
            node: self.outlet.node,
            readiness: Readiness::Healthy,
            waiting_for: None,
            alarms: Vec::new(),
            leader: None,
            leading: false,
            term: 0,
            sealed: Height(0),
            anchored: Height(0),
            main_height: MainHeight(0),
            counters: self.outlet.counters.clone(),
            gauges: Gauges::default(),
            waits: Default::default(),
        };
        if let Some(verifying) = &self.verifying {
            verifying.gauge(&mut status.gauges);
        }
        let own = self.role.as_ref().and_then(|role| role.report(&mut status));
        let verifier = self.verifying.as_ref().and_then(|it| it.last_rejection.as_ref());
        let is_recent =
            |(at, _): &&(Moment, String)| self.outlet.now.moment.since(*at) < ALARM_LIFE;
        let alarms = own.into_iter().chain(verifier).filter(is_recent);
        status.alarms.extend(alarms.map(|(_, alarm)| alarm.clone()));
        if self.is_stopping() {
            status.waiting_for = Some("about to stop".into());
        }
        status
    }

    fn wind_down(&mut self) {
        let Some(stopping) = &mut self.stopping else { return };
        let now = self.outlet.now.moment;
        stopping.note(now, self.role.as_mut().is_some_and(|role| role.wind_down(now)));
        if now >= stopping.halt_at() {
            self.outlet.halt(Halt::Asked);
        }
    }

    fn set_time(&mut self, now: Now) {
        self.outlet.now = Now { moment: now.moment.max(self.outlet.now.moment), wall: now.wall };
    }
}
