//! The idempotency keys that a backup lacks, and that a restore finds in the old ledger's blocks.
//!
//! The restore leaves them with the backup. So a later one refuses the same keys, and makes the same
//! `old-keys.bin`, though the blocks are gone or the window has moved on.

use std::fs::File;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use kedge_files::{create_folder, sync};
use kedge_ledger::{Header, Level};

use super::{
    folder::{Folder, Part},
    keys::{KeyList, KeysWriter},
    old_keys::save,
    reach::Reach,
    survivors::Blocks,
};
use crate::output;

/// It is in the backup's folder, and has a folder for each shard.
const FOUND_KEYS: &str = "found-keys";

/// What is known of the keys that were found of one shard.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Found {
    /// That of the shard's last block in the backup.
    header: Header,
    window_hours: u32,
    list: KeyList,
}

/// Writes into `scratch` the keys up to the block of `header`, from `blocks` and from earlier restores.
pub(super) fn gather(
    (backup, scratch): (&Folder, &Folder),
    (header, reach, level): (Header, Reach, Level),
    blocks: &Blocks,
) -> Result<KeyList> {
    let (shard, last) = (header.shard(), header.height());
    let place = Folder(backup.0.join(FOUND_KEYS).join(shard.to_string()));
    let is_sound =
        |it: &Found| it.header == header && it.list.read((&place, shard), |_, _| Ok(())).is_ok();
    let earlier = place.read(Part::Notes).ok().filter(is_sound);

    let mut writer = KeysWriter::create(scratch, shard, level)?;
    if let Some(earlier) = earlier {
        writer.take_list(earlier.list, (&place, shard))?;
    }
    let whole_from = writer.take_window(blocks.down_from(last), (last, reach), blocks.settings)?;
    let named_hours = blocks.named_window_hours.or(earlier.map(|it| it.window_hours));
    let window_hours = named_hours.unwrap_or(blocks.settings.key_window_hours);
    let long_enough = earlier.filter(|it| it.window_hours >= window_hours);
    let whole_from = whole_from
        .or(long_enough.and_then(|it| it.list.whole_from).filter(|&it| reach.is_met_by(it)));
    let has_any = last.0 > 0 && (whole_from.is_some() || !writer.is_empty());
    let list = writer.finish(whole_from)?;

    let found = Found { header, window_hours, list };
    if has_any
        && earlier.is_none_or(|it| it.list != list)
        && let Err(error) = found.keep(scratch, &place)
    {
        output::remark!(
            "WARNING: the keys that were found of shard {shard} cannot be left with the backup, so a \
             later restore may lack them: {error:#}."
        );
    }
    Ok(list)
}

impl Found {
    fn keep(&self, scratch: &Folder, place: &Folder) -> Result<()> {
        let keys = Part::Keys(self.header.shard());
        create_folder(&place.0, 0o777)?;
        save(&File::open(scratch.path(keys))?, &place.0, &keys.to_string())?;
        place.write(Part::Notes, self)?;
        Ok(sync(&place.0)?)
    }
}
