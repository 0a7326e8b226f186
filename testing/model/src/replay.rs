//! Runs each shard's feed from genesis, testing every record against the rules.
//!
//! The shards take turns. Each runs until it adopts a bucket that is not handed over yet, so an
//! account's lines are replayed in order, from home to home.

mod authority;

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use self::authority::Authority;
use crate::{
    BUCKETS, Broken, Cargo, Channel, Life, Line, Passage, Past, Stay, Totals, bucket,
    facts::{
        Account, Decline, Delivery, End, Entry, Epoch, Fact, HandOver, OrderId, Owner, Place,
        Promise::*, Shard, Standing, Ticket, Transfer,
    },
    requests::travel::Traveller,
    require,
    terms::{Signatures, State},
};

impl Past {
    /// Replays `feeds` from a genesis of so many shards and these accounts. It reports each broken
    /// rule, and goes on.
    pub fn replay(
        founders: usize,
        origin: Vec<(Account, Owner, Standing)>,
        feeds: Vec<Vec<Entry>>,
        report: impl FnMut(Broken),
    ) -> Self {
        Self::replay_signed((founders, origin), feeds, &Signatures::default(), report)
    }

    /// The same, where `signatures` explain what changes accounts' owners and terms.
    pub fn replay_signed(
        (founders, origin): (usize, Vec<(Account, Owner, Standing)>),
        feeds: Vec<Vec<Entry>>,
        signatures: &Signatures,
        mut report: impl FnMut(Broken),
    ) -> Self {
        let (mut authority, travellers) = (Authority::new(signatures, &feeds), &travellers(&feeds));
        let first_home = |bucket| {
            vec![Stay { shard: (bucket % founders as u64) as Shard, came: None, left: None }]
        };
        let mut past = Self {
            totals: vec![vec![Totals::default()]; feeds.len()],
            feeds,
            accounts: FxHashMap::default(),
            stays: (0..BUCKETS).map(first_home).collect(),
            orders: FxHashMap::default(),
            channels: BTreeMap::new(),
        };
        let mut residents = vec![Vec::new(); BUCKETS as usize];
        for (account, owner, standing) in origin {
            let home = usize::from(past.homes(account)[0].shard);
            past.totals[home][0].balances += u128::from(standing.balance);
            past.accounts.insert(account, Life::new(owner, Some(standing)));
            residents[bucket(account) as usize].push(account);
        }
        while let Some((shard, position)) = past.next_turn() {
            let entry @ Entry { place, fact, .. } = past.feed(shard)[position];
            let totals = past.totals[usize::from(shard)][position];
            let residents = &mut residents;
            let mut step = Step { past: &mut past, residents, travellers, shard, position, totals };
            let placed = step.check_place(entry);
            let applied = authority.apply(&mut step, entry);
            let totals = step.totals;
            past.totals[usize::from(shard)].push(totals);
            if let Err(Broken(promise, why)) = placed.and(applied) {
                let what = format!("shard {shard} has {fact:?} at {place}, but {why}");
                report(Broken(promise, what));
            }
        }
        for (ends, channel) in &past.channels {
            channel.check(ends).unwrap_or_else(&mut report);
        }
        past
    }

    /// The next record of a shard that need not wait. If all must, one goes ahead, and fails.
    fn next_turn(&self) -> Option<(Shard, usize)> {
        let next = self.shards().map(|it| (it, self.totals[usize::from(it)].len() - 1));
        next.filter(|&(shard, position)| position < self.feed(shard).len()).min_by_key(|&spot| {
            matches!(self.record(spot).fact, Fact::Adopted(_, it) if self.departure(it).is_none())
        })
    }
}

/// Every entry that has left a shard.
fn travellers(feeds: &[Vec<Entry>]) -> BTreeMap<Ticket, Traveller> {
    let ends = feeds.iter().flat_map(|feed| (0..feed.len()).map(move |end| &feed[..=end]));
    let leaving = |so_far: &[Entry]| {
        let Fact::Stayed { records, .. } = so_far.last()?.fact else { return None };
        let own = &so_far[so_far.len().checked_sub(usize::from(records) + 1)?..];
        Traveller::leaving(&Vec::from_iter(own.iter().map(|entry| entry.fact)))
    };
    ends.filter_map(leaving).collect()
}

impl Channel {
    /// Just what went in has come out.
    fn check(&self, (source, destination): &(Shard, Shard)) -> Result<(), Broken> {
        for sequence in 0..self.sent.len().max(self.received.len()) {
            let [sent, received] =
                [&self.sent, &self.received].map(|end| end.get(sequence).map(|it| it.cargo));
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
    past: &'a mut Past,
    /// The accounts of each bucket.
    residents: &'a mut [Vec<Account>],
    travellers: &'a BTreeMap<Ticket, Traveller>,
    shard: Shard,
    position: usize,
    totals: Totals,
}

impl Step<'_> {
    /// A block may have no records, so heights may be skipped. Indexes may not.
    fn check_place(&self, Entry { shard, place, .. }: Entry) -> Result<(), Broken> {
        require!(shard == self.shard, Feed, "it names shard {shard}");
        let earlier = &self.past.feed(self.shard)[..self.position];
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
                self.past.accounts.insert(account, Life::new(owner, None));
                self.residents[bucket(account) as usize].push(account);
                self.set(account, Standing::default());
                Ok(())
            }
            Fact::Cancelled(id) => self.take_nonce(id).map(drop),
            Fact::Declined(transfer, reason) => self.decline(transfer, reason),
            Fact::Paid(transfer) => {
                self.debit(transfer)?;
                self.credit(transfer.payee, transfer)
            }
            Fact::Sent(transfer, ticket) => {
                let sent = self.send(ticket, Cargo::Credit(transfer));
                self.debit(transfer).and(sent)
            }
            Fact::Received { transfer, is_return, ticket, delivery } => {
                self.deliver((transfer, is_return), ticket, delivery)
            }
            Fact::HandedOver(it, ticket) => {
                let sent = self.send(ticket, Cargo::Bucket(it));
                self.hand_over(it).and(sent)
            }
            Fact::Adopted(it, ticket) => {
                let received = self.receive(ticket, Cargo::Bucket(it));
                self.adopt(it).and(received)
            }
            Fact::Requested { scope, .. } => self.existing(scope).map(drop),
            Fact::Expired(_) | Fact::PaidNothing | Fact::Step(_) | Fact::Passport(_) => Ok(()),
            Fact::Lent { account, currency, before, after } => {
                self.lend((account, currency), before, after)
            }
            Fact::Debited(leg, _) => self.debit(leg),
            Fact::Resolved(leg, Delivery::Credited) => self.credit(leg.payee, leg),
            Fact::Resolved(leg, Delivery::Refunded) => self.credit(leg.id.payer, leg),
            Fact::Resolved(leg, Delivery::Forwarded(by)) => self.send(by, Cargo::Credit(leg)),
            Fact::Resolved(leg, Delivery::Returned(by)) => self.send(by, Cargo::Return(leg)),
            Fact::Stayed { key, arrival, end, .. } => {
                let travellers = self.travellers;
                let cargo = |by| Cargo::Entry(key, travellers.get(&by).map_or(0, Traveller::total));
                arrival.map_or(Ok(()), |by| self.receive(by, cargo(by)))?;
                if let End::Onward(by) = end { self.send(by, cargo(by)) } else { Ok(()) }
            }
            Fact::Changed(account) => self.existing(account).map(|it| self.set(account, it)),
            Fact::Issued(account, _) => {
                let standing = self.existing(account)?;
                self.set(account, Standing { balance: i64::MAX as u64, ..standing });
                Ok(())
            }
        }
    }

    fn deliver(
        &mut self,
        (transfer, is_return): (Transfer, bool),
        ticket: Ticket,
        delivery: Delivery,
    ) -> Result<(), Broken> {
        let cargo = if is_return { Cargo::Return(transfer) } else { Cargo::Credit(transfer) };
        self.receive(ticket, cargo)?;
        let owed = if is_return { transfer.id.payer } else { transfer.payee };
        match delivery {
            Delivery::Credited => {
                let is_welcome = is_return || self.takes(transfer);
                self.credit(owed, transfer)?;
                require!(is_welcome, Rules, "account {owed} does not take that money");
                Ok(())
            }
            Delivery::Forwarded(onward) => {
                self.send(onward, cargo)?;
                let was_here = self.past.homes(owed).iter().any(|it| it.shard == self.shard);
                require!(was_here, P5, "it has never had account {owed}");
                Ok(())
            }
            Delivery::Returned(onward) => {
                self.check_unwelcome(owed, transfer)?;
                self.send(onward, Cargo::Return(transfer))
            }
            Delivery::Refunded => {
                self.check_unwelcome(owed, transfer)?;
                self.credit(transfer.id.payer, transfer)
            }
        }
    }

    fn lend(
        &mut self,
        (account, currency): (Account, u16),
        before: u64,
        after: u64,
    ) -> Result<(), Broken> {
        let standing = self.existing(account)?;
        let balance = standing.balance.checked_add(after).and_then(|it| it.checked_sub(before));
        let balance = balance.ok_or(Broken(P4, "the account cannot repay that".into()))?;
        self.set(account, Standing { balance, ..standing });
        if currency == 0 {
            self.totals.balances = self.totals.balances + u128::from(after) - u128::from(before);
        }
        Ok(())
    }

    fn decline(&mut self, transfer: Transfer, reason: Decline) -> Result<(), Broken> {
        let balance = self.take_nonce(transfer.id)?;
        let is_local = self.is_local(transfer.payee);
        let holds = match (self.obstacle(transfer), reason) {
            (Some(obstacle), _) => reason == obstacle,
            (None, Decline::NoSuchPayee | Decline::AboveMax) => {
                is_local && self.refusal(transfer) == Some(reason)
            }
            (None, Decline::DestinationBusy) => !is_local,
            (None, _) => false,
        };
        require!(holds, Rules, "that reason is false; the payer had {balance}");
        Ok(())
    }

    /// All that can be said of a request without its steps, if it only pays. A key may come again
    /// after its window, so this does not test that it is new.
    fn count_legs(&self, scope: Account, legs: u8) -> Result<(), Broken> {
        let feed = self.past.feed(self.shard);
        let before =
            feed[..self.position].iter().rev().take(feed[self.position].place.index as usize);
        let is_leg = |it: &&Entry| matches!(it.fact, Fact::Paid(it) | Fact::Sent(it, _) if bucket(it.id.payer) == bucket(scope));
        let found = before.take_while(is_leg).count();
        require!(found == usize::from(legs), Rules, "{found} legs come just before it");
        Ok(())
    }

    fn hand_over(&mut self, HandOver { bucket, epoch, total, .. }: HandOver) -> Result<(), Broken> {
        require!(bucket < BUCKETS && self.is_local(bucket), Moves, "the bucket is not there");
        let (held, due) = (self.money_in(bucket), self.epoch(bucket) + 1);
        self.past.stays[bucket as usize][due as usize - 1].left = Some(self.position);
        self.totals.balances = self.totals.balances.saturating_sub(held);
        require!(held == total.into(), P4, "its accounts had {held}");
        require!(epoch == due, Moves, "its next epoch was {due}");
        let feed = self.past.feed(self.shard);
        let is_early = feed[self.position].place.index == 0
            || feed[..self.position]
                .last()
                .is_some_and(|it| matches!(it.fact, Fact::HandedOver(..)));
        require!(is_early, Moves, "it is not among the first records of its block");
        Ok(())
    }

    fn adopt(&mut self, HandOver { bucket, epoch, .. }: HandOver) -> Result<(), Broken> {
        let is_in_flight = self.past.homes(bucket).last().is_some_and(|it| it.left.is_some());
        require!(bucket < BUCKETS && is_in_flight, Moves, "the bucket was not in flight");
        let stay = Stay { shard: self.shard, came: Some(self.position), left: None };
        self.past.stays[bucket as usize].push(stay);
        self.totals.balances += self.money_in(bucket);
        require!(epoch == self.epoch(bucket), Moves, "its next epoch was {}", self.epoch(bucket));
        Ok(())
    }

    fn money_in(&self, bucket: u64) -> u128 {
        let states = self.residents[bucket as usize].iter().filter_map(|&it| self.state(it));
        states.filter(|it| it.terms.currency == 0).map(|it| u128::from(it.standing.balance)).sum()
    }

    /// Why the payer cannot make `transfer`, if it exists and cannot.
    fn obstacle(&self, transfer: Transfer) -> Option<Decline> {
        self.state(transfer.id.payer)?.obstacle(transfer.currency, transfer.amount)
    }

    fn takes(&self, transfer: Transfer) -> bool {
        self.refusal(transfer).is_none()
    }

    fn refusal(&self, transfer: Transfer) -> Option<Decline> {
        let Some(mut payee) = self.state(transfer.payee) else { return Some(Decline::NoSuchPayee) };
        payee.terms.is_closed &= !transfer.is_binding;
        let is_passed = |why: &Decline| transfer.is_binding && *why == Decline::AboveMax;
        payee.refusal(transfer.currency, transfer.amount).filter(|why| !is_passed(why))
    }

    /// Only an account's home can tell that it does not take a payment.
    fn check_unwelcome(&self, account: Account, transfer: Transfer) -> Result<(), Broken> {
        require!(self.is_local(account), Rules, "account {account} belongs elsewhere");
        require!(
            account == transfer.payee && !self.takes(transfer),
            Rules,
            "account {account} exists"
        );
        Ok(())
    }

    /// Gives the payer's balance.
    fn take_nonce(&mut self, id: OrderId) -> Result<u64, Broken> {
        let standing = self.existing(id.payer)?;
        self.set(id.payer, Standing { nonce: id.nonce.saturating_add(1), ..standing });
        let earlier = self.past.orders.insert(id, (self.shard, self.position));
        require!(earlier.is_none(), Idempotency, "that nonce was used before");
        require!(id.nonce == standing.nonce, P6, "the payer's next nonce was {}", standing.nonce);
        Ok(standing.balance)
    }

    fn debit(&mut self, transfer @ Transfer { id, amount, .. }: Transfer) -> Result<(), Broken> {
        let balance = self.take_nonce(id)?;
        require!((1..=balance).contains(&amount), Rules, "the payer had {balance}");
        let standing = self.existing(id.payer)?;
        self.set(id.payer, Standing { balance: balance - amount, ..standing });
        self.totals.balances -= u128::from(transfer.total());
        Ok(())
    }

    fn credit(&mut self, account: Account, transfer: Transfer) -> Result<(), Broken> {
        let standing = self.existing(account)?;
        let is_alike = self
            .state(account)
            .is_some_and(|it| it.terms.currency == transfer.currency || it.is_hold());
        require!(is_alike, P4, "account {account} holds another currency");
        let balance = standing.balance.checked_add(transfer.amount);
        let balance = balance.ok_or(Broken(P4, "the balance overflows".into()))?;
        self.set(account, Standing { balance, ..standing });
        self.totals.balances += u128::from(transfer.total());
        Ok(())
    }

    /// Whether the destination is a right one is for `moves` to say, once all homes are known.
    fn send(&mut self, ticket: Ticket, cargo: Cargo) -> Result<(), Broken> {
        let destination = ticket.destination;
        let is_owed_here = cargo.owed().is_some_and(|it| self.is_local(it));
        require!(
            destination != self.shard && !is_owed_here,
            Rules,
            "the money is owed on this shard"
        );
        let sent = &mut self.past.channels.entry((self.shard, destination)).or_default().sent;
        let due = Ticket { source: self.shard, destination, sequence: sent.len() as u64 };
        sent.push(Passage { position: self.position, cargo });
        self.totals.sent += u128::from(cargo.amount());
        require!(ticket == due, P5, "the next receipt to leave was {due:?}");
        Ok(())
    }

    fn receive(&mut self, ticket: Ticket, cargo: Cargo) -> Result<(), Broken> {
        let channel = self.past.channels.entry((ticket.source, self.shard)).or_default();
        let due =
            Ticket { destination: self.shard, sequence: channel.received.len() as u64, ..ticket };
        require!(ticket == due, P5, "the next receipt to arrive was {due:?}");
        channel.received.push(Passage { position: self.position, cargo });
        self.totals.received += u128::from(cargo.amount());
        Ok(())
    }

    fn is_local(&self, account: Account) -> bool {
        self.past
            .homes(account)
            .last()
            .is_some_and(|it| it.shard == self.shard && it.left.is_none())
    }

    fn epoch(&self, account: Account) -> Epoch {
        self.past.homes(account).len() as Epoch - 1
    }

    fn standing(&self, account: Account) -> Option<Standing> {
        self.state(account).map(|state| state.standing)
    }

    fn state(&self, account: Account) -> Option<State> {
        let life = self.past.accounts.get(&account).filter(|_| self.is_local(account))?;
        life.state(life.lines.len())
    }

    fn existing(&self, account: Account) -> Result<Standing, Broken> {
        self.standing(account).ok_or_else(|| Broken(Rules, format!("it has no account {account}")))
    }

    /// A record is one line of a statement, however often it touches the account.
    fn set(&mut self, account: Account, standing: Standing) {
        let (epoch, spot) = (self.epoch(account), (self.shard, self.position));
        if let Some(Life { lines, .. }) = self.past.accounts.get_mut(&account) {
            lines.pop_if(|line| line.spot == spot);
            lines.push(Line { epoch, spot, standing });
        }
    }
}
