//! Where the ledger's records came from. Each needs an attempt that was neither forged nor refused,
//! and cannot be older than the first such attempt.

use rustc_hash::FxHashMap;

use super::{
    Broken, Report,
    model::Model,
    timeline::{Source, Timeline},
};
use crate::history::{
    Account, Answer, Bucket, Epoch, Fact, Failure, Micros, Node, Opening, Operation, Order, Owner,
    Promise, Seen, Shard, Via,
};

const SEATS: usize = 5;

#[derive(Default)]
pub(super) struct Senders {
    attempts: FxHashMap<Wish, Attempts>,
    /// The first epoch from which each bucket was ordered to move. Nobody else moves it after that.
    moved: FxHashMap<Bucket, Epoch>,
    /// Only the fault runner notes faults, and on its ledger nobody else has ever moved a bucket.
    is_sole_operator: bool,
    outages: Vec<Outage>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Wish {
    Order(Order),
    Opening(Account, Owner),
    Move(Bucket, Epoch, Shard),
}

#[derive(Default)]
struct Attempts {
    /// The start and the number of the first that could take effect.
    first_possible: Option<(Micros, u64)>,
    /// The number of one that could not.
    impossible: Option<u64>,
}

struct Outage {
    number: u64,
    during: std::ops::Range<Micros>,
    shard: Shard,
    seats: Vec<u8>,
}

impl Senders {
    pub(super) fn note(&mut self, number: u64, operation: &Operation) {
        let is_refusal = |it: &Failure| matches!(it, Failure::Refused(_) | Failure::Rejected(_));
        let mut attempt = |wish, is_impossible| {
            let Attempts { first_possible, impossible } = self.attempts.entry(wish).or_default();
            if is_impossible {
                *impossible = Some(number);
            } else if first_possible.is_none_or(|(time, _)| operation.invoked < time) {
                *first_possible = Some((operation.invoked, number));
            }
        };
        match &operation.seen {
            Seen::Submit { orders, forged } => {
                for (order, answer) in orders {
                    let is_refused = matches!(answer, Answer::Failed(it) if is_refusal(it));
                    attempt(Wish::Order(*order), *forged || is_refused);
                }
            }
            Seen::Open { account, owner, answer } => {
                let is_refused = matches!(answer, Opening::Failed(it) if is_refusal(it));
                attempt(Wish::Opening(*account, *owner), is_refused);
            }
            Seen::Move { buckets, destination, failure } => {
                for &(bucket, epoch) in buckets {
                    attempt(
                        Wish::Move(bucket, epoch, *destination),
                        failure.as_ref().is_some_and(is_refusal),
                    );
                    self.moved.entry(bucket).and_modify(|it| *it = epoch.min(*it)).or_insert(epoch);
                }
            }
            Seen::Fault { .. } => self.is_sole_operator = true,
            Seen::NoMajority { shard, seats } => {
                let during = operation.invoked..operation.completed;
                self.outages.push(Outage { number, during, shard: *shard, seats: seats.clone() });
            }
            _ => {}
        }
    }

    pub(super) fn check(&self, model: &Model, timeline: &mut Timeline, report: &mut Report) {
        for shard in model.shards() {
            for (position, entry) in model.feed(shard).iter().enumerate() {
                let (is_own, wish) = match (entry.fact, entry.fact.order()) {
                    (Fact::Opened(account, owner), _) => {
                        (model.own.contains(&account), Wish::Opening(account, owner))
                    }
                    (Fact::HandedOver(it, ticket), _) => (
                        self.is_sole_operator
                            || self.moved.get(&it.bucket).is_some_and(|&first| first < it.epoch),
                        Wish::Move(it.bucket, it.epoch.saturating_sub(1), ticket.destination),
                    ),
                    (_, Some(order)) => (model.own.contains(&order.id().payer), Wish::Order(order)),
                    (_, None) => continue,
                };
                let attempts = self.attempts.get(&wish);
                if let Some((time, number)) = attempts.and_then(|it| it.first_possible) {
                    let source = Source { number, time, promise: Promise::Refusal };
                    timeline.feed_at_most(shard, position, source);
                } else if is_own {
                    let what = format!("shard {shard} has {entry:?}, which no attempt allows");
                    report
                        .add(Broken(Promise::Refusal, what), attempts.and_then(|it| it.impossible));
                }
            }
        }
    }

    /// The note that there was no majority behind `answer`, from before `order` was first sent.
    pub(super) fn outage(&self, shard: Shard, order: Order, answer: &Operation) -> Option<u64> {
        let (sent, _) = self.attempts.get(&Wish::Order(order))?.first_possible?;
        let covers = |outage: &&Outage| {
            let is_cut_off = match answer.via {
                Via::Member(Node::Shard(its, seat)) if its == shard => outage.seats.contains(&seat),
                _ => outage.seats.len() == SEATS,
            };
            let is_during = [sent, answer.completed].iter().all(|it| outage.during.contains(it));
            outage.shard == shard && is_during && is_cut_off
        };
        self.outages.iter().find(covers).map(|outage| outage.number)
    }
}
