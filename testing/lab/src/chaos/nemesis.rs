//! Injects the faults, in rounds.
//!
//! A round begins one to three faults, holds them for a while, and undoes them in any order. Half
//! the rounds then wait for the ledger to heal, so that a later restart cannot hide that it was
//! stuck. The others go straight on, so that faults also meet members that are still catching up.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use kedge_client::Client;
use kedge_ledger::{Height, NodeId, SEATS, ShardId};
use kedge_service::{Readiness, Status};
use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{
    disks,
    faults::{Damage, Fault, Plan, Scene},
};
use crate::{
    history::{Promise, Seen},
    local::{
        fleet::Fleet,
        network::{Condition, Links},
    },
    record::Session,
};

pub(super) const POLL: Duration = Duration::from_millis(100);
/// The most damaged seats that a committee is promised to survive.
const MAX_DAMAGED: usize = 2;
/// How long a node has to say how it is, when a fault is waiting to be aimed.
const GLANCE: Duration = Duration::from_millis(200);
/// How long a fault waits for a move to begin. If none does, the last one is likely to be stuck halfway.
const MOVE_WAIT: Duration = Duration::from_secs(2);

pub(super) struct Nemesis<'a> {
    session: Arc<Session>,
    observer: Client,
    fleet: &'a mut Fleet,
    links: Links,
    dice: ChaCha8Rng,
    /// The seats whose disks were harmed, until they are seen to be healthy.
    damaged: BTreeSet<NodeId>,
}

/// A fault that is in force.
struct Active {
    fault: Fault,
    plan: Plan,
    detail: String,
    since: Instant,
}

impl<'a> Nemesis<'a> {
    pub(super) fn new(
        session: Arc<Session>,
        observer: Client,
        fleet: &'a mut Fleet,
        links: Links,
    ) -> Self {
        let dice = session.dice("nemesis", 0);
        Self { session, observer, fleet, links, dice, damaged: BTreeSet::new() }
    }

    /// Deals the faults like cards, so that every kind comes up before any comes again. With no
    /// `kinds` named, it uses them all.
    pub(super) async fn rage(&mut self, kinds: &[Fault]) -> Result<()> {
        let kinds = if kinds.is_empty() { Fault::value_variants() } else { kinds };
        let (start, length) = (Instant::now(), Duration::from_secs(self.session.load.seconds));
        let (mut deck, mut is_healed) = (Vec::new(), true);
        self.rest(1000..2000).await;
        for node in self.fleet.nodes.clone() {
            self.back_up(node)?;
        }
        while start.elapsed() < length || !self.fleet.prepared.is_empty() {
            if deck.len() < 3 {
                let mut more = kinds.repeat(3_usize.div_ceil(kinds.len()));
                more.shuffle(&mut self.dice);
                deck.splice(..0, more);
            }
            let count = self.dice.random_range(1..=3);
            let together = deck.iter().rev().take(count).take_while(|it| !it.is_ambush()).count();
            let hand = deck.split_off(deck.len() - together.max(1));
            if start.elapsed() > length / 3 && !self.fleet.prepared.is_empty() {
                self.round_with_admission(hand, is_healed).await?;
            } else {
                self.round(hand, is_healed).await?;
            }
            for death in self.fleet.deaths() {
                self.session.alarm(Promise::Healing, death);
            }
            // The run has failed if any node is missing, but it may yet show more.
            self.fleet.nodes.clone().into_iter().try_for_each(|node| self.fleet.start(node))?;
            is_healed = self.dice.random() || deck.last().is_some_and(|next| next.is_ambush());
            if is_healed && let Err(error) = self.heal().await {
                self.session.alarm(Promise::Healing, format!("the ledger did not heal: {error:#}"));
                break;
            }
            self.rest(0..1000).await;
        }
        Ok(())
    }

    /// The new committee starts and is admitted while the round's faults come, some of them its own.
    async fn round_with_admission(&mut self, hand: Vec<Fault>, was_healed: bool) -> Result<()> {
        let (newcomers, since) = (self.fleet.prepared.clone(), Instant::now());
        eprintln!("{:7.2} s  a committee is being admitted", self.session.elapsed().as_secs_f64());
        self.fleet.start_newcomers()?;
        let (operator, patience) =
            (self.fleet.operator(), self.session.load.patience_seconds.to_string());
        let admission =
            spawn_blocking(move || operator(&["admit", "--dir=.", "--timeout", &patience]));
        newcomers.into_iter().try_for_each(|node| self.back_up(node))?;
        self.round(hand, was_healed).await?;
        match admission.await? {
            Ok(()) => self
                .session
                .note(since, Seen::Fault { kind: "admit-committee".into(), detail: String::new() }),
            Err(error) => self.session.alarm(Promise::Healing, format!("{error:#}")),
        }
        Ok(())
    }

    async fn round(&mut self, hand: Vec<Fault>, was_healed: bool) -> Result<()> {
        let shards: Vec<_> = self.observer.known_roster().shards().collect();
        let focus = shards[self.dice.random_range(..shards.len())];
        let mut active = Vec::new();
        for fault in hand {
            let statuses = &self.glance().await;
            let moving = if fault.needs_move() { self.await_move().await } else { None };
            let plan = fault.aim(&mut Scene {
                nodes: &self.fleet.nodes,
                statuses,
                focus,
                moving,
                dice: &mut self.dice,
            });
            let begun = if fault.is_ambush() {
                self.ambush(fault, plan).await
            } else {
                self.begin(fault, plan)
            };
            active.extend(begun?);
            if was_healed && let [Active { plan, .. }] = &active[..] {
                self.others_carry_on(plan).await;
            }
            self.rest(0..700).await;
        }
        if self.dice.random_bool(0.8) {
            self.rest(300..3000).await;
        }

        // Undoing one fault can undo part of another, so only until here is each sure to hold.
        for Active { plan: Plan { stranded, .. }, since, .. } in &active {
            if let Some(NodeId::Shard(shard, _)) = stranded.first() {
                let seats = stranded.iter().filter_map(|it| Some(it.seat()?.get() as u8)).collect();
                self.session.note(*since, Seen::NoMajority { shard: shard.get() as u16, seats });
            }
        }
        active.shuffle(&mut self.dice);
        for Active { fault, plan, detail, since } in active {
            self.undo(plan).await?;
            self.session.note(since, Seen::Fault { kind: fault.name(), detail });
        }
        Ok(())
    }

    /// Waits until a move is ordered, and then until it has come to some step or other.
    async fn await_move(&mut self) -> Option<[ShardId; 2]> {
        let mut moves = self.session.latest_move.subscribe();
        let _ = timeout(MOVE_WAIT, moves.changed()).await;
        let ends = *moves.borrow();
        self.rest(0..600).await;
        ends
    }

    /// Lets the committee move on without those who are paused or cut off, before the rest of it.
    async fn ambush(&mut self, fault: Fault, plan: Plan) -> Result<Option<Active>> {
        self.pause_and_cut(&plan)?;
        self.rest(1200..2000).await;
        let revived = plan.revived.clone();
        let active = self.begin(fault, plan)?;
        for node in revived {
            self.fleet.resume(node)?;
            self.fleet.start(node)?;
        }
        self.rest(1000..1500).await;
        Ok(active)
    }

    /// Gives nothing if the fault could harm nobody.
    fn begin(&mut self, fault: Fault, mut plan: Plan) -> Result<Option<Active>> {
        plan.damaged.retain(|&(node, _)| {
            let others = self.damaged.iter().filter(|&&other| node.seat_of(other).is_some());
            let is_allowed = others.count() < MAX_DAMAGED;
            self.damaged.extend(is_allowed.then_some(node));
            is_allowed
        });
        let killed: BTreeSet<_> =
            plan.killed.iter().copied().chain(plan.damaged.iter().map(|it| it.0)).collect();
        plan.killed = killed.into_iter().collect();
        self.fleet.end(&plan.killed, Signal::KILL)?;
        for &node in &plan.terminated {
            // A paused node would not end until it was woken, and waking it would undo a fault.
            self.fleet.end(
                &[node],
                if self.fleet.is_paused(node) { Signal::KILL } else { Signal::TERM },
            )?;
        }
        self.pause_and_cut(&plan)?;

        let mut words: Vec<_> = [&plan.killed, &plan.terminated, &plan.paused]
            .into_iter()
            .flatten()
            .map(NodeId::to_string)
            .collect();
        if let Some((from, to, condition)) = plan.cuts.first() {
            words.push(format!(
                "{} links {condition:?}, the first from {from} to {to}",
                plan.cuts.len()
            ));
        }
        for &(node, damage) in &plan.damaged {
            words.push(format!("{node} {}", self.harm(node, damage)?));
        }
        if words.is_empty() {
            return Ok(None);
        }
        let detail = words.join(", ");
        eprintln!("{:7.2} s  {}: {detail}", self.session.elapsed().as_secs_f64(), fault.name());
        Ok(Some(Active { fault, plan, detail, since: Instant::now() }))
    }

    fn pause_and_cut(&mut self, plan: &Plan) -> Result<()> {
        plan.paused.iter().try_for_each(|&node| self.fleet.pause(node))?;
        for &(from, to, condition) in &plan.cuts {
            // A link that is cut already stays so.
            self.links[&(from, to)].send_if_modified(|it| {
                let is_open = matches!(it, Condition::Whole | Condition::Slow);
                is_open && std::mem::replace(it, condition) != condition
            });
        }
        Ok(())
    }

    fn harm(&mut self, node: NodeId, damage: Damage) -> Result<String> {
        let folder = self.fleet.folder(node);
        Ok(match damage {
            Damage::Wipe => disks::wipe(&folder).map(|()| "wiped".into())?,
            Damage::Swap => disks::restore(&folder).map(|()| "swapped".into())?,
            Damage::Flip => {
                format!("flipped at {}", disks::flip_bits(&folder, &mut self.dice)?.join(" "))
            }
        })
    }

    async fn undo(&mut self, plan: Plan) -> Result<()> {
        for (from, to, _) in plan.cuts {
            self.links[&(from, to)].send_replace(Condition::Whole);
        }
        let mut nodes = [plan.killed, plan.terminated, plan.paused].concat();
        nodes.shuffle(&mut self.dice);
        let most_ms = 1000 / nodes.len().max(1) as u64;
        for node in nodes {
            if self.dice.random_bool(0.2) {
                self.back_up(node)?;
            }
            self.fleet.resume(node)?;
            self.fleet.start(node)?;
            self.rest(0..most_ms / 2).await;
        }
        self.rest(0..300).await;
        Ok(())
    }

    /// A node that is running is paused for the copy, which is then as a crash would leave it.
    fn back_up(&mut self, node: NodeId) -> Result<()> {
        self.fleet.pause(node)?;
        disks::back_up(&self.fleet.folder(node))?;
        self.fleet.resume(node)
    }

    /// Holds a fault that has stopped one whole shard, until each other shard has had blocks
    /// proved and anchored.
    async fn others_carry_on(&self, plan: &Plan) {
        let ([NodeId::Shard(stopped, _), ..], SEATS) = (&plan.stranded[..], plan.stranded.len())
        else {
            return;
        };
        if let Err(error) = self.progress(Some(*stopped)).await {
            self.session.alarm(Promise::P12, format!("with shard {stopped} stopped, {error:#}"));
        }
    }

    async fn heal(&mut self) -> Result<()> {
        self.session.await_health(&self.observer).await?;
        self.progress(None).await
    }

    /// Waits until each shard has anchored a block that it had not yet sealed.
    async fn progress(&self, except: Option<ShardId>) -> Result<()> {
        let roster = &self.observer.known_roster();
        let shards = || roster.shards().filter(|&it| Some(it) != except);
        let heights = |height: fn(&Status) -> Height| async move {
            let statuses = self.statuses(GLANCE * 5).await;
            let highest = |shard| {
                let members = statuses
                    .values()
                    .filter(|it| matches!(it.node, NodeId::Shard(id, _) if id == shard));
                let Some(highest) = members.map(height).max() else {
                    bail!("shard {shard} is silent")
                };
                Ok((shard, highest))
            };
            shards().map(highest).collect::<Result<BTreeMap<_, _>>>()
        };
        let sealed = self.session.eventually(|| heights(|it| it.sealed)).await?;
        let has_moved_on = || async {
            for (shard, anchored) in heights(|it| it.anchored).await? {
                let is_fine = anchored > sealed[&shard] || self.is_idle(shard).await?;
                ensure!(is_fine, "shard {shard} is still at block {anchored}");
            }
            Ok(())
        };
        self.session.eventually(has_moved_on).await
    }

    /// Whether a shard that was admitted later answers that it has no account, and so nothing to seal.
    async fn is_idle(&self, shard: ShardId) -> Result<bool> {
        if self.observer.genesis().registry.committee(shard).is_some() {
            return Ok(false);
        }
        let holdings = self.observer.with_timeout(GLANCE * 5).holdings(shard).await?;
        Ok(holdings.populations.iter().all(|&it| it == 0))
    }

    /// Looks at every node. A damaged one was killed first, so only its new self can answer.
    async fn glance(&mut self) -> BTreeMap<NodeId, Status> {
        let statuses = self.statuses(GLANCE).await;
        self.damaged
            .retain(|node| statuses.get(node).is_none_or(|it| it.readiness != Readiness::Healthy));
        statuses
    }

    async fn statuses(&self, patience: Duration) -> BTreeMap<NodeId, Status> {
        let statuses = self.observer.with_timeout(patience).status().await;
        statuses.into_iter().filter_map(|(node, status)| Some((node, status.ok()?))).collect()
    }

    async fn rest(&mut self, milliseconds: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.dice.random_range(milliseconds))).await;
    }
}
