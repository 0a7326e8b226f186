//! Who is answered, while the end of an earlier receipt is kept back.

use kedge_ledger::{
    Input, Opening, Openings,
    testing::{account, shard, transfer},
};

use super::*;
use crate::chain::rig::*;

fn answered(deliveries: &mut Deliveries, home: &mut Rig) -> Vec<u64> {
    deliveries.advance(&mut home.context, &home.chain);
    let id = |action| match action {
        Action::Answer(id, Ok(Reply::Record(Some(_)))) | Action::Recall(id, _) => Some(id.0),
        _ => None,
    };
    home.context.actions.drain(..).filter_map(id).collect()
}

#[test]
fn a_credit_that_is_kept_back_holds_up_no_later_one_of_its_channel() {
    let ([mut home, mut source], new) = ([0, 1].map(Rig::new), account(PAYER + 4096));
    let openings = Openings(vec![Opening { account: new, owner: home.ledger.genesis.operator }]);
    home.execute([Input::Openings(home.ledger.sign(openings, &home.ledger.keys.operator()))]);
    let mut deliveries = Deliveries::default();
    for (number, payee) in (0..).zip([new.get(), PAYEE]) {
        source.execute([source.ledger.pay(transfer(4, number, payee, 5))]);
        let ticket = Ticket { source: shard(1), destination: shard(0), sequence: Sequence(number) };
        deliveries.wait(&mut home.context, RequestId(number), ticket);
    }
    home.execute([source.ship()]);
    assert_eq!(answered(&mut deliveries, &mut home), [1]);
    home.finish_block();
    assert_eq!(answered(&mut deliveries, &mut home), [0]);
}
