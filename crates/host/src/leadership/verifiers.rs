//! Finding out which verifiers a shard's member hears, and how far away they and the main leader are.
//!
//! Each round it pings one main member and one further verifier, in turn, and any that has just failed to answer.
//! Verifiers fail together when a region does, so all are pinged once one has missed two rounds.

use std::{collections::BTreeMap, time::Duration};

use kedge_ledger::{ACCEPTANCES, NodeId, SEATS, VerifierId};
use kedge_shard::VerifierLink;
use kedge_wire::Office;

/// A verifier is silent once this many pings in a row have had no answer.
const SILENT_PINGS: u32 = 3;

#[derive(Default)]
pub(super) struct Verifiers {
    links: BTreeMap<VerifierId, Link>,
    pub(super) main_leader: Option<VerifierId>,
    turn: usize,
}

#[derive(Default)]
struct Link {
    /// The latest. Their least is the distance, and the rest is queueing.
    round_trips: [Option<Duration>; 3],
    unanswered: u32,
    is_spared: bool,
}

impl Verifiers {
    /// Those of the first `count` that this round's pings go to.
    pub(super) fn begin_round(&mut self, count: usize, wants_all_main: bool) -> Vec<NodeId> {
        self.turn += 1;
        let further = self.turn.checked_rem(count.saturating_sub(SEATS)).map(|it| SEATS + it);
        let (mut chosen, wants_all) =
            (Vec::new(), self.links.values().any(|it| it.unanswered == 2));
        for id in VerifierId::first(count) {
            let (link, index) = (self.links.entry(id).or_default(), id.index());
            let has_turn = index == self.turn % SEATS || Some(index) == further;
            let is_in_doubt = (1..=SILENT_PINGS).contains(&link.unanswered);
            if has_turn || is_in_doubt || wants_all || (wants_all_main && index < SEATS) {
                link.unanswered = link.unanswered.saturating_add(1);
                chosen.push(NodeId::of_verifier(id));
            }
        }
        chosen
    }

    pub(super) fn handle_pong(
        &mut self,
        from: VerifierId,
        round_trip: Duration,
        office: Office,
        is_spared: bool,
    ) {
        let link = self.links.entry(from).or_default();
        link.round_trips.rotate_right(1);
        (link.round_trips[0], link.unanswered, link.is_spared) = (Some(round_trip), 0, is_spared);
        if office == Office::Leader {
            self.main_leader = Some(from);
        }
    }

    pub(super) fn are_too_few(&self) -> bool {
        let heard = self.links.values().filter(|it| !it.is_silent()).count();
        heard < ACCEPTANCES.min(self.links.len())
    }

    pub(super) fn main_round_trip(&self) -> Duration {
        self.main_leader.and_then(|id| self.links.get(&id)).map_or(Duration::ZERO, Link::distance)
    }

    pub(super) fn links(&self) -> BTreeMap<VerifierId, VerifierLink> {
        let link = |it: &Link| VerifierLink {
            round_trip: it.distance(),
            is_silent: it.is_silent(),
            is_spared: it.is_spared,
        };
        self.links.iter().map(|(id, it)| (*id, link(it))).collect()
    }
}

impl Link {
    fn distance(&self) -> Duration {
        self.round_trips.into_iter().flatten().min().unwrap_or_default()
    }

    /// The latest ping has had no time yet.
    fn is_silent(&self) -> bool {
        self.unanswered > SILENT_PINGS
    }
}
