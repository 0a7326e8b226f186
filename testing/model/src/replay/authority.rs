//! Who asked for each record: a request, an order by nonce, or the operator.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Step;
use crate::{
    BUCKETS, Broken, Spot, bucket,
    facts::{Account, Currency, Entry, Fact, OrderId, Promise::*},
    requests::{Change, Scene, explain},
    require,
    terms::{Request, Role, Signatures, State, Terms},
};

pub(super) struct Authority<'a> {
    signatures: &'a Signatures,
    /// Where each signed request's records begin, and the position of its `Requested`.
    starts: BTreeMap<Spot, usize>,
    /// The same for each entry that has arrived, and the position of its `Stayed`.
    arrivals: BTreeMap<Spot, usize>,
    shards: Vec<Running>,
    names: BTreeSet<u128>,
    labels: BTreeSet<(Account, [u8; 12])>,
    issued: BTreeSet<Currency>,
}

/// The batch that a shard is in, if it is in one.
#[derive(Clone, Default)]
struct Running {
    /// The last account whose nonce was cancelled.
    lane: Option<State>,
    /// One for each record that is left of the request, with its `Requested`.
    changes: VecDeque<Option<Change>>,
    /// The hold that the last record gave back, if no request did that.
    expired: Option<OrderId>,
}

impl<'a> Authority<'a> {
    pub(super) fn new(signatures: &'a Signatures, feeds: &[Vec<Entry>]) -> Self {
        let start = |&(shard, end): &Spot| match feeds[usize::from(shard)][end].fact {
            Fact::Requested { legs, .. } => Some(((shard, end.checked_sub(legs.into())?), end)),
            _ => None,
        };
        let spots =
            (0..).zip(feeds).flat_map(|(shard, it)| (0..it.len()).map(move |at| (shard, at)));
        let arrival = |(shard, end): Spot| match feeds[usize::from(shard)][end].fact {
            Fact::Stayed { arrival: Some(_), records, .. } => {
                Some(((shard, end.checked_sub(records.into())?), end))
            }
            _ => None,
        };
        Self {
            signatures,
            arrivals: spots.filter_map(arrival).collect(),
            starts: signatures.requests.keys().filter_map(start).collect(),
            shards: vec![Running::default(); feeds.len()],
            names: BTreeSet::new(),
            labels: BTreeSet::new(),
            issued: BTreeSet::new(),
        }
    }

    /// Applies a record, with the change of owner or terms that goes with it.
    pub(super) fn apply(&mut self, step: &mut Step, entry: Entry) -> Result<(), Broken> {
        let spot = (step.shard, step.position);
        let begun = match (self.starts.get(&spot), self.arrivals.get(&spot)) {
            (Some(&end), _) => self.begin_request(step, end, entry.time),
            (None, Some(&end)) => self.begin_arrival(step, end, entry.time),
            (None, None) => Ok(()),
        };
        let allowed = match self.shards[usize::from(step.shard)].changes.pop_front() {
            Some(change) => Ok(change),
            None => self.outside_requests(step, entry),
        };
        let mut applied = step.apply(entry.fact);
        if let Ok(Some((account, owner, terms))) = allowed
            && let Some(life) = step.past.accounts.get_mut(&account)
        {
            life.changes.push((life.lines.len(), owner, terms));
            if let Fact::Opened(..) = entry.fact {
                applied = applied.and(self.take_name(account, terms));
            }
        }
        begun.and(applied).and(allowed.map(drop))
    }

    fn begin_request(&mut self, step: &Step, end: usize, time: u64) -> Result<(), Broken> {
        let running = &mut self.shards[usize::from(step.shard)];
        let feed = &step.past.feed(step.shard)[step.position..end];
        let scene = Scene {
            find: &|account| step.state(account),
            is_local: &|account| step.is_local(account),
            lane: running.lane.map(|lane| lane.terms).unwrap_or_default(),
            time,
            records: &Vec::from_iter(feed.iter().map(|entry| entry.fact)),
        };
        let is_of_lane = |it: &&Request| running.lane.is_some_and(|lane| lane.owner == it.signer);
        let mut why = "its lane's owner signed no such request".to_owned();
        for request in self.signatures.requests[&(step.shard, end)].iter().filter(is_of_lane) {
            match explain(request, &scene) {
                Ok(changes) => {
                    running.changes = changes.into_iter().chain([None]).collect();
                    return Ok(());
                }
                Err(reason) => why = format!("it begins {request:?}, and {reason}"),
            }
        }
        Err(Broken(Rules, why))
    }

    fn begin_arrival(&mut self, step: &Step, end: usize, time: u64) -> Result<(), Broken> {
        let feed = &step.past.feed(step.shard)[step.position..=end];
        let records = &Vec::from_iter(feed.iter().map(|entry| entry.fact));
        self.shards[usize::from(step.shard)].changes = vec![None; records.len()].into();
        let Some(Fact::Stayed { arrival: Some(ticket), .. }) = records.last() else {
            unreachable!("that is where an arrival ends");
        };
        let came =
            step.travellers.get(ticket).ok_or(Broken(P5, "no such entry has left".into()))?;
        let scene = Scene {
            find: &|account| step.state(account),
            is_local: &|account| step.is_local(account),
            lane: Terms::default(),
            time,
            records,
        };
        came.explain_arrival(&scene)
            .map_err(|why| Broken(Rules, format!("{came:?} came, and {why}")))
    }

    fn outside_requests(
        &mut self,
        step: &Step,
        Entry { fact, time, .. }: Entry,
    ) -> Result<Option<Change>, Broken> {
        let Signatures { appointed, dismissed, .. } = self.signatures;
        let payer = fact.order().and_then(|order| step.state(order.id().payer));
        let expired = &mut self.shards[usize::from(step.shard)].expired;
        if let Some(hold) = payer.filter(State::is_hold) {
            *expired = Some(expiry(step, hold, fact, time)?);
            return Ok(None);
        }
        match fact {
            Fact::Opened(account, owner) => {
                return Ok(appointed.get(&(account, owner)).map(|&terms| (account, owner, terms)));
            }
            Fact::Changed(account) => {
                let is_officer = |it: &State| matches!(it.terms.role, Role::Officer(_));
                let state =
                    step.state(account).filter(|it| is_officer(it) && dismissed.contains(&account));
                let state = state.ok_or(Broken(Rules, "nobody who may has signed that".into()))?;
                return Ok(Some((
                    account,
                    state.owner,
                    Terms { role: Role::Plain, ..state.terms },
                )));
            }
            Fact::Issued(account, currency) => {
                let is_new = |it: State| it.terms.currency == currency && it.standing.balance == 0;
                let is_first = currency != 0 && self.issued.insert(currency);
                require!(
                    is_first && step.state(account).is_some_and(is_new),
                    P4,
                    "that makes money"
                );
            }
            Fact::Cancelled(_) => self.shards[usize::from(step.shard)].lane = payer,
            Fact::Paid(transfer) | Fact::Sent(transfer, _) => {
                let obstacle = step.obstacle(transfer);
                require!(obstacle.is_none(), Rules, "it should be declined as {obstacle:?}");
                // A record of a request gets here only if nobody knows what was signed.
                let may_be_leg = self.signatures.requests.is_empty();
                require!(may_be_leg || !transfer.is_binding, Rules, "no order is binding");
                require!(!transfer.is_carried, Rules, "no entry has carried it");
                let source = step.state(transfer.id.payer).and_then(|it| it.source_of_till());
                let is_binding = may_be_leg && source == Some(transfer.payee);
                let transfer = crate::facts::Transfer { is_binding, ..transfer };
                let is_welcome = step.takes(transfer) || matches!(fact, Fact::Sent(..));
                require!(is_welcome, Rules, "its payee does not take that money");
            }
            Fact::Requested { scope, legs, .. } => step.count_legs(scope, legs)?,
            Fact::Expired(id) => {
                require!(expired.take() == Some(id), Rules, "it has not just expired")
            }
            Fact::PaidNothing
            | Fact::Debited(..)
            | Fact::Resolved(..)
            | Fact::Step(_)
            | Fact::Lent { .. }
            | Fact::Passport(_)
            | Fact::Stayed { .. } => return Err(Broken(Rules, "no request left it".into())),
            Fact::Declined(..)
            | Fact::Received { .. }
            | Fact::HandedOver(..)
            | Fact::Adopted(..) => {}
        }
        Ok(None)
    }

    fn take_name(&mut self, account: u64, terms: Terms) -> Result<(), Broken> {
        let is_new = terms.parent.is_none_or(|it| self.labels.insert(it));
        require!(is_new, Idempotency, "another sub-account has its label");
        let Some(name) = terms.name else { return Ok(()) };
        require!(
            name % u128::from(BUCKETS) == bucket(account).into(),
            Rules,
            "its name is far off"
        );
        require!(self.names.insert(name), Idempotency, "another account has its name");
        Ok(())
    }
}

/// The id of `hold`, if `fact` gives all of it back after its time, and the next record says so.
fn expiry(step: &Step, hold: State, fact: Fact, time: u64) -> Result<OrderId, Broken> {
    let next = step.past.feed(step.shard).get(step.position + 1).map(|entry| entry.fact);
    let (Fact::Paid(back), Some(Fact::Expired(id)), Role::Hold { payer, expires, .. }) =
        (fact, next, hold.terms.role)
    else {
        return Err(Broken(Rules, "a hold gives no orders".into()));
    };
    require!(time > expires, Rules, "the hold lasts until {expires}");
    require!(
        (back.payee, back.amount) == (payer, hold.standing.balance),
        Rules,
        "all of the hold is owed to account {payer}"
    );
    require!(
        (id.payer, Some(id.nonce)) == (back.id.payer, hold.live_nonce()),
        Rules,
        "the hold's id is not {id}"
    );
    Ok(id)
}
