//! Lies about what the ledger lends.

use kedge_ledger::{
    Amount, Clause, Debts, Input, Leg, Loan, Measure, Record, Rights, Role, Step, StepSet,
};

use super::{ALL_RIGHTS, Forger, Forgery, Kind, OFFICER, Stage, rejected};

pub(in crate::tamper) const KINDS: &[Kind] = &[
    Kind::crooked("debts/a higher limit than was signed", |it| it.mislend(Stage::min, 9, 8)),
    Kind::crooked("debts/more forced than was signed", |it| {
        it.mislend(Stage::force, 1 << 20, (1 << 20) - 1)
    }),
    Kind::crooked("debts/without the right", lend_without_the_right),
    Kind::crooked("debts/without the amendment", lend_unallowed),
    Kind::invalid("debts/left out of the books", hide_loan, rejected!(Mismatch(Channels))),
    Kind::invalid("debts/left out of the records", unrecord_loan, rejected!(Mismatch(Records))),
    Kind::crooked("debts/forgiven", forgive),
];

impl Stage {
    fn min(&self, limit: u64) -> Step {
        Step::Min(self.leg.payee, Amount(limit))
    }

    /// The customer, who has nothing, pays.
    fn force(&self, amount: u64) -> Step {
        let Leg { payer: payee, payee: payer, .. } = self.leg;
        let leg = Leg { payer, payee, amount: Amount(amount), ..self.leg };
        Step::Compute { leg, measure: Measure::Forced, less: StepSet::default() }
    }
}

impl Forger<'_> {
    fn allow_debts(&mut self) -> Option<()> {
        let mut ledger = self.ledger.clone();
        ledger.amend(Clause::Debts);
        self.execute(self.ledger.piece([Input::Amended(ledger.roster().of_edition()?.into())]));
        self.vault.books.debts.map(drop)
    }

    /// Lends the stage's customer 9.
    fn lend(&mut self, stage: &Stage) -> Option<usize> {
        let known = self.records.len();
        self.execute(self.ledger.piece([Input::Requests(self.batch(stage, vec![stage.min(9)]))]));
        (known..self.records.len())
            .find(|&it| matches!(self.records[it], Record::Lent(Loan { .. })))
    }

    fn lend_by_the_rules(&mut self) -> Option<(Stage, usize)> {
        self.allow_debts()?;
        let stage = self.set_stage()?;
        self.lend(&stage).map(|record| (stage, record))
    }

    fn mislend(mut self, draw: fn(&Stage, u64) -> Step, done: u64, shown: u64) -> Option<Forgery> {
        self.allow_debts()?;
        let stage = self.set_stage()?;
        let batch = |amount| Input::Requests(self.batch(&stage, vec![draw(&stage, amount)]));
        let [done, shown] = [done, shown].map(batch);
        self.pretend(done, shown);
        (self.vault.books.debts?.first.lent > 0).then_some(())?;
        self.seal()
    }
}

fn lend_without_the_right(mut forger: Forger) -> Option<Forgery> {
    forger.allow_debts()?;
    let (stage, rights) = (forger.set_stage()?, Rights { credit: false, ..ALL_RIGHTS });
    forger.pieces.pop();
    forger.show(forger.by_operator(stage.appointments(rights)));
    forger.lend(&stage)?;
    forger.vault.accounts.get_mut(&stage.at(OFFICER))?.terms.role = Role::Officer(rights);
    forger.seal()
}

fn lend_unallowed(mut forger: Forger) -> Option<Forgery> {
    let stage = forger.set_stage()?;
    forger.vault.books.debts = Some(Debts::default());
    forger.lend(&stage)?;
    forger.seal()
}

fn hide_loan(mut forger: Forger) -> Option<Forgery> {
    forger.lend_by_the_rules()?;
    forger.vault.books.debts.as_mut()?.first.lent = 0;
    forger.seal()
}

fn unrecord_loan(mut forger: Forger) -> Option<Forgery> {
    let (_, record) = forger.lend_by_the_rules()?;
    forger.records.remove(record);
    forger.seal()
}

fn forgive(mut forger: Forger) -> Option<Forgery> {
    let (stage, _) = forger.lend_by_the_rules()?;
    forger.vault.accounts.get_mut(&stage.leg.payee)?.terms.role = Role::Plain;
    forger.seal()
}
