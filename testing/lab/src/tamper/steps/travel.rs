//! Lies about entries that arrive from another shard, and about the terms that they meet.

use kedge_ledger::{
    AccountId, Amount, BUCKETS, Bundle, Delivery, Evidence, Header, Input, Leg, Nonce, Note,
    Passport, Piece, Record, Role, Stay, StayEnd, Step, StepState, Timestamp, TravellingEntry,
    testing::entry_id,
};

use super::{Forger, Forgery, Kind, OFFICER, Stage, beside, rejected, stranger};
use crate::tamper::forger::list;

pub(in crate::tamper) const KINDS: &[Kind] = &[
    field!("opting in", opt_in, Step::RemoteDebits(_, is_on) => *is_on = false),
    field!("opting in another", opt_in, Step::RemoteDebits(it, _) => *it = None),
    field!("ceiling's amount", cap, Step::Max(_, max) => *max = None),
    field!("ceiling's account", cap, Step::Max(it, _) => *it = beside(*it, OFFICER)),
    Kind::crooked("steps/paid above a ceiling", pay_above_ceiling),
    Kind::crooked("travel/debited without opting in", debit_unwilling),
    Kind::crooked("travel/debited for another signer", |it| {
        it.misread(|entry| entry.passport.signer = stranger(1))
    }),
    Kind::crooked("travel/done after its deadline", |it| {
        it.misread(|entry| entry.passport.deadline = Some(Timestamp(0)))
    }),
    Kind::crooked("travel/with another step", |it| {
        it.misread(|entry| entry.steps[1] = StepState::Pending(check_for_debt(entry.id.key.scope)))
    }),
    Kind::crooked("travel/that no shard has sent", take_uncertified),
    Kind::crooked("travel/sent on with more money", |it| {
        it.missend(|note| {
            if let Note::Step(StepState::Debited(leg)) = note {
                leg.amount.0 += 1;
            }
        })
    }),
    Kind::crooked("travel/sent on as if no entry had carried it", |it| {
        it.missend(|note| {
            if let Note::Step(StepState::Debited(leg)) = note {
                leg.is_carried = false;
            }
        })
    }),
    Kind::crooked("travel/sent on to debit more", |it| {
        it.missend(|note| {
            if let Note::Step(StepState::Pending(Step::Pay(leg))) = note {
                leg.amount.0 += 1;
            }
        })
    }),
    Kind::crooked("travel/sent on for another signer", |it| {
        it.missend(|note| {
            if let Note::Passport(passport) = note {
                passport.signer = stranger(1);
            }
        })
    }),
    Kind::crooked("travel/declined and paid all the same", pay_declined),
    Kind::invalid("travel/declined and called done", call_done, rejected!(Mismatch(Records))),
];

/// The time of the piece that an entry arrives in.
const NOW: Timestamp = Timestamp(1 << 50);

fn check_for_debt(account: AccountId) -> Step {
    Step::Check { account, at_least: None, at_most: Some(-1) }
}

impl Stage {
    fn opt_in(&self) -> Vec<Step> {
        vec![Step::RemoteDebits(Some(self.leg.payer), true)]
    }

    fn cap(&self) -> Vec<Step> {
        vec![Step::Max(self.leg.payee, Some(Amount::ZERO))]
    }
}

impl Forger<'_> {
    /// An account of another shard.
    pub(super) fn far_account(&self) -> Option<AccountId> {
        AccountId::first(BUCKETS).find(|it| !self.vault.books.holds(it.bucket()))
    }

    /// An entry that brings 1 from another shard for the stage's customer, and is to debit its payer.
    fn traveller(&mut self, stage: &Stage) -> Option<TravellingEntry> {
        let far = self.far_account()?;
        let carried = Leg { payer: far, amount: Amount(1), ..stage.leg }.with(Nonce(0));
        Some(TravellingEntry {
            id: entry_id(far.get(), "traveller"),
            passport: Passport { signer: stage.key.public(), deadline: None, is_binding: false },
            steps: vec![StepState::Debited(carried), StepState::Pending(Step::Pay(stage.leg))],
        })
    }

    /// The same, for a payer that has opted in.
    fn welcome_traveller(&mut self) -> Option<(Stage, TravellingEntry)> {
        let stage = self.set_stage()?;
        self.execute(self.ledger.piece([Input::Requests(self.batch(&stage, stage.opt_in()))]));
        let entry = self.traveller(&stage)?;
        Some((stage, entry))
    }

    /// Genuine evidence of `entry`, as the next receipt from the shard of its key.
    fn ship(&self, entry: TravellingEntry) -> Evidence<Bundle> {
        let books = &self.vault.books;
        let source = books.map.shard_of(entry.id.key.scope);
        let empty = Bundle::new(books.shard, books.channel(source).received.count, Vec::new());
        let claim = Bundle { entries: vec![(0, entry)], ..empty };
        let outbox = list(std::slice::from_ref(&claim));
        let header = Header { outbox: outbox.root(), ..self.ledger.genesis.header(source) };
        Evidence { claim, path: outbox.path(0), anchor: self.ledger.clone().anchor_one(header) }
    }

    /// Executes the arrival of `entry`, unless the shard could not have so much more, and gives its end.
    fn take_in(&mut self, entry: TravellingEntry) -> Option<StayEnd> {
        let (known, piece) = (self.records.len(), self.ledger.piece([self.ship(entry).into()]));
        self.execute(Piece { time: NOW, ..piece });
        let [.., Record::Stayed(Stay { end, .. })] = self.records[known..] else { return None };
        Some(end)
    }

    /// Does the entry, and shows `shown` in its place.
    fn do_and_show(mut self, done: TravellingEntry, shown: Evidence<Bundle>) -> Option<Forgery> {
        (self.take_in(done)? == StayEnd::Done).then_some(())?;
        *self.pieces.last_mut()? = Piece { time: NOW, ..self.ledger.piece([shown.into()]) };
        self.seal()
    }

    /// Does an entry, where the one that was sent has this `change`.
    fn misread(mut self, change: fn(&mut TravellingEntry)) -> Option<Forgery> {
        let (_, done) = self.welcome_traveller()?;
        let mut sent = done.clone();
        change(&mut sent);
        let shown = self.ship(sent);
        self.do_and_show(done, shown)
    }

    /// Runs an entry that goes on to another shard, and sends it there with this `change`.
    fn missend(mut self, change: fn(&mut Note)) -> Option<Forgery> {
        let (stage, mut entry) = self.welcome_traveller()?;
        entry
            .steps
            .push(StepState::Pending(Step::Pay(Leg { payer: entry.id.key.scope, ..stage.leg })));
        let known = self.records.len();
        matches!(self.take_in(entry)?, StayEnd::Onward(_)).then_some(())?;
        for record in &mut self.records[known..] {
            if let Record::Noted(note) = record {
                change(note);
            }
        }
        self.seal()
    }

    /// Runs an entry whose payer has not opted in.
    fn decline_traveller(&mut self) -> Option<Stage> {
        let stage = self.set_stage()?;
        let entry = self.traveller(&stage)?;
        matches!(self.take_in(entry)?, StayEnd::Declined { .. }).then_some(stage)
    }
}

fn pay_above_ceiling(mut forger: Forger) -> Option<Forgery> {
    let stage = forger.set_stage()?;
    let capped = |max| vec![Step::Max(stage.leg.payee, Some(Amount(max))), Step::Pay(stage.leg)];
    let [done, shown] = [u64::MAX, 0].map(|max| Input::Requests(forger.batch(&stage, capped(max))));
    forger.pretend(done, shown);
    let payee = forger.vault.accounts.get_mut(&stage.leg.payee)?;
    (payee.balance != Amount::ZERO).then_some(())?;
    payee.terms.role = Role::Capped { max: Amount::ZERO };
    forger.seal()
}

fn debit_unwilling(mut forger: Forger) -> Option<Forgery> {
    let stage = forger.set_stage()?;
    let entry = forger.traveller(&stage)?;
    forger.vault.accounts.get_mut(&stage.leg.payer)?.terms.remote_debits = true;
    (forger.take_in(entry)? == StayEnd::Done).then_some(())?;
    forger.vault.accounts.get_mut(&stage.leg.payer)?.terms.remote_debits = false;
    forger.seal()
}

fn take_uncertified(mut forger: Forger) -> Option<Forgery> {
    let (_, done) = forger.welcome_traveller()?;
    let other = TravellingEntry { id: entry_id(done.id.key.scope.get(), "other"), ..done.clone() };
    let mut shown = forger.ship(other);
    shown.claim.entries[0].1 = done.clone();
    forger.do_and_show(done, shown)
}

fn pay_declined(mut forger: Forger) -> Option<Forgery> {
    forger.decline_traveller()?;
    let [.., Record::Resolved(leg, delivery), _, _] = &mut forger.records[..] else { return None };
    let Delivery::Returned(ticket) = *delivery else { return None };
    (*delivery, leg.payee) = (Delivery::Forwarded(ticket), leg.payer);
    forger.seal()
}

fn call_done(mut forger: Forger) -> Option<Forgery> {
    forger.decline_traveller()?;
    let Record::Stayed(stay) = forger.records.last_mut()? else { return None };
    stay.end = StayEnd::Done;
    forger.seal()
}
