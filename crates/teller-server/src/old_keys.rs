//! The idempotency keys that were used before a ledger was restored.
//!
//! No member of a restored ledger knows them, so every teller refuses them by a file that lies beside
//! the genesis. It is a sorted list of [`OldKey`]s, and the genesis has the start of its hash.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use kedge_client::{ClusterFile, FileError};
use kedge_ledger::{Genesis, Key, Nonce, OrderId, Reference, ScopedKey, Transfer};
use kedge_service::{Fingerprint, Usage};
use kedge_teller::{Effect, Failure, Reckoning};

const KEY_BYTES: usize = size_of::<OldKey>();
/// A lookup reads one page for each of a key's two forms.
const PAGE_BYTES: u64 = 4096;

/// The tags of entries that stand for no used key, but for something that the backup lacks.
const LOST_REQUEST: u8 = 8;
const LOST_PAYMENT: u8 = 9;
/// Where the entry for lost payments has its number, in place of the end of a hash.
const NUMBER_BYTES: Range<usize> = 10..KEY_BYTES - 1;
/// What that number is.
const LAST_NONCE: &str = "lost payment";
const COUNT: &str = "lost payments";

/// The lost payments with one payer, payee and reference.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct LostPayments {
    pub(crate) last_nonce: Nonce,
    pub(crate) count: u64,
}

/// 15 bytes of a key's hash, and then a tag: its [`Usage`] or its [`Effect`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct OldKey(pub [u8; 16]);

impl OldKey {
    /// The entry that stands for keys which were used, and which nothing had kept. It sorts first.
    pub const UNLISTED: Self = Self([0; KEY_BYTES]);

    /// The entry for `id`. Those of an entry that travels are as an index gives them, so that its two
    /// blocks give one hash however each was read.
    pub fn new(id: ScopedKey, usage: Usage) -> Self {
        if let Usage::Spent | Usage::Done = usage {
            return Self::of(id.scope.get(), &id.key.0, usage);
        }
        let fingerprint = Fingerprint::of_each([id].into_iter()).next();
        Self::from_index(fingerprint.expect("each key has one"), usage)
    }

    /// The entry for a key that is known only from a member's index.
    pub fn from_index(Fingerprint { group, check }: Fingerprint, usage: Usage) -> Self {
        Self::of(group, &check.to_le_bytes(), usage)
    }

    /// The entry by which a refund is found from its leg's id, which does not name the scope of its `key`.
    pub fn of_refund(leg: OrderId, key: Key) -> Self {
        Self::derived(&("refund", leg, key))
    }

    /// The entry for a lost request that worked out its amounts. If its scope `is_lost` too, that comes back
    /// under another number, and only in the same bucket.
    pub fn of_lost_request(id: ScopedKey, is_lost: bool) -> Self {
        let scope = if is_lost { id.scope.bucket().get() } else { id.scope.get() };
        Self::derived(&("lost request", is_lost, scope, id.key)).tagged(LOST_REQUEST)
    }

    /// The entries for lost `payments` whose keys are not known.
    pub fn of_lost_payments<'a>(payments: impl Iterator<Item = &'a Transfer>) -> Vec<Self> {
        let mut by_terms = BTreeMap::<_, LostPayments>::new();
        for it in payments {
            let lost = by_terms.entry((it.payer, it.payee, it.reference.0)).or_default();
            *lost =
                LostPayments { last_nonce: it.nonce.max(lost.last_nonce), count: lost.count + 1 };
        }
        let entries = by_terms.into_iter().flat_map(|((payer, payee, reference), lost)| {
            let terms = (payer, payee, Reference(reference));
            [(LAST_NONCE, lost.last_nonce.0), (COUNT, lost.count)]
                .map(|it| Self::of_terms(terms, it))
        });
        entries.collect()
    }

    fn of_terms(terms: Reckoning, (meaning, number): (&str, u64)) -> Self {
        Self::derived(&(meaning, terms)).tagged(LOST_PAYMENT).with_number(number)
    }

    /// The entry that counts the lost payments with these `terms`, with the number 0.
    pub fn of_lost_terms(terms: Reckoning) -> Self {
        Self::of_terms(terms, (COUNT, 0))
    }

    /// If it is an entry for lost payments, the same with the number 0, and its number.
    pub fn numbered(self) -> Option<(Self, u64)> {
        let number = self.0[NUMBER_BYTES].iter().fold(0, |sum, &it| sum << 8 | u64::from(it));
        (self.tag() == LOST_PAYMENT).then(|| (self.with_number(0), number))
    }

    /// The same entry for lost payments with another `number`.
    pub fn with_number(mut self, number: u64) -> Self {
        let number = number.min((1 << (8 * NUMBER_BYTES.len())) - 1).to_be_bytes();
        self.0[NUMBER_BYTES].copy_from_slice(&number[number.len() - NUMBER_BYTES.len()..]);
        self
    }

    /// No account has the number that this begins with.
    fn derived(content: &impl BorshSerialize) -> Self {
        Self::of(
            u64::MAX,
            &borsh::to_vec(content).expect("writing to memory cannot fail"),
            Usage::Done,
        )
    }

    fn of(number: u64, rest: &[u8], usage: Usage) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&number.to_le_bytes()).update(rest);
        let mut bytes = [0; KEY_BYTES];
        hasher.finalize_xof().fill(&mut bytes[..KEY_BYTES - 1]);
        Self(bytes).with(usage)
    }

    /// The entry for the same key with another `usage`. A decision counts as the outcome that it gives.
    pub fn with(self, usage: Usage) -> Self {
        self.tagged(match usage {
            Usage::Spent | Usage::DeclinedOnArrival(..) => 0,
            Usage::Done | Usage::DoneOnArrival(..) => 1,
            Usage::SetOut => 2,
        })
    }

    /// The entry for the same key with another `effect`.
    pub fn having(self, effect: Effect) -> Self {
        match effect {
            Effect::NoEffect => self.with(Usage::Spent),
            Effect::CarriedOut => self.with(Usage::Done),
            Effect::Unknown => self.with(Usage::SetOut),
            Effect::Paid => self.tagged(5),
            Effect::Returned => self.tagged(6),
            Effect::PartlyReturned => self.tagged(7),
        }
    }

    /// What its key's request did, if it stands for a key.
    pub fn effect(self) -> Option<Effect> {
        Effect::ALL.into_iter().find(|&it| self.having(it) == self)
    }

    /// Whether it stands for a lost request or payment.
    pub fn is_of_loss(self) -> bool {
        matches!(self.tag(), LOST_REQUEST | LOST_PAYMENT)
    }

    /// Its last byte.
    pub fn tag(self) -> u8 {
        self.0[KEY_BYTES - 1]
    }

    /// The same with another last byte.
    pub fn tagged(mut self, tag: u8) -> Self {
        self.0[KEY_BYTES - 1] = tag;
        self
    }

    /// The part that stands for the key.
    pub fn hash(&self) -> &[u8] {
        &self.0[..KEY_BYTES - 1]
    }
}

/// The file, which has been checked against its genesis.
#[derive(Debug)]
pub struct OldKeys {
    file: File,
    length_bytes: u64,
    /// The first entry of each page.
    firsts: Vec<OldKey>,
}

/// Which keys a teller takes on a restored ledger.
#[derive(Debug)]
pub struct Acceptance {
    /// Whether it takes any.
    pub takes_keys: bool,
    /// Those that it refuses even so.
    pub old_keys: Option<OldKeys>,
    /// Whether it takes any other key, even if that may be an old one which the restore did not know.
    pub takes_unlisted: bool,
}

impl Acceptance {
    /// What a caller's key must begin with, if any other may be an old one that is not listed.
    pub fn required_prefix(&self, genesis: &Genesis) -> Option<String> {
        let lacks_keys = self.old_keys.as_ref().is_some_and(|it| !it.are_all());
        (lacks_keys && !self.takes_unlisted).then(|| OldKeys::new_prefix(genesis))
    }
}

/// For a program that sends only keys which it has made on this ledger.
impl From<bool> for Acceptance {
    fn from(takes_keys: bool) -> Self {
        Self { takes_keys, old_keys: None, takes_unlisted: false }
    }
}

impl OldKeys {
    /// The file's name.
    pub const NAME: &str = "old-keys.bin";

    /// Where the file is for the ledger of a cluster file.
    pub fn path_for(cluster_file: &Path) -> Result<PathBuf, FileError> {
        let genesis = ClusterFile::load(cluster_file)?.genesis;
        Ok(cluster_file.parent().unwrap_or(Path::new("")).join(genesis).with_file_name(Self::NAME))
    }

    /// Reads the file at `path`, unless the ledger has no old keys.
    pub fn open(genesis: &Genesis, path: &Path) -> Result<Option<Self>, FileError> {
        let opened = genesis.old_keys().map(|mark| Self::check(File::open(path)?, mark));
        opened.transpose().map_err(|source| FileError { path: path.into(), source })
    }

    /// Whether every key that the old ledger would have replayed is listed.
    pub fn are_all(&self) -> bool {
        self.firsts.first() != Some(&OldKey::UNLISTED)
    }

    /// The start of the ledger's id. Nobody knew it before the restore, so no old key begins with it.
    pub fn new_prefix(genesis: &Genesis) -> String {
        genesis.id().0.0[..4].iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// Every entry, a page at a time.
    pub fn pages(&self) -> impl Iterator<Item = io::Result<Vec<OldKey>>> {
        (0..self.length_bytes.div_ceil(PAGE_BYTES)).map(|number| self.page(number))
    }

    /// Why a teller must not take `id`, if it must not.
    pub(crate) fn refusal(&self, id: ScopedKey) -> Option<Failure> {
        let forms = [Usage::SetOut, Usage::Done].map(|usage| OldKey::new(id, usage));
        self.refusal_among(&forms)
    }

    /// The same for the refund of `leg` with this `key`.
    pub(crate) fn refusal_of_refund(&self, leg: OrderId, key: Key) -> Option<Failure> {
        self.refusal_among(&[OldKey::of_refund(leg, key)])
    }

    /// Whether a lost request that worked out its amounts had the key `id`, or may have.
    pub(crate) fn has_lost_request(&self, id: ScopedKey) -> Result<bool, Failure> {
        let has = |is_lost| self.find(OldKey::of_lost_request(id, is_lost));
        Ok(has(false)?.is_some() || has(true)?.is_some())
    }

    /// The lost payments with this payer, payee and reference, if there are any.
    pub(crate) fn lost_payments(&self, terms: Reckoning) -> Result<Option<LostPayments>, Failure> {
        let Some(last_nonce) = self.highest(terms, LAST_NONCE)?.map(Nonce) else { return Ok(None) };
        Ok(self.highest(terms, COUNT)?.map(|count| LostPayments { last_nonce, count }))
    }

    fn highest(&self, terms: Reckoning, meaning: &str) -> Result<Option<u64>, Failure> {
        let sought = OldKey::of_terms(terms, (meaning, u64::MAX));
        let is_alike = |it: &OldKey| it.0[..NUMBER_BYTES.start] == sought.0[..NUMBER_BYTES.start];
        Ok(self.last_up_to(sought)?.filter(is_alike).and_then(OldKey::numbered).map(|it| it.1))
    }

    fn refusal_among(&self, forms: &[OldKey]) -> Option<Failure> {
        let mut effects = Vec::new();
        for &form in forms {
            match self.find(form) {
                Ok(found) => effects.extend(found.map(|it| it.effect().unwrap_or(Effect::Unknown))),
                Err(failure) => return Some(failure),
            }
        }
        effects.into_iter().reduce(Effect::common).map(Failure::OldKey)
    }

    fn find(&self, sought: OldKey) -> Result<Option<OldKey>, Failure> {
        Ok(self.last_up_to(sought)?.filter(|it| it.hash() == sought.hash()))
    }

    fn last_up_to(&self, sought: OldKey) -> Result<Option<OldKey>, Failure> {
        let is_early = |it: &OldKey| it.hash() <= sought.hash();
        let Some(number) = self.firsts.partition_point(is_early).checked_sub(1) else {
            return Ok(None);
        };
        let page = self.page(number as u64).map_err(|error| {
            tracing::error!(%error, "cannot read {}", Self::NAME);
            Failure::Unavailable(None)
        })?;
        Ok(page.into_iter().take_while(is_early).last())
    }

    fn check(file: File, mark: [u8; 6]) -> io::Result<Self> {
        let keys = Self { length_bytes: file.metadata()?.len(), file, firsts: Vec::new() };
        if !blake3::Hasher::new()
            .update_reader(&keys.file)?
            .finalize()
            .as_bytes()
            .starts_with(&mark)
        {
            return Err(io::Error::other("it is damaged, or is another ledger's"));
        }
        let firsts = keys.pages().map(|page| Ok(page?[0])).collect::<io::Result<_>>()?;
        Ok(Self { firsts, ..keys })
    }

    fn page(&self, number: u64) -> io::Result<Vec<OldKey>> {
        let offset = number * PAGE_BYTES;
        let mut bytes = vec![0; PAGE_BYTES.min(self.length_bytes - offset) as usize];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.as_chunks().0.iter().copied().map(OldKey).collect())
    }
}

#[cfg(test)]
mod tests {
    use kedge_ledger::testing::account;

    use super::*;

    fn open(bytes: &[u8], mark: [u8; 6]) -> io::Result<OldKeys> {
        let path = std::env::temp_dir().join(format!("old-keys-{}", rand::random::<u64>()));
        std::fs::write(&path, bytes)?;
        let file = File::open(&path)?;
        std::fs::remove_file(path)?;
        OldKeys::check(file, mark)
    }

    #[test]
    fn each_listed_key_is_refused_for_its_own_account_alone_and_a_short_file_is_not_taken() {
        let id =
            |scope, it: u32| ScopedKey { scope: account(scope), key: Key::of(&it.to_le_bytes()) };
        let usage = |it: u32| [Usage::Spent, Usage::Done, Usage::SetOut][it as usize % 3];
        let mut listed = Vec::from_iter((0..9000).map(|it| OldKey::new(id(1, it), usage(it)).0));
        listed.sort();
        let bytes = listed.as_flattened();
        let mark = *blake3::hash(bytes).as_bytes().first_chunk().unwrap();

        let keys = open(bytes, mark).unwrap();
        let failures = [Effect::NoEffect, Effect::CarriedOut, Effect::Unknown].map(Failure::OldKey);
        for number in 0..9000 {
            assert_eq!(keys.refusal(id(1, number)), Some(failures[number as usize % 3]));
            assert_eq!(keys.refusal(id(2, number)), None);
        }
        assert!(open(&bytes[KEY_BYTES..], mark).is_err());
    }
}
