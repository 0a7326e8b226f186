//! The idempotency keys that one block has used.

use std::sync::LazyLock;

use kedge_ledger::ScopedKey;
use kedge_locality::{HashIndex, WordFilter};

/// Signers choose the keys, so the hash function has a secret seed. Nothing but speed depends on it.
static HASHER: LazyLock<ahash::RandomState> = LazyLock::new(ahash::RandomState::default);

/// A key, hashed once for all the blocks in which it is sought.
#[derive(Clone, Copy)]
pub(crate) struct Sought {
    key: ScopedKey,
    hash: u64,
}

impl From<ScopedKey> for Sought {
    #[inline]
    fn from(key: ScopedKey) -> Self {
        Self { key, hash: HASHER.hash_one((key.scope.get(), u128::from_le_bytes(key.key.0))) }
    }
}

/// The keys in order, each with the index of its record.
#[derive(Clone, Debug, Default)]
pub(crate) struct BlockKeys {
    all: Vec<(ScopedKey, u32)>,
    index: HashIndex,
    /// Nearly every key that is sought is new, and this tells so from a tenth of the memory.
    filter: WordFilter,
}

impl BlockKeys {
    pub(crate) fn len(&self) -> usize {
        self.all.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &ScopedKey> {
        self.all.iter().map(|(key, _)| key)
    }

    /// Makes room for about so many in all.
    pub(crate) fn reserve(&mut self, keys: usize) {
        self.all.reserve(keys.saturating_add(keys / 8).saturating_sub(self.len()));
        self.index.reserve(keys);
        self.grow_filter(keys);
    }

    /// Starts to bring into the cache what tells that `sought` is not here.
    #[inline]
    pub(crate) fn prefetch(&self, sought: &Sought) {
        self.filter.prefetch(sought.hash);
    }

    /// The index of the record that used the key.
    #[inline]
    pub(crate) fn get(&self, sought: &Sought) -> Option<u32> {
        if !self.filter.may_have(sought.hash) {
            return None;
        }
        let place = self.index.find(sought.hash, |it| self.all[it as usize].0 == sought.key)?;
        Some(self.all[place as usize].1)
    }

    /// Adds a key with no record, unless it is here. Tells whether it was new.
    #[inline]
    pub(crate) fn insert(&mut self, sought: &Sought) -> bool {
        let is_new = self.get(sought).is_none();
        if is_new {
            self.grow_filter(self.len().saturating_add(1));
            self.filter.insert(sought.hash);
            self.index.insert(sought.hash, self.len() as u32);
            self.all.push((sought.key, 0));
        }
        is_new
    }

    /// Lets `append` add keys that screening has found to be new, each with the index of its record.
    pub(crate) fn extend(&mut self, append: impl FnOnce(&mut Vec<(ScopedKey, u32)>)) {
        let known = self.len();
        append(&mut self.all);
        self.grow_filter(self.len());
        let hashes = self.all[known..].iter().map(|&(key, _)| Sought::from(key).hash);
        self.index.extend(hashes.inspect(|&hash| self.filter.insert(hash)).zip(known as u32..));
    }

    /// Makes room in the filter for so many `keys` in all.
    #[inline]
    fn grow_filter(&mut self, keys: usize) {
        if keys > self.filter.capacity() {
            let mut filter = WordFilter::with_capacity(keys.saturating_mul(2));
            self.keys().for_each(|&key| filter.insert(Sought::from(key).hash));
            self.filter = filter;
        }
    }
}
