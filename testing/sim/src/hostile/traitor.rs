//! What one stolen node sends: every kind of message, to anybody, with each field near the truth or at
//! an edge. What it cannot sign, it takes from the messages that it has overheard.
//!
//! It tells its colleagues no lies about replication, which Raft has to trust.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use kedge_committee::Headroom;
use kedge_committee::{BootId, LogIndex, Position, Term};
use kedge_ledger::{
    Account, Amount, Anchor, BUCKETS, BucketId, BucketMap, BucketSize, BucketSummary, Edition,
    Epoch, Finding, Format, HandOver, Hash, Height, Home, MAX_SHARDS, MainHeight, Move, MoveOrder,
    NodeId, Parcel, PublicKey, Quorum, Seat, Sequence, Signature, Timestamp, Verdict, Wanted,
    testing::{account, shard},
};
use kedge_proof::{Share, Span};
use kedge_wire::{
    Capacity, CatchUp, CommitteeId, Condition, Deposit, Detour, Digest, Errand, Forecast,
    FullPulse, Gossip, Inquiry, MAX_ITEMS, Message, Moving, NewestAnchor, News, Office, Pace,
    Preload, Preloading, Probe, ProofTask, Pull, Pulse, Reach, Readings, Receipts, Relayed, Report,
    ToMain, ToShard, ToVerifier, Unheard, Wish,
};
use strum::VariantArray;

use super::{choices::Choices, kinds::Kind};
use crate::world::World;

/// The last message of each kind that any node has sent.
pub(crate) type Overheard = BTreeMap<Kind, Message>;

pub(super) struct Traitor<'a> {
    pub(super) choices: Choices<'a>,
    pub(super) node: NodeId,
    /// The height that the victim of the next message has sealed.
    sealed: u64,
}

impl<'a> Traitor<'a> {
    pub(super) fn new(world: &World, mut choices: Choices<'a>) -> Self {
        Self { node: choices.pick(&world.nodes()), choices, sealed: 0 }
    }

    /// The next message and its victim, unless it has overheard too little to make the one that it drew.
    pub(super) fn speak(&mut self, world: &World) -> Option<(NodeId, Message)> {
        let kind = self.choices.pick(Kind::VARIANTS);
        let mut victims = world.nodes();
        victims.retain(|&it| it != self.node);
        let is_colleague = |it: &NodeId| self.node.seat_of(*it).is_some();
        match self.choices.below(2) {
            _ if matches!(kind, Kind::Committee | Kind::RelayedAppend) => {
                victims.retain(|it| !is_colleague(it))
            }
            0 if self.node.seat().is_some() => victims.retain(is_colleague),
            _ => {}
        }
        // Leaders hear the most.
        if self.choices.one_in(2) {
            let leads = |it: &NodeId| world.status(*it).is_some_and(|it| it.leading);
            victims = Some(Vec::from_iter(victims.iter().copied().filter(leads)))
                .filter(|leaders| !leaders.is_empty())
                .unwrap_or(victims);
        }
        let victim = self.choices.pick(&victims);
        let status = world.status(victim)?;
        self.sealed =
            if let NodeId::Shard(..) = victim { status.sealed.0 } else { status.main_height.0 };

        let overheard = world.overheard.get(&kind);
        let message = match overheard.filter(|_| self.choices.one_in(3)) {
            Some(message) => self.tamper(message),
            None => self.make(world, kind).or_else(|| Some(self.tamper(overheard?)))?,
        };
        // What does not decode costs only its connection.
        let message = Message::decode(&message.encode()).ok()?;
        (Kind::of(&message) == kind).then_some((victim, message))
    }

    /// The message as it was, or with one number in it changed.
    fn tamper(&mut self, message: &Message) -> Message {
        let mut bytes = message.encode();
        let at = usize::from(u16::from_le_bytes([self.choices.byte(), self.choices.byte()]));
        let at = at % self.choices.pick(&[40, 200, bytes.len()]).min(bytes.len());
        if let Some(field) = bytes[at..].first_chunk_mut().filter(|_| !self.choices.one_in(3)) {
            *field = self.choices.around(u64::from_le_bytes(*field)).to_le_bytes();
        }
        let mut message = Message::decode(&bytes).unwrap_or_else(|_| message.clone());
        if let Message::Committee(it) = &mut message {
            it.forge_checksums();
        }
        message
    }

    /// Gives nothing for a kind that it can only [tamper](Self::tamper) with.
    #[expect(clippy::too_many_lines, reason = "it is one table, which must have every kind")]
    fn make(&mut self, world: &World, kind: Kind) -> Option<Message> {
        let (height, number) = (self.height(), self.height().0);
        let (seat, signature) = (self.choices.pick(&Seat::ALL), Signature([1; 64]));
        Some(match kind {
            Kind::Committee | Kind::Proved | Kind::Candidate | Kind::Anchors | Kind::Homes => {
                return None;
            }
            Kind::RelayedAppend => match self.tamper(world.overheard.get(&Kind::Committee)?) {
                Message::Committee(it) => Relayed::Append(it.without_payloads()).into(),
                _ => return None,
            },
            Kind::RelayedPayloads => Relayed::Payloads(self.list(MAX_ITEMS, Self::bytes)).into(),
            Kind::Proof => ToVerifier { height, proof: self.bytes().to_vec().into() }.into(),
            Kind::Endorsement => {
                ToShard::Endorsement { height, header: Hash::EMPTY, signature }.into()
            }
            Kind::WantEndorsement => ToShard::WantEndorsement(height).into(),
            Kind::Endorsed => {
                ToShard::Endorsed(height, Quorum::gather(&Seat::ALL.map(|_| Some(signature)))?)
                    .into()
            }
            Kind::Prove if self.flag() => ToShard::ProveStreamed(self.task(), self.share()).into(),
            Kind::Prove => ToShard::Prove(self.task()).into(),
            Kind::Pulse if self.flag() => ToShard::FullPulse(self.full_pulse()).into(),
            Kind::Pulse => ToShard::Pulse(self.pulse()).into(),
            Kind::Verdict => {
                ToShard::Verdict { height, prover: seat, verdict: self.verdict(world) }.into()
            }
            Kind::Pull => ToShard::Pull(self.pull()).into(),
            Kind::Receipts => ToShard::Receipts(self.receipts()).into(),
            Kind::Nudge => ToShard::Nudge.into(),
            Kind::Segment if self.flag() => {
                let (span, share, bytes) = (self.span(), self.share(), self.bytes());
                ToShard::StreamedSegment { height, span, share, bytes }.into()
            }
            Kind::Segment => {
                ToShard::Segment { height, span: self.span(), bytes: self.bytes() }.into()
            }
            Kind::SegmentBegun => {
                let (span, bytes) = (self.span(), self.bytes());
                ToShard::Preloading(Preloading::Begun { height, span, bytes }).into()
            }
            Kind::SegmentProved => {
                let (span, share) = (self.span(), self.flag().then(|| self.share()));
                ToShard::Preloading(Preloading::Proved(height, span, share)).into()
            }
            Kind::WantSegment => {
                ToShard::Preloading(Preloading::WantSegment(height, self.span())).into()
            }
            Kind::SegmentPreloaded => {
                Preload::Segment { height, digest: self.digest(), bytes: self.bytes() }.into()
            }
            Kind::SegmentHeld => {
                ToShard::Preloading(Preloading::Held(height, self.digest())).into()
            }
            Kind::ProofPreloaded => {
                let segments = self.list(kedge_proof::MAX_SEGMENTS, Self::digest);
                Preload::Proof { height, envelope: self.bytes(), segments }.into()
            }
            Kind::WantProof => ToShard::Preloading(Preloading::WantProof(height)).into(),
            Kind::Offer => moving(Moving::Offer(self.list(BUCKETS, Self::hand_over))),
            Kind::WantAccounts => moving(Moving::WantAccounts(self.list(MAX_ITEMS, Self::wanted))),
            Kind::Accounts => moving(Moving::Accounts(self.list(MAX_ITEMS, Self::parcel))),
            Kind::Epochs => moving(Moving::Epochs(self.choices.around(1))),
            Kind::WantHomes => moving(Moving::WantHomes(self.map())),
            Kind::Stranded => moving(Moving::Stranded(self.list(BUCKETS, Self::stay))),
            Kind::Staged => moving(Moving::Staged(self.list(BUCKETS, Self::hand_over))),
            Kind::Order => {
                let destination = self.choices.pick(&world.shards());
                let order = Move { destination, buckets: self.list(BUCKETS, Self::stay) };
                let signed =
                    world.fixture.sign(order, &world.fixture.keys.member(destination, seat));
                moving(Moving::Order(MoveOrder { signed, enrolment: None }.into()))
            }
            Kind::Detour => {
                let kind =
                    self.choices.pick(&[Kind::Pull, Kind::Offer, Kind::Accounts, Kind::Staged]);
                let errand = match self.make(world, kind)? {
                    Message::Shard(ToShard::Moving(message)) => Errand::Moving(message),
                    _ => Errand::Pull(self.pull()),
                };
                let from = (self.choices.pick(&world.shards()), self.choices.pick(&Seat::ALL));
                ToShard::Detour(Detour { from, to: seat, errand }).into()
            }
            Kind::WantAnchors => ToMain::WantAnchors(height).into(),
            Kind::MainSignature => ToMain::Signature(MainHeight(number), signature).into(),
            Kind::Edition => Gossip::Edition(Edition(self.choices.around(0))).into(),
            Kind::Roster => Gossip::Roster(world.roster_evidence.clone()?).into(),
            Kind::Greeting => Gossip::Greeting(Edition(self.choices.around(0))).into(),
            Kind::Doubts => Reach::Doubts(self.list(MAX_ITEMS, Self::committee)).into(),
            Kind::Ping => Reach::Ping { sent_at_us: self.choices.edge() }.into(),
            Kind::Pong => Message::Reach(Reach::Pong {
                sent_at_us: self.choices.edge(),
                office: self.choices.pick(&[Office::Stray, Office::Follower, Office::Leader]),
                is_spared: self.flag(),
            }),
            Kind::ProbeRequest => {
                Probe::Request { sent_at_us: self.choices.edge(), news: self.news() }.into()
            }
            Kind::ProbeReply => {
                Probe::Reply { sent_at_us: self.choices.around(world.now.as_micros() as u64) }
                    .into()
            }
            Kind::WantNewestAnchor => NewestAnchor::Request(inquiry(world), Edition(0)).into(),
            Kind::NewestAnchor => NewestAnchor::Response(inquiry(world), self.anchor(world)).into(),
            Kind::ProvisionalAnchor => NewestAnchor::Provisional(self.anchor(world)?).into(),
            Kind::AnchorFromNew => NewestAnchor::FromNew(inquiry(world), self.anchor(world)).into(),
            Kind::WantTestimony => NewestAnchor::WantTestimony(inquiry(world)).into(),
            Kind::Testimony => {
                let main = self.anchor(world).map(|it| it.main.into());
                NewestAnchor::Testimony(inquiry(world), main).into()
            }
            Kind::WantLogged => ToShard::WantLogged(Edition(self.choices.around(0))).into(),
            Kind::Logged => ToMain::Logged(Edition(self.choices.around(0))).into(),
            Kind::WantMainBlock => {
                let main = self.anchor(world).map(|it| it.main.into());
                ToShard::WantMainBlock(MainHeight(self.choices.around(0)), main).into()
            }
            Kind::HasMainBlock => ToMain::HasMainBlock(MainHeight(self.choices.around(0))).into(),
            Kind::AnchorAndMainBlock => {
                let main = self.anchor(world)?.main.into();
                NewestAnchor::Beyond(inquiry(world), self.anchor(world), main).into()
            }
            Kind::LaterEdition => {
                let mut evidence = world.roster_evidence.as_ref()?.of_edition()?;
                evidence.amendment.edition = Edition(self.choices.around(evidence.edition().0));
                NewestAnchor::Edition(evidence.into()).into()
            }
            Kind::Deposit | Kind::DepositAnswer | Kind::DepositRefused => {
                let height = Height(self.choices.around(0));
                let header = self.anchor(world).map_or(Hash::EMPTY, |it| it.header.hash());
                match kind {
                    Kind::Deposit => Deposit::Keep(height, header, vec![7; 100].into()).into(),
                    Kind::DepositRefused => Deposit::Refused(height, header).into(),
                    _ => Deposit::Kept(height, header).into(),
                }
            }
            Kind::DepositPart | Kind::PartKept | Kind::PartRefused => {
                let part = kedge_wire::BlockPart {
                    height: Height(self.choices.around(0)),
                    header: self.anchor(world).map_or(Hash::EMPTY, |it| it.header.hash()),
                    index: self.choices.around_u32(0),
                    count: self.choices.around_u32(2),
                };
                match kind {
                    Kind::DepositPart => Deposit::KeepPart(part, self.bytes()).into(),
                    Kind::PartKept => Deposit::KeptPart(part).into(),
                    _ => Deposit::RefusedPart(part).into(),
                }
            }
            Kind::Look | Kind::Seen | Kind::Unseen => {
                let header = self.anchor(world).map_or(Hash::EMPTY, |it| it.header.hash());
                let sought = match self.flag() {
                    true => kedge_wire::Sought::Block(Height(self.choices.around(0)), header),
                    false => kedge_wire::Sought::Probe(header),
                };
                match kind {
                    Kind::Look => Deposit::Look(sought).into(),
                    Kind::Seen => Deposit::Seen(sought).into(),
                    _ => Deposit::Unseen(sought).into(),
                }
            }
            Kind::Marked => Deposit::Marked(kedge_ledger::StoreId([7; 16])).into(),
            Kind::WantCopies => Deposit::WantCopies(self.spot()).into(),
            Kind::Copies => {
                let object = |it: &mut Self| {
                    (it.choices.pick(&["", "block", "../block"]).into(), it.bytes())
                };
                let objects = self.list(MAX_ITEMS, object);
                Deposit::Copies {
                    from: self.spot(),
                    next: self.flag().then(|| self.spot()),
                    objects,
                }
                .into()
            }
            Kind::WantCertificate => ToMain::WantCertificate(MainHeight(number)).into(),
            Kind::Certificate => ToShard::Certificate(self.anchor(world)?.main.into()).into(),
            Kind::ProofLength => Gossip::ProofLength(self.choices.around_u32(0)).into(),
            Kind::Readings => {
                let sent_at_us = self.choices.around(world.now.as_micros() as u64);
                Probe::Readings { sent_at_us, readings: self.readings(world) }.into()
            }
            Kind::WantTime => moving(Moving::WantTime(self.hand_over())),
            Kind::Time => moving(Moving::Time(self.hand_over(), Timestamp(number))),
            Kind::Short => moving(Moving::Short(self.committee()?)),
            Kind::WantFewAccounts => {
                let most = self.choices.around_u32(1);
                moving(Moving::WantFewAccounts(most, self.list(MAX_ITEMS, Self::wanted)))
            }
            Kind::WantSize => moving(Moving::WantSize(self.hand_over())),
            Kind::Size => {
                let NodeId::Shard(home, seat) = self.node else { return None };
                let ((bucket, epoch), capacity) = (self.stay(), self.choices.around(1));
                let key = world.fixture.keys.member(home, seat);
                moving(Moving::Size(
                    world.fixture.sign(BucketSize { bucket, epoch, capacity }, &key).into(),
                ))
            }
            Kind::WantWhole => CatchUp::WantWhole.into(),
            Kind::WantOrigin => CatchUp::WantOrigin(self.choices.around(0)).into(),
            Kind::Origin => {
                let (offset, bytes) = (self.choices.around(0), self.bytes());
                let size_bytes = self.choices.around(bytes.len() as u64);
                CatchUp::Origin { offset, size_bytes, bytes }.into()
            }
            Kind::WantKeys => CatchUp::WantKeys { first: number, last: height.0 }.into(),
            Kind::Keys => {
                CatchUp::Keys { first: number, blocks: self.list(MAX_ITEMS, Self::bytes) }.into()
            }
            Kind::Evicted => CatchUp::Evicted(number).into(),
            Kind::Expired => CatchUp::Expired(number).into(),
            Kind::Stored => {
                CatchUp::Stored { sealed: number, through: height.0, newest: self.height().0 }
                    .into()
            }
            Kind::WantCheckpoint => CatchUp::WantCheckpoint(self.position().index).into(),
            Kind::WantChunk => {
                CatchUp::WantChunk { position: self.position(), index: self.choices.around(0) }
                    .into()
            }
            Kind::Chunk => {
                let (position, index) = (self.position(), self.choices.around(0));
                CatchUp::Chunk {
                    position,
                    size_bytes: index,
                    index,
                    bytes: self.bytes(),
                    last: self.flag(),
                }
                .into()
            }
            Kind::WantArchive => {
                let skipped = self.choices.around_u32(0);
                CatchUp::WantArchive { first: number, skipped, last: height.0 }.into()
            }
            Kind::Archive => {
                let parts = self.list(MAX_ITEMS, |it| (it.bytes(), it.flag()));
                CatchUp::Archive { first: number, skipped: self.choices.around_u32(0), parts }
                    .into()
            }
            Kind::Pruned => CatchUp::Pruned(number).into(),
            Kind::WantSynced => CatchUp::WantSynced.into(),
            Kind::Synced => CatchUp::Synced(number).into(),
            Kind::Lacks => CatchUp::Lacks { first: number, last: height.0 }.into(),
            Kind::WantSecured => CatchUp::WantSecured.into(),
            Kind::Secured => CatchUp::Secured(number).into(),
            Kind::WantKept => {
                CatchUp::WantKept { asker: BootId(0), first: number, last: height.0 }.into()
            }
            Kind::Kept => {
                let kept = kedge_wire::Kept { expired: number, synced: height.0 };
                CatchUp::Kept(BootId(0), kept).into()
            }
        })
    }

    fn flag(&mut self) -> bool {
        self.choices.one_in(2)
    }

    fn height(&mut self) -> Height {
        Height(self.choices.around(self.sealed))
    }

    fn bytes(&mut self) -> Bytes {
        vec![self.choices.pick(&[0, 1, u8::MAX]); self.choices.pick(&[0, 1, 300])].into()
    }

    /// Only the first few items are drawn.
    fn list<T: Clone>(&mut self, limit: usize, draw: impl Fn(&mut Self) -> T) -> Vec<T> {
        let length = self.choices.length(limit).min(limit);
        let drawn = Vec::from_iter((0..length.min(3)).map(|_| draw(self)));
        drawn.into_iter().cycle().take(length).collect()
    }

    fn position(&mut self) -> Position {
        Position { term: Term(self.choices.around(1)), index: LogIndex(self.choices.around(200)) }
    }

    /// A file of a spool, and an offset in it.
    fn spot(&mut self) -> (u64, u64) {
        (self.choices.around(0), self.choices.around(0))
    }

    fn readings(&mut self, world: &World) -> Readings {
        let time = world.machines[&self.node].clock.read(world.now).wall;
        Readings {
            time: Timestamp(self.choices.around(time.0)),
            key_window_hours: self.choices.around_u32(0),
            retention_blocks: self.choices.around(1),
            lacks_history: self.flag(),
            has_store: world.store.is_some(),
        }
    }

    fn digest(&mut self) -> Digest {
        Digest(self.choices.byte().into())
    }

    fn span(&mut self) -> Span {
        Span { start: self.choices.around_u32(0), end: self.choices.around_u32(2) }
    }

    fn task(&mut self) -> ProofTask {
        let gatherer = self.choices.pick(&Seat::ALL);
        ProofTask { height: self.height(), span: self.span(), gatherer }
    }

    fn share(&mut self) -> Share {
        Share(self.choices.around_u32(Share::WHOLE.0))
    }

    fn full_pulse(&mut self) -> FullPulse {
        let stolen_percent = self.choices.around_u32(100) as u8;
        FullPulse {
            pulse: self.pulse(),
            capacity: Capacity { stolen_percent, has_spare_core: self.flag(), lags: self.flag() },
            shares: self.list(MAX_ITEMS, |it| (it.height(), it.span(), it.share())),
        }
    }

    fn pulse(&mut self) -> Pulse {
        Pulse {
            executed: self.height(),
            proving: self.list(MAX_ITEMS, Self::task),
            proved: self.list(MAX_ITEMS, Self::task),
            received: self.list(MAX_ITEMS, |it| (it.height(), it.span())),
            submitted: self.list(MAX_ITEMS, Self::height),
            declines_turns: self.flag(),
            forecast: self.flag().then(|| {
                let ProofTask { height, span, .. } = self.task();
                Forecast { height, span, takes_ms: self.choices.around_u32(1000) }
            }),
        }
    }

    /// It is genuine only if the traitor is a verifier.
    fn verdict(&mut self, world: &World) -> Verdict {
        let verifier = self.node.verifier().unwrap_or(world.liars.verifier);
        let ledger = &world.fixture;
        let key = ledger.keys.verifier(verifier);
        let finding = Finding { header: Hash::EMPTY, accepted: self.flag() };
        let verdict = Verdict::new(ledger.genesis.id(), finding, verifier, &key);
        let is_verifier = self.node.verifier().is_some();
        if is_verifier { verdict } else { Verdict { signature: Signature([1; 64]), ..verdict } }
    }

    fn sequence(&mut self) -> Sequence {
        Sequence(self.choices.around(10))
    }

    fn pull(&mut self) -> Pull {
        Pull {
            from: self.sequence(),
            window: self.choices.around_u32(10),
            is_quiet: self.flag(),
            lacks_disk: self.flag(),
            credited: self.sequence(),
            settled: None,
        }
    }

    fn receipts(&mut self) -> Receipts {
        Receipts {
            bundles: Vec::new(),
            next: Some(self.sequence()).filter(|_| self.flag()),
            settled: self.sequence(),
            leader: Some(self.choices.pick(&Seat::ALL)).filter(|_| self.flag()),
        }
    }

    fn stay(&mut self) -> (BucketId, Epoch) {
        (account(self.choices.below(8) as u64).bucket(), Epoch(self.choices.around(1)))
    }

    fn hand_over(&mut self) -> HandOver {
        let (bucket, epoch) = self.stay();
        let summary = BucketSummary { root: Hash::EMPTY, total: Amount(self.choices.around(0)) };
        HandOver { bucket, epoch, summary }
    }

    fn wanted(&mut self) -> Wanted {
        let base = self.flag().then_some(Hash::EMPTY);
        Wanted { hand_over: self.hand_over(), first: self.choices.around_u32(0), base }
    }

    fn parcel(&mut self) -> Parcel {
        let resident = |it: &mut Self| {
            let owner = PublicKey([1; 32]);
            let balance = Amount(it.choices.around(0));
            (it.choices.around_u32(0), Account::new(owner, balance))
        };
        Parcel {
            hand_over: self.hand_over(),
            first: self.choices.around_u32(0),
            accounts: self.list(16, resident),
            is_last: self.flag(),
        }
    }

    fn map(&mut self) -> BucketMap {
        let shard = shard(self.choices.pick(&[0, 1, MAX_SHARDS as u64 - 1]));
        BucketMap(Arc::new([Home { shard, epoch: Epoch(self.choices.around(0)) }; BUCKETS]))
    }

    fn committee(&mut self) -> CommitteeId {
        let shard = shard(self.choices.pick(&[0, 1, 2, MAX_SHARDS as u64 - 1]));
        Some(shard).filter(|_| !self.choices.one_in(4))
    }

    fn news(&mut self) -> Box<News> {
        Box::new(News {
            report: self.report(),
            relayed: self.list(Seat::ALL.len(), |it| (it.choices.pick(&Seat::ALL), it.report())),
            doubts: self.list(MAX_ITEMS, Self::committee),
            is_urgent: self.flag(),
        })
    }

    fn report(&mut self) -> Report {
        let wishes = [Wish::Resigning, Wish::Drained, Wish::Willing, Wish::Named, Wish::Claiming];
        let rooms = [Headroom::Ample, Headroom::Ample, Headroom::Short, Headroom::Critical];
        let counts = [0, 0, 1, u16::MAX];
        let condition = Condition {
            is_stopping: self.choices.one_in(4),
            is_halted: self.choices.one_in(4),
            stores_entries: !self.choices.one_in(4),
            lags: self.flag(),
            feeder: Some(self.choices.pick(&Seat::ALL)).filter(|_| self.flag()),
            headroom: self.choices.pick(&rooms),
            unheard: Unheard {
                main: self.choices.one_in(4),
                committees: self.choices.pick(&counts),
                leaders: self.flag(),
                nodes: self.choices.pick(&counts),
                verifiers: self.choices.one_in(4),
            },
            wish: self.choices.pick(&wishes),
            priority: self.choices.pick(&[0, 9, u8::MAX]),
            is_on_probation: self.flag(),
        };
        Report {
            condition,
            links: Seat::ALL
                .map(|_| Some(self.choices.pick(&rooms)).filter(|_| !self.choices.one_in(4))),
            executed: self.choices.edge(),
            outrun_at: Some(self.choices.edge()).filter(|_| self.flag()),
            cost_us: Some(self.choices.around_u32(1000)).filter(|_| !self.choices.one_in(4)),
            main_round_trip_us: self.choices.around_u32(1000),
            pace: self.choices.pick(&[Pace::Usual, Pace::Suspect, Pace::Slow]),
        }
    }

    /// A true one of any shard, at times with one number changed.
    fn anchor(&mut self, world: &World) -> Option<Box<Anchor>> {
        let overheard = world.overheard.get(&Kind::Anchors)?;
        match self.tamper(overheard) {
            Message::Shard(ToShard::Anchors(mut anchors)) if !self.choices.one_in(4) => {
                anchors.pop().map(Box::new)
            }
            _ => None,
        }
    }
}

fn moving(message: Moving) -> Message {
    ToShard::Moving(message).into()
}

/// The last that it has overheard, so that a false answer can count.
fn inquiry(world: &World) -> Inquiry {
    match world.overheard.get(&Kind::WantNewestAnchor) {
        Some(Message::NewestAnchor(NewestAnchor::Request(inquiry, _))) => *inquiry,
        _ => Inquiry { boot: BootId(0), doubts: 0 },
    }
}
