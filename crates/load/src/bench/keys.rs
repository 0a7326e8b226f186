//! The payers' keys. A real payer has its key before it pays, and deriving one costs as much as a
//! signature, so those that will sign more than once are derived before the run starts.

use std::borrow::Cow;

use kedge_client::Trial;
use kedge_ledger::{AccountId, SecretKey};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

/// The most keys that are kept, at a few hundred bytes each. Any other is derived when it signs.
const MAX_KEYS: usize = 1 << 21;

pub(super) struct Keys {
    trial: Trial,
    /// Where in `kept` each holder's key is.
    places: FxHashMap<AccountId, u32>,
    kept: Vec<SecretKey>,
}

impl Keys {
    /// Keeps the keys of as many `payers` as there is room for, so the busiest should come first.
    pub(super) fn derive(trial: Trial, payers: &[AccountId]) -> Self {
        let (mut places, mut holders) = (FxHashMap::default(), Vec::new());
        for &payer in payers.iter().take(MAX_KEYS) {
            places.entry(trial.key_holder(payer)).or_insert_with_key(|&holder| {
                holders.push(holder);
                holders.len() as u32 - 1
            });
        }
        let kept = holders.par_iter().map(|&holder| trial.key(holder)).collect();
        Self { trial, places, kept }
    }

    pub(super) fn of(&self, payer: AccountId) -> Cow<'_, SecretKey> {
        match self.places.get(&self.trial.key_holder(payer)) {
            Some(&place) => Cow::Borrowed(&self.kept[place as usize]),
            None => Cow::Owned(self.trial.key(payer)),
        }
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::testing::account;

    use super::*;

    #[test]
    fn every_payer_has_its_own_key_whether_or_not_that_is_kept() {
        for (custodial, kept) in [(false, 4), (true, 2)] {
            let trial = Trial { seed: [7; 32], accounts: 9, custodial };
            let keys = Keys::derive(trial, &[5, 0, 2, 8].map(account));
            assert_eq!(keys.kept.len(), kept);
            for payer in AccountId::first(12) {
                assert_eq!(keys.of(payer).public(), trial.key(payer).public());
            }
        }
    }
}
