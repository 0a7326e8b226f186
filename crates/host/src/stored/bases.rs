//! A shard's checkpoints in the store, from which a rebuild replays.
//!
//! A *base* is a checkpoint's stream, in pieces. It is checked against the anchored root when it is
//! loaded, as a colleague's would be. Its folder is named after its block and its writer.

use std::{io::Read, sync::Arc};

use kedge_committee::Position;
use kedge_ledger::{Channel, Evidence, Seat, ShardId};
use kedge_shard::{Chain, CheckpointReader};
use kedge_store::{
    Checkpoints,
    objects::{ObjectError, Result, pack},
};

use super::{Shelf, progress::absent_if_lost, shelf::Object};
use crate::StateSource;

const PIECE_BYTES: u64 = 8 << 20;
/// The newest, and one to fall back on.
const KEPT: usize = 2;

impl Shelf {
    /// Stores a checkpoint, and reads it back. It tells whether the disk could still give the checkpoint.
    pub(super) fn store_base(
        &self,
        checkpoints: &Checkpoints,
        position: Position,
        (height, seat): (u64, Seat),
    ) -> Result<bool> {
        let folder = self.name(&format!("bases/{height:012}-{seat}"));
        let copy = |stream: &mut dyn Read| {
            for count in 0..u32::MAX {
                let mut piece = Vec::new();
                if stream.take(PIECE_BYTES).read_to_end(&mut piece)? == 0 {
                    return Ok(Ok(count));
                }
                if let Err(error) = self.put_and_compare(format!("{folder}/{count:06}"), piece) {
                    return Ok(Err(error));
                }
            }
            Err(std::io::ErrorKind::FileTooLarge.into())
        };
        // While there is a draft, the layers of a checkpoint stay even if it is replaced.
        let draft = checkpoints.draft(position);
        let Ok(count) = checkpoints.read(position, copy) else { return Ok(false) };
        drop(draft);
        self.put_and_compare(format!("{folder}/end"), count?.to_le_bytes().into())?;
        Ok(true)
    }

    pub(super) fn remove_old_bases(&self) -> Result<()> {
        let mut whole = self.bases()?;
        // A base that has been damaged is stored again, perhaps by another seat.
        whole.dedup_by_key(|(height, _)| *height);
        let Some((oldest, _)) = whole.get(KEPT - 1) else { return Ok(()) };
        for (_, folder) in self.base_folders()?.iter().filter(|(height, _)| height < oldest) {
            self.objects.remove(folder)?;
        }
        Ok(())
    }

    /// Whether there is a base as late as `height`, going by the one of its pieces whose `turn` it is.
    /// Of two at one height, that of `seat` is the one that replaced the other.
    pub(super) fn has_base(&self, (height, seat): (u64, Seat), turn: u64) -> Result<bool> {
        let rank =
            |(height, folder): &(u64, String)| (*height, folder.ends_with(&format!("-{seat}")));
        let newest = self.bases()?.into_iter().max_by_key(rank);
        let Some((_, folder)) = newest.filter(|it| it.0 >= height) else { return Ok(false) };
        let piece = turn.checked_rem(self.pieces_in(&folder)?.into()).unwrap_or(0);
        Ok(absent_if_lost(self.one_part(format!("{folder}/{piece:06}")))?.is_some())
    }

    /// The block and the folder of each base that was finished, newest first.
    pub(crate) fn bases(&self) -> Result<Vec<(u64, String)>> {
        let mut whole = Vec::new();
        for (height, folder) in self.base_folders()? {
            whole.extend(absent_if_lost(self.pieces_in(&folder))?.map(|_| (height, folder)));
        }
        Ok(whole)
    }

    /// Reads a base, and checks it against the anchored root.
    pub(super) fn load_base(
        &self,
        folder: &str,
        shard: ShardId,
        source: &StateSource,
    ) -> Result<Chain> {
        let mut reader = CheckpointReader::new(source.origin());
        for count in 0..self.pieces_in(folder)? {
            reader.push(&self.one_part(format!("{folder}/{count:06}"))?, &*source.threads);
        }
        let chain = reader.finish(&self.kind.genesis, shard, &*source.threads);
        chain.map_err(|error| ObjectError::Corrupt(format!("{folder} ({error})")))
    }

    /// The object that shows how many receipts have arrived, so that a rebuild need not keep them.
    pub(super) fn settlements(&self, all: &[Arc<Evidence<Channel>>]) -> Object {
        let name = self.name("settled");
        let bytes = pack(&name, [borsh::to_vec(all).expect("writing to memory cannot fail")]);
        (name, bytes)
    }

    /// What that object holds. It has not been checked.
    pub(super) fn settled(&self) -> Result<Vec<Evidence<Channel>>> {
        Ok(borsh::from_slice(&self.one_part(self.name("settled"))?).unwrap_or_default())
    }

    fn pieces_in(&self, folder: &str) -> Result<u32> {
        let name = format!("{folder}/end");
        let count = self.one_part(name.clone())?.try_into();
        count.map(u32::from_le_bytes).or(Err(ObjectError::Corrupt(name)))
    }

    fn base_folders(&self) -> Result<Vec<(u64, String)>> {
        let parent = self.name("bases");
        let parse = |name: String| {
            Some((name.split_once('-')?.0.parse().ok()?, format!("{parent}/{name}")))
        };
        let mut folders =
            Vec::from_iter(self.objects.folders(&parent)?.into_iter().filter_map(parse));
        folders.sort_by(|left, right| right.cmp(left));
        Ok(folders)
    }

    fn put_and_compare(&self, name: String, part: Vec<u8>) -> Result<()> {
        self.objects.put(name.clone(), pack(&name, [&part]))?;
        (self.one_part(name.clone())? == part).then_some(()).ok_or(ObjectError::Corrupt(name))
    }

    fn one_part(&self, name: String) -> Result<Vec<u8>> {
        Ok(self.fetch_one(name)?.concat())
    }
}
