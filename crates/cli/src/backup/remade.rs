//! The payments that a restored ledger has made in place of lost ones.
//!
//! Its tellers count those in the payer's statement, which a second restore does not keep. So its backups note
//! them, and that restore takes over only the lost payments that are still owed.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
};

use anyhow::Result;
use kedge_ledger::{Genesis, Nonce, Order, Policy, Record, Timestamp};
use kedge_teller_server::{OldKey, OldKeys};

use super::rows::Note;

const HOUR_US: u64 = 60 * 60 * 1_000_000;

/// The terms of the payments that a ledger's own restore lost, each as an [`OldKey::of_lost_terms`].
#[derive(Clone, Default)]
pub(super) struct LostTerms(Arc<BTreeSet<OldKey>>);

impl LostTerms {
    pub(super) fn read(genesis: &Genesis, cluster_file: &Path) -> Result<Self> {
        let mut terms = BTreeSet::new();
        if genesis.old_keys().is_some() {
            let old_keys = OldKeys::open(genesis, &OldKeys::path_for(cluster_file)?)?;
            for page in old_keys.iter().flat_map(OldKeys::pages) {
                terms.extend(page?.into_iter().filter_map(OldKey::numbered).map(|it| it.0));
            }
        }
        Ok(Self(Arc::new(terms)))
    }

    /// The note of `record`, if that is a payment with such terms.
    pub(super) fn note_of(&self, record: &Record) -> Option<Note> {
        let Order::Pay(it) = record.order().filter(|_| !self.0.is_empty())? else { return None };
        let terms = OldKey::of_lost_terms((it.payer, it.payee, it.reference));
        self.0.contains(&terms).then_some(Note::Remade(terms, it.nonce))
    }
}

/// What a backup's lists say of such payments.
#[derive(Default)]
pub(super) struct Remade {
    /// By their terms. Two lists may have one payment.
    nonces: BTreeMap<OldKey, BTreeSet<Nonce>>,
    /// Whether the earlier restore is more than a key window old. The lists then lack what came just after it,
    /// and resends are long over.
    has_lapsed: bool,
}

impl Remade {
    /// For a backup that is whole until `time`, of a ledger with that `policy` which was restored `at` a time.
    pub(super) fn new(at: Option<Timestamp>, time: Option<Timestamp>, policy: Policy) -> Self {
        let age_us = at.zip(time).map(|(at, time)| time.0.saturating_sub(at.0));
        let window_us = u64::from(policy.key_window_hours).saturating_mul(HOUR_US);
        Self { has_lapsed: age_us.is_some_and(|it| it > window_us), ..Self::default() }
    }

    pub(super) fn take(&mut self, note: Note) {
        if let Note::Remade(terms, nonce) = note {
            self.nonces.entry(terms).or_default().insert(nonce);
        }
    }

    /// What is left of a `row` of the earlier restore's file.
    pub(super) fn left_of(&self, row: OldKey) -> Option<OldKey> {
        let Some((terms, count)) = row.numbered() else { return Some(row) };
        if self.has_lapsed {
            return None;
        }
        let Some(made) = self.nonces.get(&terms) else { return Some(row) };
        let owed = count.saturating_sub(made.len() as u64);
        (owed > 0).then(|| terms.with_number(owed))
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{Reference, testing::account};

    use super::*;

    #[test]
    fn a_lost_payment_is_taken_over_until_it_is_made_again_or_a_key_window_has_passed() {
        let terms =
            |payee| OldKey::of_lost_terms((account(1), account(payee), Reference::default()));
        let policy = Policy { key_window_hours: 2, ..Policy::default() };
        let after = |age_us| Remade::new(Some(Timestamp(0)), Some(Timestamp(age_us)), policy);
        let mut remade = after(2 * HOUR_US);
        for nonce in [4, 5, 5] {
            remade.take(Note::Remade(terms(2), Nonce(nonce)));
        }
        assert_eq!(remade.left_of(terms(2).with_number(3)), Some(terms(2).with_number(1)));
        assert_eq!(remade.left_of(terms(2).with_number(2)), None);
        assert_eq!(remade.left_of(terms(3).with_number(2)), Some(terms(3).with_number(2)));

        let (lapsed, key) = (after(2 * HOUR_US + 1), OldKey([1; 16]));
        assert_eq!(lapsed.left_of(terms(3).with_number(2)), None);
        assert_eq!(lapsed.left_of(key), Some(key));
    }
}
