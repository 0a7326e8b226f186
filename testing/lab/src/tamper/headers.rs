//! Lies about where a block belongs, and about who stands behind it.

use std::sync::Arc;

use kedge_ledger::{
    Busy, CommitteeKeys, Format, Hash, Header, LedgerId, MAJORITY, Quorum, SEATS, Seat, ShardId,
    Size, testing::shard,
};
use kedge_proof::Proof;
use rand::{RngExt, seq::IteratorRandom};

use super::{
    Attack, Forger, Forgery, Kind,
    kind::{Expected, Forge, NOT_ENDORSED, rejected},
};

pub(super) const KINDS: &[Kind] = &[
    Kind::invalid("header/another prior root", replay, rejected!(PriorRoot)),
    Kind::invalid("header/false prior root", reroot, rejected!(Mismatch(HeaderField::PriorRoot))),
    Kind::invalid("header/wrong shard", change_shard, rejected!(Mismatch(Shard))),
    Kind::invalid("header/wrong height", change_height, rejected!(Mismatch(Height))),
    Kind::invalid("header/wrong ledger", change_ledger, rejected!(Mismatch(Ledger))),
    Kind::invalid("header/false bucket map", change_map, rejected!(Mismatch(Map))),
    Kind::invalid("header/false total", mistotal, rejected!(Mismatch(Balances | Sent | Received))),
    Kind::invalid("header/empty block", empty, rejected!(Empty)),
    Kind::invalid("header/block too large", overfill, rejected!(TooLarge)),
    signatures("committee/too few", too_few, rejected!(Endorsements(Count(_)))),
    signatures("committee/seat repeated", repeat_seat, rejected!(Endorsements(Seats))),
    signatures("committee/signature repeated", repeat_signature, NOT_ENDORSED),
    signatures("committee/of another shard", borrow_committee, NOT_ENDORSED),
    signatures("committee/signed for another ledger", sign_for_twin, NOT_ENDORSED),
    signatures("committee/falsely enrolled", enrol, rejected!(Enrolment(_))),
    signatures("committee/never admitted", invent_shard, rejected!(UnknownShard(_))),
];

const fn signatures(name: &'static str, forge: Forge, expected: Expected) -> Kind {
    Kind { name, attack: Attack::Signatures(forge, expected) }
}

impl Forger<'_> {
    /// The honest proof, changed.
    fn edit(mut self, change: impl FnOnce(&mut Proof, &mut Self)) -> Option<Forgery> {
        let mut forgery = self.scene.honest();
        change(&mut forgery.proof, &mut self);
        Some(forgery)
    }

    fn other_shard(&mut self) -> Option<ShardId> {
        let shards = self.ledger.genesis.registry.shards();
        shards.filter(|&shard| shard != self.vault.books.shard).choose(self.random)
    }

    /// The prior root of another block, of this shard or of another.
    fn other_root(&mut self) -> Option<Hash> {
        let roots = self.history.scenes.iter().map(|scene| scene.prior_root());
        roots.filter(|&root| root != self.scene.prior_root()).choose(self.random)
    }
}

fn replay(mut forger: Forger) -> Option<Forgery> {
    let mut forgery = Forgery { prior_root: forger.other_root()?, ..forger.scene.honest() };
    if forger.random.random() {
        forgery.proof.header.prior_root = forgery.prior_root;
    }
    Some(forgery)
}

fn reroot(mut forger: Forger) -> Option<Forgery> {
    let root = forger.other_root()?;
    forger.edit(|proof, _| proof.header.prior_root = root)
}

fn change_shard(mut forger: Forger) -> Option<Forgery> {
    let shard = forger.other_shard()?;
    forger.edit(|proof, _| (proof.header.state.shard, proof.enrolment) = (shard, None))
}

fn change_height(forger: Forger) -> Option<Forgery> {
    forger.edit(|proof, forger| {
        let height = &mut proof.header.state.height.0;
        *height = [0, *height - 1, *height + 1, u64::MAX][forger.random.random_range(0..4)];
    })
}

fn change_ledger(forger: Forger) -> Option<Forgery> {
    forger.edit(|proof, forger| proof.header.ledger = forger.history.twin.id())
}

/// A bucket changes hands, with no hand-over.
fn change_map(mut forger: Forger) -> Option<Forgery> {
    forger.finish();
    let bucket = forger.history.any_account(forger.random).bucket().index();
    Arc::make_mut(&mut forger.vault.books.map.0).swap(bucket, bucket + 1);
    forger.seal()
}

/// The totals are all that the main shard has for checking the supply.
fn mistotal(forger: Forger) -> Option<Forgery> {
    forger.edit(|proof, forger| {
        let (state, bit) = (&mut proof.header.state, forger.random.random_range(0..128));
        match forger.random.random_range(0..3) {
            0 => state.balances.0 ^= 1 << (bit / 2),
            1 => state.sent ^= 1 << bit,
            _ => state.received ^= 1 << bit,
        }
    })
}

fn empty(mut forger: Forger) -> Option<Forgery> {
    forger.restart(forger.scene.prior.clone());
    Some(forger.seal_at_any_size())
}

/// Exactly one operation too many, or as few bytes too many as the last piece allows.
fn overfill(mut forger: Forger) -> Option<Forgery> {
    forger.finish();
    let mut filler = forger.ledger.piece([]);
    if forger.random.random() {
        filler.busy = vec![Busy::Shard(shard(0)); forger.random.random_range(200..=1000)];
    }
    let limits = forger.ledger.genesis.limits;
    let fits =
        |size: Size| size.operations <= limits.block_operations && size.bytes <= limits.block_bytes;
    while fits(forger.pieces.iter().map(|piece| piece.size()).sum()) {
        forger.execute(filler.clone());
    }
    Some(forger.seal_at_any_size())
}

fn too_few(forger: Forger) -> Option<Forgery> {
    forger.edit(|proof, it| proof.endorsements.0.truncate(it.random.random_range(0..MAJORITY)))
}

fn repeat_seat(forger: Forger) -> Option<Forgery> {
    forger.edit(|Proof { endorsements: Quorum(signed), .. }, forger| {
        let index = forger.random.random_range(0..MAJORITY);
        signed[index] = signed[(index + forger.random.random_range(1..MAJORITY)) % MAJORITY];
    })
}

fn repeat_signature(forger: Forger) -> Option<Forgery> {
    forger.edit(|Proof { endorsements: Quorum(signed), .. }, forger| {
        let index = forger.random.random_range(0..MAJORITY);
        signed[index].1 = signed[(index + forger.random.random_range(1..MAJORITY)) % MAJORITY].1;
    })
}

/// The quorum that `committee` gives `header`, on the ledger `id`.
fn quorum(forger: &Forger, committee: ShardId, header: &Header, id: LedgerId) -> Quorum {
    let sign = |seat| (seat, forger.ledger.keys.member(committee, seat).sign(id, header));
    Quorum(Seat::first(MAJORITY).map(sign).collect())
}

fn borrow_committee(mut forger: Forger) -> Option<Forgery> {
    let other = forger.other_shard()?;
    forger.edit(|proof, forger| {
        proof.endorsements = quorum(forger, other, &proof.header, proof.header.ledger)
    })
}

fn sign_for_twin(forger: Forger) -> Option<Forgery> {
    forger.edit(|proof, forger| {
        let twin = forger.history.twin.id();
        proof.endorsements = quorum(forger, proof.header.shard(), &proof.header, twin);
    })
}

/// Another shard's true enrolment, or the forger's own key in every seat, with or without the
/// registry's root redone.
fn enrol(mut forger: Forger) -> Option<Forgery> {
    let other = forger.other_shard()?;
    forger.edit(|proof, forger| {
        let (ledger, rogue, header) = (forger.ledger, &forger.history.rogue, proof.header);
        if forger.random.random() {
            proof.enrolment = Some(ledger.enrolment(other));
            proof.endorsements = quorum(forger, other, &header, header.ledger);
            return;
        }
        let enrolment = proof.enrolment.insert(ledger.enrolment(header.shard()));
        enrolment.keys = CommitteeKeys([rogue.public(); SEATS]);
        if forger.random.random() {
            let root = enrolment.path.root(enrolment.keys.leaf());
            enrolment.main.block.registry = root.expect("the path is genuine");
        }
        let signature = rogue.sign(ledger.genesis.id(), &header);
        proof.endorsements.0.iter_mut().for_each(|endorsement| endorsement.1 = signature);
    })
}

fn invent_shard(forger: Forger) -> Option<Forgery> {
    forger.edit(|proof, forger| {
        proof.header.state.shard = shard(forger.random.random_range(5..1024));
        proof.endorsements = forger.ledger.endorse(&proof.header);
        proof.enrolment = None;
    })
}
