//! A single payment has a short way through the transition function, which a deadline closes to it.

use super::*;

const OFFICER: u64 = STRIDE;
/// The accounts of bucket 0 from this slot on are each unusual in another way.
const FIRST_SLOT: u64 = 10;
const UNUSUAL: u64 = 7;

fn unusual(nth: u64) -> u64 {
    (FIRST_SLOT + nth) * STRIDE
}

fn world() -> World {
    let mut world = World::new();
    let open = |nth| world.appointment(unusual(nth), Currency::FIRST, Rights::default());
    let mut inputs = Vec::from_iter((0..UNUSUAL - 2).map(open));
    inputs.push(world.appointment(unusual(UNUSUAL - 2), DOLLARS, Rights::default()));
    inputs.push(world.appointment(SHARDS, Currency::FIRST, Rights::default()));
    world.block(0, inputs);

    let fund = (0..UNUSUAL - 2).map(|nth| Step::Pay(leg(0, unusual(nth), 20)));
    let id = |nth| account(unusual(nth));
    let limit = Step::Limit { account: id(3), till: account(0), limit: Amount(30) };
    let changes = [
        Step::Freeze(id(0), true),
        Step::Close(id(1), true),
        Step::Max(id(2), Some(Amount(25))),
        limit,
    ];
    let request = KeyedRequest::new(key(0, "set-up"), Digest::default(), fund.chain(changes));
    let made = world.block(0, vec![Input::Requests(world.batch(OFFICER, 0, vec![request]))]);
    let outcome = made.sealed.block.records.last().unwrap().requested().unwrap().outcome;
    assert!(matches!(outcome, Outcome::Done { .. }), "{outcome:?}");
    world.busy = vec![Busy::Shard(shard(2))];
    world
}

#[test]
fn a_payment_does_and_looks_at_the_same_by_either_way() {
    let [mut short, mut general] = [world(), world()];
    let accounts = Vec::from_iter((0..=SHARDS).chain([ISSUER]).chain((0..UNUSUAL).map(unusual)));
    let mut ends = BTreeMap::<String, u32>::new();
    for (&payer, &payee) in accounts.iter().flat_map(|it| accounts.iter().map(move |to| (it, to))) {
        let plain = |amount, currency| {
            let step = Step::Pay(Leg { currency, ..leg(payer, payee, amount) });
            KeyedRequest::payment(key(payer, "key"), [step].into(), None, Vec::new())
        };
        let mut requests = Vec::from_iter([0, 3, 4000].map(|it| plain(it, Currency::FIRST)));
        requests.extend([plain(1, DOLLARS), KeyedRequest { epoch: Epoch(1), ..plain(1, DOLLARS) }]);
        let [by_short, by_general] =
            [(&mut short, None), (&mut general, Some(NOW))].map(|(world, deadline)| {
                let with_deadline = |(it, name): (&KeyedRequest, _)| {
                    let (id, digest) = (key(payer, name), Digest::default());
                    KeyedRequest { id, digest, deadline, ..it.clone() }
                };
                let requests = requests.iter().zip(["a", "b", "c", "d", "e"]).map(with_deadline);
                let batch = world.batch(OFFICER, 0, requests.collect());
                let Made { sealed, unused, .. } = world.block(0, vec![Input::Requests(batch)]);
                (sealed.block.records, sealed.witness, unused, sealed.block.header.state)
            });
        assert_eq!(by_short, by_general, "{payer} pays {payee}");
        let outcomes =
            by_short.0.iter().filter_map(|it| Some(format!("{:?}", it.requested()?.outcome)));
        outcomes.for_each(|outcome| *ends.entry(outcome).or_default() += 1);
    }
    assert!(ends.len() >= 6, "{ends:?}");
}
