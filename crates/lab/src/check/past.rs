//! Judges reads at a height, audits and evidence.

use std::collections::BTreeMap;

use super::{
    Broken,
    answers::{Judge, Verdict},
    require,
};
use crate::history::{
    Account, At, Cut, Fact, Owner, Place, Promise::*, Shard, Standing, Ticket, Transfer,
};

impl Judge<'_, '_> {
    pub(super) fn cut(&mut self, asked: Option<u64>, cut: &Cut) -> Verdict {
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
    ) -> Verdict {
        if let At::Anchored(height) = at {
            self.timeline.anchored_at_least(height as usize, self.end(P3));
        }
        for &(account, said) in accounts {
            let length = self.length(self.model.home(account), at)?;
            let truth = self.model.accounts.get(&account).and_then(|life| life.after(length));
            require!(said == truth, P8, "account {account} stood at {truth:?}, not {said:?}");
        }
        Ok(())
    }

    pub(super) fn export(
        &mut self,
        shard: Shard,
        height: u64,
        accounts: &[(Account, Owner, Standing)],
    ) -> Verdict {
        let length = self.model.length(shard, height);
        let mut due: BTreeMap<_, _> = (self.model.accounts.iter())
            .filter(|(account, _)| self.model.home(**account) == shard)
            .filter_map(|(account, life)| Some((*account, (life.owner, life.after(length)?))))
            .collect();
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
    pub(super) fn in_flight(&mut self, anchored: u64, receipts: &[(Ticket, Transfer)]) -> Verdict {
        let mut due = BTreeMap::new();
        for (&(source, destination), channel) in &self.model.channels {
            let sent = self.length(source, At::Anchored(anchored))?;
            let received = self.length(destination, At::Anchored(anchored))?;
            let first = channel.received.partition_point(|it| it.position < received);
            let receipts = (0..).zip(&channel.sent).skip(first);
            for (sequence, receipt) in receipts.take_while(|(_, it)| it.position < sent) {
                due.insert(Ticket { source, destination, sequence }, receipt.transfer);
            }
        }
        for (ticket, transfer) in receipts {
            let truth = due.remove(ticket);
            require!(
                truth == Some(*transfer),
                P4,
                "what was in flight as {ticket:?} was {truth:?}"
            );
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
    ) -> Verdict {
        let position = self.model.position(shard, place);
        let truth = self.model.feed(shard).get(position);
        let is_true = truth.is_some_and(|it| (it.place, &it.fact) == (place, fact));
        require!(is_true, Evidence, "the ledger has {truth:?}");
        self.anchored(shard, position, anchored)
    }

    fn length(&self, shard: Shard, at: At) -> Result<usize, Broken> {
        let height = match at {
            At::Block(height) => height,
            At::Anchored(height) => {
                let cut = self.model.cuts.get(height as usize);
                let header = cut.and_then(|cut| cut.headers.get(usize::from(shard)));
                header.ok_or_else(|| Broken(P3, format!("height {height} is not anchored")))?.height
            }
        };
        Ok(self.model.length(shard, height))
    }
}
