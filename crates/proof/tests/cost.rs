//! Cutting a block buys time with CPU, and never saves any.

use std::time::Duration;

use kedge_ledger::{
    Block, Order, Sealed, ThisThread,
    testing::{Setup, shard, transfer},
};
use kedge_proof::{BadCost, Cost, MAX_SEGMENTS, Segment, Span, prove};
use proptest::{collection, prelude::*};

/// A block whose pieces have these many payments each.
fn sealed(pieces: &[u64]) -> Sealed {
    let ledger = Setup::new(1, [1000, 0]).build();
    let (mut state, mut nonces) = (ledger.origin(shard(0)), 0..);
    for &count in pieces {
        let orders =
            nonces.by_ref().take(count as usize).map(|it| Order::Pay(transfer(0, it, 1, 1)));
        let piece = ledger.piece((count > 0).then(|| ledger.orders(orders)));
        state.execute(&ledger.genesis, piece).unwrap();
    }
    state.seal(&ledger.genesis).unwrap()
}

fn costs(cost: Cost, block: &Block, bounds: &[u32]) -> Vec<Duration> {
    bounds
        .array_windows()
        .map(|&[start, end]| cost.of_segment(block, Span { start, end }))
        .collect()
}

fn any_cost() -> impl Strategy<Value = Cost> {
    let amount = || prop_oneof![0..2000u32, any::<u32>()];
    (amount(), amount(), 0..=100u8).prop_map(
        |(cpu_ms, cpu_us_per_transfer, segment_fixed_percent)| Cost {
            cpu_ms,
            cpu_us_per_transfer,
            segment_fixed_percent,
            ..Cost::default()
        },
    )
}

#[test]
fn four_equal_segments_cost_1450_ms() {
    let costs = costs(Cost::default(), &sealed(&[3; 4]).block, &[0, 1, 2, 3, 4]);
    assert_eq!(costs, [Duration::from_micros(362_500); 4]);
    assert_eq!(costs.iter().sum::<Duration>(), Duration::from_millis(1450));
}

#[test]
fn a_segment_pays_for_its_share_of_the_operations_and_not_of_the_pieces() {
    let cost = Cost { cpu_us_per_transfer: 15_000, ..Cost::default() };
    let costs = costs(cost, &sealed(&[8, 1, 1]).block, &[0, 1, 3]);
    assert_eq!(costs, [150 + 800, 150 + 200].map(Duration::from_millis));
}

#[test]
fn a_prover_that_gives_up_hands_over_nothing() {
    let Sealed { block, witness, .. } = sealed(&[1]);
    let segment = Segment::whole(block.pieces, witness);
    assert_eq!(prove(&segment, Duration::from_secs(1), &mut ThisThread), None);
}

#[test]
fn settings_that_make_no_sense_are_refused() {
    let with_segments = |segments| Cost { segments, ..Cost::default() }.validate();
    let (most, refused) = (MAX_SEGMENTS as u8, Err(BadCost::Segments));
    assert_eq!([0, 1, most, most + 1].map(with_segments), [refused, Ok(()), Ok(()), refused]);

    let with_fixed = |it| Cost { segment_fixed_percent: it, ..Cost::default() }.validate();
    assert_eq!([1, 100].map(with_fixed), [Ok(()); 2]);
    assert_eq!([0, 101].map(with_fixed), [Err(BadCost::FixedPercent); 2]);
}

proptest! {
    #[test]
    fn one_segment_costs_exactly_what_its_block_does(
        cost in any_cost(),
        pieces in collection::vec(0..8u64, 1..8),
    ) {
        let block = sealed(&pieces).block;
        let transfers = pieces.iter().sum::<u64>() * u64::from(cost.cpu_us_per_transfer);
        let whole = Duration::from_millis(cost.cpu_ms.into()) + Duration::from_micros(transfers);
        prop_assert_eq!([cost.of(&block), cost.of_segment(&block, Span::whole(&block))], [whole; 2]);
    }

    #[test]
    fn every_cut_adds_the_fixed_cost_to_that_of_the_whole(
        cost in any_cost(),
        pieces in collection::vec(0..8u64, 1..8),
        cuts in collection::btree_set(1..7u32, 0..MAX_SEGMENTS),
    ) {
        let (block, end) = (sealed(&pieces).block, pieces.len() as u32);
        let cuts = Vec::from_iter(cuts.into_iter().filter(|&at| at < end));
        let total: Duration = costs(cost, &block, &[&[0][..], &cuts, &[end]].concat()).iter().sum();
        let least = cost.of(&block) + cost.fixed() * cuts.len() as u32;
        let rounding = Duration::from_nanos(cuts.len() as u64);
        prop_assert!((least..=least + rounding).contains(&total));
    }
}
