//! What each member tells the others, through the store, of what it has done there.
//!
//! That shows too whether they share it. A member evicts only what three of these vouch for, so five
//! directories with one name, each on its own machine, cost disk and lose nothing.

use std::collections::BTreeMap;

use kedge_ledger::{
    Hash, MAJORITY, NodeId, PublicKey, Roster, SEATS, Seat, SecretKey, Signed, Tag,
};
use kedge_store::objects::{ObjectError, Result, Want, pack, unpack};
use kedge_wire::StoreProgress;

use super::Shelf;
use crate::history::RunRow;

/// Each seat's word, if it is there and is signed with that seat's key.
#[derive(Clone, Default)]
pub(crate) struct Words(pub(super) Box<[Option<StoreProgress>; SEATS]>);

impl Words {
    /// Whether three members have been to this store.
    pub(super) fn are_shared(&self) -> bool {
        self.0.iter().flatten().count() >= MAJORITY
    }

    /// All five members have pruned the records up to here, so the store need not have them. Each
    /// member repeats this in its own word, so it outlasts their disks, settings and keys.
    pub(super) fn gone(&self) -> u64 {
        let deleted = self.reached_by(MAJORITY, |it| it.deleted);
        self.reached_by(SEATS, |it| it.pruned).max(deleted)
    }

    /// Every word that is there says that the records up to here are pruned.
    pub(super) fn pruned_by_all_present(&self) -> u64 {
        self.0.iter().flatten().map(|it| it.pruned).min().unwrap_or(0)
    }

    /// The most that any member claims.
    pub(super) fn most(&self, field: impl Fn(&StoreProgress) -> u64) -> u64 {
        self.reached_by(1, field)
    }

    /// The records up to here have been read back by three members, and so by an honest one.
    pub(super) fn vouched(&self) -> u64 {
        self.reached_by(MAJORITY, |it| it.checked)
    }

    /// Three members have pruned the records up to here.
    pub(super) fn pruned(&self) -> u64 {
        self.reached_by(MAJORITY, |it| it.pruned)
    }

    /// What so many members claim at least.
    pub(super) fn reached_by(&self, members: usize, field: impl Fn(&StoreProgress) -> u64) -> u64 {
        let mut all = self.0.map(|it| it.as_ref().map_or(0, &field));
        all.sort_unstable();
        all[SEATS - members]
    }
}

fn hash_of(rows: &[u8]) -> Hash {
    const { Tag::new("kedge/stored-runs") }.hash(rows)
}

impl Shelf {
    /// Each seat's key in `roster`.
    pub(super) fn keys(&self, roster: &Roster) -> [Option<PublicKey>; SEATS] {
        let node = |seat| self.kind.shard.map_or(NodeId::Main(seat), |it| NodeId::Shard(it, seat));
        Seat::ALL.map(|seat| roster.key(node(seat)))
    }

    pub(super) fn words(&self, keys: [Option<PublicKey>; SEATS]) -> Result<Words> {
        let names = Seat::ALL.map(|seat| self.name(&format!("members/{seat}")));
        self.words_in(self.fetch(names.into()), keys)
    }

    /// Fails unless one look finds the objects with these `names`, and three members' words beside
    /// them. An empty mount point takes writes too, but it has one word at most.
    pub(super) fn confirm_shared(
        &self,
        names: impl Iterator<Item = String>,
        keys: [Option<PublicKey>; SEATS],
    ) -> Result<()> {
        let words = Seat::ALL.map(|seat| Want::from(self.name(&format!("members/{seat}"))));
        let starts = names.map(|name| Want { name, range: Some(0..1) });
        let wants = Vec::from_iter(words.into_iter().chain(starts));
        let mut found = self.objects.get_all(&wants);
        found.split_off(SEATS).into_iter().try_for_each(|it| it.map(drop))?;
        let parts = wants.iter().zip(found).map(|(want, bytes)| unpack(&want.name, &bytes?));
        if self.words_in(parts, keys)?.are_shared() {
            return Ok(());
        }
        Err(ObjectError::Unavailable("fewer than three members have written to it".into()))
    }

    fn words_in(
        &self,
        objects: impl Iterator<Item = Result<Vec<Vec<u8>>>>,
        keys: [Option<PublicKey>; SEATS],
    ) -> Result<Words> {
        let mut words = Words::default();
        for ((word, key), parts) in words.0.iter_mut().zip(keys).zip(objects) {
            let parts = absent_if_lost(parts)?.unwrap_or_default();
            *word = key.and_then(|key| self.word_in(&parts, key));
        }
        Ok(words)
    }

    /// Each seat's word, if any of its `keys` has signed it.
    pub(super) fn words_by_any(&self, keys: &[Vec<PublicKey>; SEATS]) -> Result<Words> {
        let mut words = Words::default();
        for age in 0..keys.iter().map(Vec::len).max().unwrap_or(0) {
            let found = self.words(keys.each_ref().map(|keys| keys.get(age).copied()))?;
            words.0.iter_mut().zip(*found.0).for_each(|(word, it)| *word = word.or(it));
        }
        Ok(words)
    }

    /// The word of `seat`, if it is there and `key` has signed it.
    pub(super) fn word_of(&self, seat: Seat, key: PublicKey) -> Result<Option<StoreProgress>> {
        match self.fetch_one(self.name(&format!("members/{seat}"))) {
            Ok(parts) => Ok(self.word_in(&parts, key)),
            Err(ObjectError::Missing(_)) => Ok(None),
            // Nothing that such a store gives may count as lost.
            Err(error) => Err(ObjectError::Unavailable(error.to_string())),
        }
    }

    /// Fails unless a listing shows the words' folder. It does not if the server takes the bucket from
    /// the endpoint's host, and so keeps every object under a stray prefix.
    pub(super) fn check_listing(&self) -> Result<()> {
        if self.objects.folders(&self.root)?.iter().any(|it| it == "members") {
            return Ok(());
        }
        let why =
            "it does not list what it stores; objects.endpoint must not have the bucket's name";
        Err(ObjectError::Unavailable(why.into()))
    }

    fn word_in(&self, parts: &[Vec<u8>], key: PublicKey) -> Option<StoreProgress> {
        let Signed { body, signature, .. } = borsh::from_slice(parts.first()?).ok()?;
        key.signed(self.kind.genesis.id(), &body, signature).then_some(body)
    }

    /// Gives the word of `seat`, unless that is what it `was` under these settings. The list of runs goes first.
    pub(super) fn give_word(
        &self,
        (seat, key): (Seat, &SecretKey),
        (was, has_restarted): (Option<StoreProgress>, bool),
        (word, runs, key_window_hours): (StoreProgress, &[RunRow], u32),
    ) -> Result<StoreProgress> {
        let rows = borsh::to_vec(runs).expect("writing to memory cannot fail");
        // A member with an empty disk still stands by the list that it wrote before.
        let kept = was.map(|it| it.runs).filter(|_| runs.is_empty());
        let word = StoreProgress { runs: kept.unwrap_or_else(|| hash_of(&rows)), ..word };
        if !runs.is_empty() && was.is_none_or(|it| it.runs != word.runs) {
            let name = self.name(&format!("members/{seat}-runs"));
            self.objects.put(name.clone(), pack(&name, [rows]))?;
        }
        if was != Some(word) || has_restarted {
            self.put_word((seat, key), word, Some(key_window_hours))?;
        }
        Ok(word)
    }

    /// Signs each seat's word again with its `new` key, if one of its `old` keys has signed it. The
    /// index runs that the lost members vouched for would otherwise have to be made again. All five
    /// then say that the blocks up to `gone` are pruned.
    pub(super) fn pass_words_on(
        &self,
        old: &[Vec<PublicKey>; SEATS],
        new: [&SecretKey; SEATS],
        gone: u64,
    ) -> Result<()> {
        let (words, hours) = (*self.words_by_any(old)?.0, self.key_window_hours()?);
        for ((seat, word), key) in Seat::ALL.into_iter().zip(words).zip(new) {
            let blank = StoreProgress { shard: self.kind.shard, ..StoreProgress::default() };
            let word = word.or((gone > 0).then_some(blank));
            let word = word.map(|it| StoreProgress { pruned: it.pruned.max(gone), ..it });
            word.map(|word| self.put_word((seat, key), word, hours)).transpose()?;
        }
        Ok(())
    }

    /// The member's key window follows the word as a second part, which earlier releases pass over.
    fn put_word(
        &self,
        (seat, key): (Seat, &SecretKey),
        word: StoreProgress,
        key_window_hours: Option<u32>,
    ) -> Result<()> {
        let (name, signed) =
            (self.name(&format!("members/{seat}")), Signed::new(self.kind.genesis.id(), word, key));
        let mut parts = vec![borsh::to_vec(&signed).expect("it is in memory")];
        parts.extend(key_window_hours.map(|it| it.to_le_bytes().to_vec()));
        self.objects.put(name.clone(), pack(&name, parts))
    }

    /// The median of the key windows that the members last had, if any has said.
    pub(crate) fn key_window_hours(&self) -> Result<Option<u32>> {
        let names = Seat::ALL.map(|seat| self.name(&format!("members/{seat}")));
        let mut windows = Vec::new();
        for parts in self.fetch(names.into()) {
            let part = absent_if_lost(parts)?.and_then(|parts| parts.into_iter().nth(1));
            windows.extend(part.and_then(|it| it.try_into().ok()).map(u32::from_le_bytes));
        }
        windows.sort_unstable();
        Ok(windows.get(windows.len() / 2).copied())
    }

    /// The runs that three members list. No root covers a run's rows, so fewer would not do.
    pub(super) fn vouched_runs(&self, words: &Words) -> Result<Vec<RunRow>> {
        let names = Seat::ALL.map(|seat| self.name(&format!("members/{seat}-runs")));
        let mut votes = BTreeMap::<Vec<u8>, (RunRow, [bool; SEATS])>::new();
        for (seat, parts) in self.fetch(names.into()).enumerate() {
            let bytes =
                absent_if_lost(parts)?.and_then(|mut parts| parts.pop()).unwrap_or_default();
            if words.0[seat].is_none_or(|word| word.runs != hash_of(&bytes)) {
                continue;
            }
            for row in borsh::from_slice::<Vec<RunRow>>(&bytes).unwrap_or_default() {
                let key = borsh::to_vec(&row).expect("writing to memory cannot fail");
                votes.entry(key).or_insert((row, [false; SEATS])).1[seat] = true;
            }
        }
        let has_three = |seats: &[bool; SEATS]| seats.iter().filter(|&&it| it).count() >= MAJORITY;
        Ok(votes.into_values().filter(|(_, seats)| has_three(seats)).map(|(row, _)| row).collect())
    }
}

/// Tells an object that is missing or damaged from a store that cannot be asked.
pub(super) fn absent_if_lost<T>(found: Result<T>) -> Result<Option<T>> {
    match found {
        Ok(found) => Ok(Some(found)),
        Err(error @ ObjectError::Unavailable(_)) => Err(error),
        Err(ObjectError::Missing(_) | ObjectError::Corrupt(_)) => Ok(None),
    }
}
