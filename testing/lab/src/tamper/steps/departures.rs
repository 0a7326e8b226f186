//! Lies about an entry's first shard, which alone sees its signature and its lane's rights.

use kedge_ledger::{
    CallKind, Delivery, Digest, Input, Key, Leg, Note, Passport, Record, Rights, Role, Stay,
    StayEnd, Step, StepState, Timestamp, Transfer, TravellingEntry,
};

use super::{ALL_RIGHTS, Forger, Forgery, Kind, OFFICER, Stage, rejected, stranger};

pub(in crate::tamper) const KINDS: &[Kind] = &[
    Kind::crooked("departures/for another signer", |it| {
        it.forge_passport(|passport| passport.signer = stranger(1))
    }),
    Kind::crooked("departures/with no deadline", |it| {
        it.forge_passport(|passport| passport.deadline = None)
    }),
    Kind::crooked("departures/with a later deadline", |it| {
        it.forge_passport(|passport| passport.deadline = Some(Timestamp(u64::MAX)))
    }),
    Kind::crooked("departures/that does not bind", |it| {
        it.forge_passport(|passport| passport.is_binding = false)
    }),
    Kind::crooked("departures/with more than was debited", |it| {
        it.forge_leg(|leg| leg.amount.0 += 1)
    }),
    Kind::crooked("departures/for another payee", |it| it.forge_leg(|leg| leg.payee = leg.payer)),
    Kind::crooked("departures/with another nonce", |it| it.forge_leg(|leg| leg.nonce.0 += 1)),
    Kind::crooked("departures/with a leg that is not carried", |it| {
        it.forge_leg(|leg| leg.is_carried = false)
    }),
    Kind::crooked("departures/under another key", take_other_key),
    Kind::crooked("departures/with a later step that was not signed", add_unsigned_step),
    Kind::crooked("departures/with a later step passed off as run", skip_later_step),
    Kind::crooked("departures/that binds without the right", bind_without_right),
    Kind::crooked("departures/with no debit", keep_the_money),
    Kind::crooked("departures/whose payee is paid already", pay_early),
    Kind::crooked("departures/longer than a bundle", overfill),
    Kind::invalid(
        "departures/called done",
        call_done,
        rejected!(Mismatch(Records | Outbox | Channels)),
    ),
];

impl Forger<'_> {
    /// The stage's payment, and then one of a payer on another shard.
    fn journey(&self, stage: &Stage) -> Option<Vec<Step>> {
        Some(vec![Step::Pay(stage.leg), Step::Pay(Leg { payer: self.far_account()?, ..stage.leg })])
    }

    fn entry(&self, stage: &Stage, steps: Vec<Step>) -> Input {
        Input::Requests(self.batch_with(stage, steps, Digest::of_call(CallKind::Entry, &[])))
    }

    /// Sends a journey on its way by the rules, unless this ledger's bundles are too short for one.
    fn set_out(&mut self, stage: &Stage) -> Option<()> {
        let known = self.records.len();
        self.execute(self.ledger.piece([self.entry(stage, self.journey(stage)?)]));
        let [.., Record::Stayed(Stay { arrival: None, end: StayEnd::Onward(_), .. }), _] =
            self.records[known..]
        else {
            return None;
        };
        Some(())
    }

    /// The records of the entry that has just set out.
    fn stay(&mut self) -> Option<StayRecords<'_>> {
        let [
            ..,
            Record::Debited(debit, _),
            Record::Noted(Note::Step(StepState::Debited(leg))),
            Record::Noted(Note::Step(later)),
            Record::Noted(Note::Passport(passport)),
            Record::Stayed(stay),
            _,
        ] = &mut self.records[..]
        else {
            return None;
        };
        Some(StayRecords { debit, leg, later, passport, stay })
    }

    /// Sends a journey on its way, and then has `change` rewrite what it left.
    fn misdispatch(mut self, change: impl FnOnce(StayRecords)) -> Option<Forgery> {
        let stage = self.set_stage()?;
        self.set_out(&stage)?;
        change(self.stay()?);
        self.seal()
    }

    fn forge_passport(self, change: fn(&mut Passport)) -> Option<Forgery> {
        self.misdispatch(|it| change(it.passport))
    }

    /// The debit's record agrees with the leg that leaves.
    fn forge_leg(self, change: fn(&mut Transfer)) -> Option<Forgery> {
        self.misdispatch(|it| [it.debit, it.leg].into_iter().for_each(change))
    }
}

struct StayRecords<'a> {
    debit: &'a mut Transfer,
    leg: &'a mut Transfer,
    later: &'a mut StepState,
    passport: &'a mut Passport,
    stay: &'a mut Stay,
}

fn take_other_key(forger: Forger) -> Option<Forgery> {
    forger.misdispatch(|it| it.stay.id.key.key = Key([3; 16]))
}

fn add_unsigned_step(forger: Forger) -> Option<Forgery> {
    forger.misdispatch(|it| {
        if let StepState::Pending(Step::Pay(leg)) = it.later {
            leg.amount.0 += 1;
        }
    })
}

fn skip_later_step(forger: Forger) -> Option<Forgery> {
    forger.misdispatch(|it| *it.later = StepState::PaidNothing)
}

fn call_done(forger: Forger) -> Option<Forgery> {
    forger.misdispatch(|it| it.stay.end = StayEnd::Done)
}

/// Several payers make an entry binding, which takes the right to freeze.
fn bind_without_right(mut forger: Forger) -> Option<Forgery> {
    let (stage, rights) = (forger.set_stage()?, Rights { freeze: false, ..ALL_RIGHTS });
    forger.pieces.pop();
    forger.show(forger.by_operator(stage.appointments(rights)));
    forger.set_out(&stage)?;
    forger.vault.accounts.get_mut(&stage.at(OFFICER))?.terms.role = Role::Officer(rights);
    forger.seal()
}

fn keep_the_money(mut forger: Forger) -> Option<Forgery> {
    let stage = forger.set_stage()?;
    forger.set_out(&stage)?;
    forger.vault.credit(stage.leg.payer, stage.leg.amount);
    forger.seal()
}

fn pay_early(mut forger: Forger) -> Option<Forgery> {
    let stage = forger.set_stage()?;
    forger.set_out(&stage)?;
    let (paid, position) = (*forger.stay()?.leg, forger.records.len() - 1);
    forger.records.insert(position, Record::Resolved(paid, Delivery::Credited));
    forger.vault.credit(paid.payee, paid.amount);
    forger.seal()
}

/// The owner has signed for more steps than a bundle has room for, and the entry leaves with them all.
fn overfill(mut forger: Forger) -> Option<Forgery> {
    let stage = forger.set_stage()?;
    let mut steps = forger.journey(&stage)?;
    let (later, room) = (steps[1], forger.ledger.genesis.limits.bundle_receipts as usize);
    while TravellingEntry::weight_of(steps.len()) <= room {
        steps.push(later);
    }
    let (more, shown) = (steps.len() - 2, forger.entry(&stage, steps));
    forger.set_out(&stage)?;
    forger.pieces.pop();
    forger.show(shown);
    forger.stay()?.stay.records += more as u8;
    let position = forger.records.len() - 3;
    let note = Record::Noted(Note::Step(StepState::Pending(later)));
    forger.records.splice(position..position, vec![note; more]);
    forger.seal()
}
