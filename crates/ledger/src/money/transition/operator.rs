//! The part of the transition function that does what the operator signs: new accounts, officers,
//! currencies and the level. Each has an effect only once, so none needs a nonce.

use super::{Execution, PriorState, Rules, Void};
use crate::{
    Account, AccountId, Amount, Appointment, Clause, Currency, Debts, Level, Opening, Record,
    Rights, Role, StrictSince, Terms,
};

impl<A: PriorState> Execution<'_, A> {
    pub(super) fn open(&mut self, opening: &Opening, terms: Terms) -> Result<(), Void> {
        if self.resident(opening.account)?.after().is_some() {
            return Err(Void::AlreadyOpen);
        }
        self.create(*opening, terms);
        Ok(())
    }

    /// Puts an account in a slot that is known to be empty.
    pub(super) fn create(&mut self, opening: Opening, terms: Terms) {
        let account = Account { terms, ..Account::new(opening.owner, Amount::ZERO) };
        self.slot(opening.account).set(Some(account));
        self.block.records.push(match terms.currency {
            Currency::FIRST => Record::Opened(opening),
            other => Record::OpenedIn(opening, other),
        });
    }

    pub(super) fn appoint(&mut self, appointment: &Appointment) -> Result<(), Void> {
        match *appointment {
            Appointment::Open { opening, currency, name, rights } => {
                let role =
                    if rights == Rights::default() { Role::Plain } else { Role::Officer(rights) };
                self.open(&opening, Terms { currency, role, name: name.into(), ..Terms::default() })
            }
            Appointment::Dismiss(officer) => self.dismiss(officer),
        }
    }

    fn dismiss(&mut self, id: AccountId) -> Result<(), Void> {
        let slot = self.resident(id)?;
        let officer = slot.after().filter(|it| matches!(it.terms.role, Role::Officer(_)));
        let mut officer = officer.ok_or(Void::NoOfficer)?;
        officer.terms.role = Role::Plain;
        slot.set(Some(officer));
        self.block.records.push(Record::Changed(id));
        Ok(())
    }

    /// The roster gives a currency one issuer, whose account is opened, or stops being reserved, only once.
    pub(super) fn amend(&mut self, clause: &Clause) -> Result<(), Void> {
        if let Clause::Strike(keys) = *clause {
            let books = &mut self.block.books;
            return books.struck.add(books.height, keys).then_some(()).ok_or(Void::NotForShards);
        }
        if let Clause::Debts = clause {
            let books = &mut self.block.books;
            let is_new = books.debts.is_none();
            books.debts.get_or_insert(Debts { since: books.height, ..Debts::default() });
            return is_new.then_some(()).ok_or(Void::NotForShards);
        }
        if let Clause::Level(level) = *clause {
            let books = &mut self.block.books;
            if level < Level::STRICT || self.rules.are_strict() {
                return Err(Void::NotForShards);
            }
            books.strict = Some(StrictSince(books.height));
            self.rules = Rules::Strict;
            return Ok(());
        }
        let issue = clause.issue().filter(|issue| issue.currency != Currency::FIRST);
        let issue = issue.ok_or(Void::NotForShards)?;
        match self.resident(issue.issuer.account)?.after() {
            Some(account) if issue.is_reserved_as(&account) => {
                self.dismiss(issue.issuer.account)?
            }
            _ => {
                self.open(&issue.issuer, Terms { currency: issue.currency, ..Terms::default() })?
            }
        }
        self.credit(issue.issuer.account, Currency::SUPPLY);
        self.block.records.push(Record::Issued(issue.issuer.account, issue.currency));
        Ok(())
    }
}
