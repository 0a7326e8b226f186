//! Bundles that must wait, because a lost block could change what comes of them.

use kedge_ledger::{
    Clause,
    testing::{account, shard},
};

use super::*;
use crate::chain::rig::*;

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
