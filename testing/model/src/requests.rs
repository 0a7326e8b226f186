//! What a request must come to, worked out on a copy of the accounts that it touches.
//!
//! The replay holds a feed against this, record for record. So a request has all its records or
//! none, money enters and leaves a hold only by its own steps, a frozen account does not pay, and no
//! owner or terms change but by somebody who has the right.

mod debts;
mod entries;
pub(crate) mod travel;

use std::collections::BTreeMap;

use crate::{
    BUCKETS, bucket,
    facts::{Account, Bucket, Decline, Fact, OrderId, Owner, Standing, Transfer},
    terms::{Leg, Request, Rights, Role, State, Step, Terms},
};

/// The owner and terms that an account has from some record on.
pub(crate) type Change = (Account, Owner, Terms);

/// What a request finds when it begins.
pub(crate) struct Scene<'a> {
    /// An account of the request's shard, if it exists.
    pub(crate) find: &'a dyn Fn(Account) -> Option<State>,
    pub(crate) is_local: &'a dyn Fn(Account) -> bool,
    pub(crate) lane: Terms,
    pub(crate) time: u64,
    /// The request's own records, as the feed has them.
    pub(crate) records: &'a [Fact],
}

enum Stop {
    Declined(Decline),
    /// The request should have left no record at all, for this reason.
    Void(&'static str),
}

/// The change that goes with each of the scene's records, if `request` explains those.
pub(crate) fn explain(request: &Request, scene: &Scene) -> Result<Vec<Option<Change>>, String> {
    let mut run = Run::new(request, scene, rights_of(scene.lane));
    let declined = run.all_steps().map_err(|why| format!("it should be void, since {why}"))?;
    if declined != request.declined {
        return Err(format!("its decline should be {declined:?}"));
    }
    let is_till = |id| (scene.find)(id).is_some_and(|it| it.source_of_till().is_some());
    let is_binding = match request.steps[..] {
        _ if request.binds() => true,
        _ if request.travels() => false,
        [Step::Pay(leg)] => run.source_behind(leg) == Some(leg.payee),
        [Step::Pay(one), Step::Pay(other)] if one.payer != other.payer => {
            (run.rights.freeze || one.currency != other.currency)
                && (is_till(one.payer) || is_till(other.payer))
        }
        _ => false,
    };
    let due = if declined.is_some() { Vec::new() } else { run.records };
    let is_alike = |(at, (&(due, _), &found)): (usize, (&(Fact, _), &Fact))| match (due, found) {
        (Fact::Paid(due), Fact::Sent(found, _)) => {
            let is_binding = is_binding || run.repayments.contains(&at);
            Transfer { is_binding, ..due } == found && !(scene.is_local)(due.payee)
        }
        _ => due == travel::without_tickets(found),
    };
    if due.len() != scene.records.len() || !due.iter().zip(scene.records).enumerate().all(is_alike)
    {
        return Err(format!("its records should be {due:?}"));
    }
    Ok(due.into_iter().map(|(_, change)| change).collect())
}

/// An account that is only kept for a currency's issuer looks like an officer, and is none.
fn rights_of(lane: Terms) -> Rights {
    let Role::Officer(rights) = lane.role else { return Rights::default() };
    let is_reserved = lane.currency != 0 && rights == Rights { open: true, ..Rights::default() };
    if is_reserved { Rights::default() } else { rights }
}

struct Run<'a> {
    request: &'a Request,
    scene: &'a Scene<'a>,
    rights: Rights,
    /// The bucket that is being visited.
    bucket: Bucket,
    copies: BTreeMap<Account, State>,
    /// A payment to another shard is written as `Paid` too.
    records: Vec<(Fact, Option<Change>)>,
    /// What each step so far has paid, or found.
    results: Vec<i128>,
    /// The positions among the records of the payments that repay a lender, and so bind.
    repayments: Vec<usize>,
}

impl<'a> Run<'a> {
    fn new(request: &'a Request, scene: &'a Scene<'a>, rights: Rights) -> Self {
        let (copies, records, results, repayments) = Default::default();
        Self {
            request,
            scene,
            rights,
            bucket: bucket(request.scope),
            copies,
            records,
            results,
            repayments,
        }
    }

    fn time(&self) -> u64 {
        self.request.ran_at.unwrap_or(self.scene.time)
    }

    fn all_steps(&mut self) -> Result<Option<(u8, Decline)>, &'static str> {
        let scope = self.find(self.request.scope).ok_or("its scope does not exist")?;
        if !self.owns(&scope) && !self.may_use_key() {
            return Err("its scope is somebody else's");
        }
        if self.request.binds() && !self.rights.freeze {
            return Err("its lane may not bind payees");
        }
        if self.request.deadline.is_some_and(|deadline| deadline < self.time()) {
            return Ok(Some((0, Decline::Expired)));
        }
        if self.request.travels() {
            return self.set_out();
        }
        for (position, &step) in (0..).zip(&self.request.steps) {
            self.results.push(0);
            match self.step(step) {
                Ok(()) => {}
                Err(Stop::Declined(why)) => return Ok(Some((position, why))),
                Err(Stop::Void(why)) => return Err(why),
            }
        }
        Ok(None)
    }

    /// Whether the lane may use a key of somebody else's account for this request.
    fn may_use_key(&self) -> bool {
        let (request, rights) = (self.request, self.rights);
        if request.steps.is_empty() {
            return (rights.freeze || rights.recover) && request.has_signers_keys;
        }
        request.steps.iter().all(|&step| match step {
            Step::Freeze(it, _) | Step::Close(it, _) => rights.freeze && it == request.scope,
            Step::Rekey(it, _) => rights.recover && it == request.scope,
            _ => false,
        })
    }

    /// The state of a till uses up no key.
    fn decline_for(&self, culprit: &State, why: Option<Decline>) -> Result<(), Stop> {
        let is_spared = culprit.source_of_till().is_some();
        void_unless(why.is_none() || !is_spared, "a till cannot do its part")?;
        decline(why)
    }

    fn step(&mut self, step: Step) -> Result<(), Stop> {
        let rights = self.rights;
        match step {
            Step::Pay(leg) => self.pay(leg),
            Step::Sweep(leg) => {
                let payer = self.owned(leg.payer)?;
                decline(payer.obstacle(leg.currency, 0))?;
                match payer.standing.balance.saturating_sub(payer.credit_line().0) {
                    0 => Ok(()),
                    amount => self.pay(Leg { amount, ..leg }),
                }
            }
            Step::Hold(leg, expires) => self.hold(leg, expires),
            Step::Release(id) => self.release(id),
            Step::Limit { account, till, limit } => self.limit(account, till, limit),
            Step::Rekey(account, owner) => {
                let state = self.beside(account)?;
                let may = rights.recover || (self.owns(&state) && !state.terms.is_frozen);
                self.change(account, may, State { owner, ..state })
            }
            Step::Open(owner, terms) => {
                void_unless(rights.open, "its lane may not open accounts")?;
                let owner = terms.parent.map_or(Ok(owner), |(it, _)| self.parents_owner(it))?;
                let account = self.dealt()?;
                void_unless(self.find(account).is_none(), "its slot is taken")?;
                self.open(account, owner, terms);
                Ok(())
            }
            Step::Freeze(account, is_frozen) => {
                let mut state = self.beside(account)?;
                state.terms.is_frozen = is_frozen;
                self.change(account, rights.freeze, state)
            }
            Step::Close(account, is_closed) => {
                let mut state = self.beside(account)?;
                state.terms.is_closed = is_closed;
                if let Role::Borrower { limit, .. } | Role::Debtor { limit, .. } =
                    &mut state.terms.role
                    && is_closed
                    && self.request.ends_credit
                {
                    *limit = 0;
                }
                self.change(account, rights.freeze, state)
            }
            Step::Compute { leg, amount, is_up_to, less } => {
                self.compute(leg, amount, is_up_to, less)
            }
            Step::Check { account, at_least, at_most } => self.check(account, at_least, at_most),
            Step::Adjust { hold, payer, amount, expires, may_grow } => {
                self.adjust((hold, payer), (amount, expires), may_grow)
            }
            Step::Capture { hold, payer, to, amount, reference, keep } => {
                self.capture((hold, payer), (to, amount, reference), keep)
            }
            Step::RemoteDebits(account, is_on) => self.opt_in(account, is_on),
            Step::Max(account, max) => self.cap(account, max),
            Step::Min(account, limit) => self.min(account, limit),
            Step::Force { leg, less } => {
                match self.amount_due(leg, Some(leg.amount), false, less)? {
                    Some(amount) => self.force(Leg { amount, ..leg }),
                    None => self.compute(leg, Some(leg.amount), false, less),
                }
            }
            Step::Convert { account, lender, lent } => self.convert(account, lender, lent),
        }
    }

    fn opt_in(&mut self, account: Option<Account>, is_on: bool) -> Result<(), Stop> {
        let is_new = |it: &(Fact, _)| match it.0 {
            Fact::Opened(account, _) => Some(account),
            _ => None,
        };
        let id = account.or(self.records.iter().find_map(is_new));
        let id = id.ok_or(Stop::Void("it has opened nothing"))?;
        let mut state = self.beside(id)?;
        state.terms.remote_debits = is_on;
        self.change(id, account.is_none() || self.may_configure(&state), state)
    }

    fn cap(&mut self, account: Account, max: Option<u64>) -> Result<(), Stop> {
        let mut state = self.beside(account)?;
        let may = self.may_configure(&state);
        state.terms.role = match state.terms.role {
            Role::Borrower { .. } => return Err(Stop::Void("its line is funded")),
            Role::Debtor { lent, limit, .. } => Role::Debtor { lent, limit, max },
            _ => max.map_or(Role::Plain, Role::Capped),
        };
        self.change(account, may, state)
    }

    fn may_configure(&self, state: &State) -> bool {
        let is_free = self.rights.freeze || !state.terms.is_frozen;
        self.owns(state) && is_free && state.source_of_till().is_none()
    }

    fn check_payer(&self, leg: Leg) -> Result<(), Stop> {
        void_unless(leg.amount > 0, "it pays nothing")?;
        let payer = self.owned(leg.payer)?;
        self.decline_for(&payer, payer.obstacle(leg.currency, leg.amount))
    }

    fn pay(&mut self, leg: Leg) -> Result<(), Stop> {
        self.check_payer(leg)?;
        self.hand_out(leg)
    }

    fn hand_out(&mut self, leg: Leg) -> Result<(), Stop> {
        let refusal = self.find(leg.payee).map_or(Some(Decline::NoSuchPayee), |payee| {
            let is_source = self.source_behind(leg) == Some(leg.payee);
            let is_bound = is_source && payee.terms.currency == leg.currency && !payee.is_hold();
            payee.refusal(leg.currency, leg.amount).filter(|_| !is_bound)
        });
        decline(refusal.filter(|_| (self.scene.is_local)(leg.payee)))?;
        self.transfer(leg, None);
        self.note_result(leg.amount.into());
        Ok(())
    }

    /// The source of the till that pays `leg`, if the request may pass over a closing.
    fn source_behind(&self, leg: Leg) -> Option<Account> {
        (self.scene.find)(leg.payer)?.source_of_till().filter(|_| self.rights.freeze)
    }

    fn hold(&mut self, leg: Leg, expires: u64) -> Result<(), Stop> {
        self.check_payer(leg)?;
        let role = Role::Hold { payer: leg.payer, payee: leg.payee, expires, changes: 0 };
        let (account, terms) =
            (self.dealt()?, Terms { currency: leg.currency, role, ..Terms::default() });
        match self.find(account) {
            None => self.open(account, self.request.signer, terms),
            Some(ended) => {
                void_unless(ended.is_hold() && ended.standing.balance == 0, "its slot is taken")?;
                self.copies.insert(account, State { terms, ..ended });
            }
        }
        let change = (account, self.copies[&account].owner, terms);
        self.transfer(Leg { payee: account, ..leg }, Some(change));
        Ok(())
    }

    fn release(&mut self, id: OrderId) -> Result<(), Stop> {
        void_unless(bucket(id.payer) == bucket(self.request.scope), "its hold is far off")?;
        let is_live = |it: &State| it.live_nonce() == Some(id.nonce);
        let Some(State { terms, standing, .. }) = self.find(id.payer).filter(is_live) else {
            return Err(Stop::Declined(Decline::NoSuchHold));
        };
        let Role::Hold { payer, expires, .. } = terms.role else {
            return Err(Stop::Declined(Decline::NoSuchHold));
        };
        if self.time() <= expires {
            self.owned(payer)?;
        }
        void_unless(standing.nonce == id.nonce, "its hold has changed")?;
        let (currency, amount) = (terms.currency, standing.balance);
        self.transfer(Leg { payer: id.payer, payee: payer, currency, amount, reference: 0 }, None);
        Ok(())
    }

    fn limit(&mut self, account: Account, till: Account, limit: u64) -> Result<(), Stop> {
        let (borrower, lender) = (self.owned(account)?, self.owned(till)?);
        let (currency, (before, _)) = (borrower.terms.currency, borrower.credit_line());
        decline((account == till).then_some(Decline::NoSuchPayee))?;
        self.decline_for(&lender, (!lender.takes(currency)).then_some(Decline::NoSuchPayee))?;
        void_unless(
            !matches!(borrower.terms.role, Role::Capped(_) | Role::Debtor { .. }),
            "it has bounds",
        )?;
        let leg = |payer, payee, amount| Leg { payer, payee, currency, amount, reference: 0 };
        let repaid = before.saturating_sub(limit).min(borrower.standing.balance);
        let at_start = (self.scene.find)(account);
        let is_free = at_start.is_none_or(|it| !it.terms.is_frozen && it.credit_line().0 == 0);
        void_unless(is_free || self.rights.freeze, "its lane may not change that line")?;
        let is_reopened = account == self.request.scope
            && self.request.steps.contains(&Step::Close(account, false));
        let is_closed = borrower.terms.is_closed && !is_reopened;
        decline((limit > before && is_closed).then_some(Decline::NoSuchPayee))?;
        if limit > before {
            self.decline_for(&lender, lender.obstacle(currency, limit - before))?;
            self.transfer(leg(till, account, limit - before), None);
        } else if repaid > 0 {
            self.transfer(leg(account, till, repaid), None);
        }
        let (mut state, lent) = (self.beside(account)?, limit.max(before - repaid));
        state.terms.role = if lent == 0 { Role::Plain } else { Role::Borrower { lent, limit } };
        self.change(account, true, state)
    }

    fn change(&mut self, account: Account, is_allowed: bool, after: State) -> Result<(), Stop> {
        let is_customer = self.beside(account)?.is_customer();
        void_unless(is_allowed, "its signer may not make that change")?;
        void_unless(is_customer, "that is no customer")?;
        self.copies.insert(account, after);
        self.records.push((Fact::Changed(account), Some((account, after.owner, after.terms))));
        Ok(())
    }

    fn open(&mut self, account: Account, owner: Owner, terms: Terms) {
        self.copies.insert(account, State { owner, terms, standing: Standing::default() });
        self.records.push((Fact::Opened(account, owner), Some((account, owner, terms))));
    }

    fn transfer(&mut self, leg: Leg, change: Option<Change>) {
        let transfer = self.debit(leg);
        self.credit(leg.payee, leg.amount);
        self.records.push((Fact::Paid(transfer), change));
    }

    fn debit(&mut self, Leg { payer, payee, currency, amount, reference }: Leg) -> Transfer {
        let mut state = self.find(payer).expect("the payer has been checked");
        let Standing { nonce, balance } = state.standing;
        state.standing = Standing { nonce: nonce + 1, balance: balance - amount };
        self.copies.insert(payer, state);
        let id = OrderId { payer, nonce };
        Transfer { id, payee, amount, reference, currency, is_binding: false, is_carried: false }
    }

    fn credit(&mut self, payee: Account, amount: u64) {
        if let Some(mut state) = self.find(payee) {
            state.standing.balance = state.standing.balance.saturating_add(amount);
            self.copies.insert(payee, state);
        }
    }

    /// The leader's choice shows in the next record. A request that was declined shows none, and any
    /// account that does not exist will do.
    fn dealt(&self) -> Result<Account, Stop> {
        let account = match self.scene.records.get(self.records.len()) {
            Some(&Fact::Opened(account, _) | &Fact::Paid(Transfer { payee: account, .. })) => {
                account
            }
            _ => bucket(self.request.scope) + (BUCKETS << 32),
        };
        void_unless(bucket(account) == bucket(self.request.scope), "its slot is far off")?;
        Ok(account)
    }

    fn owned(&self, account: Account) -> Result<State, Stop> {
        let state = self.beside(account)?;
        void_unless(self.owns(&state), "it uses somebody else's account").map(|()| state)
    }

    fn beside(&self, account: Account) -> Result<State, Stop> {
        void_unless(bucket(account) == self.bucket, "it reaches another bucket")?;
        self.find(account).ok_or(Stop::Void("it uses an account that does not exist"))
    }

    fn owns(&self, state: &State) -> bool {
        state.owner == self.request.signer && !state.is_hold()
    }

    fn find(&self, account: Account) -> Option<State> {
        self.copies.get(&account).copied().or_else(|| (self.scene.find)(account))
    }
}

fn void_unless(is_so: bool, why: &'static str) -> Result<(), Stop> {
    if is_so { Ok(()) } else { Err(Stop::Void(why)) }
}

fn decline(why: Option<Decline>) -> Result<(), Stop> {
    why.map_or(Ok(()), |why| Err(Stop::Declined(why)))
}
