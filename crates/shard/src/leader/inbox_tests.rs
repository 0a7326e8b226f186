//! Bundles that must wait, because a lost block could change what comes of them, or too many are waiting.

use kedge_ledger::{
    CallKind, Clause, Digest, KeyedRequest, Step, TravellingEntry,
    testing::{account, shard},
};
use kedge_wire::Message;

use super::*;
use crate::{chain::rig::*, leader::channels::Channels, pulls::Pulls};

const ENTRY_STEPS: usize = 14;
const ENTRY_WEIGHT: u64 = TravellingEntry::weight_of(ENTRY_STEPS) as u64;

/// Anchors a bundle of one entry for shard 1.
fn send_entry(source: &mut Rig) {
    let check = |number| Step::Check { account: account(number), at_least: None, at_most: None };
    let steps = [check(PAYER)].into_iter().chain([check(1); ENTRY_STEPS - 1]);
    let (digest, key) = (Digest::of_call(CallKind::Entry, &[]), source.chain.closed().to_string());
    let entry = KeyedRequest { digest, ..doing(&key, steps) }.travelling();
    assert_eq!(source.send(source.chain.seen(), entry), None);
    source.finish_block();
}

fn take_messages(rig: &mut Rig, to: u64) -> Vec<ToShard> {
    let message = |action| match action {
        Action::Send(NodeId::Shard(it, _), Message::Shard(message)) if it == shard(to) => {
            Some(message)
        }
        _ => None,
    };
    rig.context.actions.drain(..).filter_map(message).collect()
}

/// What shard 0 answers to the next pull of `home`, unless that makes none.
fn pull(inbox: &mut Inbox, home: &mut Rig, source: &mut Rig) -> Option<Receipts> {
    inbox.sources[0].pull(&mut home.context, &home.chain, false, true);
    let ToShard::Pull(pull) = take_messages(home, 0).pop()? else { panic!("it is no pull") };
    let (mut pulls, seat) = (Pulls::default(), Seat::ALL[0]);
    pulls.hold(&source.context, (shard(1), seat), &pull);
    pulls.advance(&mut source.context, (source.chain.outbox(), LogIndex::default()), Some(seat));
    let ToShard::Receipts(receipts) = take_messages(source, 1).remove(0) else {
        panic!("no answer")
    };
    inbox.handle_receipts(&mut home.context, (shard(0), seat), receipts.clone());
    Some(receipts)
}

#[test]
fn entries_fill_a_window_and_end_a_standing_pull_by_their_weight() {
    let [mut source, mut home] = [0, 1].map(Rig::with_long_bundles);
    home.context.settings.limits.window_receipts = 3 * ENTRY_WEIGHT as u32;
    (0..5).for_each(|_| send_entry(&mut source));
    let mut inbox = Inbox::new(&home.context, &home.chain);
    let answer = pull(&mut inbox, &mut home, &mut source).unwrap();
    assert_eq!((answer.bundles.len(), answer.next), (3, None));
    assert_eq!(inbox.fullest(&home.chain), 3 * ENTRY_WEIGHT);
    assert!(pull(&mut inbox, &mut home, &mut source).is_none());
}

#[test]
fn entries_fill_a_channel_by_their_weight_until_they_are_credited_and_after_a_restart() {
    let mut source = Rig::with_long_bundles(0);
    source.context.settings.limits.channel_receipts = 2 * ENTRY_WEIGHT;
    let mut channels = Channels::new(&source.context);
    source.context.now += millis(5000);
    send_entry(&mut source);
    assert_eq!(channels.busy(&source.context, &source.chain), []);
    send_entry(&mut source);
    let restarted = source.restart(|_| {}).unwrap();
    for chain in [&source.chain, &restarted] {
        assert_eq!(channels.busy(&source.context, chain), [Busy::Shard(shard(1))]);
    }

    let (from, credited) = (Sequence(2), Sequence(1));
    let pull =
        Pull { from, window: 0, is_quiet: false, lacks_disk: false, credited, settled: None };
    channels.handle_pull(&source.context, &source.chain, shard(1), pull);
    assert_eq!(channels.longest(&source.chain), ENTRY_WEIGHT);
}

fn takes(rig: &Rig, bundle: &Input) -> bool {
    can_take_now(&rig.context, bundle.shipment().unwrap())
}

#[test]
fn a_bucket_is_adopted_only_with_the_roster_under_which_it_was_handed_over() {
    let [mut source, mut home] = [0, 1].map(Rig::new);
    source.ledger.amend(Clause::Retention(0));
    let bucket = account(PAYER).bucket();
    source.execute([source.ledger.move_to(shard(1), source.chain.map(), [bucket])]);
    let bundle = source.ship();
    assert!(!takes(&home, &bundle));
    home.context.roster_evidence = Some(source.ledger.roster());
    assert!(takes(&home, &bundle));
}
