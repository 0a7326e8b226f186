//! The roster has one history, made of nothing but what the operator signed, each in its place.

use std::{collections::BTreeMap, sync::Arc};

use kedge_ledger::{
    Amendment, AmendmentError, Anchor, Clause, Edition, Format, Genesis, Hash, Level, NodeId,
    Roster, ShardId,
};
use kedge_merkle::Tree;
use kedge_service::{Failure, Refusal, Reply, Request};
use kedge_wire::Message;

use super::{Check, Question, broken, require};

#[derive(Default)]
pub(super) struct Rosters {
    signed: Vec<Amendment>,
    /// The longest history that any node has shown.
    made: Vec<Amendment>,
    /// The newest edition that a main member has given a client.
    pub(super) reported: Edition,
    /// The amendments that were refused because their edition was taken.
    overtaken: Vec<Amendment>,
    /// The shards of each cut, by the root of its main block's roster.
    cuts: BTreeMap<Hash, Vec<ShardId>>,
}

impl Rosters {
    pub(super) fn new(genesis: &Genesis) -> Self {
        let founding = Roster::origin(genesis).since(Edition(0)).to_vec();
        Self { signed: founding.clone(), made: founding, ..Self::default() }
    }

    /// Until the operator signs a higher level, a node of the build before must be able to read all that is sent.
    pub(super) fn check_level(&self, from: NodeId, message: &Message) -> Check {
        let level = message.level();
        let is_signed = |it: &Amendment| matches!(it.clause, Clause::Level(to) if to >= level);
        let is_due = level <= Level::STRICT || self.signed.iter().any(is_signed);
        require!(is_due, "contract", "{from} sends {message:?} before level {level}");
        Ok(())
    }

    pub(super) fn signed(&mut self, amendment: Amendment) {
        self.signed.push(amendment);
    }

    /// The last edition that any node has shown to bring `node` a key.
    #[cfg(test)]
    pub(super) fn key_edition(&self, node: NodeId) -> Edition {
        let is_its = |it: &&Amendment| it.clause.new_key().is_some_and(|(of, _)| of == node);
        self.made.iter().rfind(is_its).map(|it| it.edition).unwrap_or_default()
    }

    /// Takes a roster that some node goes by.
    pub(super) fn shown(&mut self, node: NodeId, roster: &Arc<Roster>) -> Check {
        for (index, amendment) in roster.since(Edition(0)).iter().enumerate() {
            let is_due = self.signed.contains(amendment) && amendment.edition.0 == index as u64 + 1;
            require!(is_due, "roster", "{node} goes by {amendment:?} at place {index}");
            if index == self.made.len() {
                self.made.push(amendment.clone());
            }
            require!(self.made[index] == *amendment, "P3", "there are two editions {}", index + 1);
        }
        Ok(())
    }

    pub(super) fn answered(
        &mut self,
        genesis: &Genesis,
        question: &Question,
        answer: &Result<Reply, Failure>,
    ) -> Check {
        let node = question.node;
        match (&question.request, answer) {
            (request, Ok(Reply::Roster(evidence))) => {
                require!(evidence.check(genesis).is_ok(), "P9", "{node} shows a false roster");
                let (roster, is_main) = (&evidence.roster, matches!(node, NodeId::Main(_)));
                let is_right = match request {
                    Request::Amend(signed) => roster.includes(&signed.body),
                    _ => !is_main || roster.edition() >= question.edition,
                };
                require!(is_right, "P7", "{question:?} gets edition {}", roster.edition());
                if is_main {
                    self.reported = self.reported.max(roster.edition());
                }
                self.shown(node, roster)?;
            }
            (
                Request::Amend(signed),
                Err(Failure::Refused(Refusal::Amendment(AmendmentError::Taken))),
            ) => {
                self.overtaken.push(signed.body.clone());
            }
            (Request::Anchors(_), _) => {}
            (_, Ok(Reply::Cut(cut))) => self.shown_cut(cut)?,
            _ => {}
        }
        Ok(())
    }

    /// Each cut has exactly the shards that its main block's roster has.
    pub(super) fn judge(&self, genesis: &Genesis) -> Check {
        if let Some(made) = self.overtaken.iter().find(|it| self.made.contains(it)) {
            broken!("P3", "{made:?} was refused as taken, and is made");
        }
        let (mut registry, mut shards_by_root) = (genesis.registry.clone(), BTreeMap::new());
        for edition in 0..=self.made.len() {
            let keys = registry.committees.iter().map(Format::leaf);
            let keys = keys.chain(registry.verifiers.iter().map(Format::leaf));
            let tree: Tree = keys.chain(self.made[..edition].iter().map(Format::leaf)).collect();
            shards_by_root.insert(tree.root(), Vec::from_iter(registry.shards()));
            match self.made.get(edition).map(|it| &it.clause) {
                Some(Clause::Committee(_, members)) => registry.committees.push(members.0),
                Some(Clause::Verifier(_, key, _)) => registry.verifiers.push(*key),
                Some(
                    Clause::Key(NodeId::Shard(shard, seat), mandate)
                    | Clause::Replacement(NodeId::Shard(shard, seat), mandate, _),
                ) => {
                    registry.committees[shard.index()].0[seat.index()] = mandate.key;
                }
                Some(Clause::Key(node, mandate) | Clause::Replacement(node, mandate, _)) => {
                    registry.verifiers[node.verifier().expect("it is no member").index()] =
                        mandate.key;
                }
                Some(Clause::Refill(refill)) => {
                    let NodeId::Shard(shard, seat) = refill.node else {
                        broken!("roster", "a spare has taken the seat of {}", refill.node)
                    };
                    registry.committees[shard.index()].0[seat.index()] = refill.spare.key;
                }
                Some(
                    Clause::Relocation(..)
                    | Clause::Spare(_)
                    | Clause::Withdrawal(_)
                    | Clause::Strike(_)
                    | Clause::Revocation(_)
                    | Clause::Retirement(..)
                    | Clause::Retention(_)
                    | Clause::Debts
                    | Clause::Loss(_)
                    | Clause::LostKeys(_)
                    | Clause::Policy(_)
                    | Clause::Truncation(_)
                    | Clause::Currency(_)
                    | Clause::Level(_),
                )
                | None => {}
            }
        }
        for (root, shards) in &self.cuts {
            require!(shards_by_root.get(root) == Some(shards), "P8", "a cut has only {shards:?}");
        }
        Ok(())
    }

    fn shown_cut(&mut self, cut: &[Anchor]) -> Check {
        let Some(first) = cut.first() else { broken!("P8", "a cut has no shard") };
        let shards: Vec<_> = cut.iter().map(|anchor| anchor.header.shard()).collect();
        let earlier = self.cuts.entry(first.main.block.registry).or_insert(shards.clone());
        require!(*earlier == shards, "P8", "a cut leaves out a shard");
        Ok(())
    }
}
