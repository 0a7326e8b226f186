//! A shard that keeps its books and its channels, and has no accounts, log or proofs.
//!
//! Its headers go through the real main shard, so the evidence that it gives a real shard is as long
//! as a real one's, and is checked in full. It settles with a real shard whenever that settles with it.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use kedge_ledger::{
    ACCEPTANCES, Amount, Anchor, Books, Bundle, Candidate, Channel, Evidence, Format, Hash, Header,
    Inclusion, NodeId, Receipt, Seat, Sequence, ShardId, Shipment, Tally, Transfer, VerifierId,
    testing::Fixture,
};
use kedge_merkle::Tree;
use kedge_wire::{Message, NewestAnchor, Office, Pull, Reach, Receipts, ToMain, ToShard};

use crate::agenda::{Time, millis};

const LEADER: Seat = Seat::ALL[0];
/// As a real leader does, it gives an empty answer after the first, and ends a pull after the second.
const HOLD: Duration = millis(600);
const LEASE: Duration = millis(2000);

pub(super) struct StandIn {
    books: Books,
    tip: Header,
    /// The destinations of the open block, with the receipts for those that are real.
    open: BTreeMap<ShardId, Vec<Receipt>>,
    /// For each unanchored block, what it shows to each real shard.
    unanchored: VecDeque<Vec<Shown>>,
    peers: Vec<Peer>,
    next_seal: Time,
    interval: Duration,
    /// Each from one of its seats.
    messages: Vec<(Seat, NodeId, Message)>,
}

/// A block's bundle for one real shard, if it has one, and their channel after that block.
type Shown = (Option<Inclusion<Bundle>>, Inclusion<Channel>);

/// A real shard.
#[derive(Default)]
struct Peer {
    /// The member that pulls, the seat that it pulls from, and when that last answered.
    puller: Option<(NodeId, Seat, Time)>,
    pulled_at: Time,
    unsent: Vec<Arc<Shipment>>,
    sent: Sequence,
    settled: Sequence,
    anchored_channel: Option<Evidence<Channel>>,
    owes_settlement: bool,
}

impl StandIn {
    /// It seals its first block at `next_seal`, and then one in every `interval`.
    pub(super) fn new(
        ledger: &Fixture,
        shard: ShardId,
        real: usize,
        (next_seal, interval): (Time, Duration),
    ) -> Self {
        let (genesis, unused) = (&ledger.genesis, Tally::default());
        let tip = genesis.header(shard);
        let others = genesis.registry.shards().filter(|&peer| peer != shard);
        let channels =
            others.map(|peer| Channel { peer, sent: unused, received: unused }).collect();
        let (height, balances) = (tip.height(), tip.state.balances);
        let books = Books { height, channels, balances, ..Books::origin(shard, genesis.map()) };
        let peers = (0..real).map(|_| Peer::default()).collect();
        let (open, unanchored, messages) = Default::default();
        Self { books, tip, open, unanchored, peers, next_seal, interval, messages }
    }

    pub(super) fn pay(&mut self, transfer: Transfer) {
        let destination = self.books.map.shard_of(transfer.payee);
        if destination != self.books.shard {
            let receipts = self.open.entry(destination).or_default();
            receipts.extend(
                (destination.index() < self.peers.len()).then_some(Receipt::Credit(transfer)),
            );
        }
    }

    pub(super) fn handle(&mut self, now: Time, from: NodeId, seat: Seat, message: Message) {
        match (from, message) {
            (_, Message::Reach(Reach::Ping { sent_at_us })) => {
                let office = if seat == LEADER { Office::Leader } else { Office::Follower };
                self.messages.push((
                    seat,
                    from,
                    Reach::Pong { sent_at_us, office, is_spared: false }.into(),
                ))
            }
            (_, Message::NewestAnchor(NewestAnchor::Request(it, _))) => {
                self.messages.push((seat, from, NewestAnchor::Response(it, None).into()))
            }
            (_, Message::Shard(ToShard::Anchors(anchors))) if seat == LEADER => {
                anchors.iter().for_each(|anchor| self.handle_anchor(anchor));
            }
            (NodeId::Shard(shard, _), Message::Shard(ToShard::Pull(pull))) => {
                let peer = &mut self.peers[shard.index()];
                let is_first = peer.puller.is_none();
                let answered_at = peer.puller.map_or(now, |it| it.2);
                (peer.puller, peer.pulled_at) = (Some((from, seat, answered_at)), now);
                if let Some(evidence) = pull.settled {
                    (peer.settled, peer.owes_settlement) = (evidence.claim.received.count, true);
                }
                if is_first {
                    self.pull(from, shard);
                }
            }
            (NodeId::Shard(shard, _), Message::Shard(ToShard::Receipts(receipts))) => {
                for bundle in receipts.bundles {
                    let total =
                        count(&mut self.books.channels[shard.index()].received, &bundle.claim);
                    self.books.balances = Amount(self.books.balances.0 + total);
                }
                if receipts.next.is_none() {
                    self.pull(from, shard);
                }
            }
            _ => {}
        }
    }

    /// Gives the messages that are due, each with the seat that sends it.
    pub(super) fn advance(&mut self, now: Time, ledger: &Fixture) -> Vec<(Seat, NodeId, Message)> {
        if now >= self.next_seal {
            self.next_seal += self.interval;
            self.seal(ledger);
        }
        for peer in &mut self.peers {
            if let Some((puller, seat, answered_at)) = &mut peer.puller
                && (!peer.unsent.is_empty() || now >= *answered_at + HOLD)
            {
                *answered_at = now;
                let (bundles, settled) = (std::mem::take(&mut peer.unsent), peer.settled);
                peer.sent = bundles.last().map_or(peer.sent, |it| it.claim.end());
                let next = (now < peer.pulled_at + LEASE).then_some(peer.sent);
                let receipts = Receipts { bundles, next, settled, leader: Some(*seat) };
                self.messages.push((*seat, *puller, ToShard::Receipts(receipts).into()));
            }
        }
        std::mem::take(&mut self.messages)
    }

    fn pull(&mut self, to: NodeId, shard: ShardId) {
        let (peer, from) =
            (&mut self.peers[shard.index()], self.books.channel(shard).received.count);
        let owes_settlement = std::mem::take(&mut peer.owes_settlement);
        let settled = peer.anchored_channel.clone().filter(|_| owes_settlement).map(Box::new);
        let pull = Pull {
            from,
            window: u32::MAX,
            is_quiet: false,
            lacks_disk: false,
            credited: from,
            settled,
        };
        self.messages.push((LEADER, to, ToShard::Pull(pull).into()));
    }

    /// The real shards come first, so each one's channel is at its own index.
    fn seal(&mut self, ledger: &Fixture) {
        let mut bundles = Vec::new();
        for (destination, receipts) in std::mem::take(&mut self.open) {
            let bundle =
                Bundle::new(destination, self.books.channel(destination).sent.count, receipts);
            if destination.index() < self.peers.len() {
                let total = count(&mut self.books.channels[destination.index()].sent, &bundle);
                self.books.balances = Amount(self.books.balances.0 - total);
            }
            bundles.push(bundle);
        }
        self.books.height = self.books.height.next();
        let outbox: Tree = bundles.iter().map(Bundle::leaf).collect();
        let channels = self.books.channel_tree();
        let shown = |peer: usize| {
            let at = bundles.iter().position(|bundle| bundle.destination.index() == peer);
            let bundle =
                at.map(|at| Inclusion { claim: bundles[at].clone(), path: outbox.path(at as u32) });
            (
                bundle,
                Inclusion { claim: self.books.channels[peer], path: channels.path(peer as u32) },
            )
        };
        self.unanchored.push_back((0..self.peers.len()).map(shown).collect());

        let (prior_root, state) = (self.tip.state.root(), self.books.summary(Hash::EMPTY));
        let header = Header { prior_root, state, outbox: outbox.root(), ..self.tip };
        self.tip = header;
        let verdicts = VerifierId::first(ACCEPTANCES).map(|it| ledger.verdict(&header, it, true));
        let candidate = Candidate {
            header,
            endorsements: ledger.endorse(&header),
            verdicts: verdicts.collect(),
        };
        for seat in Seat::ALL {
            let message = ToMain::Candidate(Box::new(candidate.clone()));
            self.messages.push((LEADER, NodeId::Main(seat), message.into()));
        }
    }

    fn handle_anchor(&mut self, anchor: &Anchor) {
        if anchor.header.height().plus(self.unanchored.len() as u64) != self.tip.height().next() {
            return;
        }
        let shown = self.unanchored.pop_front().into_iter().flatten();
        for (peer, (bundle, channel)) in self.peers.iter_mut().zip(shown) {
            peer.unsent.extend(bundle.map(|it| Arc::new(it.anchored(anchor.clone()).into())));
            peer.anchored_channel = Some(channel.anchored(anchor.clone()));
        }
    }
}

/// Adds `bundle` to `tally`, and tells how much money it has.
fn count(tally: &mut Tally, bundle: &Bundle) -> u64 {
    assert_eq!(bundle.first, tally.count, "no message is lost or repeated here");
    (tally.count, tally.amount) = (bundle.end(), tally.amount + bundle.total());
    bundle.total() as u64
}
