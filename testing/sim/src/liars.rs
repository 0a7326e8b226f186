//! What dishonest nodes make of the messages that they send.
//!
//! The nodes themselves run honest code. A liar's messages are changed on their way out, with the
//! help of its own key and that of the one verifier who may be in league with it. Nobody lies about
//! replication, which Raft has to trust.
//!
//! The lies in this file are crude. Those in `forgeries` have every hash redone.

mod forgeries;
mod proofs;

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use kedge_committee::MessageKind;
use kedge_ledger::{
    Amount, Anchor, Bundle, Candidate, Epoch, Finding, Format, Genesis, Hash, Header, Home,
    LedgerId, NodeId, Receipt, RosterEvidence, Seat, Signature, Verdict, VerifierId,
    testing::{Fixture, Keys},
};
use kedge_proof::Proof;
use kedge_service::Counters;
use kedge_wire::{
    CatchUp, Gossip, MAX_ITEMS, Message, Moving, Receipts, Relayed, ToMain, ToShard, ToVerifier,
};
use xxhash_rust::xxh3::xxh3_64;

use self::forgeries::Forger;
pub(super) use self::forgeries::Forgery;
use super::{clients::MARK, coverage::Injected, dice::Dice};

/// What is written over part of a corrupted entry. It voids some signature there.
const CORRUPTED: [u8; 8] = *b"corrupt!";

/// Either kind of archived record starts with this much that the main shard has signed. A record
/// also has parts that no header covers, such as its times, and for those a colleague is trusted.
const SIGNED_PREFIX_BYTES: usize = 128;

/// A kind of message that a node lies in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lie {
    Proof,
    Candidate,
    Signature,
    Bundle,
    Anchor,
    Checkpoint,
    Archive,
    Verdict,
    Roster,
    /// The payloads that it passes on to a neighbour.
    Relay,
    /// It says of each task both that it is at work on it, and that it has finished.
    #[cfg(test)]
    Pulse,
    /// It does not say how long its tasks will take.
    #[cfg(test)]
    NoForecast,
    Forged(Forgery),
}

pub(super) struct Liars {
    pub(super) lies: BTreeSet<(NodeId, Lie)>,
    /// The next append with a transfer or a header that is sent to this member is corrupted.
    pub(super) mislead: Option<NodeId>,
    /// The same is done to each of these.
    pub(super) mislead_too: BTreeSet<NodeId>,
    /// Where that is done, if not in a payment: so many bytes from where these begin.
    pub(super) mislead_at: Option<([u8; 4], isize)>,
    /// Whether faulty memory does that, and not a leader that lies and redoes the entry's checksum.
    pub(super) misleads_by_accident: bool,
    /// The only verifier that ever lies. Two could get anything anchored that a committee signed.
    pub(super) verifier: VerifierId,
    ledger: LedgerId,
    keys: Keys,
    forger: Forger,
    dice: Dice,
}

impl Liars {
    pub(super) fn new(genesis: Arc<Genesis>, fixture: &Fixture, mut dice: Dice) -> Self {
        let verifier = dice.pick(&VerifierId::first(Seat::ALL.len()).collect::<Vec<_>>());
        let (ledger, keys) = (genesis.id(), fixture.keys);
        let forger = Forger::new(genesis, fixture, Dice::new(xxh3_64(&ledger.0.0)));
        Self {
            lies: BTreeSet::new(),
            mislead: None,
            mislead_too: BTreeSet::new(),
            mislead_at: None,
            misleads_by_accident: false,
            verifier,
            ledger,
            keys,
            forger,
            dice,
        }
    }

    #[cfg(test)]
    fn claim_tasks(&self, from: NodeId, message: &mut Message) {
        let Message::Shard(
            ToShard::Pulse(pulse) | ToShard::FullPulse(kedge_wire::FullPulse { pulse, .. }),
        ) = message
        else {
            return;
        };
        let claims = self.lies.contains(&(from, Lie::Pulse));
        if claims {
            pulse.proved.clone_from(&pulse.proving);
        }
        pulse.forecast.take_if(|_| claims || self.lies.contains(&(from, Lie::NoForecast)));
    }

    /// What goes out in place of `message`.
    pub(super) fn distort(
        &mut self,
        from: NodeId,
        to: NodeId,
        mut message: Message,
        faults: &mut Counters<Injected>,
    ) -> Vec<(NodeId, Message)> {
        self.mislead(to, &mut message, faults);
        #[cfg(test)]
        self.claim_tasks(from, &mut message);
        let lies = |lie| self.lies.contains(&(from, lie));
        let mut before = Vec::new();
        if Forgery::of(&message).is_some_and(|it| lies(Lie::Forged(it)))
            && let Some(told) = self.forger.forge(from, &mut message, &mut before)
        {
            faults.count(told);
            return before.into_iter().chain([message]).map(|it| (to, it)).collect();
        }
        let mut more = Vec::new();
        let told = match &mut message {
            Message::Verifier(request) if lies(Lie::Proof) => self.proof(request),
            Message::Verifier(request) if lies(Lie::Candidate) => {
                let candidate = Message::Main(ToMain::Candidate(self.unproved(request).into()));
                more.extend(Seat::ALL.map(|seat| (NodeId::Main(seat), candidate.clone())));
                Injected::ForgedVerdicts
            }
            Message::Main(ToMain::Candidate(it)) | Message::Shard(ToShard::Proved(it))
                if lies(Lie::Candidate) =>
            {
                self.candidate(from, it)
            }
            Message::Main(ToMain::Signature(_, Signature(bytes)))
            | Message::Shard(ToShard::Endorsement { signature: Signature(bytes), .. })
                if lies(Lie::Signature) =>
            {
                self.flip_bit(bytes);
                Injected::ForgedSignature
            }
            Message::Shard(ToShard::Receipts(it))
                if lies(Lie::Bundle) && !it.bundles.is_empty() =>
            {
                self.bundles(it)
            }
            Message::Shard(ToShard::Pull(pull)) if lies(Lie::Bundle) && pull.settled.is_some() => {
                pull.settled.iter_mut().for_each(|it| it.claim.received.count.0 += 1);
                Injected::ForgedSettlement
            }
            Message::Shard(ToShard::Moving(
                it
                @ (Moving::Offer(_) | Moving::Staged(_) | Moving::Accounts(_) | Moving::Homes(_)),
            )) if lies(Lie::Bundle) => self.moving(it),
            Message::Shard(ToShard::Anchors(anchors)) if lies(Lie::Anchor) => {
                self.anchors(from, anchors)
            }
            Message::CatchUp(CatchUp::Chunk { bytes, .. }) if lies(Lie::Checkpoint) => {
                self.checkpoint(bytes)
            }
            Message::CatchUp(CatchUp::Archive { skipped, parts, .. }) if lies(Lie::Archive) => {
                self.archive(*skipped > 0, parts)
            }
            Message::Shard(ToShard::Verdict { verdict, .. }) if lies(Lie::Verdict) => {
                let accepted = !verdict.finding.accepted || self.dice.percent(50);
                *verdict = self.verdict(verdict.finding.header, accepted);
                Injected::ForgedFinding
            }
            Message::Gossip(Gossip::Roster(evidence)) if lies(Lie::Roster) => self.roster(evidence),
            Message::Relayed(Relayed::Payloads(payloads)) if lies(Lie::Relay) => {
                self.relay(payloads)
            }
            _ => return vec![(to, message)],
        };
        faults.count(told);
        more.push((to, message));
        more
    }

    fn mislead(&mut self, to: NodeId, message: &mut Message, faults: &mut Counters<Injected>) {
        let is_target = self.mislead == Some(to) || self.mislead_too.contains(&to);
        if is_target && self.corrupt(to, message) {
            self.mislead.take_if(|it| *it == to);
            self.mislead_too.remove(&to);
            faults.count(Injected::EntryCorrupted);
        }
    }

    /// A false payload has the mark by which the oracle would know it on a disk.
    fn relay(&mut self, payloads: &mut Vec<Bytes>) -> Injected {
        let spoil = |payload: &Bytes| {
            let kept = payload.len().saturating_sub(CORRUPTED.len());
            Bytes::from([&payload[..kept], &CORRUPTED].concat())
        };
        let spoiled = Vec::from_iter(payloads.iter().map(spoil));
        match self.dice.within(0..4) {
            0 => *payloads = spoiled,
            1 => payloads.extend(spoiled),
            2 => payloads.reverse(),
            _ => payloads.clear(),
        }
        payloads.truncate(MAX_ITEMS);
        Injected::ForgedPayloads
    }

    /// Spoils a transfer's reference, or the ledger's id in the main log. The append still decodes.
    fn corrupt(&self, to: NodeId, message: &mut Message) -> bool {
        if let Message::Relayed(Relayed::Packed(packed)) = message {
            let Some(mut whole) = packed.clone().unpacked().map(Message::Committee) else {
                return false;
            };
            let is_corrupted = self.corrupt(to, &mut whole);
            if is_corrupted && let Message::Committee(append) = &whole {
                *message = append.packed().map_or(whole, |it| Relayed::Packed(it).into());
            }
            return is_corrupted;
        }
        let is_append =
            matches!(message, Message::Committee(it) if it.kind() == MessageKind::Append);
        let mark = if matches!(to, NodeId::Main(_)) { &self.ledger.0.0[..] } else { &MARK };
        let (mark, offset) = self.mislead_at.as_ref().map_or((mark, 0), |it| (&it.0, it.1));
        let mut bytes = message.encode();
        let Some(at) = find(&bytes, mark).filter(|_| is_append) else { return false };
        let at = at.saturating_add_signed(offset);
        bytes[at..at + CORRUPTED.len()].copy_from_slice(&CORRUPTED);
        *message = Message::decode(&bytes).expect("either can hold any bytes");
        if let Message::Committee(append) = message
            && !self.misleads_by_accident
        {
            append.forge_checksums();
        }
        true
    }

    fn proof(&mut self, request: &mut ToVerifier) -> Injected {
        let mut proof =
            Proof::decode(&request.proof.joined()).expect("even forged segments decode");
        match self.dice.within(0..5) {
            0 => drop(proof.segments[0].pieces.pop()),
            1 => proof.segments[0].pieces[0].time.0 ^= 1,
            2 => proof.segments[0].witness.books.balances.0 += 1,
            3 => proof.header = self.other_header(proof.header),
            _ => proof.endorsements.0[1] = proof.endorsements.0[0],
        }
        let mut bytes = proof.encode();
        bytes.truncate(bytes.len() - usize::from(self.dice.percent(10)));
        request.proof = bytes.into();
        Injected::ForgedProof
    }

    /// A block that really is committed, offered to the main shard before anybody has verified it.
    fn unproved(&mut self, request: &ToVerifier) -> Candidate {
        let Proof { header, endorsements, .. } =
            Proof::decode(&request.proof.joined()).expect("even forged segments decode");
        let own = self.verdict(header.hash(), true);
        let other = VerifierId::new((self.verifier.get() + 1) % 5).expect("it is a main member");
        let mut verdicts = match self.dice.within(0..4) {
            0 => Vec::new(),
            1 => vec![own],
            2 => vec![own, own],
            _ => vec![own, Verdict { verifier: other, ..own }],
        };
        verdicts.sort_by_key(|verdict| verdict.verifier);
        Candidate { header, endorsements, verdicts }
    }

    /// A header that was never committed, with every signature redone that the liars can redo.
    fn candidate(&mut self, from: NodeId, candidate: &mut Candidate) -> Injected {
        let header = self.other_header(candidate.header);
        candidate.header = header;
        if let NodeId::Shard(shard, own) = from {
            let signature = self.keys.member(shard, own).sign(self.ledger, &header);
            candidate.endorsements.0.iter_mut().for_each(|(_, it)| *it = signature);
        }
        let own = self.verdict(header.hash(), true);
        candidate.verdicts.iter_mut().for_each(|it| *it = Verdict { verifier: it.verifier, ..own });
        Injected::ForgedCandidate
    }

    fn bundles(&mut self, receipts: &mut Receipts) -> Injected {
        let index = self.dice.index(receipts.bundles.len());
        let original = receipts.bundles[index].clone();
        let bundle = Arc::make_mut(&mut receipts.bundles[index]);
        let Some(Receipt::Credit(transfer) | Receipt::Return(transfer)) =
            bundle.claim.receipts.first_mut()
        else {
            if let Some((_, entry)) = bundle.claim.entries.first_mut() {
                self.flip_bit(&mut entry.passport.signer.0);
                return Injected::ForgedBundle;
            }
            self.flip_bit(&mut bundle.claim.hand_overs[0].summary.root.0);
            return Injected::ForgedHandOver;
        };
        match self.dice.within(0..6) {
            0 => transfer.amount = Amount(transfer.amount.0 + 1),
            1 => transfer.payee = transfer.payer,
            2 => withhold_last_receipt(&mut bundle.claim),
            3 => bundle.main.signatures.0[0].1.0[0] ^= 1,
            4 => receipts.bundles.insert(index, original),
            _ => {
                bundle.claim.first = bundle.claim.end();
                receipts.bundles.insert(index, original);
            }
        }
        Injected::ForgedBundle
    }

    /// Accounts that are altered, repeated or lost, an offer of other ones, or a home of its own.
    fn moving(&mut self, message: &mut Moving) -> Injected {
        match message {
            Moving::Offer(all) | Moving::Staged(all) => {
                all.iter_mut().for_each(|it| self.flip_bit(&mut it.summary.root.0))
            }
            Moving::Accounts(parcels) => {
                for accounts in
                    parcels.iter_mut().map(|it| &mut it.accounts).filter(|it| !it.is_empty())
                {
                    match self.dice.within(0..3) {
                        0 => accounts[0].1.nonce.0 ^= 1,
                        1 => accounts.push((accounts[accounts.len() - 1].0 + 1, accounts[0].1)),
                        _ => drop(accounts.pop()),
                    }
                }
            }
            Moving::Homes(pages) => pages.iter_mut().for_each(|page| {
                let shard = page.anchor.header.shard();
                page.claim.0[self.dice.index(8)] = Home { shard, epoch: Epoch(1 << 20) };
            }),
            _ => {}
        }
        Injected::ForgedMove
    }

    /// An anchor with one main member's signature in place of three, or for another header.
    fn anchors(&mut self, from: NodeId, anchors: &mut [Anchor]) -> Injected {
        let anchor = &mut anchors[self.dice.index(anchors.len())];
        match from.seat().filter(|_| self.dice.percent(50)) {
            Some(own) => {
                anchor.main.block.height.0 += 1;
                let signature = self.keys.main(own).sign(self.ledger, &anchor.main.block);
                anchor.main.signatures.0.iter_mut().for_each(|(_, it)| *it = signature);
            }
            None => anchor.listed.header = self.other_header(anchor.header),
        }
        Injected::ForgedAnchor
    }

    /// Most of a shard's checkpoint is its bucket map, and all that is subtle comes first.
    fn checkpoint(&mut self, chunk: &mut Bytes) -> Injected {
        let within = self.dice.pick(&[50, 500, 2000, usize::MAX]);
        self.spoil(chunk, within);
        Injected::ForgedCheckpoint
    }

    /// A record of one part is spoiled. One of several has that done to its block, or is cut short,
    /// or never ends, or has other accounts.
    fn archive(&mut self, mut is_begun: bool, parts: &mut [(Bytes, bool)]) -> Injected {
        let mut told = Injected::ForgedArchive;
        for (part, is_last) in parts {
            let is_block = !std::mem::replace(&mut is_begun, !*is_last);
            if is_block && (*is_last || self.dice.percent(20)) {
                self.spoil(part, SIGNED_PREFIX_BYTES);
            } else if !is_block {
                told = Injected::ForgedDeparted;
                match self.dice.within(0..4) {
                    0 => *is_last = !*is_last,
                    _ => self.spoil(part, usize::MAX),
                }
            }
        }
        told
    }

    fn roster(&mut self, evidence: &mut Arc<RosterEvidence>) -> Injected {
        let mut bytes = evidence.encode();
        self.flip_bit(&mut bytes);
        if let Ok(forged) = Format::decode(&bytes) {
            *evidence = Arc::new(forged);
        }
        Injected::ForgedRoster
    }

    /// It still extends its shard and keeps the supply, so that only signatures can give it away.
    fn other_header(&mut self, mut header: Header) -> Header {
        self.flip_bit(&mut header.records.0);
        header
    }

    fn verdict(&self, header: Hash, accepted: bool) -> Verdict {
        let key = self.keys.verifier(self.verifier);
        Verdict::new(self.ledger, Finding { header, accepted }, self.verifier, &key)
    }

    fn spoil(&mut self, bytes: &mut Bytes, within: usize) {
        let mut changed = bytes.to_vec();
        self.flip_bit(&mut changed[..within.min(bytes.len())]);
        *bytes = changed.into();
    }

    fn flip_bit(&mut self, bytes: &mut [u8]) {
        if !bytes.is_empty() {
            bytes[self.dice.index(bytes.len())] ^= 1 << self.dice.index(8);
        }
    }
}

/// The entries behind it move up, so that the bundle still decodes and only its evidence gives it away.
fn withhold_last_receipt(bundle: &mut Bundle) {
    let Some((gap, _)) = bundle.numbered_receipts().last() else { return };
    bundle.receipts.pop();
    for (at, _) in &mut bundle.entries {
        *at -= u16::from(bundle.first.plus((*at).into()) > gap);
    }
}

pub(super) fn is_corrupted(payload: &[u8]) -> bool {
    find(payload, &CORRUPTED).is_some()
}

fn find(bytes: &[u8], mark: &[u8]) -> Option<usize> {
    bytes.windows(mark.len()).position(|window| window == mark)
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{
        Passport, PublicKey, Sequence, Step, StepState, TravellingEntry,
        testing::{entry_id, leg, shard, transfer},
    };

    use super::*;

    #[test]
    fn a_bundle_still_decodes_without_a_receipt_that_entries_followed() {
        let entry = TravellingEntry {
            id: entry_id(1, "k"),
            passport: Passport { signer: PublicKey([1; 32]), deadline: None, is_binding: false },
            steps: vec![StepState::Pending(Step::Pay(leg(2, 1, 1)))],
        };
        let bundle = |receipts, places: [u16; 3]| Bundle {
            entries: places.map(|at| (at, entry.clone())).into(),
            ..Bundle::new(
                shard(1),
                Sequence(23),
                vec![Receipt::Credit(transfer(1, 0, 2, 3)); receipts],
            )
        };
        let mut told = bundle(2, [1, 3, 4]);
        withhold_last_receipt(&mut told);
        assert_eq!(Bundle::decode(&told.encode()).unwrap(), bundle(1, [1, 2, 3]));
    }
}
