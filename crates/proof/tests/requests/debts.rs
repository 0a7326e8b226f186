//! Limits, forced payments and conversions, by which the ledger lends beyond its supply.

use super::*;

const ANN: u64 = 4 * STRIDE;
/// Lanes in her bucket: one with every right, one that may only lend, and one that may do all but that.
const BANKER: u64 = 5 * STRIDE;
const LENDER: u64 = 6 * STRIDE;
const OFFICER: u64 = STRIDE;

const DONE: Result<(), Result<Decline, Unused>> = Ok(());

fn min(limit: u64) -> Step {
    Step::Min(account(ANN), Amount(limit))
}

fn pay(payer: u64, payee: u64, amount: u64) -> Step {
    Step::Pay(leg(payer, payee, amount))
}

fn force(payee: u64, amount: u64) -> Step {
    Step::Compute { leg: leg(ANN, payee, amount), measure: Measure::Forced, less: StepSet(0) }
}

impl World {
    /// Ann has 100, and the ledger does not allow debts yet.
    fn with_bankers() -> Self {
        let mut world = Self::new();
        let lends = Rights { credit: true, ..Rights::default() };
        let all =
            [(ANN, Rights::default()), (BANKER, Rights { freeze: true, ..lends }), (LENDER, lends)];
        let opened = all.map(|(number, rights)| world.appointment(number, Currency::FIRST, rights));
        world.block(0, opened.into());
        assert_eq!(world.on(0, &[pay(0, ANN, 100)]), DONE);
        world
    }

    fn with_debts() -> Self {
        let mut world = Self::with_bankers();
        world.allow_debts();
        world
    }

    fn on(&mut self, lane: u64, steps: &[Step]) -> Result<(), Result<Decline, Unused>> {
        let home = self.states.iter().position(|it| it.account(account(lane)).is_some()).unwrap();
        let epoch = self.states[home].sealed().books().map.home(account(lane).bucket()).epoch;
        let request = KeyedRequest::new(key(lane, "key"), Digest::default(), steps.iter().copied());
        let batch = self.batch(lane, 0, vec![KeyedRequest { epoch, ..request }]);
        let Made { sealed, unused, .. } = self.block(home, vec![Input::Requests(batch)]);
        while self.deliver() {}
        self.check_supplies();
        match sealed.block.records.last().unwrap().requested().map(|it| it.outcome) {
            Some(Outcome::Done { .. }) => Ok(()),
            Some(Outcome::Declined { why, .. }) => Err(Ok(why)),
            None => Err(Err(unused[0])),
        }
    }

    /// Ann's own funds, and what she is lent.
    fn ann(&self) -> (i128, u64) {
        let ann = self.account(ANN);
        (ann.own_funds(), ann.terms.role.lent().0)
    }
}

#[test]
fn lending_takes_both_the_amendment_and_the_right() {
    let mut world = World::with_bankers();
    for step in [min(50), force(0, 1)] {
        assert_eq!(world.on(BANKER, &[step]), Err(Err(Unused::NoDebts)));
    }
    world.allow_debts();
    let not_allowed = Err(Err(Unused::NotAllowed(account(ANN))));
    for step in [min(50), force(0, 1)] {
        assert_eq!([OFFICER, ANN].map(|lane| world.on(lane, &[step])), [not_allowed; 2]);
    }
    world.on(OFFICER, &[Step::Freeze(account(ANN), true)]).unwrap();
    for step in [min(50), force(0, 1)] {
        assert_eq!([LENDER, BANKER].map(|lane| world.on(lane, &[step])), [not_allowed, DONE]);
    }
    assert_eq!(world.ann(), (99, 50));
}

#[test]
fn a_debtor_pays_down_to_its_min_and_a_lower_limit_takes_back_what_it_has() {
    let mut world = World::with_debts();
    world.on(LENDER, &[min(5000)]).unwrap();
    assert_eq!(world.on(ANN, &[pay(ANN, 1, 5101)]), Err(Ok(Decline::InsufficientFunds)));
    // Shard 1 now has more than the whole supply.
    world.on(ANN, &[pay(ANN, 1, 5000)]).unwrap();
    assert_eq!((world.ann(), world.account(1).balance.0), ((-4900, 5000), BALANCE + 5000));

    world.on(LENDER, &[min(0)]).unwrap();
    assert_eq!(world.ann(), (-4900, 4900));
    world.on(1, &[pay(1, ANN, 4910)]).unwrap();
    assert_eq!(world.on(ANN, &[pay(ANN, 1, 11)]), Err(Ok(Decline::InsufficientFunds)));
    world.on(LENDER, &[min(0)]).unwrap();
    assert_eq!(world.ann(), (10, 0));
}

#[test]
fn a_forced_payment_passes_the_min_and_is_undone_with_its_request() {
    let mut world = World::with_debts();
    let failing = [force(1, 300), pay(ANN, 1, 1)];
    assert_eq!(world.on(LENDER, &failing), Err(Ok(Decline::InsufficientFunds)));
    assert_eq!(world.states[0].summary().loans, Some(Loans::default()));

    world.on(LENDER, &[force(1, 60)]).unwrap();
    assert_eq!(world.account(ANN).terms.role, Role::Plain);
    world.on(LENDER, &[force(1, 240)]).unwrap();
    assert_eq!(world.ann(), (-200, 200));
    world.on(0, &[pay(0, ANN, 150)]).unwrap();
    assert_eq!(world.on(ANN, &[pay(ANN, 1, 1)]), Err(Ok(Decline::InsufficientFunds)));
    world.on(LENDER, &[force(1, 1)]).unwrap();
    assert_eq!(world.ann(), (-51, 51));
}

#[test]
fn a_closed_account_gets_no_higher_limit_and_is_forced_to_pay_only_its_own() {
    let mut world = World::with_debts();
    world.on(BANKER, &[Step::Close(account(ANN), true)]).unwrap();
    assert_eq!(world.on(BANKER, &[min(1)]), Err(Ok(Decline::NoSuchPayee)));
    assert_eq!(world.on(BANKER, &[force(1, 101)]), Err(Ok(Decline::InsufficientFunds)));
    assert_eq!([force(1, 100), min(0)].map(|step| world.on(BANKER, &[step])), [DONE; 2]);
    world.on(BANKER, &[Step::Close(account(ANN), false), min(5)]).unwrap();
    assert_eq!(world.ann(), (0, 5));
}

#[test]
fn a_ceiling_and_a_limit_leave_each_other_alone() {
    let mut world = World::with_debts();
    world.on(LENDER, &[Step::Max(account(ANN), Some(Amount(110))), min(500)]).unwrap();
    assert_eq!(world.on(0, &[pay(0, ANN, 11)]), Err(Ok(Decline::AboveMax)));
    assert_eq!(world.on(0, &[pay(0, ANN, 10)]), DONE);
    world.on(ANN, &[Step::Max(account(ANN), None)]).unwrap();
    assert_eq!((world.on(0, &[pay(0, ANN, 1)]), world.ann()), (DONE, (111, 500)));
}

#[test]
fn a_shard_lends_no_more_than_its_ceiling_and_a_debt_is_repaid_wherever_its_bucket_has_gone() {
    let mut world = World::with_debts();
    let (ceiling, too_large) =
        (Debts::ceiling(world.ledger.genesis.supply).0, Err(Ok(Decline::AmountTooLarge)));
    assert_eq!([ceiling + 1, u64::MAX].map(|it| world.on(LENDER, &[min(it)])), [too_large; 2]);
    world.on(LENDER, &[min(ceiling)]).unwrap();
    assert_eq!(world.on(LENDER, &[Step::Min(account(0), Amount(1))]), too_large);

    let map = world.states[0].sealed().books().map.clone();
    world.block(0, vec![world.ledger.move_to(shard(1), &map, [account(ANN).bucket()])]);
    while world.deliver() {}
    world.on(LENDER, &[min(0)]).unwrap();
    let repaid = Loans { lent: 0, repaid: ceiling.into() };
    assert_eq!((world.ann(), world.states[1].summary().loans), ((100, 0), Some(repaid)));
}

#[test]
fn a_funded_line_stays_funded_until_it_is_converted_and_its_lender_is_then_repaid_though_closed() {
    let mut world = World::with_debts();
    let funded = Step::Limit { account: account(ANN), till: account(0), limit: Amount(300) };
    world.on(OFFICER, &[funded, pay(ANN, 2, 150)]).unwrap();
    let convert =
        |lent| Step::Convert { account: account(ANN), lender: account(1), lent: Amount(lent) };
    for step in [min(300), force(2, 251), convert(299)] {
        assert_eq!(world.on(BANKER, &[step]), Err(Err(Unused::OtherLoan)));
    }
    world.on(STRIDE + 1, &[Step::Close(account(1), true)]).unwrap();
    let before = world.account(ANN);
    world.on(BANKER, &[convert(300)]).unwrap();

    let after = world.account(ANN);
    assert_eq!((after.balance, world.ann()), (before.balance, (-50, 300)));
    assert_eq!((after.terms.role.limit().0, world.account(1).balance.0), (300, BALANCE + 300));
    assert_eq!(world.on(BANKER, &[convert(300)]), Err(Err(Unused::OtherLoan)));
    assert_eq!(world.on(BANKER, &[funded]), Err(Err(Unused::NotAllowed(account(ANN)))));
}

#[test]
fn a_ledger_that_starts_with_a_debtor_allows_debts_and_counts_its_loan() {
    let mut world = World::with_debts();
    world.on(LENDER, &[force(0, 130)]).unwrap();
    let map = world.ledger.genesis.map();
    let origin = |state: &State| {
        let sealed = state.sealed();
        *State::origin(sealed.books().shard, map.clone(), sealed.accounts()).unwrap().summary()
    };
    let origins = Vec::from_iter(world.states.iter().map(origin));
    assert_eq!(origins[0].loans, Some(Loans { lent: 30, repaid: 0 }));

    let mut charter = Charter { origins, ..Charter::clone(&world.ledger.genesis) };
    assert!(Roster::origin(&Genesis::new(charter.clone()).unwrap()).debts_allowed().is_some());
    charter.origins[0].loans = None;
    assert_eq!(Genesis::new(charter), Err(CharterError::Supply));
}
