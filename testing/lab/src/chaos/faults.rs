//! The kinds of fault, and the plan for each: whom it hits, and how.

use std::collections::BTreeMap;

use clap::ValueEnum;
use kedge_ledger::{NodeId, Seat, ShardId};
use kedge_service::Status;
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::local::network::{Condition, Dialler};

/// A kind of fault. One that names no committee hits any, the main shard's included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// SIGKILL for a shard's leader.
    KillLeader,
    /// SIGKILL for the leader of a shard that has just been ordered to hand buckets over.
    KillSourceLeader,
    /// SIGKILL for the leader of the shard that is to adopt them.
    KillDestinationLeader,
    /// SIGKILL for one or two of a shard's followers, which are its provers.
    KillProvers,
    /// SIGKILL for the main shard's leader.
    KillMainLeader,
    /// SIGKILL for the extra verifier and one of the main shard's followers.
    KillVerifiers,
    /// SIGKILL for three or four members.
    KillMajority,
    /// SIGKILL for all five.
    KillCommittee,
    /// SIGKILL for every node.
    KillEverything,
    /// SIGTERM for a leader.
    TerminateLeader,
    /// SIGSTOP for a leader.
    PauseLeader,
    /// SIGSTOP for one or two followers.
    PauseFollowers,
    /// SIGSTOP for three or four members.
    PauseMajority,
    /// A leader, perhaps with one follower, is cut off from the rest of its committee.
    IsolateLeader,
    /// A committee is cut into three parts, none of them a majority.
    SplitCommittee,
    /// Two pairs are cut off from each other, and the fifth member reaches both.
    BridgeCommittee,
    /// A leader's messages to its committee are lost, but it still hears them.
    MuteLeader,
    /// A leader hears nothing from its committee, but they still hear it.
    DeafenLeader,
    /// A third of all links are cut, each in one direction.
    CutAtRandom,
    /// A shard is cut off from the main shard and the verifiers, in one direction or both.
    CutFromMain,
    /// A shard is cut off from the other shards, in one direction or both.
    CutBetweenShards,
    /// The clients are cut off from a leader and one follower.
    CutClients,
    /// A leader gets what clients send, but its answers are held.
    HoldAnswers,
    /// All the links of a leader and one follower are slow.
    SlowLinks,
    /// One or two members are killed, and come back with nothing.
    WipeDisks,
    /// One or two members are killed, and come back with earlier copies of their disks.
    SwapDisks,
    /// One or two members are killed, and come back with bits flipped.
    FlipBits,
    /// A whole committee is killed, and two members come back with damaged disks of any kind.
    CrashAndDamage,
    /// A leader is paused and cut off, and wakes, still cut off, once it has been replaced.
    WakeDeposedLeader,
    /// Two members are left behind. The other three are killed, and only those whose disks have
    /// been wiped or swapped come back, to make a majority that knows nothing of the last entries.
    ForgetfulMajority,
}

/// What is done to a disk.
#[derive(Clone, Copy, Debug)]
pub(super) enum Damage {
    Wipe,
    Swap,
    Flip,
}

/// One fault, aimed.
#[derive(Debug, Default)]
pub(super) struct Plan {
    pub(super) killed: Vec<NodeId>,
    pub(super) terminated: Vec<NodeId>,
    pub(super) paused: Vec<NodeId>,
    /// These are killed too, unless their committee has its fill of damaged seats.
    pub(super) damaged: Vec<(NodeId, Damage)>,
    pub(super) cuts: Vec<(Dialler, NodeId, Condition)>,
    /// These are woken or started again while the fault lasts, which makes it an ambush.
    pub(super) revived: Vec<NodeId>,
    /// The members that it leaves with no way to a majority.
    pub(super) stranded: Vec<NodeId>,
}

impl Fault {
    pub(super) fn name(self) -> String {
        self.to_possible_value().map(|it| it.get_name().into()).unwrap_or_default()
    }

    /// An ambush needs a healed ledger and no other fault. Faults that are combined at random
    /// almost never make one.
    pub(super) fn is_ambush(self) -> bool {
        matches!(self, Self::WakeDeposedLeader | Self::ForgetfulMajority)
    }

    pub(super) fn needs_move(self) -> bool {
        matches!(self, Self::KillSourceLeader | Self::KillDestinationLeader)
    }

    pub(super) fn aim(self, scene: &mut Scene) -> Plan {
        let members = match self {
            Self::KillLeader | Self::KillProvers | Self::CutFromMain | Self::CutBetweenShards => {
                scene.shard()
            }
            Self::CutClients | Self::HoldAnswers => scene.shard(),
            Self::KillSourceLeader => scene.end_of_move(0),
            Self::KillDestinationLeader => scene.end_of_move(1),
            Self::KillMainLeader | Self::KillVerifiers => scene.main(),
            _ if scene.dice.random_bool(0.25) => scene.main(),
            _ => scene.shard(),
        };
        let mut any = members.clone();
        any.shuffle(scene.dice);
        let few = scene.dice.random_range(1..=2);
        let (leader, followers, majority) =
            (members[..1].to_vec(), members[1..=few].to_vec(), any[few..].to_vec());
        // The leader has the newest log, so its disk is the one that is most missed.
        let victims = if scene.dice.random() { &members } else { &any };
        let damage = |damage| victims[..few].iter().map(|&node| (node, damage)).collect();
        let plan = Plan::default();
        match self {
            Self::KillLeader | Self::KillMainLeader => Plan { killed: leader, ..plan },
            _ if self.needs_move() => Plan { killed: leader, ..plan },
            Self::KillProvers => Plan { killed: followers, ..plan },
            Self::KillVerifiers => {
                let killed = scene.all(|it| it == members[1] || matches!(it, NodeId::Verifier(_)));
                Plan { killed, ..plan }
            }
            Self::KillMajority => Plan { killed: majority, stranded: members, ..plan },
            Self::KillCommittee => Plan { killed: any, stranded: members, ..plan },
            Self::KillEverything => Plan { killed: scene.all(|_| true), ..plan },
            Self::TerminateLeader => Plan { terminated: leader, ..plan },
            Self::PauseLeader => Plan { paused: leader, ..plan },
            Self::PauseFollowers => Plan { paused: followers, ..plan },
            Self::PauseMajority => Plan { paused: majority, stranded: members, ..plan },
            Self::WipeDisks => Plan { damaged: damage(Damage::Wipe), ..plan },
            Self::SwapDisks => Plan { damaged: damage(Damage::Swap), ..plan },
            Self::FlipBits => Plan { damaged: damage(Damage::Flip), ..plan },
            Self::CrashAndDamage => {
                let kinds = [Damage::Wipe, Damage::Swap, Damage::Flip];
                let damaged =
                    victims[..2].iter().map(|&it| (it, kinds[scene.dice.random_range(..3_usize)]));
                Plan {
                    damaged: damaged.collect(),
                    killed: any.clone(),
                    stranded: members.clone(),
                    ..plan
                }
            }
            _ if self.is_ambush() => self.ambush(&members, few),
            _ => self.aim_at_links(scene, &members, &any, few),
        }
    }

    fn ambush(self, members: &[NodeId], few: usize) -> Plan {
        let leader = members[..1].to_vec();
        let apart =
            |others, cut| [one_way(&leader, others, cut), one_way(others, &leader, cut)].concat();
        if self == Self::WakeDeposedLeader {
            let cuts = apart(&members[1..], Condition::Silent);
            let (paused, revived, stranded) = (leader.clone(), leader.clone(), leader.clone());
            return Plan { cuts, paused, revived, stranded, ..Plan::default() };
        }
        let forgetful = members[1..=few].to_vec();
        Plan {
            cuts: apart(&members[3..], Condition::Closed),
            killed: members[..3].to_vec(),
            damaged: forgetful.iter().copied().zip([Damage::Swap, Damage::Wipe]).collect(),
            revived: forgetful,
            stranded: members.to_vec(),
            ..Plan::default()
        }
    }

    /// `members` has the leader first, and `any` is in no order.
    fn aim_at_links(
        self,
        scene: &mut Scene,
        members: &[NodeId],
        any: &[NodeId],
        few: usize,
    ) -> Plan {
        let cut = if scene.dice.random_bool(0.7) { Condition::Silent } else { Condition::Closed };
        let both_ways = |one, other| [one_way(one, other, cut), one_way(other, one, cut)].concat();
        let from_clients = |to: &[NodeId], condition| {
            to.iter().map(|&it| (Dialler::Clients, it, condition)).collect()
        };
        let (leader, followers) = members.split_at(1);
        let everyone = scene.all(|_| true);
        let (cuts, stranded) = match self {
            Self::IsolateLeader => (both_ways(&members[..few], &members[few..]), &members[..few]),
            Self::SplitCommittee => (
                [both_ways(&any[..2], &any[2..]), both_ways(&any[2..4], &any[4..])].concat(),
                members,
            ),
            Self::MuteLeader => (one_way(leader, followers, cut), leader),
            Self::DeafenLeader => (one_way(followers, leader, cut), leader),
            Self::BridgeCommittee => (both_ways(&any[..2], &any[3..]), &[][..]),
            Self::CutFromMain | Self::CutBetweenShards => {
                let is_across =
                    |it| matches!(it, NodeId::Shard(..)) == (self == Self::CutBetweenShards);
                let others = scene.all(|it| is_across(it) && !members.contains(&it));
                let ways = [one_way(members, &others, cut), one_way(&others, members, cut)];
                (ways.sample(scene.dice, few).flatten().copied().collect(), &[][..])
            }
            Self::CutClients => (from_clients(&members[..2], cut), &[][..]),
            Self::HoldAnswers => (from_clients(leader, Condition::Deaf), &[][..]),
            Self::SlowLinks => {
                let (pair, slow) = (&members[..2], Condition::Slow);
                ([one_way(pair, &everyone, slow), one_way(&everyone, pair, slow)].concat(), &[][..])
            }
            _ => {
                let mut cuts = one_way(&everyone, &everyone, cut);
                cuts.retain(|_| scene.dice.random_ratio(1, 3));
                (cuts, &[][..])
            }
        };
        Plan { cuts, stranded: stranded.to_vec(), ..Plan::default() }
    }
}

fn one_way(
    from: &[NodeId],
    to: &[NodeId],
    condition: Condition,
) -> Vec<(Dialler, NodeId, Condition)> {
    let links = |&from| {
        to.iter()
            .filter(move |&&to| to != from)
            .map(move |&to| (Dialler::Node(from), to, condition))
    };
    from.iter().flat_map(links).collect()
}

/// What a fault is aimed by.
pub(super) struct Scene<'a> {
    pub(super) nodes: &'a [NodeId],
    /// Of the nodes that answered.
    pub(super) statuses: &'a BTreeMap<NodeId, Status>,
    /// Faults that come together mostly hit one shard, where they can combine.
    pub(super) focus: ShardId,
    /// The source and the destination of the move that was last ordered.
    pub(super) moving: Option<[ShardId; 2]>,
    pub(super) dice: &'a mut ChaCha8Rng,
}

impl Scene<'_> {
    fn all(&self, is_wanted: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        self.nodes.iter().copied().filter(|&node| is_wanted(node)).collect()
    }

    fn main(&mut self) -> Vec<NodeId> {
        self.leader_first(Seat::ALL.map(NodeId::Main))
    }

    fn shard(&mut self) -> Vec<NodeId> {
        let shard = match self.nodes.choose(self.dice) {
            Some(&NodeId::Shard(other, _)) if self.dice.random_bool(0.4) => other,
            _ => self.focus,
        };
        self.leader_first(Seat::ALL.map(|seat| NodeId::Shard(shard, seat)))
    }

    fn end_of_move(&mut self, end: usize) -> Vec<NodeId> {
        let shard = self.moving.map_or(self.focus, |ends| ends[end]);
        self.leader_first(Seat::ALL.map(|seat| NodeId::Shard(shard, seat)))
    }

    fn leader_first(&mut self, mut members: [NodeId; 5]) -> Vec<NodeId> {
        members.shuffle(self.dice);
        let term_led = |node| self.statuses.get(&node).filter(|it| it.leading).map(|it| it.term);
        members.sort_by_key(|&node| std::cmp::Reverse(term_led(node)));
        members.into()
    }
}
