//! Up to two members of every committee get a fault that never heals. The other three must manage.

use kedge_ledger::NodeId;
use kedge_service::Request;
use strum::{Display, VariantArray};

use crate::{
    agenda::{Time, millis, seconds},
    coverage::Injected,
    dice::Dice,
    oracle::Check,
    run::Run,
    world::{Committee, Stop, World},
};

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Decay {
    Dead,
    MuteToColleagues,
    DeafToColleagues,
    MuteToOutsiders,
    DeafToOutsiders,
    MuteToSome,
    DeafToSome,
    LosesOneColleague,
    LosesTwoColleagues,
    LosesOutsiders,
    LosesSome,
    ShortOfDisk,
    StalledLog,
    SlowDisk,
    SlowProcessor,
    Drained,
    FastClock,
    SlowClock,
}

impl Run {
    pub(crate) fn decay(&mut self) -> Check {
        let dice = &mut self.dice.split();
        for node in self.world.nodes().into_iter().filter(|it| it.seat().is_some()) {
            self.world.ask(node, Request::Drain(false));
        }
        self.run_for(seconds(4))?;
        self.clients.apply_load(self.world.now, self.world.now + seconds(3));

        let mut victims = Vec::new();
        for committee in self.committees() {
            let mut members = dice.shuffled(committee.members());
            if let Some(leader) = self.world.leader(committee).filter(|_| dice.percent(60)) {
                members.sort_by_key(|&it| it != leader);
            }
            victims.extend(members.into_iter().take(dice.pick(&[0, 1, 2, 2])));
        }
        let mut stricken = Vec::new();
        for node in dice.shuffled(victims) {
            self.run_for(dice.millis(0..400))?;
            let decay = dice.pick(Decay::VARIANTS);
            decay.strike(&mut self.world, node, dice)?;
            stricken.push((node, decay));
        }
        let story =
            Vec::from_iter(stricken.iter().map(|(node, it)| format!("{node} {it}"))).join(", ");
        self.run_for(seconds(3))?;
        self.wait_for(|run| run.unfinished_payment(None).map(|it| format!("with {story}, {it}")))?;

        // A write that has stalled ends only with its process.
        self.nemesis.relent(&mut self.world)?;
        for (node, _) in stricken.into_iter().filter(|it| it.1 == Decay::StalledLog) {
            self.world.stop(node, Stop::PowerLoss)?;
            self.world.start(node)?;
        }
        Ok(())
    }
}

impl Decay {
    fn strike(self, world: &mut World, node: NodeId, dice: &mut Dice) -> Check {
        world.trace(node, format_args!("DECAY {self}"));
        world.faults.count(Injected::Decay(self));
        let members = Committee::of(node).expect("it is a member").members();
        let colleagues = dice.shuffled(members.iter().copied().filter(|&it| it != node));
        let outsiders =
            Vec::from_iter(world.nodes().into_iter().filter(|it| !members.contains(it)));
        let mut some = [&colleagues[..], &outsiders].concat();
        some.retain(|_| dice.percent(50));

        let (now, one) = (world.now, &[node][..]);
        match self {
            Self::Dead => world.stop(node, dice.pick(&[Stop::Crash, Stop::PowerLoss]))?,
            Self::MuteToColleagues => world.network.cut(one, &colleagues, Time::MAX),
            Self::DeafToColleagues => world.network.cut(&colleagues, one, Time::MAX),
            Self::MuteToOutsiders => world.network.cut(one, &outsiders, Time::MAX),
            Self::DeafToOutsiders => world.network.cut(&outsiders, one, Time::MAX),
            Self::MuteToSome => world.network.cut(one, &some, Time::MAX),
            Self::DeafToSome => world.network.cut(&some, one, Time::MAX),
            Self::LosesOneColleague => world.network.separate(one, &colleagues[..1], Time::MAX),
            Self::LosesTwoColleagues => world.network.separate(one, &colleagues[..2], Time::MAX),
            Self::LosesOutsiders => world.network.separate(one, &outsiders, Time::MAX),
            Self::LosesSome => world.network.separate(one, &some, Time::MAX),
            Self::ShortOfDisk => world.machine(node).leave_free(dice.pick(&[0, 20_000, 90_000])),
            Self::StalledLog => world.machine(node).log_stalled_until = now + seconds(1000),
            // These clients wait for the member that they asked, where real ones ask another. With
            // a slower disk, its queue of searches would outlast the oracle's patience.
            Self::SlowDisk => world.machine(node).disk_delay = millis(100),
            Self::SlowProcessor => world.machine(node).processor_slowness = 10,
            Self::Drained => _ = world.ask(node, Request::Drain(true)),
            Self::FastClock => world.machine(node).clock.set_rate(now, dice.pick(&[120, 400])),
            Self::SlowClock => world.machine(node).clock.set_rate(now, 50),
        }
        Ok(())
    }
}
