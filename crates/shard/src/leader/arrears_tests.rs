//! A shard knows when it has taken again every credit that it may have lost.

use kedge_ledger::{
    Clause, Height, Input, Seat, Truncation,
    testing::{shard, transfer},
};
use kedge_wire::Receipts;

use super::*;
use crate::{Entry, chain::rig::*};

/// Shard 0 after a loss, and the bundle that shard 1 had sent it. The roster says that was so many.
fn after_a_loss(sent: Option<Sequence>) -> (Rig, Input) {
    let [mut home, mut source] = [0, 1].map(Rig::new);
    source.execute([source.ledger.pay(transfer(4, 0, PAYER, 5))]);
    let tips = vec![FinalTip::ORIGIN, FinalTip { height: Height(1), sent }];
    let loss = Truncation::new((shard(0), Height(0)), false, home.chain.map(), tips);
    home.ledger.amend(Clause::Truncation(loss.into()));
    let evidence = home.ledger.roster();
    home.apply(Entry::Resume(evidence.of_amendment(evidence.roster.edition()).unwrap().into()));
    (home, source.ship())
}

#[test]
fn arrears_last_until_all_that_was_sent_before_the_loss_is_credited() {
    let (mut home, bundle) = after_a_loss(Some(Sequence(1)));
    let (mut arrears, inbox) = (Arrears::default(), Inbox::new(&home.context, &home.chain));
    assert!(arrears.remain(&home.context, &home.chain, &inbox), "the roster is old");
    home.context.roster = home.ledger.roster().roster;
    assert!(arrears.remain(&home.context, &home.chain, &inbox));
    home.execute([bundle]);
    assert!(!arrears.remain(&home.context, &home.chain, &inbox));
    assert!(!Arrears::default().remain(&home.context, &home.chain, &inbox), "a later leader");
}

#[test]
fn a_source_that_was_down_at_the_loss_must_show_that_it_has_no_more() {
    let ((mut home, bundle), seat) = (after_a_loss(None), Seat::ALL[0]);
    home.context.roster = home.ledger.roster().roster;
    home.execute([bundle]);
    let Rig { context, chain, .. } = &mut home;
    let (mut arrears, mut inbox) = (Arrears::default(), Inbox::new(context, chain));
    let arrivals = crate::leader::Arrivals::new(context);
    inbox.pull(context, chain, &crate::leader::Room::new(chain), &arrivals);
    let (next, settled) = (Some(Sequence(1)), Sequence(0));
    let nothing = Receipts { bundles: Vec::new(), next, settled, leader: Some(seat) };

    inbox.handle_receipts(context, (shard(1), seat), nothing.clone());
    assert!(arrears.remain(context, chain, &inbox), "it may still be replaying its log");
    inbox.note_puller((shard(1), seat));
    inbox.handle_receipts(context, (shard(1), seat), nothing);
    assert!(!arrears.remain(context, chain, &inbox));
}
