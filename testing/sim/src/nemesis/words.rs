//! The operator names a machine as switched off, rightly or by mistake.

use std::time::Duration;

use kedge_ledger::NodeId;
use kedge_service::Request;

use super::{Due, Fault, Nemesis, ask_all};
use crate::{
    agenda::millis,
    oracle::Check,
    world::{Committee, Soundness, Stop, World},
};

/// When the word is given, counted from the loss of power. A member ignores it if the named seat
/// has lately spoken, so the operator repeats it.
const WORDS_AFTER: [Duration; 2] = [millis(400), millis(1200)];
/// The named machine stays away at least this long.
const LEAST_ABSENCE: Duration = millis(1500);

impl Nemesis {
    /// The first of `members` goes away, and the others lose power and must start without it.
    pub(super) fn do_without(
        &mut self,
        world: &mut World,
        members: &[NodeId],
        length: Duration,
    ) -> Check<bool> {
        let (named, others) = (members[0], &members[1..]);
        if !world.may_damage(named) || !world.is_sound(named) {
            return Ok(false);
        }
        // A named seat is one of the two that may be damaged, even if it runs and looks healthy.
        world.machine(named).soundness = Soundness::Rotting;
        let absence = LEAST_ABSENCE + length;
        if self.dice.percent(50) {
            self.stop(world, &[named], Stop::PowerLoss, absence)?;
        } else {
            world.network.separate(&[named], &world.nodes(), world.now + absence);
            self.agenda.add(world.now + absence + millis(1000), Due::Reveal(named));
        }
        let outage = self.dice.millis(1..200);
        self.stop(world, others, Stop::PowerLoss, outage)?;
        let damage = self.dice.pick(&[Fault::OldDisk, Fault::EmptyDisk]);
        if self.faults.contains(&damage) {
            self.replace_disk(world, others[0], damage, outage)?;
        }
        for after in WORDS_AFTER {
            self.agenda.add(world.now + after, Due::Name(named));
        }
        Ok(true)
    }
}

/// Gives the word, unless `named` is healthy again and so no longer counts towards the limit.
pub(super) fn name(world: &mut World, named: NodeId) {
    if !world.is_sound(named) {
        let members = Committee::of(named).into_iter().flat_map(Committee::members);
        let others = Vec::from_iter(members.filter(|&it| it != named));
        ask_all(world, &others, &Request::SwitchedOff(Vec::from_iter(named.seat())));
    }
}
