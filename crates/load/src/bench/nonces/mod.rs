//! Which payment holds which nonce, when payments can be given up.
//!
//! A payment that is given up leaves a **hole**: a free nonce, below others that are already
//! signed. Those cannot apply until it is filled, and the first of these to happen fills it:
//!
//! - the payer's next payment falls due, and takes the lowest hole;
//! - the payer's highest order is **recalled**, comes back refused, and takes the lowest hole;
//! - an order above the hole turns out to be **in doubt**. It may be in the ledger's hands, so it
//!   can never move, and the payment that was given up is sent again to clear its way.
//!
//! A payment changes its nonce only once it is certainly not in the ledger under the old one, so
//! none applies twice. It is dropped only once its hole is gone, so no nonce is ever left unused.
//!
//! A run that gives nothing up has no holes. Its payments are placed for good, which only counts.

use std::collections::{BTreeSet, VecDeque};

use kedge_ledger::{AccountId, Nonce, OrderId};
use rustc_hash::FxHashMap;

/// A payment's place in its run, from 0.
pub(crate) type Number = u64;

/// What the keeper of the nonces wants done with a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// Sign it with this nonce and submit it.
    Send { payment: Number, nonce: Nonce, turn: Turn },
    /// Stop retrying it, and report it refused or in doubt.
    Recall(Number),
    /// It is refused for good.
    Drop(Number),
}

/// Where an order stands among its payer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Turn {
    /// It is the highest.
    Last,
    /// Higher ones wait for it.
    Filling,
    /// One that is in doubt waits for it, so its time to give up no longer holds.
    Insisting,
}

/// The nonces of accounts `0..=N`.
pub(crate) struct Nonces {
    /// Above every nonce that is used or held.
    next: Vec<u64>,
    /// Only payers with an order that is still to be answered.
    lines: FxHashMap<AccountId, Line>,
    /// Payments placed for good. Most nonces miss the cache, and in a short loop the misses overlap.
    uncounted: Vec<(AccountId, Number)>,
    steps: VecDeque<Step>,
}

#[derive(Default)]
struct Line {
    /// In order of nonce. Nearly all join at the back, and leave at the front.
    held: VecDeque<Held>,
    holes: BTreeSet<Nonce>,
    /// Payments past their time, oldest first: one for each hole.
    lapsed: VecDeque<Number>,
    /// Orders that were recalled, and have not come back.
    recalls: usize,
    /// Every nonce below this must be used, by whatever holds it or last left it.
    pinned: Nonce,
}

struct Held {
    nonce: Nonce,
    payment: Number,
    recalled: bool,
}

impl Nonces {
    /// Starts from each account's next nonce, by account number.
    pub(crate) fn new(next: Vec<u64>) -> Self {
        Self { next, lines: FxHashMap::default(), uncounted: Vec::new(), steps: VecDeque::new() }
    }

    /// Sets the next nonce of a payer none of whose payments has been placed.
    pub(crate) fn start_from(&mut self, next: OrderId) {
        self.next[next.payer.index()] = next.nonce.0;
    }

    /// A payment is about to fall due.
    pub(crate) fn place(&mut self, payer: AccountId, payment: Number) {
        let line = self.lines.entry(payer).or_default();
        let nonce = line.holes.pop_first().unwrap_or_else(|| {
            self.next[payer.index()] += 1;
            Nonce(self.next[payer.index()] - 1)
        });
        if line.lapsed.len() > line.holes.len() {
            self.steps.extend(line.lapsed.pop_front().map(Step::Drop));
        }
        self.steps.push_back(line.hold(nonce, payment));
    }

    /// The same in a run that gives no payment up. No line is kept for such payments.
    pub(crate) fn place_for_good(&mut self, payer: AccountId, payment: Number) {
        self.uncounted.push((payer, payment));
    }

    /// A payment that was placed for good has been refused, and is sent again as it was.
    pub(crate) fn repeat(&mut self, payer: AccountId, nonce: Nonce, payment: Number) {
        let is_last = nonce.next().0 == self.next[payer.index()];
        let turn = if is_last { Turn::Last } else { Turn::Filling };
        self.steps.push_back(Step::Send { payment, nonce, turn });
    }

    /// The ledger has used `nonce`, for the payment that held it or for someone else's.
    pub(crate) fn used(&mut self, payer: AccountId, nonce: Nonce) {
        self.change(payer, |line| {
            line.release(nonce);
            line.pinned = line.pinned.max(nonce.next());
        });
    }

    /// The order with `nonce` may be in the ledger's hands. The caller goes on sending it.
    pub(crate) fn doubt(&mut self, payer: AccountId, nonce: Nonce) {
        self.change(payer, |line| {
            if let Some(payment) = line.release(nonce) {
                line.insert(nonce, payment);
            }
            line.pinned = line.pinned.max(nonce.next());
        });
    }

    /// The order with `nonce` is certainly not in the ledger. Unless its payment has `lapsed`, that
    /// is sent again, with the lowest nonce that is free.
    pub(crate) fn refuse(&mut self, payer: AccountId, nonce: Nonce, lapsed: bool) {
        let Some(line) = self.lines.get_mut(&payer) else { return };
        let Some(payment) = line.release(nonce) else { return };
        line.holes.insert(nonce);
        if lapsed {
            line.lapsed.push_back(payment);
        } else if let Some(lowest) = line.holes.pop_first() {
            self.steps.push_back(line.hold(lowest, payment));
        }
        self.change(payer, |_| {});
    }

    /// The next thing to do.
    pub(crate) fn poll(&mut self) -> Option<Step> {
        if self.steps.is_empty() {
            self.steps.extend(self.uncounted.drain(..).map(|(payer, payment)| {
                let nonce = Nonce(self.next[payer.index()]);
                self.next[payer.index()] += 1;
                Step::Send { payment, nonce, turn: Turn::Last }
            }));
        }
        self.steps.pop_front()
    }

    /// Changes a line, and then sees to its holes.
    fn change(&mut self, payer: AccountId, change: impl FnOnce(&mut Line)) {
        let Some(line) = self.lines.get_mut(&payer) else { return };
        change(line);

        while let Some(&hole) = line.holes.first().filter(|&&hole| hole < line.pinned) {
            line.holes.remove(&hole);
            self.steps.extend(line.lapsed.pop_back().map(|payment| line.hold(hole, payment)));
        }
        let next = &mut self.next[payer.index()];
        while line.holes.last().is_some_and(|hole| hole.0 + 1 == *next) {
            line.holes.pop_last();
            *next -= 1;
            self.steps.extend(line.lapsed.pop_front().map(Step::Drop));
        }
        if let Some(&lowest) = line.holes.first() {
            let wanted = line.holes.len().saturating_sub(line.recalls);
            let above = line.held.iter_mut().rev().take_while(|held| held.nonce >= lowest);
            for held in above.filter(|held| !held.recalled).take(wanted) {
                held.recalled = true;
                line.recalls += 1;
                self.steps.push_back(Step::Recall(held.payment));
            }
        }
        if line.held.is_empty() {
            self.lines.remove(&payer);
        }
    }
}

impl Line {
    fn hold(&mut self, nonce: Nonce, payment: Number) -> Step {
        self.insert(nonce, payment);
        let turn = match self.held.back() {
            _ if nonce < self.pinned => Turn::Insisting,
            Some(highest) if nonce < highest.nonce => Turn::Filling,
            _ => Turn::Last,
        };
        Step::Send { payment, nonce, turn }
    }

    fn place_of(&self, nonce: Nonce) -> usize {
        match (self.held.front(), self.held.back()) {
            (Some(first), _) if nonce <= first.nonce => 0,
            (_, Some(last)) if last.nonce < nonce => self.held.len(),
            _ => self.held.partition_point(|held| held.nonce < nonce),
        }
    }

    fn insert(&mut self, nonce: Nonce, payment: Number) {
        self.held.insert(self.place_of(nonce), Held { nonce, payment, recalled: false });
    }

    fn release(&mut self, nonce: Nonce) -> Option<Number> {
        let at = self.place_of(nonce);
        self.held.get(at).filter(|held| held.nonce == nonce)?;
        let held = self.held.remove(at)?;
        self.recalls -= usize::from(held.recalled);
        Some(held.payment)
    }
}

#[cfg(test)]
mod tests;
