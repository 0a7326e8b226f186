//! Names and holds, through restarts and moves.

use kedge_ledger::{
    Amount, Batch, Epoch, Height, KeyedRequest, Nonce, Timestamp, Unused,
    testing::{account, leg},
};
use kedge_service::{Executed, Fate};

use super::*;
use crate::chain::rig::*;

fn at(slot: u32) -> AccountId {
    account(PAYER).bucket().account(slot).unwrap()
}

fn hold_id(slot: u32, nonce: u64) -> OrderId {
    OrderId { payer: at(slot), nonce: Nonce(nonce) }
}

impl Rig {
    /// Runs each request with its slot, in one batch.
    fn run(&mut self, requests: &[(KeyedRequest, u32)]) -> Vec<Fate> {
        let epoch = self.chain.map().home(account(PAYER).bucket()).epoch;
        let all = Vec::from_iter(requests.iter().map(|it| KeyedRequest { epoch, ..it.0.clone() }));
        let slots = (0..).zip(requests).map(|(position, it)| (position, it.1)).collect();
        let batch = self.batch(0, self.chain.seen(), &all).batch().unwrap().clone();
        self.execute([Input::Requests(Batch { slots, ..batch.clone() })]);
        self.chain.batch(&batch.signed).unwrap().fates
    }
}

fn page(chain: &Chain, question: Catalog) -> (Vec<u32>, bool) {
    let Ok(CatalogReply::Page(page)) = chain.catalog(&question) else { panic!("no page") };
    (page.holds.iter().map(|it| it.id.payer.slot()).collect(), page.more)
}

fn due(chain: &Chain, now: u64) -> Vec<u32> {
    page(chain, Catalog::Due { now: Timestamp(now), after: None, limit: 9 }).0
}

#[test]
fn a_name_is_given_once_whoever_asks_and_only_in_its_own_bucket() {
    let mut rig = Rig::with_officers(0);
    let [a, b, c] = ["a", "b", "c"].map(|text| rig.opening(text, Some(name("ada"))));
    let stray = rig.opening("d", Some(name("bob").in_bucket(account(PAYEE).bucket())));
    let fates = rig.run(&[(a, 1), (b, 2), (stray, 3)]);
    assert_eq!(made(&fates[0]), Some(hold_id(1, 0)));
    let unused = [Unused::NameTaken, Unused::OtherBucket(account(PAYER))];
    assert_eq!(fates[1..], unused.map(Fate::Unused));
    rig.finish_blocks(WINDOW_BLOCKS + 1);
    assert_eq!(rig.run(&[(c, 2)]), [Fate::Unused(Unused::NameTaken)]);
    assert_eq!([name("ada"), name("bob")].map(|it| rig.chain.named(it)), [Some(at(1)), None]);
}

#[test]
fn names_and_holds_are_found_after_a_restart_and_only_at_the_home_of_their_bucket() {
    let [mut first, mut second] = [0, 1].map(Rig::with_officers);
    let ada = first.opening("open", Some(name("ada")));
    first.run(&[(ada, 1), (hold("a", 5, 30), 2), (hold("b", 7, 20), 3), (hold("c", 9, 10), 4)]);
    first.run(&[(doing("release", [Step::Release(hold_id(4, 0))]), 0)]);
    first.finish_block();
    let check = |chain: &Chain| {
        assert_eq!(chain.holder(name("ada").into()).unwrap().unwrap().id, at(1));
        let payer = chain.holder(account(PAYER).into()).unwrap().unwrap();
        assert_eq!((payer.account.balance, payer.held), (Amount(88), Amount(12)));
        assert_eq!([20, 21, 31].map(|now| due(chain, now)), [vec![], vec![3], vec![3, 2]]);
        let of = |after| page(chain, Catalog::HoldsOf { payer: payer.id, after, limit: 1 });
        assert_eq!([None, Some(at(2))].map(of), [(vec![2], true), (vec![3], false)]);
        assert_eq!(chain.hold(hold_id(4, 0)), Ok(HoldState::Ended));
        assert_eq!(chain.hold(hold_id(4, 1)), Ok(HoldState::Unknown));
        let ended = |currency| {
            chain.index.ended_hold(at(0).bucket(), kedge_ledger::Currency(currency), 9, 0..99)
        };
        assert_eq!([0, 1].map(ended), [Some(4), None]);
    };
    check(&first.chain);
    check(&first.restart(|_| {}).unwrap());

    first.hand_payer_to(&mut second);
    check(&second.chain);
    let home = Home { shard: second.context.shard, epoch: Epoch(1) };
    assert_eq!(
        (first.chain.holder(name("ada").into()), due(&first.chain, 99)),
        (Err(home), vec![])
    );
    let again = second.opening("again", Some(name("ada")));
    assert_eq!(second.run(&[(again, 9)]), [Fate::Unused(Unused::NameTaken)]);
}

#[test]
fn each_hold_that_one_slot_keeps_in_one_block_is_read_back_with_its_own_nonce() {
    let mut rig = Rig::new(0);
    let renew = |text, nonce| {
        let again = Step::Hold { leg: leg(PAYER, PAYEE, 2), expires: Timestamp(nonce) };
        (doing(text, [Step::Release(hold_id(1, nonce)), again]), 1)
    };
    rig.run(&[(hold("a", 1, 0), 1), renew("b", 0)]);
    rig.finish_block();
    let fates = rig.run(&[renew("c", 1), renew("d", 2), renew("late", 2)]);
    let expected = [Some(hold_id(1, 2)), Some(hold_id(1, 3)), None];
    assert_eq!(Vec::from_iter(fates.iter().map(made)), expected);
    assert_eq!((rig.chain.index.held(account(PAYER)), due(&rig.chain, 9)), (Amount(2), vec![1]));

    let (block, _) = rig.finish_block();
    let batches = block.pieces.iter().flat_map(Piece::batches);
    let before = |id| block.change(id).unwrap().before.unwrap().nonce;
    let places = (Height(2), &[1, 4, 7][..]);
    let all = Executed::all(places, (&block.records, &block.stamps), batches, None, before);
    assert_eq!(Vec::from_iter(all.into_iter().map(|it| it.unwrap().made)), expected);
}
