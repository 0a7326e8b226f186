//! Keeping the index of names and holds in step with the accounts, and answering from it.

use std::collections::BTreeSet;

use kedge_ledger::{
    AccountId, AccountName, Accounts, Amount, Appointment, BucketId, Checked, Home, Input, Label,
    Name, OrderId, Piece, PublicKey, Record, Residents, Rights, Screened, Step,
};
use kedge_service::{
    Catalog, CatalogReply, Credit, Hold, HoldPage, HoldState, Holder, MAX_BULK, Naming, Refusal,
};

use super::Chain;
use crate::account_index::AccountIndex;

impl Chain {
    /// Answers from the state as it stands. The caller sees to it that the read is linearizable.
    pub fn catalog(&self, question: &Catalog) -> Result<CatalogReply, Refusal> {
        Ok(match *question {
            Catalog::Accounts(ref all) => {
                CatalogReply::Accounts(all.iter().map(|&it| self.holder(it)).collect())
            }
            Catalog::FinalAccounts(ref all) => {
                let is_final = |it: &Holder| !self.has_unfinal_opening(it.id);
                let holder = |&it| Ok(self.holder(it)?.filter(is_final));
                CatalogReply::Accounts(all.iter().map(holder).collect())
            }
            Catalog::Holds(ref all) => {
                CatalogReply::Holds(all.iter().map(|&id| self.hold(id)).collect())
            }
            Catalog::HoldsOf { payer, after, limit } => {
                let holder = self.holder(payer.into()).map_err(Refusal::Elsewhere)?;
                let page = self.page(self.index.holds_of(payer, after), limit);
                CatalogReply::Page(HoldPage { payer: holder, ..page })
            }
            Catalog::Due { now, after, limit } => {
                CatalogReply::Page(self.page(self.index.due(now, after), limit))
            }
            Catalog::Credit(ref all) => {
                CatalogReply::Credit(all.iter().map(|&id| self.credit(id)).collect())
            }
            Catalog::Officers(bucket) => CatalogReply::Officers(self.officers(bucket)?),
            Catalog::Children { parent, after, limit } => {
                self.holder(parent.into()).map_err(Refusal::Elsewhere)?;
                let child = |label| self.holder(Naming::ChildOfNumber(parent, label)).ok()?;
                let children = self.index.labels(parent, after).filter_map(child);
                CatalogReply::Children(children.take((limit as usize).min(MAX_BULK)).collect())
            }
            Catalog::Tills { after } => {
                let tills = self.index.tills(after).filter_map(|id| self.holder(id.into()).ok()?);
                let filled = tills.filter(|till| till.account.balance != Amount::ZERO);
                CatalogReply::Tills(filled.take(MAX_BULK).collect())
            }
        })
    }

    /// The account of this shard that has `name`.
    pub(crate) fn named(&self, name: AccountName) -> Option<AccountId> {
        self.index.named((name.bucket(), Name::Hashed(name)), &self.executor)
    }

    fn child(&self, parent: AccountId, label: Label) -> Option<AccountId> {
        self.index.named((parent.bucket(), Name::child(parent, label)), &self.executor)
    }

    /// Whether a loss of blocks could undo the opening or reopening of `account`.
    pub(crate) fn has_unfinal_opening(&self, account: AccountId) -> bool {
        self.unsure.has_account(account)
    }

    /// The accounts of `bucket`, but for those that the open block has opened.
    pub(crate) fn residents(&self, bucket: BucketId) -> Residents {
        self.executor.residents(bucket)
    }

    pub(crate) fn index(&self) -> &AccountIndex {
        &self.index
    }

    /// Skips each request that would give an account a name that is not free. Like the screening of
    /// keys, this decides what executes, so it goes only by the accounts and the piece.
    pub(super) fn screen_names(&self, piece: &mut Piece<Checked>) {
        let mut batches = piece.inputs.iter().filter_map(|input| input.as_ref().batch());
        if batches.all(|batch| batch.signed.other_steps().next().is_none()) {
            return;
        }
        let appointed = appointments(piece).filter_map(Appointment::named);
        let mut in_piece =
            BTreeSet::from_iter(appointed.map(|(_, it)| (it.bucket(), Name::Hashed(it))));
        piece.screen(|batch, verdicts| {
            for (request, verdict) in batch.requests.iter().zip(verdicts) {
                let Some(name @ (bucket, _)) = request.steps.iter().find_map(Step::name) else {
                    continue;
                };
                *verdict = match *verdict {
                    Screened::Passed if bucket != request.id.scope.bucket() => {
                        Screened::NameElsewhere
                    }
                    // The piece may adopt the bucket, whose names are not known yet.
                    Screened::Passed if !self.books().holds(bucket) => Screened::Stale,
                    Screened::Passed
                        if self.index.named(name, &self.executor).is_some()
                            || !in_piece.insert(name) =>
                    {
                        Screened::NameTaken
                    }
                    verdict => verdict,
                };
            }
        });
    }

    /// Takes in what a piece did, given the accounts that it [could change](indexed_accounts) and how
    /// many records the open block had before.
    pub(super) fn update_index(&mut self, accounts: &Indexed, known: usize) {
        let Self { index, executor, .. } = self;
        if accounts.moves_buckets {
            for record in &executor.open().records()[known..] {
                if let Record::Adopted(it, _) = record {
                    index.add_bucket(it.bucket, &executor.residents(it.bucket));
                } else if let Record::HandedOver(it, _) = record {
                    index.remove_bucket(it.bucket);
                }
            }
        }
        for &id in &accounts.ids {
            if let Some(account) = executor.account(id) {
                index.update(id, &account);
            }
        }
    }

    fn holder(&self, naming: Naming) -> Result<Option<Holder>, Home> {
        if !self.books().holds(naming.bucket()) {
            return Err(self.map().home(naming.bucket()));
        }
        let id = match naming {
            Naming::Number(id) => Some(id),
            Naming::Name(name) => self.named(name),
            Naming::ChildOfNumber(parent, label) => self.child(parent, label),
            Naming::ChildOfName(name, label) => {
                self.named(name).and_then(|it| self.child(it, label))
            }
        };
        let holder = |id| {
            Some(Holder { id, account: self.executor.account(id)?, held: self.index.held(id) })
        };
        Ok(id.and_then(holder))
    }

    fn credit(&self, id: AccountId) -> Result<Credit, Home> {
        let Some(Holder { account, .. }) = self.holder(id.into())? else {
            return Ok(Credit::default());
        };
        let with_source = |till| {
            let found = self.executor.account(till)?;
            let source = found.till()?.source;
            (till != id && found.terms.currency == account.terms.currency).then_some((till, source))
        };
        let tills = self.index.credit_tills(id.bucket()).filter_map(with_source);
        Ok(Credit {
            lent: Credit::lent_to(account.terms.role),
            tills: tills.take(Credit::MAX_TILLS).collect(),
        })
    }

    fn officers(&self, bucket: BucketId) -> Result<Vec<(PublicKey, Rights)>, Refusal> {
        if !self.books().holds(bucket) {
            return Err(Refusal::Elsewhere(self.map().home(bucket)));
        }
        let mut found = Vec::new();
        for lane in self.index.officers(bucket).filter_map(|id| self.executor.account(id)) {
            let officer = (lane.owner, lane.terms.role.rights());
            if officer.1.freeze && found.len() < MAX_BULK && !found.contains(&officer) {
                found.push(officer);
            }
        }
        Ok(found)
    }

    fn hold(&self, id: OrderId) -> Result<HoldState, Home> {
        Ok(HoldState::of(id, self.holder(id.payer.into())?.map(|it| it.account)))
    }

    fn page(&self, mut accounts: impl Iterator<Item = AccountId>, limit: u32) -> HoldPage {
        let hold = |id| Hold::kept_by(id, &self.executor.account(id)?);
        let page = accounts.by_ref().take((limit as usize).clamp(1, MAX_BULK));
        let holds = page.map(|id| hold(id).expect("the index follows the accounts")).collect();
        HoldPage { payer: None, holds, more: accounts.next().is_some() }
    }
}

/// The accounts and buckets whose lines in the index a piece may change.
pub(super) struct Indexed {
    ids: Vec<AccountId>,
    moves_buckets: bool,
}

/// A name or a hold comes only with a dealt slot or an appointment, and a hold changes only by a step
/// that names it, or by expiring.
pub(super) fn indexed_accounts(piece: &Piece<Checked>) -> Indexed {
    let mut ids = Vec::from_iter(appointments(piece).map(Appointment::account));
    for batch in piece.inputs.iter().filter_map(|input| input.as_ref().batch()) {
        ids.extend(batch.dealt());
        ids.extend(batch.signed.other_steps().filter_map(Step::changed_hold).map(|it| it.payer));
    }
    for input in &piece.inputs {
        if let Input::Expiries(holds) = input.as_ref() {
            ids.extend(&holds.0);
        }
    }
    Indexed { ids, moves_buckets: piece.moves_buckets() }
}

fn appointments(piece: &Piece<Checked>) -> impl Iterator<Item = &Appointment> {
    let all = piece.inputs.iter().filter_map(|input| match input.sound() {
        Ok(Input::Appointments(signed)) => Some(&signed.body.0),
        _ => None,
    });
    all.flatten()
}

#[cfg(test)]
#[path = "catalog_tests.rs"]
mod tests;
