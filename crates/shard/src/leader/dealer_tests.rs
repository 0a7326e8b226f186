//! No slot is dealt again that a lost block may have used.

use kedge_ledger::{Batch, Clause, Input, Nonce, OrderId, testing::account};

use super::*;
use crate::{Entry, chain::rig::*};

#[test]
fn an_ended_hold_of_a_restored_ledger_is_not_dealt_both_before_and_after_a_rebuild() {
    let (mut rig, bucket) = (Rig::new(0), account(PAYER).bucket());
    let deal = |rig: &Rig, renewals| {
        let (mut dealer, step) =
            (Dealer { renewals, ..Dealer::default() }, hold("", 1, 9).steps[0]);
        dealer.choose(&rig.context.settings.accounts, &rig.chain, bucket, &step).unwrap()
    };
    // The ledger that was backed up had had three renewals.
    let old = deal(&rig, 3);
    let batch = rig.batch(0, rig.chain.seen(), &[hold("old", 1, 9)]).batch().unwrap().clone();
    rig.execute([Input::Requests(Batch { slots: vec![(0, old.slot())], ..batch })]);
    let release = Step::Release(OrderId { payer: old, nonce: Nonce(0) });
    assert_eq!(rig.send(rig.chain.seen(), doing("release", [release])), None);

    assert_ne!(deal(&rig, 0), deal(&rig, 1));
    assert_eq!(deal(&rig, 3), old);
}

#[test]
fn a_new_leader_deals_nothing_until_it_has_the_roster_that_its_log_shows() {
    let (mut rig, mut dealer) = (Rig::new(0), Dealer::default());
    rig.ledger.amend(Clause::Retention(0));
    let evidence = rig.ledger.roster();
    rig.apply(Entry::Edition(Box::new(evidence.of_edition().unwrap())));
    let batch = rig.batch(0, rig.chain.seen(), &[hold("a", 1, 9)]);
    let batch = &batch.batch().unwrap().signed.body;
    assert_eq!(dealer.deal(&rig.context, &rig.chain, batch), []);
    rig.context.roster = evidence.roster;
    assert_eq!(dealer.deal(&rig.context, &rig.chain, batch).len(), 1);
}

#[test]
fn an_owner_of_a_hundred_thousand_accounts_leaves_a_hold_for_another_payer() {
    let (limit, mut all) = (AccountSettings::default().live_holds, 0);
    for _ in 0..100_000 {
        all += (0..limit).take_while(|&own| gets_a_hold(own, all + own, limit)).count() as u64;
    }
    assert!(all > limit / 8 * 7 && gets_a_hold(0, all, limit), "{all} are taken");
}

/// U29. The same requests could be those of as many honest payers.
#[test]
#[should_panic(expected = "no hold is left")]
fn an_owner_of_any_number_of_accounts_leaves_a_hold_for_another_payer() {
    let (limit, mut all) = (AccountSettings::default().live_holds, 0);
    for _ in 0..140_000 {
        all += (0..limit).take_while(|&own| gets_a_hold(own, all + own, limit)).count() as u64;
    }
    assert!(gets_a_hold(0, all, limit), "no hold is left");
}

/// Opens accounts after so many `renewals` in a bucket with room for eight, and gives their numbers.
fn open_in_a_small_bucket(rig: &mut Rig, renewals: u32, count: usize) -> Vec<AccountId> {
    let bucket = account(PAYER).bucket();
    rig.context.settings.accounts.first_dealt = bucket.account(BucketId::SLOTS - 8).unwrap().get();
    let open = |nth| {
        let opening = rig.opening(&format!("{renewals} {nth}"), None);
        let mut dealer = Dealer { renewals, ..Dealer::default() };
        let id =
            dealer.choose(&rig.context.settings.accounts, &rig.chain, bucket, &opening.steps[0])?;
        let batch = rig.batch(0, rig.chain.seen(), &[opening]).batch().unwrap().clone();
        rig.execute([Input::Requests(Batch { slots: vec![(0, id.slot())], ..batch })]);
        rig.finish_block();
        Some(id)
    };
    (0..count).map_while(open).collect()
}

#[test]
fn a_full_range_does_not_run_on_into_one_with_lost_numbers() {
    let lost = open_in_a_small_bucket(&mut Rig::with_officers(0), 1, 1)[0];
    let dealt = open_in_a_small_bucket(&mut Rig::with_officers(0), 2, 3);
    assert!(dealt.len() == 2 && !dealt.contains(&lost), "{dealt:?}");
}

#[test]
fn a_lost_number_in_the_upper_half_of_its_range_is_not_dealt_again() {
    let lost = open_in_a_small_bucket(&mut Rig::with_officers(0), 0, 5)[4];
    let mut rebuilt = Rig::with_officers(0);
    open_in_a_small_bucket(&mut rebuilt, 0, 4);
    let dealt = open_in_a_small_bucket(&mut rebuilt, 1, 4);
    assert!(dealt.len() == 3 && !dealt.contains(&lost), "{dealt:?}");
}

#[test]
fn no_two_losses_in_a_row_give_a_number_out_twice() {
    for (first, second) in (0..8).flat_map(|first| (0..3).map(move |second| (first, second))) {
        // Each range deals one number more than it keeps.
        let (kept, mut all) = ([first, second, 0, 0], Vec::new());
        for (last, count) in (0..).zip(kept) {
            let mut rig = Rig::with_officers(0);
            for (renewals, count) in (0..last).zip(kept) {
                open_in_a_small_bucket(&mut rig, renewals, count);
            }
            all.extend(open_in_a_small_bucket(&mut rig, last, count + 1));
        }
        assert_eq!(BTreeSet::from_iter(&all).len(), all.len(), "{first} and {second}: {all:?}");
    }
}

#[test]
fn slots_are_dealt_only_so_far_ahead_of_finality() {
    let mut rig = Rig::with_officers(0);
    let bucket = open_in_a_small_bucket(&mut rig, 0, 3)[0].bucket();
    let opening = rig.opening("unfinal", None);
    let step = opening.steps[0];
    let deal = |rig: &Rig, renewals| {
        let mut dealer = Dealer { renewals, ..Dealer::default() };
        dealer
            .choose(&rig.context.settings.accounts, &rig.chain, bucket, &step)
            .map(AccountId::slot)
    };
    let slot = deal(&rig, 0).unwrap();
    let batch = rig.batch(0, rig.chain.seen(), &[opening]).batch().unwrap().clone();
    rig.execute([Input::Requests(Batch { slots: vec![(0, slot)], ..batch })]);
    assert_eq!(deal(&rig, 0), None);
    rig.apply(Entry::Seal);
    assert_eq!([deal(&rig, 0), deal(&rig, 1)], [None; 2]);
    let job = rig.take_seal_job();
    rig.hash_and_anchor(*job);
    assert_eq!([deal(&rig, 0), deal(&rig, 1)], [Some(slot + 1), Some(slot + 2)]);
}
