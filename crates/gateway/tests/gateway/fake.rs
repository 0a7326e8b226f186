//! A ledger in memory, with the real rules and no consensus. Every submission is a block of its
//! own, and nothing is anchored or delivered until the test says so.

use std::{collections::BTreeMap, mem, sync::Arc};

use kedge_gateway::{Backend, Call};
use kedge_ledger::{testing::*, *};
use kedge_service::*;
use parking_lot::Mutex;
use tokio::sync::watch;

/// How a node treats everything but questions about its status.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Mood {
    #[default]
    Helpful,
    Fails(Failure),
    /// It keeps calls, unexecuted and unanswered.
    Hoards,
    /// It does that only to the calls of tokens that can only read.
    IgnoresReaders,
    /// It executes submissions, and never answers them.
    Mute,
    /// It has no archive.
    Forgetful,
    /// It answers about the past as of genesis.
    Stale,
    /// It does not lead, even if it has been elected.
    Unready,
}

pub(crate) struct World {
    pub(crate) ledger: Fixture,
    pub(crate) shards: Vec<Shard>,
    pub(crate) moods: BTreeMap<NodeId, Mood>,
    /// Every submission that has reached any backend, by its first order.
    pub(crate) attempts: Vec<OrderId>,
    pub(crate) hoard: Vec<(NodeId, Call)>,
    pub(crate) ready: watch::Sender<bool>,
    cuts: Vec<Vec<Anchor>>,
}

pub(crate) struct Shard {
    pub(crate) leader: Option<Seat>,
    pub(crate) term: u64,
    pub(crate) finality: watch::Sender<Finality>,
    pub(crate) state: State,
    blocks: Vec<Block>,
    anchors: Vec<Anchor>,
    /// Waits for receipts that have not arrived.
    pub(crate) waits: Vec<(NodeId, Call)>,
}

pub(crate) struct Fake(pub(crate) NodeId, pub(crate) Arc<Mutex<World>>);

impl Backend for Fake {
    fn ask(&self, calls: Vec<Call>) {
        let mut world = self.1.lock();
        calls.into_iter().for_each(|call| world.take(self.0, call));
    }

    fn round_at(&self) -> Option<std::time::Instant> {
        Some(std::time::Instant::now() + std::time::Duration::from_secs(60))
    }

    fn finality(&self) -> watch::Receiver<Finality> {
        self.1.lock().shards[home(self.0)].finality.subscribe()
    }

    fn ready(&self) -> watch::Receiver<bool> {
        self.1.lock().ready.subscribe()
    }
}

fn home(node: NodeId) -> usize {
    if let NodeId::Shard(shard, _) = node { shard.index() } else { 0 }
}

impl World {
    pub(crate) fn new(ledger: Fixture) -> Self {
        let shard = |id| Shard {
            leader: Some(Seat::ALL[0]),
            term: 1,
            finality: watch::Sender::default(),
            state: ledger.origin(id),
            blocks: Vec::new(),
            anchors: Vec::new(),
            waits: Vec::new(),
        };
        let shards = ledger.genesis.registry.shards().map(shard).collect();
        let (moods, attempts, hoard, ready, cuts) = Default::default();
        Self { ledger, shards, moods, attempts, hoard, ready, cuts }
    }

    pub(crate) fn elect(&mut self, shard: usize, seat: usize) {
        self.shards[shard].leader = Some(Seat::ALL[seat]);
        self.shards[shard].term += 1;
    }

    /// Makes every node helpful, and has each see to what it kept.
    pub(crate) fn relent(&mut self) {
        self.moods.clear();
        mem::take(&mut self.hoard).into_iter().for_each(|(node, call)| self.take(node, call));
    }

    /// Anchors every block in one main block, and tells no shard.
    pub(crate) fn anchor_quietly(&mut self) {
        let unanchored = self.shards.iter().flat_map(|it| &it.blocks[it.anchors.len()..]);
        let headers = Vec::from_iter(unanchored.map(|block| block.header));
        for anchor in self.ledger.anchor(&headers) {
            self.shards[anchor.header.shard().index()].anchors.push(anchor);
        }
        self.cuts.push(self.ledger.cut());
    }

    pub(crate) fn anchor(&mut self) {
        self.anchor_quietly();
        for (shard, anchor) in self.shards.iter().zip(self.cuts.last().unwrap()) {
            let (height, main_height) = (anchor.header.height(), anchor.main_height());
            shard.finality.send_replace(Finality { height, main_height, rebuilds: 0 });
        }
    }

    /// Credits every anchored receipt that is in flight.
    pub(crate) fn deliver(&mut self) {
        for source in self.ledger.genesis.registry.shards() {
            for bundle in self.bundles(source.index()) {
                let destination = &mut self.shards[bundle.claim.destination.index()];
                let received = destination.state.sealed().books().channel(source).received;
                if received.count == bundle.claim.first {
                    let block = self.ledger.block(&mut destination.state, [bundle.into()]).block;
                    destination.blocks.push(block);
                }
            }
        }
        let waits: Vec<_> =
            self.shards.iter_mut().flat_map(|it| mem::take(&mut it.waits)).collect();
        waits.into_iter().for_each(|(node, call)| self.take(node, call));
    }

    fn bundles(&self, shard: usize) -> Vec<Evidence<Bundle>> {
        let Shard { blocks, anchors, .. } = &self.shards[shard];
        blocks
            .iter()
            .zip(anchors)
            .flat_map(|(it, anchor)| self.ledger.bundles(it, anchor))
            .collect()
    }

    fn take(&mut self, node: NodeId, call: Call) {
        if let Request::Submit(checked) = &call.request
            && let Input::Orders(signed) = checked.sound().expect("the gateway checks signatures")
        {
            self.attempts.push(signed.body.0[0].id());
        }
        let mood = self.moods.get(&node).copied().unwrap_or_default();
        let answer = match (&call.request, mood) {
            (Request::Status, _) => Ok(Reply::Status(self.status(node).into())),
            (_, Mood::Fails(failure)) => Err(failure),
            (_, Mood::Hoards) => return self.hoard.push((node, call)),
            (_, Mood::IgnoresReaders) if call.responder.is_of_reader() => {
                return self.hoard.push((node, call));
            }
            (Request::Order(_), Mood::Forgetful) => Err(Refusal::HistoryIncomplete.into()),
            (request, _) => self.reply(node, request, mood).map_err(Failure::from),
        };
        match (&call.request, &answer, mood) {
            (Request::Submit(_), _, Mood::Mute) => self.hoard.push((node, call)),
            (Request::AwaitDelivery(_), Ok(Reply::Record(None)), _) => {
                self.shards[home(node)].waits.push((node, call));
            }
            _ => call.responder.answer(answer),
        }
    }

    fn status(&self, node: NodeId) -> Status {
        let shard = &self.shards[home(node)];
        let finality = *shard.finality.borrow();
        Status {
            node,
            readiness: Readiness::Healthy,
            waiting_for: None,
            alarms: Vec::new(),
            leader: shard.leader,
            leading: shard.leader == node.seat()
                && !matches!(self.moods.get(&node), Some(Mood::Unready)),
            term: shard.term,
            sealed: shard.state.summary().height,
            anchored: finality.height,
            main_height: finality.main_height,
            edition: Default::default(),
            counters: Counters::default(),
            gauges: Default::default(),
            waits: Default::default(),
            build: None,
            time: None,
            certificate_expiry: None,
            refusing: None,
            linked: Vec::new(),
            zone: None,
            drained: false,
            generation: Default::default(),
            seated_generations: Vec::new(),
            vacancies: Vec::new(),
            overdue: Vec::new(),
            unheard_shards: Vec::new(),
            excused: Vec::new(),
            called: Vec::new(),
            awaited: Vec::new(),
            damaged: false,
            has_run_before: None,
            needs_operator: false,
            awaited_committees: Vec::new(),
            last_entry: (0, 0),
            safe_to_stop: false,
        }
    }

    fn reply(&mut self, node: NodeId, request: &Request, mood: Mood) -> Result<Reply, Refusal> {
        let shard = &self.shards[home(node)];
        if matches!(request, Request::Submit(_) | Request::AwaitDelivery(_))
            && shard.leader != node.seat()
        {
            return Err(shard.leader.map_or(Refusal::NoMajority, Refusal::NotLeader));
        }
        Ok(match *request {
            Request::Submit(ref checked) => self.execute(home(node), checked.as_ref(), mood)?,
            Request::Account(id) => Reply::Account(shard.state.account(id)),
            Request::Catalog(Catalog::Accounts(ref namings)) => {
                let holder = |naming: &Naming| {
                    let Naming::Number(id) = *naming else { return None };
                    Some(Holder { id, account: shard.state.account(id)?, held: Default::default() })
                };
                Reply::Catalog(CatalogReply::Accounts(namings.iter().map(holder).map(Ok).collect()))
            }
            Request::Order(id) => Reply::Record(shard.order(id)),
            Request::AwaitDelivery(ticket) | Request::Delivery(ticket) => {
                Reply::Record(shard.records().find(|it| it.record.arrival() == Some(ticket)))
            }
            Request::Query(ref query) => self.query(home(node), query, mood)?,
            Request::Cut(at) => {
                let index = at.map_or(self.cuts.len(), |at| at.0 as usize).wrapping_sub(1);
                Reply::Cut(self.cuts.get(index).ok_or(Refusal::NotYet)?.clone())
            }
            _ => Reply::Done,
        })
    }

    pub(crate) fn execute(
        &mut self,
        shard: usize,
        input: &Input,
        mood: Mood,
    ) -> Result<Reply, Refusal> {
        let shard = &mut self.shards[shard];
        if let Input::Orders(signed) = input {
            let id = signed.body.0[0].id();
            let payer = shard.state.account(id.payer).ok_or(Refusal::NoSuchAccount(id.payer))?;
            if payer.nonce < id.nonce {
                return Err(Refusal::NonceGap(OrderId { nonce: payer.nonce, ..id }));
            }
        }
        shard.blocks.push(self.ledger.block(&mut shard.state, [input.clone()]).block);
        let height = shard.state.summary().height;
        let answer = |order: &Order| match (mood, shard.order(order.id()).unwrap()) {
            (Mood::Forgetful, _) => Answer::Used,
            (_, recorded) if recorded.place.height < height => Answer::to_repeat(order, recorded),
            (_, recorded) => Answer::to(order, recorded),
        };
        let opened = |it: &Opening| match shard.state.account(it.account) {
            Some(account) if account.owner == it.owner => Opened::Open,
            _ => Opened::Taken,
        };
        Ok(match input {
            Input::Orders(signed) => Reply::Orders(signed.body.0.iter().map(answer).collect()),
            Input::Openings(signed) => Reply::Openings {
                results: signed.body.0.iter().map(opened).collect(),
                height: shard.state.summary().height,
            },
            Input::Move(_) => Reply::Done,
            _ => unreachable!("these tests submit nothing else"),
        })
    }

    fn query(&self, index: usize, query: &Query, mood: Mood) -> Result<Reply, Refusal> {
        let shard = &self.shards[index];
        let at = |height: Height| {
            let kept = if matches!(mood, Mood::Stale) { 0 } else { height.0 as usize };
            let mut snapshot = shard.state.sealed().clone();
            shard.blocks[kept..].iter().rev().for_each(|block| snapshot.undo(block).unwrap());
            snapshot
        };
        Ok(match *query {
            Query::AccountsAt { height, ref accounts } => {
                let snapshot = at(height);
                let standing = |&id| snapshot.account(id).map(|it| it.standing());
                Reply::Standings(accounts.iter().map(standing).collect())
            }
            Query::SnapshotAt(height) => Reply::Snapshot(at(height)),
            // Each reply has one block's bundles, so that a download needs several.
            Query::InFlightAt { height, .. } => {
                let mut bundles = self.bundles(index);
                bundles.retain(|it| it.anchor.header.height() == height);
                match height.0 {
                    0 | 1 => Reply::Bundles(bundles),
                    _ => Reply::LaterBundles { bundles, after: Height(height.0 - 1) },
                }
            }
            Query::Statement { from, .. } => {
                Reply::Statement(Page { items: Vec::new(), next: from, more: false })
            }
            Query::Feed { from, .. } => {
                Reply::Feed(Page { items: Vec::new(), next: from, more: false })
            }
            Query::RecordEvidence(Place { height, index }) => {
                let block = height.0 as usize - 1;
                let anchor = shard.anchors.get(block).ok_or(Refusal::NotYet)?.clone();
                let inclusion = shard.blocks[block].prove_record(index).unwrap();
                Reply::RecordEvidence(inclusion.anchored(anchor).into())
            }
            Query::Included { height, signature } => {
                let pieces = shard.blocks[height.0 as usize - 1].pieces.iter();
                Reply::Included(
                    pieces.flat_map(Piece::salted_batches).any(|it| it.signature == signature),
                )
            }
            // This ledger runs no keyed requests.
            Query::Requests { ref indexes, .. } => Reply::Requests(vec![None; indexes.len()]),
            Query::Salted { height, order, salt } => {
                let pieces = shard.blocks[height.0 as usize - 1].pieces.iter();
                let mut batches = pieces.flat_map(Piece::salted_batches);
                Reply::Included(
                    batches.any(|it| it.order == order && salt.is_none_or(|salt| salt == it.salt)),
                )
            }
            Query::BalanceInclusion { height, account } => {
                Reply::BalanceInclusion(at(height).prove_balance(account).map(Box::new))
            }
            _ => return Err(Refusal::WrongRole),
        })
    }
}

impl Shard {
    fn records(&self) -> impl Iterator<Item = Recorded> {
        self.blocks.iter().flat_map(|block| {
            (0..).zip(&block.records).map(|(index, &record)| {
                let place = Place { height: block.header.height(), index };
                Recorded {
                    record,
                    shard: block.header.shard(),
                    place,
                    time: Timestamp(0),
                    anchored: None,
                }
            })
        })
    }

    fn order(&self, id: OrderId) -> Option<Recorded> {
        self.records().find(|it| it.record.order().is_some_and(|order| order.id() == id))
    }
}
