//! An earlier backup of the same ledger, which a new one can build on.

use std::{cmp::Reverse, fs, path::Path, sync::Arc};

use anyhow::{Result, ensure};
use kedge_ledger::{Anchor, Bundle, Evidence, Genesis, Height, Residents, Scan, Sequence, ShardId};

use super::{
    DRAFT,
    folder::{Folder, Part},
    keys::KeysWriter,
    notes::Notes,
    reading,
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
    pub(super) fn open(genesis: &Genesis, path: &Path) -> Result<Self> {
        let folder = Folder(path.into());
        let anchors: Vec<Anchor> = folder.read(Part::Cut)?;
        ensure!(
            kedge_load::check_final(genesis, &anchors).is_ok(),
            "{} is damaged, or is a backup of another ledger",
            path.display()
        );
        Ok(Self { notes: Notes::read(&folder, &anchors)?, folder, anchors })
    }

    /// This ledger's backups in `parent`. A partial one can be newer than another on some shards only.
    pub(super) fn all_in(genesis: &Genesis, parent: &Path) -> Vec<Self> {
        let entries = fs::read_dir(parent).into_iter().flatten().flatten();
        let finished = entries.filter(|it| !it.file_name().to_string_lossy().starts_with(DRAFT));
        let backups = finished.filter_map(|it| Self::open(genesis, &it.path()).ok());
        let mut backups = Vec::from_iter(backups);
        backups.sort_by_key(|it| it.anchors.iter().map(|it| it.header.height().0).sum::<u64>());
        backups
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
            if !kept.iter().any(|it| it.has_reached(older))
                && let Err(error) =
                    reading::check(genesis, older.folder.clone(), &[], Some(survivors)).await
            {
                output::remark!("WARNING: {} is left out: {error:#}.", older.folder.0.display());
            } else {
                kept.insert(0, older.clone());
            }
        }
        kept
    }

    fn has_reached(&self, other: &Self) -> bool {
        let mut pairs = self.anchors.iter().zip(&other.anchors);
        self.anchors.len() >= other.anchors.len()
            && pairs.all(|(own, other)| own.header.height() >= other.header.height())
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
        list.read((&self.folder, shard), |at, key| writer.push(at, key))?;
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
            |at, key| if blocks.contains(&at) { writer.push(at, key) } else { Ok(()) },
        )?;
        Ok(first.max(anchor.header.height().next()))
    }
}
