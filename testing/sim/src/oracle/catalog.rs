//! Judges the answers about names and holds, by the accounts alone.

use std::collections::BTreeMap;

use kedge_ledger::{
    Account, AccountId, Amount, BucketId, Home, Name, Nonce, OrderId, Record, Role, Timestamp,
};
use kedge_service::{
    Catalog, CatalogReply, Hold, HoldPage, HoldState, Holder, MAX_BULK, Naming, Till,
};

use super::{answers::Judge, model::Instant};

/// A member goes by its own clock too, which may be anything but is later than this.
pub(crate) const LONG_AGO: Timestamp = Timestamp(1000);

type Accounts = BTreeMap<AccountId, Account>;

impl Judge<'_> {
    /// The whole answer is of one instant.
    pub(super) fn catalog(&self, question: &Catalog, reply: &CatalogReply) -> Option<Instant> {
        (self.floor..=self.shard.feed.len()).find(|&at| self.is_true_at(at, question, reply))
    }

    fn is_true_at(&self, at: Instant, question: &Catalog, reply: &CatalogReply) -> bool {
        let accounts = &self.shard.accounts_at(at);
        match (question, reply) {
            (Catalog::Accounts(asked), CatalogReply::Accounts(shown)) => {
                let is_true = |(&it, shown): (&Naming, _)| {
                    self.is_told(at, it.bucket(), shown, holder(accounts, it))
                };
                asked.len() == shown.len() && asked.iter().zip(shown).all(is_true)
            }
            (Catalog::FinalAccounts(asked), CatalogReply::Accounts(shown)) => {
                let is_true = |(&it, shown): (&Naming, &Result<_, _>)| {
                    let is_left_out = |it: &Holder| *shown == Ok(None) && self.is_new(it.id);
                    let truth = holder(accounts, it).filter(|it| !is_left_out(it));
                    self.is_told(at, it.bucket(), shown, truth)
                };
                asked.len() == shown.len() && asked.iter().zip(shown).all(is_true)
            }
            (Catalog::Holds(asked), CatalogReply::Holds(shown)) => {
                let is_true = |(&id, shown): (&OrderId, _)| {
                    self.is_told(at, id.payer.bucket(), shown, state(accounts, id))
                };
                asked.len() == shown.len() && asked.iter().zip(shown).all(is_true)
            }
            (&Catalog::HoldsOf { payer, after, limit }, CatalogReply::Page(page)) => {
                let is_wanted = |it: &Hold| {
                    it.payer == payer && Some(it.id.payer.slot()) > after.map(AccountId::slot)
                };
                let mut holds = Vec::from_iter(live(accounts).filter(is_wanted));
                let more = holds.drain(length(limit).min(holds.len())..).next().is_some();
                self.shard.holds_at(payer.bucket(), at)
                    && *page == HoldPage { payer: holder(accounts, payer.into()), holds, more }
            }
            (&Catalog::Due { now, after, limit }, CatalogReply::Page(page)) => {
                let order = |it: &Hold| (it.expires, it.id.payer);
                let is_wanted = |it: &Hold| it.expires < now && Some(order(it)) > after;
                let mut holds = Vec::from_iter(live(accounts).filter(is_wanted));
                holds.sort_by_key(order);
                let Some(rest) = holds.strip_prefix(&page.holds[..]) else { return false };
                match page.more {
                    true => page.holds.len() == length(limit) && !rest.is_empty(),
                    false => rest.iter().all(|it| it.expires >= LONG_AGO),
                }
            }
            (&Catalog::Children { parent, after, limit }, CatalogReply::Children(shown)) => {
                let label = |(&id, it): (_, &kedge_ledger::Account)| {
                    it.parent(id).filter(|&(of, label)| of == parent && Some(label) > after)
                };
                let mut labels = Vec::from_iter(accounts.iter().filter_map(label));
                labels.sort_unstable();
                let child = |(_, label)| holder(accounts, Naming::ChildOfNumber(parent, label));
                let children = labels.into_iter().filter_map(child).take(limit as usize);
                self.shard.holds_at(parent.bucket(), at) && children.eq(shown.iter().copied())
            }
            (&Catalog::Tills { after }, CatalogReply::Tills(shown)) => {
                let tills = accounts.iter().filter(|&(&id, it)| {
                    let is_till = it.terms.name.hashed().and_then(Till::named).is_some();
                    is_till && it.balance != Amount::ZERO && Some(id) > after
                });
                tills.filter_map(|(&id, _)| holder(accounts, id.into())).eq(shown.iter().copied())
            }
            _ => false,
        }
    }

    /// Whether a block that was not final at the question has opened or changed `account`.
    fn is_new(&self, account: AccountId) -> bool {
        let unfinal = &self.shard.feed[self.shard.end_of(self.question.final_height)..];
        unfinal.iter().any(|it| {
            it.record == Record::Changed(account)
                || it.record.opening().is_some_and(|it| it.account == account)
        })
    }

    fn is_told<T: PartialEq>(
        &self,
        at: Instant,
        bucket: BucketId,
        shown: &Result<T, Home>,
        truth: T,
    ) -> bool {
        let is_here = self.shard.holds_at(bucket, at);
        match shown {
            Ok(shown) => is_here && *shown == truth,
            Err(home) => !is_here && self.model.home(bucket, home.epoch) == Some(home.shard),
        }
    }
}

fn length(limit: u32) -> usize {
    (limit as usize).clamp(1, MAX_BULK)
}

fn live(accounts: &Accounts) -> impl Iterator<Item = Hold> {
    accounts.iter().filter(|(_, it)| it.balance != Amount::ZERO).filter_map(|(&id, it)| {
        let Role::Hold { payer_slot, payee, expires, changes } = it.terms.role else { return None };
        let (payer, currency) = (id.bucket().account(payer_slot).ok()?, it.terms.currency);
        let id = OrderId { payer: id, nonce: Nonce(it.nonce.0 - u64::from(changes)) };
        Some(Hold { id, payer, payee, currency, amount: it.balance, expires, changes })
    })
}

fn holder(accounts: &Accounts, naming: Naming) -> Option<Holder> {
    let child = match naming.parent() {
        Some((parent, label)) => Some((holder(accounts, parent)?.id, label)),
        None => None,
    };
    let (&id, &account) = accounts.iter().find(|&(&id, account)| match naming {
        Naming::Number(number) => id == number,
        Naming::Name(name) => account.terms.name == Name::Hashed(name),
        Naming::ChildOfNumber(..) | Naming::ChildOfName(..) => account.parent(id) == child,
    })?;
    let held = live(accounts).filter(|it| it.payer == id).map(|it| it.amount.0).sum();
    Some(Holder { id, account, held: Amount(held) })
}

fn state(accounts: &Accounts, id: OrderId) -> HoldState {
    let has_ended = |it: &Account| it.terms.role.is_hold() && id.nonce < it.nonce;
    match live(accounts).find(|it| it.id.payer == id.payer && it.id.nonce <= id.nonce) {
        Some(hold) if hold.id == id => HoldState::Live(hold),
        Some(_) => HoldState::Unknown,
        None if accounts.get(&id.payer).is_some_and(has_ended) => HoldState::Ended,
        None => HoldState::Unknown,
    }
}
