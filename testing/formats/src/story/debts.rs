//! What a ledger that lends has besides.

use kedge_ledger::{
    Account, Amendment, Amount, Books, Clause, Currency, Debts, Digest, Edition, Height,
    KeyedRequest, Loan, Loans, MainHeight, Measure, Place, Record, Requests, Rights, Role, Seen,
    ShortAmount, State, Step, StepSet, Terms, Timestamp,
    testing::{account, key, leg, shard, transfer},
};
use kedge_service::{Alteration, Entry, Fact, Section, Sections};

use super::Story;

impl Story {
    pub(super) fn keep_debts(&mut self, state: &State) {
        self.keep(&Amendment { edition: Edition(9), clause: Clause::Debts });
        let [first, others] = [1, 3].map(|repaid| Loans { lent: repaid + 1, repaid });
        let debts = Debts { since: Height(1), first, others };
        let books = Books { debts: Some(debts), ..state.sealed().books().clone() };
        self.keep(&debts);
        self.keep(&books.summary(state.summary().buckets));
        self.keep(&books);

        let (debtor, lent) = (account(1), Amount(6));
        let limit = ShortAmount::new(Amount(5)).expect("it is small");
        let rights = Rights { credit: true, ..Rights::default() };
        for role in [Role::Debtor { lent, limit, max: Role::NO_MAX }, Role::Officer(rights)] {
            let plain = Account::new(self.ledger.genesis.operator, Amount(1));
            self.keep(&Account { terms: Terms { role, ..Terms::default() }, ..plain });
        }
        let loan = Loan { account: debtor, currency: Currency(2), before: Amount(5), after: lent };
        self.keep(&Record::Lent(loan));
        let facts = [
            Fact::Loan(loan),
            Fact::Changed(debtor, Alteration::RemoteDebits(true)),
            Fact::Changed(debtor, Alteration::Max(Some(lent))),
        ];
        let entry = |(index, fact)| Entry { index, time: Timestamp(1), fact, cause: None, leg: 0 };
        let entries = (0..).zip(facts).map(entry).collect();
        let [start, next] = [1, 2].map(|it| Place { height: Height(it), index: 0 });
        self.keep(&Sections(vec![Section { anchored: MainHeight(1), start, next, entries }]));

        let steps = [
            Step::Min(debtor, limit.get()),
            Step::Compute { leg: leg(1, 2, 3), measure: Measure::Forced, less: StepSet(0) },
            Step::Convert { account: debtor, lender: account(2), lent },
        ];
        let seen = Seen { shard: shard(1), rebuilds: 0, height: Height(1) };
        let requests = vec![KeyedRequest::new(key(1, "debts"), Digest::default(), steps)];
        self.keep(&Requests { lane: transfer(1, 0, 0, 0).id(), seen, requests });
    }
}
