//! Keeping the lead on the member that serves the committee best.

mod ailment;
mod lifeline;
mod lookout;
mod meter;
mod succession;
mod transfer;

use std::{sync::Arc, time::Duration};

use kedge_committee::{Committee, Moment};
use kedge_ledger::{NodeId, Roster, Seat};
use kedge_service::{Counter, Status};
use kedge_wire::Message;

pub(crate) use self::meter::{STALLED_AFTER, SyncTimer};
use self::{
    lookout::Lookout,
    succession::Succession,
    transfer::{FullDiskTimer, Reason, begin},
};
use crate::{Settings, Vitals, effect::Outlet};

pub(crate) struct Leadership {
    lookout: Lookout,
    succession: Succession,
    full_disk_timer: FullDiskTimer,
}

impl Leadership {
    pub(crate) fn new(seat: Seat, roster: Arc<Roster>, settings: &Settings) -> Self {
        Self {
            lookout: Lookout::new(seat, roster),
            succession: Succession::new(seat, settings.leadership),
            full_disk_timer: FullDiskTimer::new(&settings.disk),
        }
    }

    pub(crate) fn set_roster(&mut self, roster: Arc<Roster>) {
        self.lookout.roster = roster;
    }

    pub(crate) fn handle_message(
        &mut self,
        outlet: &mut Outlet,
        committee: &Committee,
        from: NodeId,
        message: Message,
    ) {
        match (outlet.node.seat_of(from), message) {
            (Some(seat), Message::Probe(it)) => self.succession.handle_probe(outlet, seat, it),
            (_, Message::Reach(it)) => self.lookout.handle_message(outlet, committee, from, it),
            _ => outlet.counters.count(Counter::MessagesOutOfRole),
        }
    }

    pub(crate) fn handle_vitals(&mut self, now: Moment, vitals: Vitals) {
        self.succession.handle_vitals(now, vitals);
    }

    pub(crate) fn handle_synced(&mut self, now: Moment, took: Duration) {
        self.succession.handle_synced(now, took);
    }

    /// The leader may not be hearing `node`, or its colleagues.
    pub(crate) fn doubt(&mut self, now: Moment, node: NodeId) {
        self.lookout.doubt(now, node);
    }

    /// The operator wants any other member to lead.
    pub(crate) fn resign(&mut self, outlet: &mut Outlet, committee: &mut Committee) {
        let heirs = self.succession.favourites(outlet.now.moment, committee);
        begin(outlet, committee, Reason::Operator, &heirs);
    }

    /// The operator wants this member to lead.
    pub(crate) fn claim(&mut self, now: Moment) {
        self.succession.claim(now);
    }

    pub(crate) fn set_drained(&mut self, now: Moment, is_drained: bool) {
        self.succession.set_drained(now, is_drained);
    }

    pub(crate) fn wind_down(&mut self, now: Moment) {
        self.succession.wind_down(now);
    }

    /// Gives the lead to one of `heirs`, and keeps this member's priority from bringing it back.
    pub(crate) fn make_way(&mut self, now: Moment, committee: &mut Committee, heirs: &[Seat]) {
        self.succession.back_off(now);
        committee.hand_over_among(now, heirs);
    }

    /// The followers to choose from, if the lead is to be transferred as soon as the role is ready.
    pub(crate) fn heirs(&self, now: Moment, committee: &Committee) -> Option<Vec<Seat>> {
        self.succession.heirs(now, committee)
    }

    /// Whether this member's network or processor is much slower than its colleagues'.
    pub(crate) fn is_slow(&self, now: Moment) -> bool {
        self.succession.is_ailing(now)
    }

    /// Whether colleagues should do the proving.
    pub(crate) fn wants_no_work(&self, now: Moment) -> bool {
        self.succession.wants_no_work(now)
    }

    /// Tells whether the role has just been given a transfer to make.
    pub(crate) fn advance(
        &mut self,
        outlet: &mut Outlet,
        committee: &mut Committee,
        writer: &mut impl SyncTimer,
        is_serving: bool,
    ) -> bool {
        let now = outlet.now.moment;
        let Self { lookout, succession, full_disk_timer } = self;
        let vet = |heirs| lookout.lifeline.vet(outlet, heirs);
        let is_willing = |seat: &Seat| !succession.is_unwilling(now, *seat);
        if let Some(roomy) = full_disk_timer.due(now, committee, is_willing, vet) {
            let mut heirs = succession.favourites(now, committee);
            heirs.retain(|it| roomy.contains(it));
            let heirs = if heirs.is_empty() { roomy } else { heirs };
            begin(outlet, committee, Reason::FullDisk, &heirs);
        }
        let was_transferring = committee.is_handing_over();
        lookout.advance(outlet, committee, succession);
        let heirs = committee.better_connected(now);
        if !heirs.is_empty() && !committee.is_handing_over() {
            tracing::warn!(?heirs, "it cannot commit, and followers hear seats that it does not");
            begin(outlet, committee, Reason::LostLinks, &heirs);
        }
        if committee.is_handing_over() && !was_transferring {
            succession.back_off(now);
        }
        let could_lead = committee.is_ready() && !committee.is_behind() && is_serving;
        let was_due = succession.has_transfer();
        succession.advance(outlet, committee, writer, could_lead);
        succession.has_transfer() && !was_due
    }

    pub(crate) fn deadline(&self) -> Moment {
        self.lookout.deadline().into_iter().fold(self.succession.deadline(), Moment::min)
    }

    pub(crate) fn report(&self, status: &mut Status) {
        status.drained = self.succession.is_drained();
    }
}
