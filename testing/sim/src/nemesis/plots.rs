//! Faults of several steps, each aimed at a committee's leader. Chance alone seldom lines them up.

use kedge_ledger::{NodeId, Place};
use kedge_service::{MAX_PAGE, Query, Request};

use super::{Committee, Due, Nemesis, World, millis};

impl Nemesis {
    pub(super) fn hand_over_in_vain(&mut self, world: &mut World, node: NodeId) -> bool {
        let Some(committee) = Committee::of(node) else { return false };
        let Some(leader) = world.leader(committee) else { return false };
        // A bundle is fetched again only if one is proposed before some attempt and one comes in it.
        let mut at = world.now;
        for _ in 0..self.dice.within(1..6) {
            at += self.dice.millis(50..600);
            self.agenda.add(at, Due::HandOver(leader));
        }
        for follower in committee.members().into_iter().filter(|&it| it != leader) {
            world.machine(follower).disk_delay = millis(4000);
            self.agenda.add(at, Due::Mend(follower));
        }
        true
    }

    pub(super) fn usurp(&mut self, world: &mut World, node: NodeId) -> bool {
        let Some(committee) = Committee::of(node) else { return false };
        let Some(leader) = world.leader(committee) else { return false };
        let (now, members) = (world.now, committee.members());
        let until = now + self.dice.millis(300..1500);
        world.network.separate(&[leader], &members, until);
        world.machine(leader).clock.set_rate(now, 30);
        self.agenda.add(until, Due::Mend(leader));
        for member in members {
            // A message that was still on its way would cancel the hint.
            if member != leader {
                self.agenda.add(now + millis(15), Due::Desert(member, leader));
            }
            let mut at = now;
            while at < until {
                self.agenda.add(at, Due::AskNewest(member));
                at += self.dice.millis(1..200);
            }
        }
        true
    }

    pub(super) fn amnesia(&mut self, world: &mut World, node: NodeId) -> bool {
        let Some(committee) = Committee::of(node) else { return false };
        let Some(leader) = world.leader(committee) else { return false };
        let followers = committee.members().into_iter().filter(|&it| it != leader);
        let mut keeping_up = self.dice.shuffled(followers);
        let lagging = keeping_up.split_off(2);
        keeping_up.iter().for_each(|&node| self.back_up(world, node));
        let until = world.now + self.dice.millis(50..500);
        world.network.cut(&[leader], &lagging, until);
        self.agenda.add(until, Due::Forget(leader, keeping_up));
        true
    }
}

/// A question whose answer is stale if it lacks anything at all that has been acknowledged.
pub(super) fn ask_newest(world: &mut World, node: NodeId) {
    let request = match node {
        NodeId::Shard(shard, _) => {
            let from = Place { height: world.oracle.final_height(shard), index: 0 };
            Request::Query(Query::Feed { from, limit: MAX_PAGE })
        }
        NodeId::Main(_) | NodeId::Verifier(_) => Request::Cut(None),
    };
    world.ask(node, request);
}
