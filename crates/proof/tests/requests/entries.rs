//! The rules of sub-accounts, of changes to holds and of expiry that no teller can be made to break.

use std::num::NonZeroU64;

use super::*;

const HOLD: OrderId = OrderId { payer: AccountId::TREASURY, nonce: Nonce(0) };

impl World {
    /// Runs `steps` with the key and the lane of `signer`, and deals them `slot`.
    fn run_steps(&mut self, signer: u64, slot: u32, steps: &[Step]) -> Result<Outcome, Unused> {
        let id = key(signer, &self.inputs.len().to_string());
        let request = KeyedRequest::new(id, Digest::default(), steps.iter().copied());
        let batch = Batch { slots: vec![(0, slot)], ..self.batch(signer, 0, vec![request]) };
        let Made { sealed, unused, .. } = self.block(0, vec![Input::Requests(batch)]);
        match unused[..] {
            [why] => Err(why),
            _ => Ok(sealed.block.records.last().unwrap().requested().unwrap().outcome),
        }
    }

    /// Account 0 holds 10 for account 1, in slot 5.
    fn with_hold(expires: Timestamp) -> (Self, OrderId) {
        let mut world = Self::new();
        world.run_steps(0, 5, &[Step::Hold { leg: leg(0, 1, 10), expires }]).unwrap();
        (world, OrderId { payer: account(5 * STRIDE), ..HOLD })
    }
}

fn adjust(hold: OrderId, amount: u64) -> Step {
    Step::Adjust {
        hold,
        payer_slot: 0,
        amount: Some(Amount(amount)),
        expires: None,
        may_grow: true,
    }
}

fn capture(hold: OrderId, amount: u64) -> Step {
    let (amount, reference) = (NonZeroU64::new(amount), Reference::default());
    Step::Capture { hold, payer_slot: 0, to: None, amount, reference, keep: true }
}

fn declined(why: Decline) -> Result<Outcome, Unused> {
    Ok(Outcome::Declined { step: 0, why })
}

#[test]
fn only_an_owner_whose_lane_may_open_accounts_opens_a_sub_account_and_they_do_not_nest() {
    let mut world = World::new();
    let under = |parent| Step::OpenChild {
        parent: account(parent),
        label: "a".parse().unwrap(),
        currency: DOLLARS,
    };
    let refused = |number| Err(Unused::NotAllowed(account(number)));
    assert_eq!(world.run_steps(0, 5, &[under(0)]), refused(0));
    assert_eq!(world.run_steps(STRIDE, 5, &[under(STRIDE)]), refused(STRIDE));
    assert_eq!(world.run_steps(STRIDE, 5, &[under(0)]), Ok(Outcome::Done { records: 1 }));
    assert_eq!(world.account(5 * STRIDE).parent(account(5 * STRIDE)).unwrap().0, account(0));
    assert_eq!(world.run_steps(STRIDE, 6, &[under(5 * STRIDE)]), refused(5 * STRIDE));

    let given_away = [Step::Rekey(account(0), world.owner(9).public())];
    world.run_steps(STRIDE, 6, &given_away).unwrap();
    assert_eq!(world.run_steps(STRIDE, 6, &[under(0)]), refused(0));
}

/// Its signer has read the hold as it was, and the payment after it would exceed what is left.
#[test]
fn a_plain_release_of_a_hold_that_has_changed_does_nothing_and_keeps_its_key() {
    let (mut world, hold) = World::with_hold(NOW);
    world.run_steps(0, 6, &[adjust(hold, 4)]).unwrap();
    let stale = [Step::Release(hold), Step::Pay(leg(0, 1, 10))];
    assert_eq!(world.run_steps(0, 6, &stale), Err(Unused::Hold(0, HoldFault::Changed)));
    let by_next_nonce = OrderId { nonce: Nonce(1), ..hold };
    assert_eq!(
        world.run_steps(0, 6, &[Step::Release(by_next_nonce)]),
        declined(Decline::NoSuchHold)
    );
    assert_eq!(
        world.run_steps(0, 6, &[capture(by_next_nonce, 1)]),
        Err(Unused::Hold(0, HoldFault::Unknown))
    );
    assert_eq!(world.account(0).balance, Amount(BALANCE - 4));
}

#[test]
fn a_frozen_payers_hold_can_shrink_and_can_neither_grow_nor_pay() {
    let (mut world, hold) = World::with_hold(NOW);
    world.run_steps(STRIDE, 6, &[Step::Freeze(account(0), true)]).unwrap();
    assert_eq!(world.run_steps(0, 6, &[adjust(hold, 11)]), declined(Decline::Frozen));
    assert_eq!(world.run_steps(0, 6, &[capture(hold, 1)]), declined(Decline::Frozen));
    assert_eq!(world.run_steps(0, 6, &[adjust(hold, 9)]), Ok(Outcome::Done { records: 2 }));
}

#[test]
fn expiry_gives_back_only_a_hold_whose_time_has_passed_and_only_once() {
    let (mut world, live) = World::with_hold(NOW);
    let late = OrderId { payer: account(6 * STRIDE), ..HOLD };
    world
        .run_steps(0, 6, &[Step::Hold { leg: leg(0, 1, 7), expires: Timestamp(NOW.0 - 1) }])
        .unwrap();
    assert_eq!(world.run_steps(0, 7, &[capture(late, 1)]), declined(Decline::Expired));
    assert_eq!(world.run_steps(0, 7, &[adjust(late, 1)]), declined(Decline::Expired));

    let named =
        vec![live.payer, account(0), account(9 * STRIDE), account(1), late.payer, late.payer];
    let made = world.block(0, vec![Input::Expiries(Expiries(named))]);
    let back = Record::Paid(transfer(6 * STRIDE, 0, 0, 7));
    assert_eq!(made.sealed.block.records, [back, Record::Noted(Note::Expired(late))]);
    assert_eq!(made.voids.len(), 5);
    world.check_supplies();
}
