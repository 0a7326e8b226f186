//! Judges reads at a height, audits and evidence.

use std::collections::BTreeMap;

use super::{
    Broken,
    answers::{Judge, Judgement},
    model::{Cargo, Life, Stay, bucket},
    require,
};
use crate::history::{
    Account, At, Bucket, Cut, Fact, HandOver, Owner, Place, Promise::*, Shard, Standing, Ticket,
    Transfer,
};

impl Judge<'_, '_> {
    pub(super) fn cut(&mut self, asked: Option<u64>, cut: &Cut) -> Judgement {
        require!(asked.is_none_or(|it| it == cut.height), P8, "another height was asked for");
        let truth = self.model.cuts.get(cut.height as usize);
        require!(truth == Some(cut), P3, "in the end that anchored height was {truth:?}");
        self.timeline.anchored_at_least(cut.height as usize, self.end(P3));
        if asked.is_none() {
            self.timeline.anchored_at_most(cut.height as usize, self.start(P3));
        }
        Ok(())
    }

    pub(super) fn standings(
        &mut self,
        at: At,
        accounts: &[(Account, Option<Standing>)],
    ) -> Judgement {
        if let At::Anchored(height) = at {
            self.timeline.anchored_at_least(height as usize, self.end(P3));
        }
        for &(account, said) in accounts {
            let truth = self.standing(account, at)?;
            require!(said == truth, P8, "account {account} stood at {truth:?}, not {said:?}");
        }
        Ok(())
    }

    pub(super) fn export(
        &mut self,
        shard: Shard,
        height: u64,
        accounts: &[(Account, Owner, Standing)],
    ) -> Judgement {
        let length = self.model.length(shard, height);
        let is_there = |account| self.model.held(account, shard, length).is_some();
        self.roll(At::Block(shard, height), is_there, accounts)
    }

    pub(super) fn travellers(
        &mut self,
        anchored: u64,
        its: Bucket,
        accounts: &[(Account, Owner, Standing)],
    ) -> Judgement {
        for &Stay { shard, .. } in self.model.homes(its) {
            let is_there = self.model.held(its, shard, self.length(shard, anchored)?).is_some();
            require!(!is_there, P8, "bucket {its} was on shard {shard}");
        }
        self.roll(At::Anchored(anchored), |account| bucket(account) == its, accounts)
    }

    /// `accounts` are all those that existed and are wanted, as they stood.
    fn roll(
        &self,
        at: At,
        is_wanted: impl Fn(Account) -> bool,
        accounts: &[(Account, Owner, Standing)],
    ) -> Judgement {
        let mut due = BTreeMap::new();
        for (&account, Life { owner, .. }) in
            self.model.accounts.iter().filter(|it| is_wanted(*it.0))
        {
            due.extend(self.standing(account, at)?.map(|it| (account, (*owner, it))));
        }
        for &(account, owner, said) in accounts {
            let truth = due.remove(&account);
            let standing = truth.map(|it| it.1);
            require!(
                truth == Some((owner, said)),
                P8,
                "{account} stood at {standing:?}, not {said:?}"
            );
        }
        require!(due.is_empty(), P8, "account {:?} is missing", due.keys().next());
        Ok(())
    }

    /// With the exports of that height, this is an audit.
    pub(super) fn in_flight(
        &mut self,
        anchored: u64,
        receipts: &[(Ticket, Transfer)],
        buckets: &[(Ticket, HandOver)],
    ) -> Judgement {
        let mut due = BTreeMap::new();
        for (&(source, destination), channel) in &self.model.channels {
            let sent = self.length(source, anchored)?;
            let received = self.length(destination, anchored)?;
            let first = channel.received.partition_point(|it| it.position < received);
            let receipts = (0..).zip(&channel.sent).skip(first);
            for (sequence, receipt) in receipts.take_while(|(_, it)| it.position < sent) {
                due.insert(Ticket { source, destination, sequence }, receipt.cargo);
            }
        }
        let receipts =
            receipts.iter().map(|&(ticket, it)| (ticket, [Cargo::Credit(it), Cargo::Return(it)]));
        let buckets = buckets.iter().map(|&(ticket, it)| (ticket, [Cargo::Bucket(it); 2]));
        for (ticket, either) in receipts.chain(buckets) {
            let truth = due.remove(&ticket);
            let is_true = truth.is_some_and(|it| either.contains(&it));
            require!(is_true, P4, "what was in flight as {ticket:?} was {truth:?}");
        }
        require!(due.is_empty(), P4, "{:?} was in flight too", due.first_key_value());
        Ok(())
    }

    pub(super) fn evidence(
        &mut self,
        shard: Shard,
        place: Place,
        fact: &Fact,
        anchored: u64,
    ) -> Judgement {
        let position = self.model.position(shard, place);
        let truth = self.model.feed(shard).get(position);
        let is_true = truth.is_some_and(|it| (it.place, &it.fact) == (place, fact));
        require!(is_true, Evidence, "the ledger has {truth:?}");
        self.anchored((shard, position), anchored)
    }

    /// At an anchored height, an account that is in flight stands as it left.
    fn standing(&self, account: Account, at: At) -> Result<Option<Standing>, Broken> {
        let life = self.model.accounts.get(&account);
        match at {
            At::Block(shard, height) => {
                let length = self.model.length(shard, height);
                let elsewhere = || Broken(P8, format!("account {account} was not on that shard"));
                let now = (self.model.held(account, shard, length).ok_or_else(elsewhere)?, length);
                Ok(life.and_then(|life| life.after(|line| (line.epoch, line.spot.1) < now)))
            }
            At::Anchored(height) => {
                self.anchored_cut(height)?;
                let is_anchored = |spot| self.model.anchoring(spot) as u64 <= height;
                Ok(life.and_then(|life| life.after(|line| is_anchored(line.spot))))
            }
        }
    }

    /// How many of a shard's records an anchored height has. It has none before its admission.
    fn length(&self, shard: Shard, anchored: u64) -> Result<usize, Broken> {
        let header = self.anchored_cut(anchored)?.headers.get(usize::from(shard));
        Ok(header.map_or(0, |it| self.model.length(shard, it.height)))
    }

    fn anchored_cut(&self, height: u64) -> Result<&Cut, Broken> {
        let cut = self.model.cuts.get(height as usize);
        cut.ok_or_else(|| Broken(P3, format!("height {height} is not anchored")))
    }
}
