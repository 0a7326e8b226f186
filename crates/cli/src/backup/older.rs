//! An earlier backup of the same ledger, which a new one can build on.

use std::{
    cmp::Reverse,
    fs::{self, DirEntry},
    io,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use kedge_ledger::{
    Anchor, Bundle, Evidence, Genesis, Height, Residents, RosterEvidence, Scan, Sequence, ShardId,
};

use super::{
    DRAFT,
    folder::{Folder, Part},
    keys::KeysWriter,
    notes::Notes,
    reading::{self, Contents},
    survivors::Survivors,
};
use crate::output;

#[derive(Clone)]
pub(super) struct Older {
    pub(super) folder: Folder,
    pub(super) anchors: Vec<Anchor>,
    pub(super) notes: Notes,
}

impl Older {
    /// Fails unless its cut is one of this ledger's. Its accounts and receipts are checked against
    /// that cut, so they are of use even if its notes are damaged.
    pub(super) fn open(genesis: &Genesis, path: &Path) -> Result<Self> {
        let folder = Folder(path.into());
        let anchors: Vec<Anchor> = folder.read(Part::Cut)?;
        ensure!(
            kedge_load::check_final(genesis, &anchors).is_ok(),
            "{} is damaged, or is a backup of another ledger",
            path.display()
        );
        let notes = Notes::read(&folder, &anchors).unwrap_or_else(|error| {
            let path = path.display();
            output::remark!("WARNING: {path} is used without its keys and notes: {error:#}.");
            Notes::default()
        });
        Ok(Self { notes, folder, anchors })
    }

    /// This ledger's backups in `parent`. A partial one can be newer than another on some shards only.
    /// It names every folder that may be such a backup, and cannot be used.
    pub(super) fn all_in(genesis: &Genesis, parent: &Path) -> Result<Vec<Self>> {
        let list = || fs::read_dir(parent)?.collect::<io::Result<Vec<_>>>();
        let entries = list().with_context(|| format!("cannot list {}", parent.display()))?;
        let mut backups = Vec::new();
        for path in entries.iter().map(DirEntry::path).filter(|it| may_be_backup_of(genesis, it)) {
            match Self::open(genesis, &path) {
                Ok(backup) => backups.push(backup),
                Err(error) => {
                    output::remark!("WARNING: {} is left out: {error:#}.", path.display())
                }
            }
        }
        backups.sort_by_key(|it| it.anchors.iter().map(|it| it.header.height().0).sum::<u64>());
        Ok(backups)
    }

    /// Audits it, with whatever is sound of its notes.
    pub(super) async fn check(
        &self,
        genesis: &Arc<Genesis>,
        survivors: Option<&Survivors<'_>>,
    ) -> Result<Contents> {
        let read = (self.anchors.clone(), self.notes.clone());
        Ok(reading::check_with(genesis, self.folder.clone(), read, &[], survivors).await?.1)
    }

    /// Its roster, unless that is damaged or the first release made it. Nothing has checked it.
    pub(super) fn roster(&self) -> Option<RosterEvidence> {
        match self.folder.read(Part::Roster) {
            Ok(evidence) => return Some(evidence),
            Err(_) if self.folder.is_of_first_format().unwrap_or(false) => {}
            Err(error) => output::remark!("WARNING: a roster is left out: {error:#}."),
        }
        None
    }

    /// Leaves out those that fail their audit. None is audited that a sound one has overtaken on
    /// every shard.
    pub(super) async fn without_damaged(
        all: &[Self],
        genesis: &Arc<Genesis>,
        survivors: &Survivors<'_>,
    ) -> Vec<Self> {
        let mut kept = Vec::<Self>::new();
        for older in all.iter().rev() {
            if !kept.iter().any(|it| older.is_within(&it.anchors))
                && let Err(error) = older.check(genesis, Some(survivors)).await
            {
                output::remark!("WARNING: {} is left out: {error:#}.", older.folder.0.display());
            } else {
                kept.insert(0, older.clone());
            }
        }
        kept
    }

    /// Whether a backup with these `anchors` has all that it has.
    pub(super) fn is_within(&self, anchors: &[Anchor]) -> bool {
        let mut pairs = self.anchors.iter().zip(anchors);
        self.anchors.len() <= anchors.len()
            && pairs.all(|(own, other)| own.header.height() <= other.header.height())
    }

    /// Those of `all` that have `shard`, each with its block. The latest block comes first.
    pub(super) fn by_block_of(all: &[Self], shard: ShardId) -> Vec<(&Anchor, &Self)> {
        let mut found = Vec::from_iter(
            all.iter().rev().filter_map(|it| Some((it.anchors.get(shard.index())?, it))),
        );
        found.sort_by_key(|(anchor, _)| Reverse(anchor.header.height()));
        found
    }

    /// Fails unless its accounts of the shard of `anchor` are the ones under that.
    pub(super) fn check_accounts(&self, anchor: &Anchor) -> Result<()> {
        let part = Part::Accounts(anchor.header.shard());
        let (scanned, ()) = self.folder.read_with(part, |file| Scan::read(file, |_| ()))?;
        ensure!(scanned.has_root(anchor.header.state.root()), "{part} is damaged");
        Ok(())
    }

    /// Its bundles past the counts that their destinations have `received`, each with the accounts
    /// that it hands over.
    pub(super) fn in_flight(
        &self,
        shard: ShardId,
        received: impl Fn(ShardId) -> Sequence,
    ) -> Result<Vec<(Evidence<Bundle>, Vec<Residents>)>> {
        let bundles: Vec<Evidence<Bundle>> = self.folder.read(Part::Receipts(shard))?;
        let mut moving = self.folder.read::<Vec<Residents>>(Part::Moving(shard))?.into_iter();
        let with_accounts = bundles.into_iter().map(|bundle| {
            let accounts = moving.by_ref().take(bundle.claim.hand_overs.len()).collect();
            (bundle, accounts)
        });
        Ok(with_accounts
            .filter(|(it, _)| it.claim.end() > received(it.claim.destination))
            .collect())
    }

    /// Copies all its keys of `shard`, and gives the block from which it lacks none.
    pub(super) fn copy_keys(
        &self,
        shard: ShardId,
        writer: &mut KeysWriter,
    ) -> Result<Option<Height>> {
        let Some(list) = self.notes.keys.get(shard.index()) else { return Ok(None) };
        // A damaged entry could call a request that was carried out declined, so none is copied.
        let (file, path) = ((&self.folder, shard), self.folder.0.display());
        list.read(file, |_, _| Ok(())).with_context(|| format!("{path} cannot give them"))?;
        list.read(file, |at, row| writer.push(at, row))?;
        Ok(list.whole_from)
    }

    /// Copies its keys of the blocks `first` to `last`, if it has all from `first` on. Gives the first
    /// block that is still to be read.
    pub(super) fn lend_keys(
        &self,
        shard: ShardId,
        (first, last): (Height, Height),
        writer: &mut KeysWriter,
    ) -> Result<Height> {
        let file = (&self.folder, shard);
        let list = self.notes.keys.get(shard.index()).filter(|list| {
            list.whole_from.is_some_and(|from| from <= first)
                && list.read(file, |_, _| Ok(())).is_ok()
        });
        let Some((list, anchor)) = list.zip(self.anchors.get(shard.index())) else {
            return Ok(first);
        };
        let blocks = first..=last;
        list.read(
            file,
            |at, row| if blocks.contains(&at) { writer.push(at, row) } else { Ok(()) },
        )?;
        Ok(first.max(anchor.header.height().next()))
    }
}

/// Whether `path` has a finished backup's files, or cannot be looked into, and is not soundly another
/// ledger's.
fn may_be_backup_of(genesis: &Genesis, path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if !path.is_dir() || name.starts_with(DRAFT) || name == "lost+found" {
        return false;
    }
    let folder = Folder(path.into());
    let parts = [Part::Cut, Part::Notes].into_iter().chain(ShardId::first(1).map(Part::Receipts));
    let has_files = parts.map(|it| folder.path(it).try_exists()).any(|it| it.unwrap_or(true));
    let is_foreign = |anchors: Vec<Anchor>| {
        anchors.iter().all(|it| it.main.block.ledger != genesis.id())
            && Notes::read(&folder, &anchors).is_ok()
    };
    has_files && !folder.read(Part::Cut).is_ok_and(is_foreign)
}
