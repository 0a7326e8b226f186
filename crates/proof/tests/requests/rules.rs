//! One short story for each rule.

use kedge_proof::Rejection;

use super::*;

const OFFICER: u64 = STRIDE;
/// The account in the slot that these tests deal, and one that the operator opens.
const DEALT: u64 = 5 * STRIDE;
const NEIGHBOUR: u64 = 6 * STRIDE;
/// An account of another owner on shard 0.
const STRANGER: u64 = SHARDS;

type Ended = Result<Outcome, Unused>;

fn done(records: u8) -> Ended {
    Ok(Outcome::Done { records })
}

fn declined(step: u8, why: Decline) -> Ended {
    Ok(Outcome::Declined { step, why })
}

fn not_allowed(number: u64) -> Ended {
    Err(Unused::NotAllowed(account(number)))
}

fn pay(payer: u64, payee: u64, amount: u64) -> Step {
    Step::Pay(leg(payer, payee, amount))
}

fn steps(scope: u64, steps: impl IntoIterator<Item = Step>) -> KeyedRequest {
    KeyedRequest::new(key(scope, "key"), Digest::default(), steps)
}

impl World {
    fn with_accounts() -> Self {
        Self::new().and_accounts()
    }

    /// Its genesis has no level, and its shards have not switched.
    fn lenient() -> Self {
        Self::of(Setup { founding: None, ..Self::setup() }).and_accounts()
    }

    fn and_accounts(mut self) -> Self {
        let open = |number| self.appointment(number, Currency::FIRST, Rights::default());
        self.block(0, vec![open(NEIGHBOUR), open(STRANGER)]);
        self
    }

    /// Runs one request on shard 0.
    fn run(&mut self, lane: u64, request: KeyedRequest) -> Ended {
        let slots = vec![(0, account(DEALT).slot())];
        let batch = Batch { slots, ..self.batch(lane, 0, vec![request]) };
        let Made { sealed, unused, .. } = self.block(0, vec![Input::Requests(batch)]);
        let requested = sealed.block.records.last().unwrap().requested();
        requested.map(|it| it.outcome).ok_or_else(|| unused[0])
    }

    fn as_officer(&mut self, all: impl IntoIterator<Item = Step>) -> Ended {
        self.run(OFFICER, steps(OFFICER, all))
    }

    /// The issuer's account is a lane with no rights.
    fn as_owner(&mut self, all: impl IntoIterator<Item = Step>) -> Ended {
        self.run(ISSUER, steps(ISSUER, all))
    }

    fn balances<const N: usize>(&self, numbers: [u64; N]) -> [u64; N] {
        numbers.map(|number| self.account(number).balance.0)
    }
}

#[test]
fn a_split_that_fails_at_its_last_leg_takes_no_money_no_nonce_and_no_ticket() {
    let mut world = World::with_accounts();
    let split = |last| [pay(0, 1, 10), pay(0, STRANGER, 20), pay(0, 1, last)];
    assert_eq!(world.as_owner(split(971)), declined(2, Decline::InsufficientFunds));
    assert_eq!(world.account(0).standing(), Standing { balance: Amount(1000), nonce: Nonce(0) });
    assert_eq!(world.states[0].sealed().books().channels, []);

    assert_eq!(world.as_owner(split(970)), done(3));
    while world.deliver() {}
    assert_eq!(world.balances([0, 1, STRANGER]), [0, 1980, 20]);
}

#[test]
fn a_missing_payee_declines_a_split_on_its_own_shard_and_has_one_leg_returned_from_another() {
    let mut world = World::with_accounts();
    assert_eq!(world.as_owner([pay(0, 1, 1), pay(0, 30, 2)]), declined(1, Decline::NoSuchPayee));
    assert_eq!(world.as_owner([pay(0, 1, 1), pay(0, 31, 2)]), done(2));
    while world.deliver() {}
    assert_eq!(world.balances([0, 1]), [999, 1001]);
}

#[test]
fn a_request_is_done_at_its_deadline_and_declined_after() {
    let mut world = World::new();
    let by = |time| KeyedRequest { deadline: Some(Timestamp(time)), ..steps(0, [pay(0, 1, 1)]) };
    assert_eq!(world.run(0, by(NOW.0)), done(1));
    assert_eq!(world.run(0, by(NOW.0 - 1)), declined(0, Decline::Expired));
    assert_eq!(world.balances([0]), [999]);
}

#[test]
fn a_request_that_can_never_run_as_it_is_keeps_its_key() {
    let mut world = World::with_accounts();
    let later = KeyedRequest { epoch: Epoch(1), ..steps(0, []) };
    assert_eq!(world.run(0, later), Err(Unused::Moved));
    assert_eq!(world.run(0, steps(1, [])), Err(Unused::Moved));
    assert_eq!(world.run(0, steps(30, [])), Err(Unused::NoSuchAccount(account(30))));
    assert_eq!(world.as_owner([pay(0, 1, 0)]), Err(Unused::ZeroAmount));
    assert_eq!(world.as_owner([pay(STRANGER, 0, 1)]), Err(Unused::OtherBucket(account(STRANGER))));
    world.busy = vec![Busy::Shard(shard(1))];
    assert_eq!(world.as_owner([pay(0, 2, 1), pay(0, 1, 1)]), Err(Unused::Busy));
    assert_eq!(world.balances([0]), [1000]);
}

#[test]
fn no_stranger_can_use_up_a_key_or_pay_from_a_neighbour() {
    let mut world = World::with_accounts();
    assert_eq!(world.run(STRANGER, steps(0, [])), not_allowed(0));
    let stranger = world.owner(STRANGER).public();
    assert_eq!(world.as_owner([Step::Rekey(account(NEIGHBOUR), stranger)]), done(1));
    assert_eq!(world.run(STRANGER, steps(NEIGHBOUR, [pay(0, STRANGER, 1)])), not_allowed(0));
}

#[test]
fn only_an_officer_with_the_right_opens_freezes_or_recovers_and_only_until_dismissed() {
    let mut world = World::with_accounts();
    let (id, owner) = (account(STRANGER), world.owner(0).public());
    let open = Step::Open { owner, currency: DOLLARS, name: Some(AccountName([1; 16])) };
    assert_eq!(world.as_owner([open]), not_allowed(ISSUER));
    assert_eq!(world.as_owner([Step::Freeze(account(0), true)]), not_allowed(0));
    assert_eq!(world.as_owner([Step::Close(account(0), true)]), not_allowed(0));
    assert_eq!(world.as_officer([open]), done(1));
    assert_eq!(world.as_officer([open]), Err(Unused::NoSlot));
    assert_eq!(world.account(DEALT).terms.currency, DOLLARS);

    let (clerk, rights) =
        (7 * STRIDE, Rights { open: true, freeze: true, recover: false, credit: false });
    world.block(0, vec![world.appointment(clerk, Currency::FIRST, rights)]);
    let recover = steps(STRANGER, [Step::Rekey(id, owner)]);
    assert_eq!(world.run(clerk, recover.clone()), not_allowed(STRANGER));
    assert_eq!(world.run(OFFICER, recover), done(1));

    let (dismissal, appointment) =
        (world.by_operator(Appointment::Dismiss(account(OFFICER))), world.inputs[0].clone());
    assert_eq!(world.block(0, vec![dismissal, appointment]).voids, [Void::AlreadyOpen]);
    assert_eq!(world.as_officer([Step::Freeze(account(0), true)]), not_allowed(0));
}

#[test]
fn a_frozen_account_receives_but_its_owner_can_neither_pay_nor_rekey() {
    let mut world = World::with_accounts();
    assert_eq!(world.as_officer([pay(0, NEIGHBOUR, 9), Step::Freeze(account(0), true)]), done(2));
    assert_eq!(world.as_owner([pay(0, NEIGHBOUR, 1)]), declined(0, Decline::Frozen));
    let thief = world.owner(9).public();
    assert_eq!(world.as_owner([Step::Rekey(account(0), thief)]), not_allowed(0));
    assert_eq!(world.as_owner([pay(NEIGHBOUR, 0, 9)]), done(1));

    let by_nonce = transfer(0, 1, NEIGHBOUR, 1);
    let made = world.block(0, vec![world.ledger.pay(by_nonce)]);
    assert_eq!(made.sealed.block.records, [Record::Declined(by_nonce, Decline::Frozen)]);
}

#[test]
fn a_closed_account_sends_credits_back_but_takes_its_own_returns() {
    let mut world = World::new();
    assert_eq!(world.as_officer([pay(0, 31, 5), Step::Close(account(0), true)]), done(2));
    world.block(1, vec![world.ledger.pay(transfer(1, 0, 0, 7))]);
    while world.deliver() {}
    assert_eq!(world.balances([0, 1]), [1000, 1000]);
}

#[test]
fn no_payment_changes_its_currency() {
    let mut world = World::new();
    world.block(1, vec![world.appointment(NEIGHBOUR + 1, DOLLARS, Rights::default())]);
    let dollars = |payee| Step::Pay(Leg { currency: DOLLARS, ..leg(ISSUER, payee, 5000) });
    assert_eq!(world.as_owner([pay(ISSUER, 0, 1)]), declined(0, Decline::WrongCurrency));
    assert_eq!(world.as_owner([dollars(0)]), declined(0, Decline::NoSuchPayee));
    assert_eq!(world.as_owner([dollars(1), dollars(NEIGHBOUR + 1)]), done(2));
    while world.deliver() {}
    assert_eq!(world.balances([1, NEIGHBOUR + 1, ISSUER]), [1000, 5000, Currency::SUPPLY.0 - 5000]);
}

#[test]
fn a_currency_comes_in_turn_with_a_code_and_an_issuer_of_its_own() {
    let world = World::new();
    let (roster, dollars) = (world.ledger.roster().roster, world.dollars());
    let applies = |issue| {
        let signed = world.ledger.amendment(&roster, Clause::Currency(issue));
        roster.amended(&world.ledger.genesis, &signed).is_ok()
    };
    let at = |number| Opening { account: account(number), ..dollars.issuer };
    let euros =
        Issue { currency: Currency(2), code: *b"EUR\0\0\0\0\0", decimals: 2, issuer: at(9) };
    assert!(applies(euros));
    assert!(applies(Issue { currency: Currency::FIRST, issuer: at(0), ..euros }));
    for wrong in [
        Issue { currency: DOLLARS, ..euros },
        Issue { currency: Currency(3), ..euros },
        Issue { currency: Currency::FIRST, ..euros },
        Issue { issuer: dollars.issuer, ..euros },
        Issue { issuer: at(0), ..euros },
        Issue { code: dollars.code, ..euros },
        Issue { code: *b"E\0R\0\0\0\0\0", ..euros },
        Issue { decimals: 19, ..euros },
    ] {
        assert!(!applies(wrong), "{wrong:?}");
    }
}

#[test]
fn a_hold_ends_once_and_only_its_release_pays_out_of_it() {
    let mut world = World::with_accounts();
    let hold = Step::Hold { leg: leg(0, STRANGER, 100), expires: NOW };
    let release = |nonce| Step::Release(OrderId { payer: account(DEALT), nonce: Nonce(nonce) });
    assert_eq!(world.as_owner([release(0)]), declined(0, Decline::NoSuchHold));
    assert_eq!(world.as_owner([hold]), done(2));
    assert_eq!(world.as_owner([hold]), Err(Unused::NoSlot));
    assert_eq!(world.as_owner([pay(DEALT, 0, 1)]), not_allowed(DEALT));
    assert_eq!(world.as_owner([pay(0, DEALT, 1)]), declined(0, Decline::NoSuchPayee));
    let by_nonce =
        world.ledger.sign(Orders(vec![Order::Pay(transfer(DEALT, 0, 0, 1))]), &world.owner(0));
    assert_eq!(world.block(0, vec![Input::Orders(by_nonce)]).voids, [Void::NotOwner]);

    assert_eq!(world.as_owner([release(0), pay(0, STRANGER, 60)]), done(2));
    assert_eq!(world.balances([0, DEALT, STRANGER]), [940, 0, 60]);
    assert_eq!(world.as_owner([hold]), done(1));
    assert_eq!(world.as_owner([release(0)]), declined(0, Decline::NoSuchHold));
    assert_eq!(world.as_owner([release(1)]), done(1));
}

#[test]
fn a_hold_whose_payer_has_a_new_owner_is_released_by_anybody_once_it_has_expired() {
    for (expires, ended) in [(NOW.0, not_allowed(0)), (NOW.0 - 1, done(1))] {
        let mut world = World::new();
        let hold = Step::Hold { leg: leg(0, 1, 100), expires: Timestamp(expires) };
        let rekey = Step::Rekey(account(0), world.owner(9).public());
        assert_eq!(world.as_owner([hold, rekey]), done(3));
        let release = Step::Release(OrderId { payer: account(DEALT), nonce: Nonce(0) });
        assert_eq!(world.as_owner([release]), ended);
    }
}

#[test]
fn a_credit_line_is_never_swept_and_what_is_over_its_limit_cannot_be_spent() {
    let mut world = World::with_accounts();
    let (borrower, till) = (account(NEIGHBOUR), account(0));
    let limit = |limit| Step::Limit { account: borrower, till, limit: Amount(limit) };
    let (currency, reference) = Default::default();
    let sweep = Step::Sweep { payer: borrower, payee: account(STRANGER), currency, reference };
    assert_eq!(world.as_owner([limit(100), sweep]), done(2));
    assert_eq!(world.as_owner([pay(0, NEIGHBOUR, 5), sweep]), done(2));
    assert_eq!(world.as_officer([pay(NEIGHBOUR, STRANGER, 70), limit(20)]), done(3));
    assert_eq!(world.balances([0, NEIGHBOUR, STRANGER]), [925, 0, 75]);

    assert_eq!(world.as_owner([pay(0, NEIGHBOUR, 60)]), done(1));
    assert_eq!(world.as_owner([pay(NEIGHBOUR, 0, 11)]), declined(0, Decline::InsufficientFunds));
    assert_eq!(world.as_owner([pay(NEIGHBOUR, 0, 10)]), done(1));
}

impl World {
    /// Shard 0 began with the lenient rules, and has switched.
    fn switched() -> Self {
        let mut world = Self::lenient();
        world.ledger.amend(Clause::Level(Level::STRICT));
        let switch = Input::Amended(world.ledger.roster().of_edition().unwrap().into());
        assert_eq!(world.block(0, vec![switch.clone(), switch]).voids, [Void::NotForShards]);
        world
    }
}

fn lend(till: u64, limit: u64) -> Step {
    Step::Limit { account: account(NEIGHBOUR), till: account(till), limit: Amount(limit) }
}

#[test]
fn an_owner_takes_nothing_out_of_a_frozen_account_once_the_rules_are_strict() {
    for (mut world, kept) in
        [(World::lenient(), 0), (World::switched(), 100), (World::with_accounts(), 100)]
    {
        world.as_owner([lend(0, 100)]).unwrap();
        world.as_officer([Step::Freeze(account(NEIGHBOUR), true)]).unwrap();
        assert_eq!(world.as_owner([lend(0, 0)]).is_ok(), kept == 0);
        assert_eq!(world.balances([NEIGHBOUR, 0]), [kept, 1000 - kept]);
        world.as_officer([lend(0, 0)]).unwrap();
        assert_eq!(world.balances([NEIGHBOUR, 0]), [0, 1000]);
    }
}

#[test]
fn an_owner_cannot_repay_its_debt_to_itself() {
    let mut world = World::with_accounts();
    assert_eq!(world.as_officer([lend(0, 100)]), done(2));
    assert_eq!(world.as_owner([lend(0, 0)]), not_allowed(NEIGHBOUR));
}

#[test]
fn an_owner_can_set_up_an_overdue_line_and_cannot_lift_its_limit_later() {
    let mut world = World::with_accounts();
    assert_eq!(world.as_owner([lend(0, 100), pay(NEIGHBOUR, 0, 100), lend(0, 40)]), done(4));
    assert_eq!(world.as_owner([lend(0, 100)]), not_allowed(NEIGHBOUR));
}

#[test]
fn a_closed_account_is_lent_nothing_and_still_repays() {
    let mut world = World::with_accounts();
    assert_eq!(world.as_officer([lend(0, 100), Step::Close(account(NEIGHBOUR), true)]), done(3));
    assert_eq!(world.as_officer([lend(0, 101)]), declined(0, Decline::NoSuchPayee));
    assert_eq!(world.as_officer([lend(0, 0)]), done(2));
    let reopening = steps(NEIGHBOUR, [lend(0, 5), Step::Close(account(NEIGHBOUR), false)]);
    assert_eq!(world.run(OFFICER, reopening), done(3));
}

#[test]
fn an_officer_uses_a_strangers_key_only_for_its_rights_over_that_account() {
    let mut world = World::with_accounts();
    let freeze = |number| Step::Freeze(account(number), true);
    for all in [vec![], vec![freeze(NEIGHBOUR)], vec![freeze(STRANGER), pay(0, 1, 1)]] {
        assert_eq!(
            world.run(OFFICER, steps(STRANGER, all)),
            not_allowed(STRANGER),
            "the stranger's key is used"
        );
    }
    assert_eq!(world.run(OFFICER, steps(STRANGER, [freeze(STRANGER)])), done(1));
}

fn with_an_empty_till(mut world: World) -> World {
    let till = Till { source: account(1), is_for_credit: false };
    let (owner, name) = (world.owner(0).public(), Some(till.name_in(account(0).bucket())));
    assert_eq!(world.as_officer([Step::Open { owner, currency: Currency::FIRST, name }]), done(1));
    world
}

#[test]
fn a_request_whose_till_is_short_keeps_its_key() {
    let mut world = with_an_empty_till(World::with_accounts());
    assert_eq!(world.as_officer([pay(0, 1, 5), pay(DEALT, 1, 5)]), not_allowed(DEALT));
    assert_eq!(world.as_officer([lend(DEALT, 5)]), not_allowed(DEALT));
    assert_eq!(world.balances([0]), [1000]);
}

#[test]
fn a_reserved_issuer_opens_no_account() {
    let mut world = World::with_accounts();
    let (lane, owner) = (8 * STRIDE, world.owner(0).public());
    let issuer = Opening { account: account(lane), owner };
    let issue = Issue { currency: Currency(2), issuer, ..world.dollars() };
    world.block(0, vec![world.by_operator(issue.reservation())]);
    let open = Step::Open { owner, currency: Currency::FIRST, name: None };
    assert_eq!(world.run(lane, steps(0, [open])), not_allowed(0));
}

#[test]
fn a_payee_that_is_closed_while_an_exchange_is_on_its_way_takes_its_side_and_nothing_else() {
    assert_eq!(close_an_exchanges_payee(World::with_accounts()), 1100);
}

#[test]
fn blocks_from_before_the_switch_replay_by_the_lenient_rules() {
    assert_eq!(World::lenient().run(OFFICER, steps(STRANGER, [])), done(0));
    assert_eq!(close_an_exchanges_payee(World::lenient()), 1000);

    let mut world = with_an_empty_till(World::lenient());
    let short = |step| declined(step, Decline::InsufficientFunds);
    assert_eq!(world.as_officer([pay(0, 1, 5), pay(DEALT, 1, 5)]), short(1));
    assert_eq!(world.as_officer([lend(DEALT, 5)]), short(0));
}

/// Gives the payee's balance in the end.
fn close_an_exchanges_payee(mut world: World) -> u64 {
    let till = Till { source: account(2), is_for_credit: false };
    let (owner, name) = (world.owner(0).public(), Some(till.name_in(account(0).bucket())));
    let open = Step::Open { owner, currency: Currency::FIRST, name };
    world.as_officer([open, pay(0, DEALT, 2)]).unwrap();
    assert_eq!(world.as_officer([pay(0, 1, 100), pay(DEALT, NEIGHBOUR, 1)]), done(2));
    assert_eq!(world.as_officer([pay(0, 1, 20), pay(0, NEIGHBOUR, 1)]), done(2));
    assert_eq!(world.as_owner([pay(0, 1, 3), pay(DEALT, NEIGHBOUR, 1)]), done(2));

    let closing = world.batch(STRIDE + 1, 0, vec![steps(1, [Step::Close(account(1), true)])]);
    world.block(1, vec![Input::Requests(closing)]);
    while world.deliver() {}
    world.balances([1])[0]
}

#[test]
fn a_plain_payment_from_a_till_comes_back_from_a_closed_account() {
    let mut world = World::with_accounts();
    let till = Till { source: account(2), is_for_credit: false };
    let (owner, name) = (world.owner(0).public(), Some(till.name_in(account(0).bucket())));
    let open = Step::Open { owner, currency: Currency::FIRST, name };
    world.as_officer([open, pay(0, DEALT, 90)]).unwrap();
    let closing = world.batch(STRIDE + 1, 0, vec![steps(1, [Step::Close(account(1), true)])]);
    world.block(1, vec![Input::Requests(closing)]);

    assert_eq!(world.as_officer([pay(DEALT, 1, 5)]), done(1));
    assert_eq!(world.as_officer([pay(DEALT, 1, 5), pay(DEALT, 1, 6)]), done(2));
    while world.deliver() {}
    assert_eq!(world.balances([DEALT, 1]), [90, 1000]);
}

#[test]
fn a_dismissed_custodians_exchange_pays_both_sides_too() {
    let mut world = World::with_accounts();
    let till = Till { source: account(2), is_for_credit: false };
    let (owner, name) = (world.owner(0).public(), Some(till.name_in(account(0).bucket())));
    let open = Step::Open { owner, currency: Currency::FIRST, name };
    world.as_officer([open, pay(0, DEALT, 90)]).unwrap();
    world.block(1, vec![world.appointment(NEIGHBOUR + 1, DOLLARS, Rights::default())]);
    world.block(0, vec![world.by_operator(Appointment::Dismiss(account(OFFICER)))]);
    let sell = Step::Pay(Leg { currency: DOLLARS, ..leg(ISSUER, NEIGHBOUR + 1, 100) });
    assert_eq!(world.as_officer([sell, pay(DEALT, 1, 90)]), done(2));

    let closing = world.batch(STRIDE + 1, 0, vec![steps(1, [Step::Close(account(1), true)])]);
    world.block(1, vec![Input::Requests(closing)]);
    while world.deliver() {}
    assert_eq!(world.balances([NEIGHBOUR + 1, 1]), [100, 1090]);
}

#[test]
fn a_binding_leg_reads_as_the_order_with_its_terms() {
    let plain = transfer(0, 0, 1, 5);
    let ticket = Ticket { source: shard(0), destination: shard(1), sequence: Sequence(0) };
    let record = Record::Sent(Transfer { is_binding: true, ..plain }, ticket);
    assert_eq!(record.order(), Some(Order::Pay(plain)));
}

#[test]
fn no_signer_can_make_its_order_binding_or_carried() {
    let plain = transfer(0, 0, 1, 5);
    for it in [Transfer { is_binding: true, ..plain }, Transfer { is_carried: true, ..plain }] {
        assert_eq!(borsh::from_slice::<Transfer>(&borsh::to_vec(&it).unwrap()).unwrap(), it);
        assert!(borsh::from_slice::<Order>(&borsh::to_vec(&Order::Pay(it)).unwrap()).is_err());
    }
}

/// No total covers dollars, so only the verifier's own sum stands in the way.
#[test]
fn a_block_that_loses_dollars_is_rejected() {
    let ledger = Setup::new(1, [0]).build();
    let terms = Terms { currency: DOLLARS, ..Terms::default() };
    let full =
        Account { terms, ..Account::new(ledger.keys.owner(account(0)).public(), Amount(u64::MAX)) };
    let accounts = [0, 1].map(|number| (account(number), full));
    let mut state = State::origin(shard(0), ledger.genesis.map(), accounts).unwrap();
    let order = ledger.pay(Transfer { currency: DOLLARS, ..transfer(0, 0, 1, 5) });
    let Sealed { block, witness, .. } = ledger.block(&mut state, [order]);

    let (header, segments) = (block.header, vec![Segment::whole(block.pieces, witness)]);
    let proof = Proof { header, endorsements: ledger.endorse(&header), enrolment: None, segments };
    assert_eq!(verify(&ledger.genesis, header.prior_root, proof), Err(Rejection::ImpossibleState));
}

#[test]
fn a_batch_is_flawed_if_it_is_out_of_bounds_or_was_changed_after_signing() {
    let world = World::new();
    let flaw = |batch| world.ledger.piece([Input::Requests(batch)]).inputs[0].sound().err();
    let of = |count, request| world.batch(0, 0, vec![request; count]);
    let (payment, size) = (steps(0, [pay(0, 1, 1)]), Some(Flaw::BatchSize));
    let noted = |bytes| KeyedRequest { metadata: vec![0; bytes], ..payment.clone() };
    assert_eq!(flaw(of(MAX_BATCH - 1, payment.clone())), None);
    assert_eq!(flaw(of(MAX_BATCH, payment.clone())), size);
    assert_eq!(flaw(of(0, payment.clone())), size);
    assert_eq!(flaw(of(1, noted(MAX_METADATA_BYTES + 1))), size);
    assert_eq!(flaw(of(500, noted(MAX_METADATA_BYTES))), size);
    assert_eq!(flaw(of(1, steps(0, [pay(0, 1, 1); MAX_STEPS + 1]))), size);
    assert_eq!(flaw(Batch { screened: Vec::new(), ..of(1, payment.clone()) }), size);
    let weak = steps(0, [Step::Rekey(account(0), PublicKey([0; 32]))]);
    assert_eq!(flaw(of(1, weak)), Some(Flaw::WeakKey));

    let mut forged = of(1, payment.clone());
    let mut changed = (**forged.signed).clone();
    changed.body.seen.height = Height(1);
    forged.signed = Arc::new(changed.into());
    assert_eq!(flaw(forged), Some(Flaw::Signature));
}

#[test]
fn the_archive_does_not_say_a_keyed_payment_twice() {
    let mut world = World::new();
    let requests = (0..1000).map(|number| request(key(0, &number.to_string()), [leg(0, 1, 1)]));
    let batch = Input::Requests(world.batch(0, 0, requests.collect()));
    let block = world.block(0, vec![batch.clone()]).sealed.block;
    let bytes_per_payment = (encoded_length(&block) - encoded_length(&batch)) / 1000;
    assert_eq!((block.records.len(), bytes_per_payment), (2001, 24));
}
