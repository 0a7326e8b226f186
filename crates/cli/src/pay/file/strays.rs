//! A payer's payments that have a reference, and belong neither to the file's run nor to any of its lines.
//!
//! Any of them may be a line whose reference has been spelled anew, and no rule can tell that from the
//! two texts. So the texts are not looked at: a line is held back until the user says that it is new.
//!
//! The ledger can say so too. A line is *attested* if its payer has had a hold with its very reference, so no
//! edit has made that of another. An edit of a copy can still have made another of it. But no file pays by
//! key, so only payments by nonce hold such a line back.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, btree_map::Entry},
    ops::Range,
};

use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use kedge_client::Client;
use kedge_ledger::{AccountId, Amount, Nonce, OrderId, Reference, Transfer};

use super::run::{Terms, terms, terms_of};
use crate::pay::read::{Payout, Run};

/// So many of a payer's newest strays are asked about. Any other counts as a payment by nonce.
const MAX_TRACED: usize = 256;

#[derive(Default)]
pub(super) struct Strays {
    all: BTreeMap<Nonce, (Transfer, Option<Run>)>,
    by_terms: BTreeSet<(Terms, Nonce)>,
    /// For those that have been asked about, whether each was made by key.
    by_key: HashMap<Nonce, bool>,
    /// Where each run that has been seen begins, by its reference.
    starts: HashMap<[u8; 16], Nonce>,
    /// The user has confirmed that the file repeats no order below this nonce.
    cleared_below: Nonce,
}

/// The payees and the amounts of the lines that would be sent.
pub(super) struct Unpaid {
    all: (HashSet<AccountId>, HashSet<Amount>),
    unattested: (HashSet<AccountId>, HashSet<Amount>),
}

impl Unpaid {
    pub(super) fn new(all: &[&Payout], unattested: &[&Payout]) -> Self {
        let [all, unattested] =
            [all, unattested].map(|lines| lines.iter().map(|it| terms(it)).unzip());
        Self { all, unattested }
    }
}

/// What the user has yet to confirm, before a file's unpaid lines are sent.
#[derive(Default)]
pub(super) struct Doubts {
    /// The newest payment in doubt, of the first payer that has one.
    example: Option<String>,
    runs: BTreeSet<String>,
    checks: Vec<OrderId>,
}

impl Strays {
    pub(super) fn new(checked_below: Nonce) -> Self {
        Self { cleared_below: checked_below, ..Self::default() }
    }

    /// Notes that `run` has a payment at `nonce`. If the file comes after that run, it comes after all that
    /// was paid before the run began. What others paid while the run went on stays in doubt.
    pub(super) fn note_run(&mut self, run: &Run, nonce: Nonce, is_before_file: bool) {
        let start = *self.starts.entry(run.reference.0).or_insert(nonce);
        if is_before_file && start > self.cleared_below {
            self.cleared_below = start;
            self.all = self.all.split_off(&start);
            self.by_terms.retain(|&(_, nonce)| nonce >= start);
        }
    }

    /// Whether the user has confirmed that the file does not repeat this order.
    pub(super) fn is_cleared(&self, nonce: Nonce) -> bool {
        nonce < self.cleared_below
    }

    pub(super) fn add(&mut self, transfer: Transfer, run: Option<Run>) {
        let may_be_line =
            transfer.reference != Reference::default() && transfer.payee != transfer.payer;
        if may_be_line && transfer.nonce >= self.cleared_below {
            self.remove(transfer.id());
            self.by_terms.insert((terms_of(&transfer), transfer.nonce));
            self.all.insert(transfer.nonce, (transfer, run));
        }
    }

    /// Notes that the payment into a hold at `nonce` is for `payee`.
    pub(super) fn redirect(&mut self, nonce: Nonce, payee: AccountId) {
        if let Some((placed, run)) = self.all.get(&nonce).cloned() {
            self.add(Transfer { payee, ..placed }, run);
        }
    }

    pub(super) fn remove(&mut self, id @ OrderId { nonce, .. }: OrderId) {
        if let Entry::Occupied(entry) = self.all.entry(nonce)
            && entry.get().0.id() == id
        {
            let (transfer, _) = entry.remove();
            self.by_terms.remove(&(terms_of(&transfer), nonce));
        }
    }

    /// Finds out which of them were made by key.
    pub(super) async fn trace(&mut self, client: &Client) -> Result<()> {
        let newest = self.all.values().rev().take(MAX_TRACED).map(|(it, _)| it.id());
        let ask = async |id: OrderId| anyhow::Ok((id.nonce, client.is_payment_by_key(id).await?));
        let found =
            try_join_all(newest.filter(|it| !self.by_key.contains_key(&it.nonce)).map(ask)).await?;
        self.by_key.extend(found);
        Ok(())
    }

    fn is_by_key(&self, nonce: Nonce) -> bool {
        self.by_key.get(&nonce) == Some(&true)
    }

    /// Fails if one has the line's payee and amount. It is asked as each line is sent, since another copy of
    /// the file may be paid meanwhile.
    pub(super) fn ensure_none_like(&self, payout: &Payout, is_attested: bool) -> Result<()> {
        let terms = terms(payout);
        let mut like = self.by_terms.range((terms, Nonce(0))..=(terms, Nonce(u64::MAX)));
        let Some((_, nonce)) = like.find(|(_, it)| !(is_attested && self.is_by_key(*it))) else {
            return Ok(());
        };
        let (paid, run) = &self.all[nonce];
        bail!("{}, and that may be this line", describe(paid, run.as_ref()))
    }

    /// Adds those that may be one of the `unpaid` lines. An edit can change a line's payee or its amount.
    /// A file with no name can have lost both, since nothing says which payments were its own. So can one
    /// with a name, for a payment amid those that have paid its lines `outside_runs`.
    pub(super) fn doubt(
        &self,
        unpaid: &Unpaid,
        (is_named, outside_runs): (bool, &Range<Nonce>),
        doubts: &mut Doubts,
    ) {
        let mut cleared_below = Nonce(0);
        for (paid, run) in self.all.values().rev() {
            if paid.nonce < cleared_below {
                break;
            }
            let (payees, amounts) =
                if self.is_by_key(paid.nonce) { &unpaid.unattested } else { &unpaid.all };
            let shares_term = payees.contains(&paid.payee) || amounts.contains(&paid.amount);
            let may_be_own = !is_named || (run.is_none() && outside_runs.contains(&paid.nonce));
            if payees.is_empty() || !(shares_term || may_be_own) {
                continue;
            }
            doubts.example.get_or_insert_with(|| describe(paid, run.as_ref()));
            let Some(run) = run else {
                doubts.checks.push(OrderId { payer: paid.payer, nonce: paid.nonce.next() });
                break;
            };
            doubts.runs.insert(run.to_string());
            cleared_below = cleared_below.max(self.starts[&run.reference.0]);
        }
    }
}

impl Doubts {
    pub(super) fn ensure_none(&self, is_named: bool) -> Result<()> {
        let Some(example) = &self.example else { return Ok(()) };
        let checks = Vec::from_iter(self.checks.iter().map(OrderId::to_string)).join(",");
        let checks = Some(format!("--after-checking={checks}")).filter(|_| !self.checks.is_empty());
        let runs = self.runs.iter().map(|it| format!("--after={}", quoted(it)));
        let flags = Vec::from_iter(runs.chain(checks)).join(" ");
        let advice = match (is_named, self.runs.is_empty()) {
            (false, _) => "Give this file its name with --run NAME, which is the same as before if it has had one".into(),
            (true, true) => format!("Take out any lines that this and earlier orders have paid, and add {flags}"),
            (true, false) => format!(
                "If this file was paid under another name, give --run that name. If it is a new file, and \
                 repeats nothing, add {flags}"
            ),
        };
        bail!(
            "nothing was sent: {example}. No line has that reference, but an edit or a spreadsheet may \
             have changed it. {advice}"
        )
    }
}

pub(super) fn describe(paid: &Transfer, run: Option<&Run>) -> String {
    let text = str::from_utf8(&paid.reference.0).map(|it| it.trim_end_matches('\0')).ok();
    let text = text.filter(|it| !it.contains(char::is_control));
    let text = text.map_or_else(|| paid.reference.to_string(), String::from);
    let run = run.map(|it| format!(" in the run `{it}`")).unwrap_or_default();
    format!("{} has paid {} to {} as `{text}`{run}", paid.id(), paid.amount, paid.payee)
}

/// As a shell takes it.
fn quoted(name: &str) -> String {
    let is_plain = name.chars().all(|it| it.is_alphanumeric() || "-_./:".contains(it));
    if is_plain { name.into() } else { format!("'{}'", name.replace('\'', r"'\''")) }
}
