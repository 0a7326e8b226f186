use kedge_ledger::{Amount, Receipt, testing::*};
use kedge_ledger::{Scan, State};

use super::*;

/// Shard 0 has sent 30, which shard 1 has received, and then 5 and 7 in two more blocks.
struct Scene {
    ledger: Fixture,
    cut: Vec<Anchor>,
    states: [State; 2],
    stale: (Anchor, State),
    delivered: Evidence<Bundle>,
    in_flight: Vec<Evidence<Bundle>>,
}

impl Scene {
    fn new() -> Self {
        let mut ledger = Setup::new(2, [100, 10]).build();
        let [mut left, mut right] = [0, 1].map(|number| ledger.origin(shard(number)));
        let mut send = |left: &mut State, nonce, amount| {
            let block = ledger.block(left, [ledger.pay(transfer(0, nonce, 1, amount))]).block;
            let anchor = ledger.anchor_one(block.header);
            ledger.bundles(&block, &anchor).remove(0)
        };
        let delivered = send(&mut left, 0, 30);
        let stale = (delivered.anchor.clone(), left.clone());
        let in_flight = vec![send(&mut left, 1, 5), send(&mut left, 2, 7)];
        let received = ledger.block(&mut right, [delivered.clone().into()]).block;
        let cut = ledger.anchor(&[in_flight[1].anchor.header, received.header]);
        Self { ledger, cut, states: [left, right], stale, delivered, in_flight }
    }

    fn receipts(&self, bundles: &[Evidence<Bundle>]) -> Result<Total, Finding> {
        self.receipts_if(&[], bundles)
    }

    fn receipts_if(
        &self,
        unheard: &[ShardId],
        bundles: &[Evidence<Bundle>],
    ) -> Result<Total, Finding> {
        let books = self.states.each_ref().map(|state| state.sealed().books().clone());
        add_receipts(&self.ledger.genesis, &books[0], &books, bundles, (&[], unheard))
    }
}

fn add_accounts(anchor: &Anchor, state: &State) -> Result<Total, Finding> {
    let bytes = borsh::to_vec(state.sealed()).unwrap();
    let (scanned, census) = Scan::read(&mut &bytes[..], |_| Census::default()).unwrap();
    check_root(anchor, &scanned).map(|()| census.total)
}

#[test]
fn an_honest_ledger_adds_up_to_its_supply() {
    let scene = Scene::new();
    assert_eq!(check_cut(&scene.ledger.genesis, scene.cut[0].main_height(), &scene.cut), Ok(()));
    let accounts = [0, 1].map(|at| add_accounts(&scene.cut[at], &scene.states[at]).unwrap());
    assert_eq!(accounts, [Total { count: 1, amount: 58 }, Total { count: 1, amount: 40 }]);
    assert_eq!(scene.receipts(&scene.in_flight), Ok(Total { count: 2, amount: 12 }));
}

#[test]
fn a_cut_of_two_heights_or_with_a_forged_header_is_found() {
    let Scene { ledger, cut, stale, .. } = Scene::new();
    let check = |anchors: &[Anchor]| check_cut(&ledger.genesis, cut[0].main_height(), anchors);
    let mut forged = cut.clone();
    forged[1].listed.header.state.balances.0 += 1;
    assert_eq!(check(&forged), Err(Finding::Cut(shard(1))));
    assert_eq!(check(&[stale.0, cut[1].clone()]), Err(Finding::Cut(shard(0))));
    assert_eq!(check(&[cut[0].clone(), cut[0].clone()]), Err(Finding::Cut(shard(1))));
}

#[test]
fn accounts_that_are_not_the_anchored_ones_are_found_even_if_their_total_is_right() {
    let scene = Scene::new();
    let honest = scene.states[0].sealed();
    let renumbered = honest.accounts().map(|(_, it)| (account(2), it));
    let stolen = State::restore(honest.books().clone(), renumbered).unwrap();
    for state in [&stolen, &scene.stale.1] {
        assert_eq!(add_accounts(&scene.cut[0], state), Err(Finding::Root(shard(0))));
    }
}

#[test]
fn a_receipt_that_is_hidden_repeated_or_already_delivered_is_found() {
    let scene = Scene::new();
    let [first, second] = [0, 1].map(|at| scene.in_flight[at].clone());
    for bundles in [
        vec![],
        vec![first.clone()],
        vec![second.clone()],
        vec![first.clone(), first.clone(), second.clone()],
        vec![scene.delivered.clone(), first, second],
    ] {
        assert_eq!(scene.receipts(&bundles), Err(Finding::Channel(shard(0), shard(1))));
    }
}

#[test]
fn receipts_whose_amounts_were_swapped_are_found() {
    let scene = Scene::new();
    let mut bundles = scene.in_flight.clone();
    for (bundle, amount) in bundles.iter_mut().zip([7, 5]) {
        let Receipt::Credit(transfer) = &mut bundle.claim.receipts[0] else { unreachable!() };
        transfer.amount = Amount(amount);
    }
    assert_eq!(scene.receipts(&bundles), Err(Finding::Bundle(shard(0), EvidenceError::NotInBlock)));
}

#[test]
fn only_a_shard_that_is_unheard_needs_no_anchor_and_its_receipts_must_still_fit_their_block() {
    let scene = Scene::new();
    let mut bundles = scene.in_flight.clone();
    bundles[0].anchor.main = bundles[1].anchor.main.clone();
    let found = |error| Err(Finding::Bundle(shard(0), error));
    assert_eq!(scene.receipts_if(&[shard(1)], &bundles), found(EvidenceError::NotInMainBlock));
    assert_eq!(scene.receipts_if(&[shard(0)], &bundles), Ok(Total { count: 2, amount: 12 }));

    let Receipt::Credit(transfer) = &mut bundles[0].claim.receipts[0] else { unreachable!() };
    transfer.payee = account(3);
    assert_eq!(scene.receipts_if(&[shard(0)], &bundles), found(EvidenceError::NotInBlock));
}
