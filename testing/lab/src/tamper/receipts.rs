//! Lies about money on its way between shards.

use kedge_ledger::{
    Amount, Bundle, Certified, Hash, MAJORITY, MainBlock, Quorum, Receipt, Record, Seat, Shipment,
    Transfer, bundles,
};
use rand::{RngExt, seq::IteratorRandom};

use super::{Forger, Forgery, Kind, forger::list, kind::rejected};

pub(super) const KINDS: &[Kind] = &[
    Kind::crooked("receipts/invented in a bundle", invent),
    Kind::crooked("receipts/invented with no bundle", invent_from_nothing),
    Kind::crooked("receipts/bundle repeated", repeat_bundle),
    Kind::crooked("receipts/bundle skipped", skip_bundle),
    Kind::crooked("receipts/one repeated or skipped", miscount),
    Kind::crooked("receipts/meant for another shard", intercept),
    Kind::crooked("receipts/from another shard or block", misattribute),
    Kind::crooked("receipts/block not anchored", leave_unanchored),
    Kind::crooked("receipts/anchored by a minority", anchor_by_minority),
    Kind::crooked("receipts/anchored by its own shard", anchor_by_source),
    Kind::crooked("receipts/anchored in another ledger", anchor_in_twin),
    Kind::crooked("receipts/path forged", forge_path),
    Kind::invalid("outbox/entry hidden", hide_entry, rejected!(Mismatch(Outbox))),
    Kind::crooked("outbox/entry hidden from the books too", hide_departure),
    Kind::invalid("outbox/entry invented", invent_entry, rejected!(Mismatch(Outbox))),
    Kind::invalid("outbox/channel wound back", wind_back, rejected!(Mismatch(Channels))),
];

/// A receipt like `model`, for an account here, that nobody sent.
fn false_receipt(forger: &mut Forger, model: Receipt) -> Option<Receipt> {
    let amount = Amount(model.transfer().amount.0 + 1);
    Some(Receipt::Credit(Transfer { payee: forger.resident()?.0, amount, ..*model.transfer() }))
}

/// Half of the time the hashes are redone up to the main block, which then lacks only its signatures.
fn invent(mut forger: Forger) -> Option<Forgery> {
    let mut evidence = forger.due_bundle()?;
    let receipts = &mut evidence.claim.receipts;
    let invented = false_receipt(&mut forger, receipts[0])?;
    receipts.truncate(forger.random.random_range(0..=receipts.len()));
    receipts.push(invented);

    if forger.random.random() {
        evidence.main.block.headers = evidence.listing_root().ok()?;
    }
    forger.seal_with(evidence.into())
}

fn invent_from_nothing(mut forger: Forger) -> Option<Forgery> {
    let model = forger.bundle(|_, _| true)?;
    let invented = false_receipt(&mut forger, model.claim.receipts[0])?;
    forger.receive(model.source, &[invented]);
    forger.seal()
}

fn repeat_bundle(mut forger: Forger) -> Option<Forgery> {
    let here = forger.vault.books.shard;
    let old = forger.bundle(|bundle, next| bundle.destination == here && bundle.first < next)?;
    forger.seal_with(old.into())
}

fn skip_bundle(mut forger: Forger) -> Option<Forgery> {
    let here = forger.vault.books.shard;
    let early = forger.bundle(|bundle, next| bundle.destination == here && bundle.first > next)?;
    if forger.random.random() {
        forger.vault.channel_mut(early.source).received.count = early.claim.first;
    }
    forger.seal_with(early.into())
}

/// The bundle is genuine and due, and one of its receipts is taken twice or not at all.
fn miscount(mut forger: Forger) -> Option<Forgery> {
    let evidence = forger.due_bundle()?;
    let mut receipts = evidence.claim.receipts.clone();
    let receipt = receipts.remove(forger.random.random_range(0..receipts.len()));
    if forger.random.random() {
        receipts.extend([receipt; 2]);
    }
    forger.receive(evidence.source, &receipts);
    forger.show(evidence.into());
    forger.seal()
}

fn intercept(mut forger: Forger) -> Option<Forgery> {
    let here = forger.vault.books.shard;
    let other = forger.bundle(|bundle, next| bundle.destination != here && bundle.first == next)?;
    forger.seal_with(other.into())
}

/// A genuine bundle under the name of another source, for whose channel it would be the next. Or one
/// that is due, under another height.
fn misattribute(mut forger: Forger) -> Option<Forgery> {
    let mut evidence = forger.due_bundle()?;
    let (books, registry) = (&forger.vault.books, &forger.ledger.genesis.registry);
    let others = registry.shards().filter(|it| ![books.shard, evidence.source].contains(it));
    let fitting = others.filter(|&it| books.channel(it).received.count == evidence.claim.first);
    match fitting.choose(forger.random) {
        Some(source) => evidence.source = source,
        None => evidence.height = evidence.height.next(),
    }
    forger.seal_with(evidence.into())
}

/// The source's block is genuine, and the main block, genuine too, is from before it.
fn leave_unanchored(mut forger: Forger) -> Option<Forgery> {
    let mut evidence = forger.due_bundle()?;
    let mains = forger.history.bundles.iter().map(|other| &other.main);
    let earlier = mains.filter(|it| it.block.height < evidence.main.block.height);
    evidence.main = earlier.choose(forger.random)?.clone();
    forger.seal_with(evidence.into())
}

/// A genuine bundle that is due, under a main block that the main shard never made. At times a void
/// copy goes first, so that the one which counts only shares its main block.
fn under_own_main_block(
    mut forger: Forger,
    certify: impl FnOnce(&mut Forger, &Shipment, MainBlock) -> Certified,
) -> Option<Forgery> {
    let mut evidence = forger.due_bundle()?;
    let block = MainBlock { previous: Hash(forger.random.random()), ..evidence.main.block };
    evidence.main = certify(&mut forger, &evidence, block);
    if forger.random.random() {
        forger.show(evidence.clone().into());
    }
    forger.seal_with(evidence.into())
}

fn anchor_by_minority(forger: Forger) -> Option<Forgery> {
    under_own_main_block(forger, |forger, _, block| {
        let mut main = forger.ledger.certify(block);
        let signatures = &mut main.signatures.0;
        match forger.random.random_range(0..3) {
            0 => signatures.truncate(forger.random.random_range(0..MAJORITY)),
            1 => signatures[2] = signatures[1],
            _ => signatures[2].1 = signatures[1].1,
        }
        main
    })
}

fn anchor_by_source(forger: Forger) -> Option<Forgery> {
    under_own_main_block(forger, |forger, evidence, block| {
        let key = |seat| forger.ledger.keys.member(evidence.source, seat);
        let sign = |seat| (seat, key(seat).sign(block.ledger, &block));
        Certified::new(block, Quorum(Seat::first(MAJORITY).map(sign).collect()))
    })
}

/// The other ledger has the same main members, and they sign for it in good faith.
fn anchor_in_twin(forger: Forger) -> Option<Forgery> {
    under_own_main_block(forger, |forger, _, mut block| {
        let twin = forger.history.twin.id();
        if forger.random.random() {
            block.ledger = twin;
        }
        let sign = |seat| (seat, forger.ledger.keys.main(seat).sign(twin, &block));
        Certified::new(block, Quorum(Seat::first(MAJORITY).map(sign).collect()))
    })
}

/// Another position, a position beyond the tree, a level more, or a level less.
fn forge_path(mut forger: Forger) -> Option<Forgery> {
    let mut evidence = forger.due_bundle()?;
    let path = if forger.random.random() { &mut evidence.path } else { &mut evidence.listing_path };
    match forger.random.random_range(0..3) {
        0 => path.position ^= 1 << forger.random.random_range(0..=path.siblings.len()),
        1 => path.siblings.push(Hash::EMPTY),
        _ => drop(path.siblings.pop()?),
    }
    forger.seal_with(evidence.into())
}

/// The honest block, with another list of bundles.
fn with_outbox(
    mut forger: Forger,
    change: impl FnOnce(&mut Forger, &mut Vec<Bundle>, usize) -> Option<()>,
) -> Option<Forgery> {
    let mut outbox = bundles(&forger.scene.records, &forger.ledger.genesis.limits);
    let index = (0..outbox.len()).choose(forger.random)?;
    change(&mut forger, &mut outbox, index)?;
    let mut forgery = forger.scene.honest();
    forgery.proof.header.outbox = list(&outbox).root();
    Some(forgery)
}

fn hide_entry(forger: Forger) -> Option<Forgery> {
    with_outbox(forger, |_, outbox, index| {
        outbox[index].receipts.pop();
        outbox.retain(|bundle| !bundle.receipts.is_empty());
        Some(())
    })
}

/// A receipt more, or the list padded with a copy of its last bundle.
fn invent_entry(forger: Forger) -> Option<Forgery> {
    with_outbox(forger, |forger, outbox, index| {
        if forger.random.random() {
            outbox.push(outbox.last()?.clone());
        } else {
            let invented = false_receipt(forger, outbox[index].receipts[0])?;
            outbox[index].receipts.push(invented);
        }
        Some(())
    })
}

/// The payer is debited, and the money never leaves.
fn hide_departure(mut forger: Forger) -> Option<Forgery> {
    let transfer = forger.payment().filter(|it| forger.vault.elsewhere(it.payee).is_some())?;
    let channels = forger.vault.books.channels.clone();
    forger.force(forger.ledger.pay(transfer))?;
    forger.vault.books.channels = channels;
    *forger.records.last_mut()? = Record::Paid(transfer);
    forger.seal()
}

/// So that the next block could take a receipt again, or give a number out twice.
fn wind_back(mut forger: Forger) -> Option<Forgery> {
    forger.finish();
    let channel = forger.vault.books.channels.iter_mut().choose(forger.random)?;
    let tally = if forger.random.random() { &mut channel.received } else { &mut channel.sent };
    tally.count.0 = tally.count.0.checked_sub(1)?;
    forger.seal()
}
