//! The operator's moves, and what they ask of the other clients.
//!
//! Payers are never told of a move. They find out as real clients do, by being sent on.

use std::time::Duration;

use kedge_ledger::{
    AccountId, BucketId, BucketMap, Checked, Epoch, Height, Home, Input, Move, MoveOrder, Nonce,
    Order, OrderId, Place, ShardId, check_inputs,
};
use kedge_service::{Answer, Cursor, Query, Reply, Request};

use super::{Clients, Due, Errand};
use crate::{dice::Dice, plan::Plan, world::World};

/// What the operator knows.
pub(super) struct Mover {
    /// It goes by each hand-over, so it may order a bucket on that has yet to arrive.
    map: BucketMap,
    /// Each of those with its block, which a rebuild may lose.
    hand_overs: Vec<((ShardId, Height), BucketId, Home)>,
    /// The mean time between two orders, if there are any.
    pub(super) gap: Option<Duration>,
    /// The buckets that it may choose from.
    movable: Vec<BucketId>,
    orders: Vec<(ShardId, Checked)>,
    /// It has dice of its own, so that a storm with no moves does not depend on it.
    dice: Dice,
}

impl Mover {
    pub(super) fn new(plan: &Plan, world: &World) -> Self {
        // A divergence needs a payer on each shard. The last bucket has no accounts.
        let first = if plan.divergence { plan.setup.shards } else { 0 };
        Self {
            map: world.fixture.genesis.map(),
            hand_overs: Vec::new(),
            gap: plan.move_gap,
            movable: BucketId::first(plan.setup.balances.len() + 1).skip(first).collect(),
            orders: Vec::new(),
            dice: Dice::new(plan.setup.seed.rotate_right(2)),
        }
    }

    /// Whether `bucket` has been ordered to or from `shard`.
    pub(super) fn concerns(&self, bucket: BucketId, shard: ShardId) -> bool {
        self.orders.iter().any(|(source, input)| {
            let Input::Move(order) = input.as_ref() else { return false };
            let Move { destination, buckets } = &order.signed.body;
            [*source, *destination].contains(&shard) && buckets.iter().any(|it| it.0 == bucket)
        })
    }
}

impl Clients {
    /// Sees a move through. The buckets must share a shard.
    pub(crate) fn move_buckets(
        &mut self,
        world: &World,
        buckets: &[BucketId],
        destination: ShardId,
    ) {
        let (map, fixture) = (&self.mover.map, &world.fixture);
        let source = map.home(buckets[0]).shard;
        let buckets = buckets.iter().map(|&it| (it, map.home(it).epoch)).collect();
        let signed = fixture.sign(Move { destination, buckets }, &fixture.keys.operator());
        let enrolment = world.roster_evidence.as_ref().and_then(|it| it.enrolment(destination));
        let order = Input::Move(MoveOrder { signed, enrolment }.into());
        let order = check_inputs(&fixture.genesis, [order]).remove(0);
        self.mover.orders.push((source, order.clone()));
        self.submit(world.now, (source, order));
    }

    /// Forgets the hand-overs that `shard` has lost with its blocks after `last`.
    #[cfg(test)]
    pub(crate) fn forget_moves_after(&mut self, world: &World, shard: ShardId, last: Height) {
        let Mover { map, hand_overs, .. } = &mut self.mover;
        hand_overs.retain(|&((source, height), ..)| source != shard || height <= last);
        *map = world.fixture.genesis.map();
        for &(_, bucket, home) in &*hand_overs {
            map.learn(bucket, home);
        }
    }

    /// Where the operator last saw `bucket` go.
    pub(crate) fn home_of(&self, bucket: BucketId) -> Home {
        self.mover.map.home(bucket)
    }

    /// Orders a few buckets to any shard, or gives an old order again.
    pub(super) fn order_move(&mut self, world: &mut World) {
        let Mover { map, gap, movable, orders, dice, .. } = &mut self.mover;
        let Some(gap) = *gap else { return };
        self.agenda.add(world.now + dice.up_to(2 * gap), Due::Move);
        if let Some(old) = dice.pick_any(orders).filter(|_| dice.percent(10)) {
            return self.submit(world.now, old);
        }
        let first = movable[dice.skewed_index(movable.len())];
        let is_beside =
            |it: &BucketId| *it != first && map.home(*it).shard == map.home(first).shard;
        let others = dice.shuffled(Vec::from_iter(movable.iter().copied().filter(is_beside)));
        let buckets =
            Vec::from_iter([first].into_iter().chain(others).take(dice.pick(&[1, 1, 2, 5])));
        let destination = dice.pick(&world.shards());
        self.move_buckets(world, &buckets, destination);
    }

    /// Starts whatever `reply` has left to do for want of a bucket, or on account of one.
    pub(super) fn follow_moves(&mut self, world: &World, errand: &Errand, reply: &Reply) {
        let (shard, mut next) = (errand.shard(), Vec::new());
        match (errand, reply) {
            (Errand::Submit { input, open, .. }, reply) => match (input.as_ref(), reply) {
                (Input::Move(order), _) => {
                    let buckets = order.signed.body.buckets.iter();
                    next.extend(
                        buckets.map(|&(it, epoch)| Errand::Ask(shard, Query::Departure(it, epoch))),
                    );
                }
                (Input::Orders(signed), Reply::Orders(answers)) => {
                    let mut left = Vec::new();
                    for (index, id) in open.iter().map(|&it| (it, Order::id(&signed.body.0[it]))) {
                        match answers[index] {
                            Answer::Elsewhere(home) => {
                                self.wallets.learn(id.payer.bucket(), home);
                                left.push(index);
                            }
                            Answer::Used => next.push(Errand::Ask(shard, Query::Taken(id))),
                            Answer::Recorded(_) | Answer::Replayed(_) | Answer::Conflict(_) => {}
                        }
                    }
                    next.extend((!left.is_empty()).then(|| Errand::Submit {
                        shard,
                        input: input.clone(),
                        may_give_up: false,
                        open: left,
                    }));
                }
                _ => {}
            },
            (
                &Errand::Ask(_, Query::Departure(bucket, epoch)),
                &Reply::Departure(Some((height, to))),
            ) => {
                let home = Home { shard: to, epoch: epoch.next() };
                self.mover.map.learn(bucket, home);
                self.mover.hand_overs.push(((shard, height), bucket, home));
                let from = Place { height, index: 0 };
                next.push(Errand::Ask(shard, Query::Feed { from, limit: 40 }));
            }
            _ => {}
        }
        for errand in next {
            self.agenda.add(world.now + self.mover.dice.millis(1..60), Due::Attempt(errand));
        }
    }

    /// Now and then, a question about the moves of `account` in place of `other`.
    pub(super) fn read_of_moves(
        &mut self,
        account: AccountId,
        place: Place,
        other: Request,
    ) -> Request {
        let Mover { map, gap: Some(_), dice, .. } = &mut self.mover else { return other };
        let epoch = Epoch(dice.within(0..map.home(account.bucket()).epoch.0 + 2));
        let from = Cursor::new(epoch, dice.pick(&[Place::default(), place]));
        Request::Query(match dice.within(0..20) {
            0..3 => Query::Statement {
                account,
                from,
                limit: dice.pick(&[1, 3, 40]),
                selection: Default::default(),
            },
            3 => Query::Map(dice.percent(70).then_some(place.height)),
            4 => Query::Departure(account.bucket(), epoch),
            5 => Query::Taken(OrderId { payer: account, nonce: Nonce(dice.within(0..12)) }),
            _ => return other,
        })
    }

    /// Whether an unknown outcome of `input` may be in the archive of another shard.
    pub(super) fn has_moved(&self, input: &Checked) -> bool {
        let Input::Orders(signed) = input.as_ref() else { return false };
        signed.body.0.iter().any(|it| self.home_of(it.id().payer.bucket()).epoch > Epoch(0))
    }
}
