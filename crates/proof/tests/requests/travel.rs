//! Entries that travel, and accounts with ceilings.

use super::*;

/// One account of the first owner's in each of the three buckets. Each has 100, and has opted in.
const ANN: u64 = 4 * STRIDE;
const BOB: u64 = ANN + 1;
const CAT: u64 = ANN + 2;
/// That owner's lane with every right.
const OFFICER: u64 = STRIDE;

fn pay(payer: u64, payee: u64, amount: u64) -> Step {
    Step::Pay(leg(payer, payee, amount))
}

fn at_most(number: u64, bound: i64) -> Step {
    Step::Check { account: account(number), at_least: None, at_most: Some(bound) }
}

fn entry(scope: u64, steps: &[Step]) -> KeyedRequest {
    let digest = Digest::of_call(CallKind::Entry, b"");
    KeyedRequest::new(key(scope, "key"), digest, steps.iter().copied()).travelling()
}

impl World {
    fn with_travellers() -> Self {
        Self::new().and_travellers()
    }

    fn and_travellers(mut self) -> Self {
        for (home, number) in [ANN, BOB, CAT].into_iter().enumerate() {
            let opening = Opening { account: account(number), owner: self.owner(0).public() };
            let (currency, rights) = Default::default();
            let open =
                self.by_operator(Appointment::Open { opening, currency, name: None, rights });
            self.block(home, vec![open, self.ledger.pay(transfer(home as u64, 0, number, 100))]);
            self.configure(number, Step::RemoteDebits(Some(account(number)), true));
        }
        self
    }

    fn home(&self, number: u64) -> usize {
        let bucket = account(number).bucket();
        self.states.iter().position(|it| it.sealed().books().holds(bucket)).unwrap()
    }

    /// Signs `request` with the first owner's key, on `lane`.
    fn ask(&mut self, lane: u64, request: KeyedRequest) -> Result<Outcome, Unused> {
        let home = self.home(lane);
        let epoch = self.states[home].sealed().books().map.home(request.id.scope.bucket()).epoch;
        let body = self.batch(lane, 0, vec![KeyedRequest { epoch, ..request }]).signed.body.clone();
        let signed = self.ledger.sign(body, &self.owner(0));
        let Made { sealed, unused, .. } = self.block(home, vec![signed.into()]);
        sealed
            .block
            .records
            .last()
            .unwrap()
            .requested()
            .map(|it| it.outcome)
            .ok_or_else(|| unused[0])
    }

    fn configure(&mut self, number: u64, step: Step) {
        assert_eq!(self.ask(number, entry(number, &[step])), Ok(Outcome::Done { records: 1 }));
    }

    /// Has the bucket's own officer do `step`.
    fn control(&mut self, number: u64, step: Step) {
        let batch = self.batch(STRIDE + number % STRIDE, 0, vec![entry(number, &[step])]);
        assert_eq!(self.block(self.home(number), vec![Input::Requests(batch)]).unused, []);
    }

    /// Delivers all that is in flight, and gives how the last entry to arrive anywhere ended.
    fn settle(&mut self) -> Option<StayEnd> {
        let mut last = None;
        while let Some(made) = self.deliver_next() {
            self.check_supplies();
            for record in made.sealed.block.records {
                if let Record::Stayed(stay) = record {
                    last = Some(stay.end);
                }
            }
        }
        last
    }

    /// How an entry of the officer's ended, wherever that was.
    fn travel(&mut self, steps: &[Step]) -> StayEnd {
        match self.ask(OFFICER, entry(ANN, steps)).unwrap() {
            Outcome::Declined { step, why } => StayEnd::Declined { step, why },
            Outcome::Done { .. } => self.settle().unwrap_or(StayEnd::Done),
        }
    }

    fn travellers(&self) -> [u64; 3] {
        [ANN, BOB, CAT].map(|it| self.account(it).balance.0)
    }

    fn send_bucket(&mut self, number: u64, to: u64) {
        let home = self.home(number);
        let map = self.states[home].sealed().books().map.clone();
        self.block(home, vec![self.ledger.move_to(shard(to), &map, [account(number).bucket()])]);
    }
}

/// Runs `test` with the three buckets on three shards, on two, and on one.
fn wherever_buckets_live(test: impl Fn(World)) {
    for moves in [&[][..], &[(CAT, 1)], &[(BOB, 0)], &[(BOB, 0), (CAT, 0)]] {
        let mut world = World::with_travellers();
        moves.iter().for_each(|&(number, to)| world.send_bucket(number, to));
        world.settle();
        test(world);
    }
}

#[test]
fn only_the_last_visit_can_spend_what_the_entry_pays() {
    wherever_buckets_live(|mut world| {
        let journal = [pay(ANN, CAT, 70), pay(BOB, CAT, 35), pay(CAT, ANN, 200), pay(CAT, BOB, 5)];
        assert_eq!(world.travel(&journal), StayEnd::Done);
        assert_eq!(world.travellers(), [230, 70, 0]);

        let relay = [pay(ANN, BOB, 50), pay(BOB, CAT, 100), at_most(CAT, 500)];
        let why = Decline::InsufficientFunds;
        assert_eq!(world.travel(&relay), StayEnd::Declined { step: 1, why });
        assert_eq!(world.travellers(), [230, 70, 0]);
    });
}

#[test]
fn results_travel_with_the_entry() {
    wherever_buckets_live(|mut world| {
        let compute = |leg, measure, less| Step::Compute { leg, measure, less: StepSet(less) };
        let steps = [
            compute(leg(ANN, CAT, 130), Measure::UpTo, 0),
            at_most(BOB, 100),
            compute(leg(BOB, CAT, 130), Measure::Exactly, 0b001),
            compute(leg(CAT, BOB, 100), Measure::Exactly, 0b010),
            compute(leg(CAT, ANN, 135), Measure::Exactly, 0b110),
        ];
        assert_eq!(world.travel(&steps), StayEnd::Done);
        assert_eq!(world.travellers(), [5, 70, 225]);
    });
}

#[test]
fn any_refusal_on_the_way_sends_every_leg_back() {
    type Spoil = fn(&mut World) -> Step;
    let last: [(Spoil, u8, Decline); 7] = [
        (|_| pay(CAT, ANN, 200), 2, Decline::InsufficientFunds),
        (|_| at_most(CAT, 119), 2, Decline::CheckFailed),
        (|_| pay(2, ANN, 1), 2, Decline::NotOwner),
        (|_| pay(CAT + STRIDE, ANN, 1), 2, Decline::NoSuchAccount),
        (
            |it| {
                (it.configure(CAT, Step::RemoteDebits(Some(account(CAT)), false)), pay(CAT, ANN, 1))
                    .1
            },
            2,
            Decline::NoRemoteDebits,
        ),
        (
            |it| {
                (it.configure(CAT, Step::Max(account(CAT), Some(Amount(119)))), pay(CAT, ANN, 1)).1
            },
            1,
            Decline::AboveMax,
        ),
        (
            |it| (it.control(CAT, Step::Freeze(account(CAT), true)), pay(CAT, ANN, 1)).1,
            2,
            Decline::Frozen,
        ),
    ];
    for (spoil, step, why) in last {
        let mut world = World::with_travellers();
        let steps = [pay(ANN, CAT, 10), pay(BOB, CAT, 10), spoil(&mut world)];
        assert_eq!(world.travel(&steps), StayEnd::Declined { step, why });
        assert_eq!(world.travellers(), [100; 3]);
    }
}

#[test]
fn the_legs_of_several_payers_pass_a_closing_and_a_ceiling_and_so_need_a_lane_that_may_freeze() {
    let mut world = World::with_travellers();
    let exchange = [pay(ANN, BOB, 10), pay(CAT, ANN, 30)];
    assert_eq!(world.ask(ANN, entry(ANN, &exchange)), Err(Unused::NotAllowed(account(ANN))));

    world.ask(OFFICER, entry(ANN, &exchange)).unwrap();
    world.control(BOB, Step::Close(account(BOB), true));
    world.configure(ANN, Step::Max(account(ANN), Some(Amount(0))));
    assert_eq!(world.settle(), Some(StayEnd::Done));
    assert_eq!(world.travellers(), [120, 110, 70]);

    // One payer's legs bind nobody, and need no right.
    world.ask(ANN, entry(ANN, &[pay(ANN, BOB, 10), at_most(CAT, 70)])).unwrap();
    assert_eq!(world.settle(), Some(StayEnd::Done));
    assert_eq!(world.travellers(), [120, 110, 70]);
}

#[test]
fn an_entry_that_binds_is_declined_if_it_arrives_over_a_minute_late() {
    for (late_us, end) in
        [(0, StayEnd::Done), (1, StayEnd::Declined { step: 1, why: Decline::Expired })]
    {
        let mut world = World::with_travellers();
        world.ask(OFFICER, entry(ANN, &[pay(ANN, BOB, 10), pay(BOB, ANN, 10)])).unwrap();
        world.now = Timestamp(NOW.0 + DEFAULT_TRAVEL_US + late_us);
        assert_eq!((world.settle(), world.travellers()), (Some(end), [100; 3]));
    }
}

#[test]
fn an_entry_follows_a_bucket_that_moves_and_its_return_follows_its_payer() {
    for (amount, balances) in [(30, [120, 80, 100]), (300, [100; 3])] {
        let mut world = World::with_travellers();
        world.ask(OFFICER, entry(ANN, &[pay(ANN, BOB, 10), pay(BOB, ANN, amount)])).unwrap();
        world.send_bucket(BOB, 2);
        world.send_bucket(ANN, 2);
        world.settle();
        assert_eq!(world.travellers(), balances);
    }
}

#[test]
fn a_backlog_leaves_the_key_unused_at_the_first_shard_and_declines_the_entry_at_a_later_one() {
    let (mut world, steps) = (World::with_travellers(), [ANN, BOB, CAT].map(|it| pay(it, CAT, 1)));
    world.busy = vec![Busy::Shard(shard(1))];
    assert_eq!(world.ask(OFFICER, entry(ANN, &steps)), Err(Unused::Busy));
    world.busy = vec![Busy::Shard(shard(2)), Busy::Shard(shard(0))];
    let why = Decline::DestinationBusy;
    assert_eq!(world.travel(&steps), StayEnd::Declined { step: 2, why });
    assert_eq!(world.travellers(), [100; 3]);
}

#[test]
fn the_longest_entry_travels_and_one_that_no_bundle_could_hold_does_not_set_out() {
    let visiting = |visits: usize, each: usize| {
        let payers = [ANN, BOB, CAT].into_iter().cycle().take(visits);
        Vec::from_iter(payers.flat_map(|it| vec![pay(it, ANN + (it + 1) % STRIDE % 3, 1); each]))
    };
    let mut world = World::with_travellers();
    assert_eq!(world.travel(&visiting(MAX_VISITS, MAX_STEPS / MAX_VISITS)), StayEnd::Done);
    assert_eq!(world.travellers(), [92, 100, 108]);
    assert_eq!(world.ask(OFFICER, entry(ANN, &visiting(MAX_VISITS + 1, 1))), Err(Unused::TooLong));

    let limits = Limits { bundle_receipts: 4, ..Limits::MAX };
    let mut world = World::of(Setup { limits, ..World::setup() }).and_travellers();
    assert_eq!(world.travel(&visiting(2, 1)), StayEnd::Done);
    assert_eq!(world.ask(OFFICER, entry(ANN, &visiting(3, 1))), Err(Unused::TooLong));
}

#[test]
fn a_request_of_an_earlier_level_does_not_travel() {
    let (mut world, steps) = (World::with_travellers(), [pay(ANN, BOB, 1), pay(BOB, ANN, 1)]);
    assert_eq!(entry(ANN, &steps).level(), kedge_ledger::Level::EXPLICIT);
    for digest in [Digest::default(), Digest::of_call(CallKind::Entry, b"")] {
        let old = KeyedRequest::new(key(ANN, "key"), digest, steps);
        assert_eq!(old.weight(), steps.len());
        assert_eq!(world.ask(OFFICER, old), Err(Unused::OtherBucket(account(BOB))));
    }
}

#[test]
fn entries_and_receipts_share_a_bundle_in_their_order() {
    let mut world = World::with_travellers();
    let (payment, exchange) = ([pay(ANN, BOB, 1)], [pay(ANN, BOB, 2), pay(BOB, ANN, 103)]);
    let requests = [&payment[..], &exchange, &payment].map(|steps| entry(ANN, steps));
    world.block(0, vec![Input::Requests(world.batch(OFFICER, 0, requests.into()))]);
    let bundle = &world.in_flight[0].0.claim;
    let numbers = Vec::from_iter(bundle.numbered_receipts().map(|(it, _)| it.0));
    assert_eq!((world.in_flight.len(), numbers), (1, vec![0, 2]));
    assert_eq!((world.settle(), world.travellers()), (Some(StayEnd::Done), [199, 1, 100]));
}

#[test]
fn no_payment_passes_a_ceiling_but_a_return_or_a_release_can() {
    let mut world = World::with_travellers();
    let over = Ok(Outcome::Declined { step: 0, why: Decline::AboveMax });
    world.configure(ANN, Step::Max(account(ANN), Some(Amount(105))));
    assert_eq!(world.ask(0, entry(0, &[pay(0, ANN, 6)])), over);
    let by_nonce = transfer(0, world.account(0).nonce.0, ANN, 6);
    let made = world.block(0, vec![world.ledger.pay(by_nonce)]);
    assert_eq!(made.sealed.block.records, [Record::Declined(by_nonce, Decline::AboveMax)]);

    world.ask(BOB, entry(BOB, &[pay(BOB, ANN, 6), pay(BOB, ANN, 5)])).unwrap();
    world.settle();
    assert_eq!(world.travellers(), [105, 95, 100]);

    let hold = Step::Hold { leg: leg(ANN, BOB, 20), expires: Timestamp(0) };
    let batch = world.batch(ANN, 0, vec![entry(ANN, &[hold, pay(ANN, BOB + STRIDE, 30)])]);
    world.block(0, vec![Input::Requests(Batch { slots: vec![(0, 9)], ..batch })]);
    world.ask(0, entry(0, &[pay(0, ANN, 50)])).unwrap();
    world.block(0, vec![Input::Expiries(Expiries(vec![account(9 * STRIDE)]))]);
    world.settle();
    assert_eq!(world.travellers(), [155, 95, 100]);
}

#[test]
fn only_its_owner_opts_an_account_in_or_caps_it_and_not_through_a_freeze() {
    let mut world = World::with_travellers();
    for step in [Step::RemoteDebits(Some(account(BOB)), true), Step::Max(account(BOB), None)] {
        let batch = world.batch(STRIDE + 1, 0, vec![entry(STRIDE + 1, &[step])]);
        let unused = world.block(1, vec![Input::Requests(batch)]).unused;
        assert_eq!(unused, [Unused::NotAllowed(account(BOB))]);
    }
    world.control(ANN, Step::Freeze(account(ANN), true));
    for step in [Step::RemoteDebits(Some(account(ANN)), false), Step::Max(account(ANN), None)] {
        assert_eq!(world.ask(ANN, entry(ANN, &[step])), Err(Unused::NotAllowed(account(ANN))));
        assert_eq!(world.ask(OFFICER, entry(ANN, &[step])), Ok(Outcome::Done { records: 1 }));
    }
}
