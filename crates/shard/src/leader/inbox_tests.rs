//! Bundles that must wait, because a lost block could change what comes of them.

use kedge_ledger::{
    Clause, Opening, Openings,
    testing::{account, shard, transfer},
};

use super::*;
use crate::chain::rig::*;

/// The bundle of the source's open block, once that is final.
fn ship(source: &mut Rig) -> Input {
    let (block, anchor) = source.finish_block();
    source.ledger.bundles(&block, &anchor).remove(0).into()
}

fn takes(rig: &Rig, opening: &[AccountId], bundle: &Input) -> bool {
    let opening = opening.iter().copied().collect();
    can_take_now(&rig.context, &rig.chain, &opening, bundle.shipment().unwrap())
}

#[test]
fn a_credit_waits_until_its_payees_opening_is_final() {
    let ([mut home, mut source], payee) = ([0, 1].map(Rig::new), account(PAYER + 4096));
    source.execute([source.ledger.pay(transfer(4, 0, payee.get(), 5))]);
    let bundle = ship(&mut source);
    assert!(takes(&home, &[], &bundle) && !takes(&home, &[payee], &bundle));

    let openings = Openings(vec![Opening { account: payee, owner: home.ledger.genesis.operator }]);
    home.execute([Input::Openings(home.ledger.sign(openings, &home.ledger.keys.operator()))]);
    assert!(!takes(&home, &[], &bundle));
    home.finish_block();
    assert!(takes(&home, &[], &bundle));
}

#[test]
fn a_bucket_is_adopted_only_with_the_roster_under_which_it_was_handed_over() {
    let [mut source, mut home] = [0, 1].map(Rig::new);
    source.ledger.amend(Clause::Retention(0));
    let bucket = account(PAYER).bucket();
    source.execute([source.ledger.move_to(shard(1), source.chain.map(), [bucket])]);
    let bundle = ship(&mut source);
    assert!(!takes(&home, &[], &bundle));
    home.context.roster_evidence = Some(source.ledger.roster());
    assert!(takes(&home, &[], &bundle));
}

#[test]
fn a_credit_waits_until_its_payees_reopening_is_final() {
    let [mut home, mut source] = [0, 1].map(Rig::with_officers);
    source.execute([source.ledger.pay(transfer(4, 0, PAYER, 5))]);
    let bundle = ship(&mut source);
    for (key, closes) in [("close", true), ("reopen", false)] {
        let change = doing(key, [kedge_ledger::Step::Close(account(PAYER), closes)]);
        assert_eq!(home.send(home.chain.seen(), change), None);
        assert_eq!(takes(&home, &[], &bundle), closes);
        home.finish_block();
    }
    assert!(takes(&home, &[], &bundle));
}
