//! Reading accounts and holds, and checking payees before a request is sent.

use kedge_ledger::{Account, AccountId, CallKind, Currency, Home, Step};
use kedge_service::{Catalog, CatalogReply, HoldState, Holder, Naming, Reply, Request};

use crate::{
    Answer, Event, Failure, Teller,
    calls::{End, Item, ItemId},
    inquiry::{Entry, Topic},
    task::Work,
};

/// Two members' answers about one thing. Where only one member is asked, it gives both.
type Pair<T> = (Result<T, Home>, Result<T, Home>);

impl Teller {
    /// If a split's payee on another shard cannot be paid, only that leg comes back, and no shard checks
    /// a hold's payee. So those are looked for first, wherever they are, since any bucket may move.
    pub(crate) fn check_payees(&mut self, id: ItemId) {
        let Some(item) = self.calls.get(id) else { return };
        let Some(request) = item.work.request() else { return };
        if item.has_checked_payees || matches!(request.steps[..], [Step::Pay(_)]) {
            return self.post(id);
        }
        let is_entry = request.digest.kind() == Some(CallKind::Entry) && request.steps.len() > 1;
        let is_split = is_entry || request.steps.iter().filter_map(Step::payee).count() > 1;
        let is_reopened = |payee| request.steps.contains(&Step::Close(payee, false));
        let is_doubtful = |step: &Step| match *step {
            Step::Hold { leg, .. } => !is_reopened(leg.payee),
            // It does not say its currency, so its procedure has looked.
            Step::Capture { .. } => false,
            _ => is_split && step.payee().is_some_and(|payee| !is_reopened(payee)),
        };
        let steps = (0..).zip(&request.steps);
        let doubtful = Vec::from_iter(steps.filter(|(_, it)| is_doubtful(it)).map(|(at, _)| at));
        // A closing stops an exchange by the height of its lookup, so each lookup needs a later look.
        (item.asking, item.has_checked_payees) = (doubtful.len() as u8, !request.is_exchange());
        if doubtful.is_empty() {
            return self.post(id);
        }
        doubtful.into_iter().for_each(|leg| self.enqueue(Topic::Payees, Entry { item: id, leg }));
    }

    pub(crate) fn handle_account(
        &mut self,
        topic: Topic,
        entry: Entry,
        pair: Pair<Option<Holder>>,
    ) {
        let number = |found: &Option<Holder>| found.map(|holder| holder.id);
        let Some(found) = self.agreed(topic, entry, pair, number) else { return };
        let Some(item) = self.calls.get(entry.item) else { return };
        let end = match (found, &item.work) {
            (Some(found), _) => End::Answer(Box::new(Answer::Account(found.into()))),
            (None, &Work::ReadAccount(Naming::Number(id))) => {
                End::Failed(Failure::NoSuchAccount(id))
            }
            (None, _) => End::Failed(Failure::NoSuchName),
        };
        self.calls.end(entry.item, end);
    }

    /// A procedure that asks for final accounts of one bucket is answered only once they all are.
    pub(crate) fn handle_asked_accounts(
        &mut self,
        entry: Entry,
        found: Vec<Result<Option<Holder>, Home>>,
    ) {
        let Some(item) = self.calls.get(entry.item) else { return };
        let waits = matches!(&item.work, Work::Ask(_, request)
            if matches!(**request, Request::Catalog(Catalog::FinalAccounts(_))));
        if !waits || found.iter().all(|it| matches!(it, Ok(Some(_)))) {
            let reply = Reply::Catalog(CatalogReply::Accounts(found));
            return self.calls.end(entry.item, End::Reply(Box::new(reply)));
        }
        if let (Some(bucket), Some(Err(home))) = (item.work.bucket(), found.first()) {
            self.set_home(bucket, home.shard);
        }
        self.retry(Topic::Single, entry);
    }

    pub(crate) fn handle_payee(&mut self, entry: Entry, found: Result<Option<Account>, Home>) {
        let Some(found) = self.agreed(Topic::Payees, entry, (found, found), |_| ()) else { return };
        let Some(item) = self.calls.get(entry.item) else { return };
        if item.refusal.is_some() {
            return;
        }
        let (payee, currency) = item.payee(entry.leg).expect("it was asked about");
        if !found.is_some_and(|it| it.takes(currency)) {
            return self.refuse_unless_used(entry.item, Failure::NoSuchPayee(payee));
        }
        item.asking -= 1;
        if item.asking == 0 {
            self.post(entry.item);
        }
    }

    pub(crate) fn handle_hold(&mut self, entry: Entry, pair: Pair<HoldState>) {
        if let Some(state) = self.agreed(Topic::Holds, entry, pair, |&state| state) {
            self.calls.end(entry.item, End::Hold(Box::new(state)));
        }
    }

    /// The answer, if both have the same `gist`. If not, the question is asked again.
    fn agreed<T, G: PartialEq>(
        &mut self,
        topic: Topic,
        entry: Entry,
        pair: Pair<T>,
        gist: impl Fn(&T) -> G,
    ) -> Option<T> {
        match pair {
            (Ok(one), Ok(other)) if gist(&one) == gist(&other) => return Some(one),
            (Err(home), _) | (_, Err(home)) => {
                let item = self.calls.get(entry.item)?;
                let bucket = item.account(entry.leg).map(Naming::bucket).or(item.work.bucket())?;
                self.set_home(bucket, home.shard);
            }
            _ => self.counters.count(Event::Disagreements),
        }
        self.retry(topic, entry);
        None
    }
}

impl Item {
    /// The account that is read, or the payee of this step.
    pub(crate) fn account(&self, step: u8) -> Option<Naming> {
        match &self.work {
            Work::ReadAccount(account) => Some(*account),
            _ => Some(self.payee(step)?.0.into()),
        }
    }

    pub(crate) fn payee(&self, step: u8) -> Option<(AccountId, Currency)> {
        match *self.work.request()?.steps.get(usize::from(step))? {
            Step::Pay(leg) | Step::Hold { leg, .. } | Step::Compute { leg, .. } => {
                Some((leg.payee, leg.currency))
            }
            Step::Sweep { payee, currency, .. } => Some((payee, currency)),
            _ => None,
        }
    }
}
