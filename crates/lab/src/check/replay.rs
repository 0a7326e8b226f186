//! Runs each shard's feed from genesis, testing every record against the rules.
//!
//! A record's *position* is the number of records before it in its shard's feed.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{Broken, Report, require};
use crate::history::{
    Account, Cut, Decline, Delivery, Entry, Fact, OrderId, Owner, Place, Promise::*, Shard,
    Standing, Ticket, Transfer, Truth,
};

const BUCKETS: u64 = 4096;

/// All that ever happened, arranged for looking things up.
pub(super) struct Model {
    pub(super) supply: u64,
    pub(super) own: std::ops::Range<Account>,
    pub(super) feeds: Vec<Vec<Entry>>,
    pub(super) cuts: Vec<Cut>,
    pub(super) accounts: FxHashMap<Account, Life>,
    /// The position of what took each nonce.
    pub(super) orders: FxHashMap<OrderId, usize>,
    /// By source and destination.
    pub(super) channels: BTreeMap<(Shard, Shard), Channel>,
    /// For each shard, its sums at genesis and then after each record.
    pub(super) totals: Vec<Vec<Totals>>,
}

/// One account's whole past.
pub(super) struct Life {
    pub(super) owner: Owner,
    /// How it stood at genesis, if it existed.
    pub(super) origin: Option<Standing>,
    /// The position of each line of its statement, and how it stood afterwards.
    pub(super) lines: Vec<(usize, Standing)>,
}

/// The receipts from one shard to another, by sequence number.
#[derive(Default)]
pub(super) struct Channel {
    pub(super) sent: Vec<Passage>,
    pub(super) received: Vec<Passage>,
}

/// A receipt as it passed one end of its channel.
#[derive(Clone, Copy, Debug)]
pub(super) struct Passage {
    pub(super) position: usize,
    pub(super) transfer: Transfer,
    is_return: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Totals {
    pub(super) balances: u128,
    pub(super) sent: u128,
    pub(super) received: u128,
}

impl Life {
    /// How it stood once its shard had `length` records.
    pub(super) fn after(&self, length: usize) -> Option<Standing> {
        let lines = &self.lines[..self.lines.partition_point(|line| line.0 < length)];
        lines.last().map(|line| line.1).or(self.origin)
    }
}

impl Model {
    pub(super) fn replay(truth: Truth, report: &mut Report) -> Self {
        let Truth { supply, own, origin, feeds, cuts } = truth;
        let mut model = Self {
            supply,
            own: own.0..own.1,
            totals: vec![vec![Totals::default()]; feeds.len()],
            feeds,
            cuts,
            accounts: FxHashMap::default(),
            orders: FxHashMap::default(),
            channels: BTreeMap::new(),
        };
        for (account, owner, standing) in origin {
            let home = usize::from(model.home(account));
            model.totals[home][0].balances += u128::from(standing.balance);
            model.accounts.insert(account, Life { owner, origin: Some(standing), lines: vec![] });
        }
        for shard in model.shards() {
            for position in 0..model.feed(shard).len() {
                let Entry { place, fact, .. } = model.feed(shard)[position];
                let totals = model.totals[usize::from(shard)][position];
                let mut step = Step { model: &mut model, shard, position, totals };
                let (placed, applied) = (step.check_place(place), step.apply(fact));
                let totals = step.totals;
                model.totals[usize::from(shard)].push(totals);
                if let Err(Broken(promise, why)) = placed.and(applied) {
                    let what = format!("shard {shard} has {fact:?} at {place}, but {why}");
                    report.add(Broken(promise, what), []);
                }
                report.cover(kind(&fact));
            }
        }
        for (ends, channel) in &model.channels {
            channel.check(ends).unwrap_or_else(|broken| report.add(broken, []));
        }
        model
    }

    pub(super) fn shards(&self) -> impl Iterator<Item = Shard> + use<> {
        0..self.feeds.len() as Shard
    }

    pub(super) fn home(&self, account: Account) -> Shard {
        (account % BUCKETS % self.feeds.len() as u64) as Shard
    }

    pub(super) fn feed(&self, shard: Shard) -> &[Entry] {
        self.feeds.get(usize::from(shard)).map_or(&[], Vec::as_slice)
    }

    /// How many of a shard's records come before `place`.
    pub(super) fn position(&self, shard: Shard, place: Place) -> usize {
        self.feed(shard).partition_point(|entry| entry.place < place)
    }

    /// How many records a shard's blocks hold, up to and including this one.
    pub(super) fn length(&self, shard: Shard, height: u64) -> usize {
        self.feed(shard).partition_point(|entry| entry.place.height <= height)
    }

    /// The first anchored height that includes the record at `position`. If none does, it is the
    /// one past the last.
    pub(super) fn anchoring(&self, shard: Shard, position: usize) -> usize {
        let height = self.feed(shard)[position].place.height;
        let header = |cut: &Cut| cut.headers.get(usize::from(shard)).map(|it| it.height);
        self.cuts.partition_point(|cut| header(cut) < Some(height))
    }

    /// Where a receipt arrived, on its destination.
    pub(super) fn arrival(&self, ticket: Ticket) -> Option<usize> {
        let channel = self.channels.get(&(ticket.source, ticket.destination))?;
        channel.received.get(ticket.sequence as usize).map(|it| it.position)
    }
}

impl Channel {
    /// Just what went in has come out.
    fn check(&self, (source, destination): &(Shard, Shard)) -> Result<(), Broken> {
        for sequence in 0..self.sent.len().max(self.received.len()) {
            let [sent, received] = [&self.sent, &self.received]
                .map(|end| end.get(sequence).map(|it| (it.transfer, it.is_return)));
            require!(
                sent == received,
                if received.is_none() { P10 } else { P5 },
                "as receipt {sequence}, shard {source} sent {sent:?} \
                 and shard {destination} received {received:?}"
            );
        }
        Ok(())
    }
}

/// The replay of one record.
struct Step<'a> {
    model: &'a mut Model,
    shard: Shard,
    position: usize,
    totals: Totals,
}

impl Step<'_> {
    /// A block may have no records, so heights may be skipped. Indexes may not.
    fn check_place(&self, place: Place) -> Result<(), Broken> {
        let earlier = &self.model.feed(self.shard)[..self.position];
        let last = earlier.last().map(|entry| entry.place).unwrap_or_default();
        let follows = place == Place { index: last.index + 1, ..last };
        let begins = place.height > last.height && place.index == 0;
        require!(follows || begins, Feed, "the record before it is at {last}");
        Ok(())
    }

    fn apply(&mut self, fact: Fact) -> Result<(), Broken> {
        match fact {
            Fact::Opened(account, owner) => {
                require!(self.is_local(account), Rules, "the account belongs elsewhere");
                require!(self.standing(account).is_none(), Rules, "the account is open already");
                let lines = vec![(self.position, Standing::default())];
                self.model.accounts.insert(account, Life { owner, origin: None, lines });
                Ok(())
            }
            Fact::Cancelled(id) => self.take_nonce(id).map(drop),
            Fact::Declined(transfer, reason) => {
                let balance = self.take_nonce(transfer.id)?;
                let is_local = self.is_local(transfer.payee);
                let holds = match reason {
                    Decline::InsufficientFunds => balance < transfer.amount,
                    Decline::NoSuchPayee => is_local && self.standing(transfer.payee).is_none(),
                    Decline::DestinationBusy => !is_local,
                };
                require!(holds, Rules, "that reason is false; the payer had {balance}");
                Ok(())
            }
            Fact::Paid(transfer) => {
                self.debit(transfer)?;
                self.credit(transfer.payee, transfer.amount)
            }
            Fact::Sent(transfer, ticket) => {
                let sent = self.send(ticket, transfer, false);
                self.debit(transfer).and(sent)
            }
            Fact::Moved { .. } => Err(Broken(Rules, "no bucket was to move".into())),
            Fact::Received { transfer, is_return, ticket, delivery } => {
                self.receive(ticket, transfer, is_return)?;
                let owed = if is_return { transfer.id.payer } else { transfer.payee };
                match delivery {
                    Delivery::Credited => self.credit(owed, transfer.amount),
                    Delivery::Returned(onward) => {
                        require!(self.standing(owed).is_none(), Rules, "account {owed} exists");
                        self.send(onward, transfer, true)
                    }
                    Delivery::Refunded | Delivery::Forwarded(_) => {
                        Err(Broken(Rules, "no bucket has moved".into()))
                    }
                }
            }
        }
    }

    /// Gives the payer's balance.
    fn take_nonce(&mut self, id: OrderId) -> Result<u64, Broken> {
        let standing = self.existing(id.payer)?;
        self.set(id.payer, Standing { nonce: id.nonce.saturating_add(1), ..standing });
        let earlier = self.model.orders.insert(id, self.position);
        require!(earlier.is_none(), Idempotency, "that nonce was used before");
        require!(id.nonce == standing.nonce, P6, "the payer's next nonce was {}", standing.nonce);
        Ok(standing.balance)
    }

    fn debit(&mut self, Transfer { id, amount, .. }: Transfer) -> Result<(), Broken> {
        let balance = self.take_nonce(id)?;
        require!((1..=balance).contains(&amount), Rules, "the payer had {balance}");
        let standing = self.existing(id.payer)?;
        self.set(id.payer, Standing { balance: balance - amount, ..standing });
        self.totals.balances -= u128::from(amount);
        Ok(())
    }

    fn credit(&mut self, account: Account, amount: u64) -> Result<(), Broken> {
        let standing = self.existing(account)?;
        let balance = standing.balance.checked_add(amount);
        let balance = balance.ok_or(Broken(P4, "the balance overflows".into()))?;
        self.set(account, Standing { balance, ..standing });
        self.totals.balances += u128::from(amount);
        Ok(())
    }

    fn send(&mut self, ticket: Ticket, transfer: Transfer, is_return: bool) -> Result<(), Broken> {
        let destination =
            self.model.home(if is_return { transfer.id.payer } else { transfer.payee });
        require!(destination != self.shard, Rules, "the money is owed on this shard");
        let sent = &mut self.model.channels.entry((self.shard, destination)).or_default().sent;
        let due = Ticket { source: self.shard, destination, sequence: sent.len() as u64 };
        sent.push(Passage { position: self.position, transfer, is_return });
        self.totals.sent += u128::from(transfer.amount);
        require!(ticket == due, P5, "the next receipt to leave was {due:?}");
        Ok(())
    }

    fn receive(
        &mut self,
        ticket: Ticket,
        transfer: Transfer,
        is_return: bool,
    ) -> Result<(), Broken> {
        let channel = self.model.channels.entry((ticket.source, self.shard)).or_default();
        let due =
            Ticket { destination: self.shard, sequence: channel.received.len() as u64, ..ticket };
        require!(ticket == due, P5, "the next receipt to arrive was {due:?}");
        channel.received.push(Passage { position: self.position, transfer, is_return });
        self.totals.received += u128::from(transfer.amount);
        Ok(())
    }

    fn is_local(&self, account: Account) -> bool {
        self.model.home(account) == self.shard
    }

    fn standing(&self, account: Account) -> Option<Standing> {
        let life = self.model.accounts.get(&account).filter(|_| self.is_local(account))?;
        life.lines.last().map(|line| line.1).or(life.origin)
    }

    fn existing(&self, account: Account) -> Result<Standing, Broken> {
        self.standing(account).ok_or_else(|| Broken(Rules, format!("it has no account {account}")))
    }

    /// A record is one line of a statement, however often it touches the account.
    fn set(&mut self, account: Account, standing: Standing) {
        if let Some(Life { lines, .. }) = self.model.accounts.get_mut(&account) {
            lines.pop_if(|line| line.0 == self.position);
            lines.push((self.position, standing));
        }
    }
}

fn kind(fact: &Fact) -> &'static str {
    match fact {
        Fact::Opened(..) => "ledger: opened",
        Fact::Cancelled(_) => "ledger: cancelled",
        Fact::Declined(_, Decline::InsufficientFunds) => "ledger: declined, insufficient funds",
        Fact::Declined(_, Decline::NoSuchPayee) => "ledger: declined, no such payee",
        Fact::Declined(_, Decline::DestinationBusy) => "ledger: declined, destination busy",
        Fact::Paid(_) => "ledger: paid within a shard",
        Fact::Sent(..) => "ledger: sent to another shard",
        Fact::Received { delivery: Delivery::Credited, .. } => "ledger: received and credited",
        Fact::Moved { .. } => "ledger: bucket moved",
        Fact::Received { .. } => "ledger: received and returned",
    }
}
