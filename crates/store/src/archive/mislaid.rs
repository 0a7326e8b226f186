//! Taking back files that were not found. They may have been away only for a moment, and at every
//! member at once, so that no colleague can help.

use std::io;

use super::segment::{Fill, SLOT_BYTES, Segment, Slot};
use super::{Archive, Catalog};
use crate::disk::remove_if_present;

impl Archive {
    /// The lowest height, not below `height`, whose record is here or may come back by itself.
    pub fn first_expected_from(&self, height: u64) -> Option<u64> {
        let Catalog { mislaid, present, unreadable, .. } = &*self.catalog.lock();
        let away = mislaid.iter().map(|it| it.heights()).find(|it| it.end > height);
        let away = away.map(|it| it.start.max(height));
        [present.first_from(height), unreadable.first_from(height), away]
            .into_iter()
            .flatten()
            .min()
    }

    /// The caller holds the writer's lock, so that no name changes.
    pub(super) fn look_for_mislaid(&self) {
        let mislaid = {
            let mut catalog = self.catalog.lock();
            let (floor, Catalog { mislaid, present, .. }) = (catalog.floor(), &mut *catalog);
            mislaid.retain(|it| !present.covers(it.heights()) && it.heights().end - 1 > floor);
            mislaid.clone()
        };
        for segment in mislaid {
            // Whatever fails is tried again next time.
            drop(self.take_back(segment));
        }
    }

    fn take_back(&self, segment: Segment) -> io::Result<()> {
        self.check_name(segment)?;
        let is_whole = self.disk.id_of(&segment.name(Fill::Whole))?.is_some();
        let fill = if is_whole { Fill::Whole } else { Fill::Partial };
        let heights = self.heights_in(segment, fill)?;

        let known = self.catalog.lock().files.get(&segment).copied();
        if is_whole && known == Some(Fill::Partial) {
            // The writer began another file meanwhile, with copies of what this one has.
            self.catalog.lock().drop_file(segment);
            remove_if_present(&*self.disk, &segment.name(Fill::Partial))?;
        }
        let mut catalog = self.catalog.lock();
        catalog.files.insert(segment, fill);
        for height in heights {
            if !catalog.unsynced.contains_key(&height) && !catalog.unreadable.contains(height) {
                catalog.present.insert(height..height + 1);
            }
        }
        Ok(())
    }

    /// The heights in a file's table. It fails for a file that is shorter than its table says: that
    /// one may be a copy that is still being made, and reading it would blank its slots.
    fn heights_in(&self, segment: Segment, fill: Fill) -> io::Result<Vec<u64>> {
        let file = self.disk.open(&segment.name(fill))?;
        let mut table = vec![0; segment.table_bytes() as usize];
        file.read_at(0, &mut table)?;
        let size_bytes = file.size_bytes()?;
        let mut heights = Vec::new();
        for (height, bytes) in segment.heights().zip(table.chunks(SLOT_BYTES)) {
            match Slot::decode(bytes, height) {
                Some(slot) if slot.end() > size_bytes => {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                Some(_) => heights.push(height),
                None => {}
            }
        }
        Ok(heights)
    }
}

impl Catalog {
    /// Makes holes of a file's records, and remembers to look for it again.
    pub(super) fn mislay(&mut self, segment: Segment) {
        self.drop_file(segment);
        self.mislaid.insert(segment);
    }
}
