//! The object store as it would be, had it got all that stopped members have on their disks.
//!
//! It runs at the operator's, and not in a node. Nothing here is checked, as nothing in a store is.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kedge_ledger::{Anchor, Block, Format};
use kedge_store::{
    Disk, Spool, SpoolPlace, Spooled,
    objects::{ObjectError, Objects, Result, Want, unpack},
};
use parking_lot::Mutex;

use super::{Shelf, parts::whole_name, progress::absent_if_lost, shelf::Object};

/// Where main members' disks have the objects that they kept for the store.
#[derive(Default)]
pub struct Deposits(BTreeMap<String, Vec<Deposited>>);

struct Deposited {
    spool: Arc<Spool>,
    place: SpoolPlace,
}

/// A store, if there is one, and the objects that it may lack.
pub(crate) struct Salvage {
    store: Option<Arc<dyn Objects>>,
    deposits: Arc<Deposits>,
    added: Mutex<BTreeMap<String, Vec<u8>>>,
}

impl Deposits {
    /// Adds those of a main member.
    pub fn add_disk(&mut self, disk: Arc<dyn Disk>) -> kedge_store::Result<()> {
        let (spool, mut place) = (Arc::new(Spool::open(disk)?), (0, 0));
        while let Some(found) = read_one(&spool, place)? {
            for (name, _) in found.objects {
                self.0.entry(name).or_default().push(Deposited { spool: spool.clone(), place });
            }
            place = found.next;
        }
        Ok(())
    }

    fn get(&self, name: &str) -> Option<Vec<u8>> {
        self.0.get(name)?.iter().find_map(|Deposited { spool, place }| {
            let (_, bytes) = read_one(spool, *place).ok()??.objects.pop()?;
            unpack(name, &bytes).is_ok().then_some(bytes)
        })
    }
}

/// A spool passes over an object only once the device has failed several times to give it.
fn read_one(spool: &Spool, place: SpoolPlace) -> kedge_store::Result<Option<Spooled>> {
    let read = || spool.read_from(place, 1, 1);
    (1..Spool::MOST_FAILED_READS).fold(read(), |found, _| found.or_else(|_| read()))
}

impl Salvage {
    pub(crate) fn new(store: Option<Arc<dyn Objects>>, deposits: Arc<Deposits>) -> Self {
        Self { store, deposits, added: Mutex::default() }
    }

    pub(crate) fn has_store(&self) -> bool {
        self.store.is_some()
    }

    pub(crate) fn add_block(&self, shelf: &Shelf, block: &Block) {
        self.added.lock().extend([shelf.body(block)]);
    }

    pub(crate) fn add_anchor(&self, shelf: &Shelf, anchor: &Anchor) {
        self.added.lock().extend([shelf.anchor(anchor)]);
    }

    fn spare(&self, name: &str) -> Option<Vec<u8>> {
        self.added.lock().get(name).cloned().or_else(|| self.deposits.get(name))
    }

    /// Adds to a `listing` of `folder` what `pick` makes of the rest of each spare object's name.
    fn complete(
        &self,
        folder: &str,
        listing: Option<Result<Vec<String>>>,
        pick: fn(&str) -> Option<&str>,
    ) -> Result<Vec<String>> {
        let mut listing = listing.transpose()?.unwrap_or_default();
        let (prefix, added) = (format!("{folder}/"), self.added.lock());
        let spare = within(&added, &prefix).chain(within(&self.deposits.0, &prefix));
        listing.extend(spare.filter_map(pick).map(String::from));
        listing.sort();
        listing.dedup();
        Ok(listing)
    }

    fn store(&self) -> Result<&dyn Objects> {
        self.store.as_deref().ok_or_else(|| ObjectError::Unavailable("there is none".into()))
    }
}

/// The rest of each name that begins with `prefix`.
fn within<'a, T>(all: &'a BTreeMap<String, T>, prefix: &'a str) -> impl Iterator<Item = &'a str> {
    all.range(prefix.to_owned()..).map_while(move |(name, _)| name.strip_prefix(prefix))
}

impl Objects for Salvage {
    fn get_all(&self, wants: &[Want]) -> Vec<Result<Vec<u8>>> {
        let mut all = match &self.store {
            Some(store) => store.get_all(wants),
            None => wants.iter().map(|it| Err(ObjectError::Missing(it.name.clone()))).collect(),
        };
        for (Want { name, range }, found) in wants.iter().zip(&mut all) {
            if range.is_none()
                && let Some(spare) = self.spare(name)
                && !found.as_ref().is_ok_and(|bytes| unpack(name, bytes).is_ok())
            {
                *found = Ok(spare);
            }
        }
        all
    }

    fn put_all(&self, objects: Vec<Object>) -> Result<()> {
        self.store()?.put_all(objects)
    }

    fn folders(&self, folder: &str) -> Result<Vec<String>> {
        let listing = self.store.as_ref().map(|it| it.folders(folder));
        self.complete(folder, listing, |rest| Some(rest.split_once('/')?.0))
    }

    fn files(&self, folder: &str) -> Result<Vec<String>> {
        let listing = self.store.as_ref().map(|it| it.files(folder));
        self.complete(folder, listing, |rest| Some(rest).filter(|it| !it.contains('/')))
    }

    fn remove(&self, folder: &str) -> Result<()> {
        self.store()?.remove(folder)
    }
}

impl Shelf {
    /// Every block that was stored for `height`, whether or not it became final. No signature vouches for them.
    pub(crate) fn sealed_at(&self, height: u64) -> Result<Vec<Block>> {
        let (folder, prefix) = (self.folder_of(height), format!("{}-", self.head_name(height)));
        let names = self.objects.files(&folder)?.into_iter().map(|it| format!("{folder}/{it}"));
        let names = names.filter(|it| it.starts_with(&prefix));
        let names = Vec::from_iter(BTreeSet::from_iter(names.map(|it| whole_name(&it).to_owned())));
        let mut blocks = Vec::new();
        for (name, parts) in names.iter().zip(self.fetch(names.clone())) {
            let decode = |parts: &[Vec<u8>]| {
                let (first, rest) = parts.split_first()?;
                Block::decode(first).ok()?.with_parts(rest.iter()).filter(|it| {
                    *name == self.body_name_at(it.header.height().0, it.header.hash())
                        && it.matches_header()
                        && it.matches_past()
                })
            };
            blocks.extend(match absent_if_lost(parts)? {
                Some(parts) => decode(&parts),
                None => self.joined(name, decode)?,
            });
        }
        Ok(blocks)
    }
}
