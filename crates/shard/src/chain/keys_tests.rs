//! Screening and lookups. Each test is a way to pay twice, or to refuse for ever.

use kedge_ledger::{
    Input, Key, KeyedRequest, Outcome, Screened, Seen, Unused,
    testing::{account, key, leg, request, shard},
};
use kedge_service::Executed;

use super::*;
use crate::{
    CheckpointError, Entry, RecentKeys, Settings, chain::rig::*, recent_keys::RECENT_BLOCKS,
};

fn unused(epoch: u64, earlier: Option<u64>) -> Result<KeyStatus, Refusal> {
    let earlier = earlier.map(|number| Home { shard: shard(number), epoch: Epoch(epoch - 1) });
    Ok(KeyStatus::Unused { epoch: Epoch(epoch), earlier })
}

#[test]
fn a_key_is_found_and_its_retry_skipped_at_every_stage_of_its_block() {
    let mut rig = Rig::new(0);
    let before = rig.chain.seen();
    let check = |rig: &mut Rig, stage| {
        assert!(rig.has_used("a") && !rig.has_used("b"), "{stage}");
        assert_eq!(rig.send(before, payment("a")), Some(Unused::Repeated), "{stage}");
    };
    rig.pay("a");
    check(&mut rig, "open");
    rig.apply(Entry::Seal);
    let job = rig.take_seal_job();
    check(&mut rig, "being hashed");
    rig.hash_and_anchor(*job);
    check(&mut rig, "anchored");
    rig.chain.release(Height(1));
    check(&mut rig, "archived");
    rig.finish_blocks(RECENT_BLOCKS - 1);
    check(&mut rig, "the oldest of the recent blocks");

    rig.finish_block();
    assert_eq!(rig.send(before, payment("a")), Some(Unused::Stale));
    assert_eq!(rig.chain.account(account(PAYER)).unwrap().unwrap().balance.0, 99);
}

#[test]
fn a_lookup_counts_while_its_block_is_being_hashed_and_not_if_it_is_of_other_blocks() {
    let mut rig = Rig::new(0);
    rig.execute([]);
    rig.apply(Entry::Seal);
    let seen = rig.chain.seen();
    assert_eq!((seen.height, rig.chain.sealed()), (Height(1), Height(0)));
    for other in [
        Seen { height: Height(2), ..seen },
        Seen { shard: shard(1), ..seen },
        Seen { rebuilds: 1, ..seen },
    ] {
        assert_eq!(rig.send(other, payment("a")), Some(Unused::Stale), "{other:?}");
    }
    assert_eq!(rig.send(seen, payment("a")), None);
}

#[test]
fn one_piece_uses_a_key_once_whatever_its_leader_wrote() {
    let mut rig = Rig::new(0);
    let seen = rig.chain.seen();
    let mut first = rig.batch(0, seen, &[payment("a"), payment("a"), payment("b")]);
    let second = rig.batch(1, seen, &[payment("b"), payment("c")]);
    let Input::Requests(batch) = &mut first else { unreachable!() };
    // A leader can put a request off by calling it repeated, but members decide for themselves what is stale.
    batch.screened[0] = Screened::Stale;
    rig.execute([first.clone(), second.clone()]);
    assert_eq!(rig.unused(&first), [None, Some(Unused::Repeated), None]);
    assert_eq!(rig.unused(&second), [Some(Unused::Repeated), None]);
}

#[test]
fn a_decline_and_a_cancellation_use_a_key_and_a_request_that_left_no_record_does_not() {
    let mut rig = Rig::new(0);
    let seen = rig.chain.seen();
    let of = |text, amount| request(key(PAYER, text), [leg(PAYER, PAYEE, amount)]);
    assert_eq!(rig.send(seen, of("declined", 101)), None);
    assert_eq!(rig.send(seen, request(key(PAYER, "cancelled"), [])), None);
    assert_eq!(rig.send(seen, of("void", 0)), Some(Unused::ZeroAmount));
    let retries = ["declined", "cancelled", "void"].map(|text| rig.send(seen, payment(text)));
    assert_eq!(retries, [Some(Unused::Repeated), Some(Unused::Repeated), None]);
}

#[test]
fn a_second_key_is_used_with_the_first_and_another_scope_has_keys_of_its_own() {
    let mut rig = Rig::new(0);
    let seen = rig.chain.seen();
    let both = |text| KeyedRequest { second_key: Some(Key::of(b"b")), ..payment(text) };
    assert_eq!(rig.send(seen, both("a")), None);
    rig.finish_block();
    assert_eq!(rig.send(seen, payment("b")), Some(Unused::Repeated));
    assert_eq!(rig.send(seen, both("c")), Some(Unused::Repeated));
    assert_eq!(["a", "b", "c"].map(|text| rig.has_used(text)), [true, true, false]);

    assert_eq!(rig.look_up(key(0, "a"), None), unused(0, None));
    assert_eq!(rig.send(seen, request(key(0, "a"), [])), None);
}

/// The retry overflows the block, so a member that restarts from that block's seal screens it anew.
#[test]
fn a_member_that_starts_from_a_checkpoint_screens_as_its_colleagues_do() {
    for (age, why) in [(RECENT_BLOCKS, Unused::Repeated), (RECENT_BLOCKS + 1, Unused::Stale)] {
        let mut rig = Rig::new(0);
        let before = rig.chain.seen();
        rig.pay("a");
        rig.finish_blocks(age - 1);
        (0..15).for_each(|_| rig.execute([]));
        let retry = rig.batch(0, before, &[payment("a")]);
        rig.execute([retry.clone()]);
        let job = rig.take_seal_job();
        rig.hash_and_anchor(*job);
        assert_eq!((rig.chain.closed(), rig.unused(&retry)), (Height(age), vec![Some(why)]));

        rig.chain = rig.restart(|_| ()).unwrap();
        rig.execute([retry.clone()]);
        assert_eq!(rig.unused(&retry), [Some(why)]);
        assert!(rig.has_used("a"));
    }
}

#[test]
fn a_checkpoint_that_hides_a_key_or_that_there_ever_was_one_is_refused() {
    for blocks in [1, RECENT_BLOCKS + 1] {
        let [mut rig, mut other] = [Rig::new(0), Rig::new(0)];
        rig.pay("a");
        other.pay("b");
        rig.finish_blocks(blocks);
        other.finish_block();
        for forged in [RecentKeys::default(), other.chain.recent_keys.clone()] {
            assert!(matches!(rig.restart(|keys| *keys = forged), Err(CheckpointError::Seal)));
        }
    }
}

#[test]
fn a_lookup_refuses_if_it_lacks_a_block_that_can_have_a_key_and_needs_no_other() {
    let mut rig = Rig::new(0);
    rig.finish_blocks(2);
    rig.archive.0.clear();
    assert!(!rig.has_used("a"));
    rig.pay("a");
    rig.finish_blocks(WINDOW_BLOCKS);
    assert!(rig.has_used("a"));
    assert_eq!(rig.chain.first_block_with_keys(WINDOW_BLOCKS), Some(Height(3)));

    rig.archive.0.remove(&Height(3));
    assert_eq!(rig.look_up(key(PAYER, "b"), None), Err(Refusal::HistoryIncomplete));
    rig.finish_block();
    assert!(!rig.has_used("a"));
}

#[test]
fn a_block_that_is_archived_during_a_lookup_is_not_missed() {
    let mut rig = Rig::new(0);
    rig.pay("a");
    let lookup = KeyLookup { keys: vec![(key(PAYER, "a"), None)], fresh: false };
    let search = rig.chain.search_keys(lookup, WINDOW_BLOCKS);
    rig.finish_block();
    let found = search.finish(&Archive::default(), &rig.ledger.genesis.map()).unwrap().keys[0];
    assert!(matches!(found, KeyStatus::Used(_)));
    assert_eq!(rig.look_up(key(PAYER, "a"), None), Ok(found));
}

/// The last shard's map still has the bucket at its first home when it comes from the second.
#[test]
fn a_key_is_traced_back_through_every_home_of_the_window() {
    let [mut first, mut second, mut third] = [0, 1, 2].map(Rig::new);
    let id = key(PAYER, "a");
    first.pay("a");
    first.finish_block();
    assert_eq!(first.look_up(key(PAYER, "b"), Some(0)), Ok(KeyStatus::NotYet));
    first.hand_payer_to(&mut second);
    second.finish_block();
    second.hand_payer_to(&mut third);

    for _ in 0..=WINDOW_BLOCKS {
        assert_eq!(third.look_up(id, None), unused(2, Some(1)));
        third.finish_block();
    }
    assert_eq!(second.look_up(id, Some(1)), unused(1, Some(0)));
    assert!(matches!(first.look_up(id, Some(0)), Ok(KeyStatus::Used(_))));
    assert_eq!(first.look_up(key(PAYER, "b"), Some(0)), unused(0, None));
    let home = Home { shard: shard(2), epoch: Epoch(2) };
    assert_eq!(second.look_up(id, None), Ok(KeyStatus::Elsewhere(home)));
    assert_eq!(third.look_up(id, None), unused(2, None));

    assert_eq!(third.send(third.chain.seen(), payment("a")), Some(Unused::Moved));
}

#[test]
fn a_pruned_adoption_hides_no_earlier_home_and_holds_up_no_other_bucket() {
    let [mut first, mut second, mut third] = [0, 1, 2].map(Rig::new);
    first.hand_payer_to(&mut second);
    second.finish_block();
    second.archive.0.clear();
    assert_eq!(second.look_up(key(PAYER, "a"), None), unused(1, Some(0)));

    second.hand_payer_to(&mut third);
    third.finish_block();
    third.archive.0.clear();
    assert_eq!(third.look_up(key(PAYER, "a"), None), Ok(KeyStatus::NotYet));
    assert_eq!(third.look_up(key(2, "a"), None), unused(0, None));
    third.finish_blocks(WINDOW_BLOCKS);
    assert_eq!(third.look_up(key(PAYER, "a"), None), unused(2, None));
}

#[test]
fn a_request_is_read_back_by_any_of_its_records() {
    let mut rig = Rig::new(0);
    let split = |amount| request(key(PAYER, "a"), [leg(PAYER, PAYEE, 1), leg(PAYER, 1, amount)]);
    let paid = KeyedRequest { metadata: b"order 7".into(), ..split(2) };
    for attempt in [split(0), paid.clone(), split(3)] {
        rig.send(rig.chain.seen(), attempt);
    }
    let (block, _) = rig.finish_block();
    let batches = block.pieces.iter().flat_map(|piece| piece.batches());
    let places = (Height(1), &[1, 2, 3, 4, 5, u32::MAX][..]);
    let all = Executed::all(places, (&block.records, &block.stamps), batches, None, |_| {
        Default::default()
    });
    assert_eq!(
        Vec::from_iter(all.iter().map(Option::is_some)),
        [false, true, true, true, false, false]
    );
    for executed in all.into_iter().flatten() {
        assert_eq!((&executed.request, executed.outcome), (&paid, Outcome::Done { records: 2 }));
        assert_eq!((executed.place.index, &executed.records[..]), (4, &block.records[2..4]));
    }
}

#[test]
fn the_window_lasts_seven_days_at_any_block_interval() {
    for interval_ms in [1, 50, 500, 60_000] {
        let mut settings = Settings::default();
        settings.block.interval_ms = interval_ms;
        let hours = settings.key_window_blocks() * u64::from(interval_ms) / 3_600_000;
        assert!((7 * 24..8 * 24).contains(&hours), "{hours} hours at {interval_ms} ms");
    }
}

fn deeply(rig: &Rig, text: &str, since: Option<u64>) -> Result<KeyStatus, Refusal> {
    let lookup = KeyLookup { keys: vec![(key(PAYER, text), None)], fresh: false };
    let since = since.map(|height| (shard(0), Height(height)));
    let search = rig.chain.search_keys_deeply(DeepLookup { lookup, since });
    Ok(search.finish(&rig.archive, &rig.ledger.genesis.map())?.keys[0])
}

#[test]
fn a_deep_lookup_finds_what_the_window_has_forgotten_and_refuses_for_any_block_that_it_lacks() {
    let mut rig = Rig::new(0);
    for text in ["a", "b"] {
        rig.pay(text);
        rig.finish_blocks(2);
    }
    rig.finish_blocks(WINDOW_BLOCKS);
    assert!(!rig.has_used("a") && matches!(deeply(&rig, "a", None), Ok(KeyStatus::Used(_))));
    assert_eq!(deeply(&rig, "c", None), unused(0, None));

    rig.archive.0.remove(&Height(1));
    assert_eq!([None, Some(1)].map(|it| deeply(&rig, "a", it)), [Err(Refusal::NotKept); 2]);
    assert!(matches!(deeply(&rig, "b", None), Ok(KeyStatus::Used(_))));
    assert_eq!(deeply(&rig, "c", Some(2)), unused(0, None));
    rig.archive.0.remove(&Height(3));
    assert_eq!(deeply(&rig, "b", Some(2)), Err(Refusal::HistoryIncomplete));
}

#[test]
fn a_deep_lookup_names_an_earlier_home_however_old_and_needs_nothing_from_before_the_adoption() {
    let [mut first, mut second] = [0, 1].map(Rig::new);
    assert_eq!(second.send(second.chain.seen(), request(key(1, "own"), [])), None);
    second.finish_block();
    first.hand_payer_to(&mut second);
    second.finish_blocks(WINDOW_BLOCKS + 1);
    assert_eq!(second.look_up(key(PAYER, "a"), None), unused(1, None));
    second.archive.0.remove(&Height(1));
    assert_eq!(deeply(&second, "a", Some(1)), unused(1, Some(0)));
    second.archive.0.remove(&Height(2));
    assert_eq!(deeply(&second, "a", Some(1)), Err(Refusal::NotKept));
}

#[test]
fn a_use_from_an_earlier_stay_does_not_hide_the_homes_in_between() {
    let [mut first, mut second] = [0, 1].map(Rig::new);
    let id = key(PAYER, "a");
    first.pay("a");
    first.finish_block();
    first.hand_payer_to(&mut second);
    second.finish_block();
    second.hand_payer_to(&mut first);
    for _ in 0..2 {
        assert_eq!(first.look_up(id, None), unused(2, Some(1)));
        assert!(matches!(first.look_up(id, Some(0)), Ok(KeyStatus::Used(_))));
        first.finish_block();
    }
}

#[test]
fn an_adoption_after_the_pruned_blocks_of_the_window_names_the_earlier_home() {
    let [mut first, mut second, mut third] = [0, 1, 2].map(Rig::new);
    first.hand_payer_to(&mut second);
    second.finish_block();
    third.finish_block();
    second.hand_payer_to(&mut third);
    third.finish_block();
    third.archive.0.remove(&Height(1));
    assert_eq!(third.look_up(key(PAYER, "a"), None), unused(2, Some(1)));
}

#[test]
fn a_deep_lookup_from_a_block_of_the_stay_needs_no_earlier_home() {
    let [mut first, mut second] = [0, 1].map(Rig::new);
    first.hand_payer_to(&mut second);
    second.finish_block();
    second.hand_payer_to(&mut first);
    let adopted_in = first.chain.closed().next().0;
    for _ in 0..2 {
        assert_eq!(deeply(&first, "a", Some(adopted_in - 1)), unused(2, Some(1)));
        assert_eq!(deeply(&first, "a", Some(adopted_in)), unused(2, None));
        assert_eq!(deeply(&first, "a", Some(adopted_in + 1)), unused(2, None));
        first.finish_block();
    }
}

#[test]
fn a_bucket_whose_second_move_is_in_a_block_that_was_pruned_for_its_age_can_pay() {
    let [mut first, mut second, mut third] = [0, 1, 2].map(Rig::new);
    first.hand_payer_to(&mut second);
    second.finish_block();
    second.hand_payer_to(&mut third);
    third.finish_blocks(2);
    third.archive.0.remove(&Height(1));
    assert_eq!(third.look_up(key(PAYER, "a"), None), unused(2, None));
    for absence in [Absence::Lost, Absence::Stored] {
        third.archive.1 = absence;
        assert_eq!(third.look_up(key(PAYER, "a"), None), Ok(KeyStatus::NotYet));
    }
}

/// What is left of OP2. The last shard has just what it has in the test above.
#[test]
#[should_panic(expected = "the key is not traced")]
fn a_key_is_traced_past_a_pruned_move_once_the_window_is_lengthened() {
    let [mut first, mut second, mut third] = [0, 1, 2].map(Rig::new);
    first.hand_payer_to(&mut second);
    second.finish_block();
    let cancellation =
        kedge_ledger::KeyedRequest { epoch: Epoch(1), ..request(key(PAYER, "a"), []) };
    assert_eq!(second.send(second.chain.seen(), cancellation), None);
    second.finish_block();
    second.hand_payer_to(&mut third);
    third.finish_blocks(2);
    third.archive.0.remove(&Height(1));
    assert_ne!(third.look_up(key(PAYER, "a"), None), unused(2, None), "the key is not traced");
}

#[test]
fn a_deep_lookup_needs_no_stored_block_from_before_its_bucket_came() {
    let [mut first, mut second] = [0, 1].map(Rig::new);
    assert_eq!(second.send(second.chain.seen(), request(key(1, "own"), [])), None);
    second.finish_block();
    first.hand_payer_to(&mut second);
    second.finish_blocks(2);
    second.archive.1 = Absence::Stored;
    second.archive.0.remove(&Height(1));
    assert_eq!(deeply(&second, "a", None), unused(1, Some(0)));
    second.archive.0.remove(&Height(2));
    assert_eq!(deeply(&second, "a", None), Err(Refusal::HistoryIncomplete));
}
