//! What has been anchored, and whether it deserved to be.

use std::collections::{BTreeMap, BTreeSet};

use kedge_ledger::{
    ACCEPTANCES, Anchor, Format, Genesis, Hash, Header, Height, Input, MAJORITY, MainBlock,
    MainHeight, NodeId, Order, OrderId, SaltedBatch, ShardId,
};
use kedge_merkle::Tree;
use kedge_proof::Proof;
use kedge_service::{Finality, Request};
use kedge_wire::{Message, ToShard};

use super::{Check, Logs, Model, Question, require};

pub(super) struct Anchors {
    pub(super) genesis: Genesis,
    /// How far clients may have been told that each shard, and the main shard, has got.
    pub(super) reported: Vec<Height>,
    pub(super) reported_main: MainHeight,
    /// By header: who computed it, who checked a proof of it, and who says so.
    endorsers: BTreeMap<Hash, BTreeSet<NodeId>>,
    verified: BTreeSet<Hash>,
    acceptors: BTreeMap<Hash, BTreeSet<NodeId>>,
    /// The hashes of the anchors that have passed every check.
    valid: BTreeSet<Hash>,
    /// Each anchored header, with the first main block that listed it.
    headers: BTreeMap<(ShardId, Height), (Header, MainHeight)>,
    pub(super) main_blocks: BTreeMap<MainHeight, MainBlock>,
    cuts: BTreeMap<MainHeight, Vec<Height>>,
    /// The salted batches of each block. No feed shows them.
    salted: BTreeMap<(ShardId, Height), Vec<SaltedBatch>>,
    /// The lowest block that was proved with an order for each nonce.
    pub(super) first_blocks: BTreeMap<OrderId, Height>,
}

impl Anchors {
    pub(super) fn new(genesis: Genesis) -> Self {
        let origin = |header: Header| ((header.shard(), Height(0)), (header, MainHeight(0)));
        Self {
            reported: vec![Height(0); genesis.origins.len()],
            reported_main: MainHeight(0),
            endorsers: BTreeMap::new(),
            verified: BTreeSet::new(),
            acceptors: BTreeMap::new(),
            valid: BTreeSet::new(),
            headers: genesis.headers().map(origin).collect(),
            main_blocks: BTreeMap::new(),
            cuts: BTreeMap::new(),
            salted: BTreeMap::new(),
            first_blocks: BTreeMap::new(),
            genesis,
        }
    }

    /// `shard` may be admitted. Its empty state needs no endorsement, and is final from the start.
    pub(super) fn expect(&mut self, shard: ShardId) {
        self.reported.push(Height(0));
        self.headers.insert((shard, Height(0)), (self.genesis.header(shard), MainHeight(0)));
    }

    /// The last block of `shard` for which an anchor exists.
    pub(super) fn height(&self, shard: ShardId) -> Height {
        let mut own = self.headers.range((shard, Height(0))..=(shard, Height(u64::MAX)));
        own.next_back().map_or(Height(0), |(&(_, height), _)| height)
    }

    pub(super) fn header(&self, shard: ShardId, height: Height) -> Option<&Header> {
        self.headers.get(&(shard, height)).map(|(header, _)| header)
    }

    pub(super) fn anchored_in(&self, shard: ShardId, height: Height) -> Option<MainHeight> {
        self.headers.get(&(shard, height)).map(|&(_, main_height)| main_height)
    }

    pub(super) fn is_valid(&self, anchor: &Anchor) -> bool {
        self.valid.contains(&anchor.hash()) || anchor.check(&self.genesis).is_ok()
    }

    /// The order of a salted batch that passes `is_it`, if that block holds one.
    pub(super) fn salted(
        &self,
        block: (ShardId, Height),
        is_it: impl Fn(&SaltedBatch) -> bool,
    ) -> Option<OrderId> {
        self.salted.get(&block)?.iter().find(|it| is_it(it)).map(|it| it.order)
    }

    /// Takes a proof that is made of genuine segments.
    pub(super) fn proved(&mut self, Proof { header, segments, .. }: &Proof) {
        let salted = self.salted.entry((header.shard(), header.height())).or_default();
        for input in segments.iter().flat_map(|it| &it.pieces).flat_map(|it| &it.inputs) {
            for order in input.orders().into_iter().flat_map(|signed| &signed.body.0) {
                let first = self.first_blocks.entry(order.id()).or_insert(header.height());
                *first = header.height().min(*first);
            }
            if let Input::Orders(signed) = input
                && signed.body.is_salted()
                && let [order, Order::Pay(salt)] = signed.body.0[..]
            {
                let (order, salt) = (order.id(), salt.reference.0);
                salted.push(SaltedBatch { order, salt, signature: signed.signature });
            }
        }
    }

    pub(super) fn sent(&mut self, from: NodeId, message: &Message, logs: &Logs) -> Check {
        match message {
            Message::Shard(ToShard::Endorsement { header, .. }) => {
                self.endorsers.entry(*header).or_default().insert(from);
            }
            Message::Shard(ToShard::Verdict { verdict, .. }) if verdict.finding.accepted => {
                self.verified.insert(verdict.finding.header);
            }
            // An anchor that is not valid convinces nobody, so passing one on breaks no promise.
            Message::Shard(ToShard::Anchors(anchors)) => {
                for anchor in anchors {
                    if self.is_valid(anchor) {
                        self.admit(anchor, logs)?;
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn sent_in_fact(&mut self, from: NodeId, message: &Message) {
        if let Message::Shard(ToShard::Verdict { verdict, .. }) = message
            && verdict.finding.accepted
        {
            self.acceptors.entry(verdict.finding.header).or_default().insert(from);
        }
    }

    /// Takes an anchor that some node has relied on.
    pub(super) fn shown(&mut self, anchor: &Anchor, logs: &Logs) -> Check {
        require!(self.is_valid(anchor), "P9", "a false anchor is taken as true: {anchor:?}");
        self.admit(anchor, logs)
    }

    pub(super) fn shown_cut(&mut self, question: &Question, cut: &[Anchor], logs: &Logs) -> Check {
        let height = cut[0].main_height();
        let is_asked_for = match question.request {
            Request::Cut(Some(asked)) => height == asked,
            _ => height >= question.main_height,
        };
        require!(is_asked_for, "P8", "the cut at {height} is the answer to {question:?}");
        for anchor in cut {
            require!(
                anchor.main_height() == height && anchor.newest,
                "P8",
                "cut {height} is mixed"
            );
            self.shown(anchor, logs)?;
        }
        self.cuts.insert(height, cut.iter().map(|anchor| anchor.header.height()).collect());
        self.reported_main = self.reported_main.max(height);
        Ok(())
    }

    pub(super) fn check_final(&self, shard: ShardId, finality: Finality) -> Check {
        let anchored = self.headers.get(&(shard, finality.height)).map(|&(_, at)| at);
        require!(
            anchored == Some(finality.main_height),
            "P2",
            "shard {shard} reports {finality:?}, and that block is anchored at {anchored:?}"
        );
        Ok(())
    }

    pub(super) fn finalised(&mut self, shard: ShardId, finality: Finality) -> Check {
        self.check_final(shard, finality)?;
        self.reported[shard.index()] = self.reported[shard.index()].max(finality.height);
        self.reported_main = self.reported_main.max(finality.main_height);
        Ok(())
    }

    /// The anchored headers are those of the blocks that clients were told of, and each cut holds
    /// the supply and has no credit without its debit.
    pub(super) fn check_against(&self, model: &Model) -> Check {
        for (&(shard, height), (header, _)) in &self.headers {
            let records = model.shard(shard).block(height);
            let tree: Tree = records.iter().map(|it| it.record.leaf()).collect();
            require!(
                tree.root() == header.records,
                "P9",
                "block {height} of shard {shard} is not the committed one"
            );
        }
        for (height, cut) in &self.cuts {
            let money = model.money_at(cut);
            require!(money.is_some(), "P8", "cut {height} has a credit without its debit");
            require!(
                money == Some(self.genesis.supply.into()),
                "P4",
                "cut {height} holds {money:?}"
            );
        }
        Ok(())
    }

    fn admit(&mut self, anchor: &Anchor, logs: &Logs) -> Check {
        if !self.valid.insert(anchor.hash()) {
            return Ok(());
        }
        let (header, main) = (anchor.header, anchor.main.block);
        let (shard, height) = (header.shard(), header.height());
        let first = self.main_blocks.entry(main.height).or_insert(main);
        require!(*first == main, "P3", "there are two main blocks {}", main.height);
        if let Some((first, _)) = self.headers.get(&(shard, height)) {
            require!(*first == header, "P3", "shard {shard} has two anchored blocks {height}");
            return Ok(());
        }
        self.headers.insert((shard, height), (header, main.height));

        let (block, hash) = (format!("block {height} of shard {shard} is anchored"), header.hash());
        let endorsers = self.endorsers.get(&hash).map_or(0, BTreeSet::len);
        let acceptors = self.acceptors.get(&hash).map_or(0, BTreeSet::len);
        require!(endorsers >= MAJORITY, "P9", "{block}, and {endorsers} members computed it");
        require!(acceptors >= ACCEPTANCES, "P9", "{block}, and {acceptors} verifiers accepted it");
        require!(self.verified.contains(&hash), "P9", "{block}, and no proof of it verified");
        require!(logs.is_in_main_log(hash), "P2", "{block}, and is not on three main disks");
        Ok(())
    }
}
