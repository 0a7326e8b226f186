//! What is done to a ledger. A script speaks in relative terms ("the next nonce", "all of the
//! balance"), so that it stays interesting however far it has run, and when it is shrunk.

use kedge_ledger::{Limits, testing::Setup};
use proptest::{collection::vec, prelude::*, sample::select};

/// Few enough to keep meeting: neighbours, sharers of a bucket, and the farthest there are.
pub(crate) const ACCOUNTS: [u64; 12] =
    [0, 1, 2, 3, 4, 4096, 4097, 8193, 5 * 4096 + 2, 1 << 39, (1 << 40) - 4095, (1 << 40) - 1];

/// How many of them exist at genesis.
const FOUNDERS: usize = 6;

#[derive(Clone, Debug)]
pub(crate) enum Step {
    /// A shard executes a piece. Shards are counted round, as is everything else here.
    Execute {
        shard: usize,
        /// That shard is busy, and so is the bucket of that one of the accounts.
        busy: Option<usize>,
        /// Whether it first fetches the accounts of all buckets that are on their way to it.
        stages: bool,
        inputs: Vec<Plan>,
    },
    Seal {
        shard: usize,
    },
    /// A shard is read back from its own snapshot.
    Restart {
        shard: usize,
    },
    /// An account's bucket is handed over by whoever holds it, at the start of a block.
    Move {
        account: u64,
        to: usize,
    },
}

#[derive(Clone, Debug)]
pub(crate) enum Plan {
    Orders {
        payer: Payer,
        orders: Vec<OrderPlan>,
    },
    /// One account's orders, signed by the owner of another.
    Theft {
        payer: Payer,
        thief: u64,
    },
    Open {
        accounts: Vec<u64>,
    },
    /// The bundle that is `offset` after the next one due from a source.
    Deliver {
        source: usize,
        offset: isize,
    },
    /// Any bundle that was ever sent, whoever it is for.
    Replay {
        bundle: usize,
    },
    /// An order to move these accounts' buckets, wherever they are.
    Move {
        accounts: Vec<u64>,
        to: usize,
    },
    /// Any order to move that was ever signed.
    MoveAgain {
        order: usize,
    },
    /// The first page of the map that a shard had some blocks ago.
    Homes {
        holder: usize,
        age: usize,
    },
    Junk(Junk),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Payer {
    Local(usize),
    Richest,
    Any(u64),
}

#[derive(Clone, Debug)]
pub(crate) struct OrderPlan {
    pub(crate) nonce_offset: i64,
    /// Without a payee, it is a cancellation.
    pub(crate) payee: Option<u64>,
    pub(crate) amount: AmountPlan,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum AmountPlan {
    Exactly(u64),
    BalancePlus(i64),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Junk {
    NoOrders,
    AlteredOrder,
    OpenedByStranger,
    WeakOwner,
    MovedByStranger,
    MovedToNowhere,
    AlteredHomes,
    AlteredBundle,
    UncertifiedBundle,
    /// Anchored with the main shard's own keys, and holding more than any supply.
    MintedBundle,
    /// Anchored likewise, and from a payer on the receiving shard who does not exist.
    GhostBundle,
}

pub(crate) fn setup() -> impl Strategy<Value = Setup> {
    let whole_supply = (0..FOUNDERS).prop_map(|holder| {
        (0..FOUNDERS).map(|at| if at == holder { u64::MAX } else { 0 }).collect()
    });
    let balances = prop_oneof![vec(0..50u64, FOUNDERS), whole_supply];
    (1..=4usize, balances, 1..=3u64, select(&[6, 9, 100][..])).prop_map(
        |(shards, balances, bundle_receipts, block_operations)| Setup {
            limits: Limits { block_operations, block_bytes: 8500, bundle_receipts },
            ..Setup::new(shards, balances)
        },
    )
}

pub(crate) fn steps() -> impl Strategy<Value = Vec<Step>> {
    let shard = || 0..12usize;
    let busy = proptest::option::weighted(0.15, shard());
    let step = prop_oneof![
        24 => (shard(), busy, proptest::bool::weighted(0.8), vec(plan(), 0..5))
            .prop_map(|(shard, busy, stages, inputs)| Step::Execute { shard, busy, stages, inputs }),
        4 => shard().prop_map(|shard| Step::Seal { shard }),
        1 => shard().prop_map(|shard| Step::Restart { shard }),
        3 => (account(), shard()).prop_map(|(account, to)| Step::Move { account, to }),
    ];
    vec(step, 0..100)
}

fn account() -> impl Strategy<Value = u64> {
    select(&ACCOUNTS[..])
}

fn plan() -> impl Strategy<Value = Plan> {
    let payer = || {
        let local = (0..12usize).prop_map(Payer::Local);
        prop_oneof![3 => local, 3 => Just(Payer::Richest), 1 => account().prop_map(Payer::Any)]
    };
    let junk = select(vec![
        Junk::NoOrders,
        Junk::AlteredOrder,
        Junk::OpenedByStranger,
        Junk::WeakOwner,
        Junk::MovedByStranger,
        Junk::MovedToNowhere,
        Junk::AlteredHomes,
        Junk::AlteredBundle,
        Junk::UncertifiedBundle,
        Junk::MintedBundle,
        Junk::GhostBundle,
    ]);
    prop_oneof![
        10 => (payer(), vec(order(), 1..4))
            .prop_map(|(payer, orders)| Plan::Orders { payer, orders }),
        1 => (payer(), account()).prop_map(|(payer, thief)| Plan::Theft { payer, thief }),
        1 => vec(account(), 1..3).prop_map(|accounts| Plan::Open { accounts }),
        8 => (0..12usize, mostly_zero())
            .prop_map(|(source, offset)| Plan::Deliver { source, offset: offset as isize }),
        1 => any::<usize>().prop_map(|bundle| Plan::Replay { bundle }),
        1 => (vec(account(), 1..4), 0..12usize).prop_map(|(accounts, to)| Plan::Move { accounts, to }),
        1 => any::<usize>().prop_map(|order| Plan::MoveAgain { order }),
        1 => (0..12usize, 0..3usize).prop_map(|(holder, age)| Plan::Homes { holder, age }),
        2 => junk.prop_map(Plan::Junk),
    ]
}

fn order() -> impl Strategy<Value = OrderPlan> {
    let amount = prop_oneof![
        5 => (0..8u64).prop_map(AmountPlan::Exactly),
        1 => select(&[1 << 63, u64::MAX - 1, u64::MAX][..]).prop_map(AmountPlan::Exactly),
        3 => mostly_zero().prop_map(AmountPlan::BalancePlus),
    ];
    (mostly_zero(), proptest::option::weighted(0.9, account()), amount)
        .prop_map(|(nonce_offset, payee, amount)| OrderPlan { nonce_offset, payee, amount })
}

fn mostly_zero() -> impl Strategy<Value = i64> {
    prop_oneof![8 => Just(0), 1 => Just(-1), 1 => Just(1)]
}
