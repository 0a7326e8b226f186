//! Who loses how much processor time, while that is the trouble.

use std::time::Duration;

use kedge_ledger::{NodeId, SEATS, Seat, testing::shard};
use serde::Serialize;

use crate::{
    agenda::{Time, millis},
    dice::Dice,
    world::{Thief, World},
};

/// What the trouble `stolen` takes.
#[derive(Clone, Debug, clap::Args, Serialize)]
pub struct Theft {
    /// The percentage of its time that each seat of shard 0 loses, as in 50,50 for those in region a.
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u64).range(..100))]
    pub stolen: Vec<u64>,
    /// The same for the main shard's seats.
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u64).range(..100))]
    pub stolen_from_main: Vec<u64>,
    /// Every other node loses a share as on a busy cloud, which changes every ten seconds.
    #[arg(long)]
    pub crowd: bool,
    /// The mean length of a theft.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
    pub burst_ms: u64,
    /// The named seats lose their time only in spells of this mean length, with twice as much calm between.
    #[arg(long)]
    pub spell_ms: Option<u64>,
    /// No kernel counts the time as stolen, as when a container is throttled.
    #[arg(long)]
    pub uncounted: bool,
}

#[derive(Default)]
pub(super) struct Thieves {
    all: Vec<Thief>,
    burst: Duration,
}

impl Thieves {
    pub(super) fn new(world: &World, theft: &Theft, seed: u64) -> Self {
        let seats = |percents: &[u64]| -> [(Seat, u64); SEATS] {
            Seat::ALL.map(|seat| (seat, percents.get(seat.index()).copied().unwrap_or_default()))
        };
        let members = seats(&theft.stolen).map(|(seat, it)| (NodeId::Shard(shard(0), seat), it));
        let main = seats(&theft.stolen_from_main).map(|(seat, it)| (NodeId::Main(seat), it));
        let percent = |node| members.iter().chain(&main).find(|it| it.0 == node).map(|it| it.1);
        let all = world.nodes().into_iter().map(|node| (node, percent(node).unwrap_or_default()));
        let (victims, mut dice) = (all.filter(|it| it.1 > 0 || theft.crowd), Dice::new(seed));
        let thief = |victim: (NodeId, u64)| {
            let mut thief = Thief::new(world.now, victim, dice.split());
            thief.is_counted = !theft.uncounted;
            match theft.spell_ms.filter(|_| victim.1 > 0) {
                Some(ms) => thief.in_spells(millis(ms)),
                None => thief,
            }
        };
        Self { all: victims.map(thief).collect(), burst: millis(theft.burst_ms) }
    }

    /// Stops the nodes that are due, and tells when the next is.
    pub(super) fn strike(&mut self, world: &mut World) -> Time {
        self.all.iter_mut().for_each(|thief| thief.strike(world, self.burst));
        self.all.iter().map(|it| it.next_at).fold(Time::MAX, Time::min)
    }
}
