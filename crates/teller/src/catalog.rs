//! Reading accounts and holds, and checking payees before a request is sent.

use kedge_ledger::{Account, AccountId, CallKind, Currency, Digest, Home, Leg, Step};
use kedge_service::{Catalog, CatalogReply, HoldState, Holder, Naming, Reply, Request};

use crate::{
    Answer, Event, Failure, Teller,
    calls::{End, Item, ItemId},
    inquiry::{Entry, Topic},
    procedure::Running,
    task::Work,
};

/// Two members' answers about one thing. Where only one member is asked, it gives both.
type Pair<T> = (Result<T, Home>, Result<T, Home>);

/// An account that one of a request's steps pays, or holds money for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Payee {
    pub(crate) step: u8,
    pub(crate) account: AccountId,
    pub(crate) currency: Currency,
}

impl Payee {
    /// Those that must be looked for. Only its hold has a capture's, so those of the `captures` are given.
    fn all_of(steps: &[Step], captures: &[Self], is_entry: bool) -> Vec<Self> {
        let is_split = is_entry || steps.iter().filter(|it| it.pays()).count() > 1;
        let named = (0..).zip(steps).filter(|(_, it)| is_split || !it.pays());
        let named = named.filter_map(|(step, it)| {
            let Leg { payee: account, currency, .. } = it.asked_leg()?;
            Some(Self { step, account, currency })
        });
        // An account that the request reopens is in its own bucket, where the ledger checks it in its turn.
        let is_reopened = |it: &Self| steps.contains(&Step::Close(it.account, false));
        named.chain(captures.iter().copied()).filter(|it| !is_reopened(it)).collect()
    }
}

impl Teller {
    /// If a payee on another shard cannot be paid, only its leg comes back, and no shard checks a hold's payee.
    /// So the payees of a split, a hold or an entry are looked for first, wherever they are, since any bucket
    /// may move. A lone payment leaves nothing behind if it comes back, and goes on while that shard is down.
    pub(crate) fn check_payees(&mut self, id: ItemId) {
        let Some(item) = self.calls.get(id) else { return };
        let Some(request) = item.work.request() else { return };
        let is_entry = request.digest.kind() == Some(CallKind::Entry);
        if item.has_checked_payees || (!is_entry && matches!(request.steps[..], [Step::Pay(_)])) {
            return self.post(id);
        }
        let procedure = self.calls.parent_of(id).and_then(|it| self.procedures.get(&it));
        let item = self.calls.get(id).expect("it was there just now");
        let request = item.work.request().expect("it was there just now");
        let captures = procedure.map(Running::captures).unwrap_or_default();
        // A closing stops an exchange by the height of its lookup, so each lookup needs a later look.
        item.has_checked_payees = !request.is_exchange();
        let payees = Payee::all_of(&request.steps, captures, is_entry);
        let steps = Vec::from_iter(payees.iter().map(|it| it.step));
        (item.asking, item.payees) = (steps.len() as u8, payees.into());
        if steps.is_empty() {
            return self.post(id);
        }
        steps.into_iter().for_each(|leg| self.enqueue(Topic::Payees, Entry { item: id, leg }));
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
        // Only a lone payment fills a till. In any other request, one could pass for a change of a limit.
        if !found.is_some_and(|it| it.takes(currency) && it.till().is_none()) {
            let failure = match item.work.digest().and_then(Digest::kind) {
                Some(CallKind::Entry) => Failure::NoPayeeInStep(entry.leg, payee),
                _ => Failure::NoSuchPayee(payee),
            };
            return self.refuse_unless_used(entry.item, failure);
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
        self.payees.iter().find(|it| it.step == step).map(|it| (it.account, it.currency))
    }
}
