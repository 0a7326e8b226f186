//! The sizes and limits of the stores.

use serde::{Deserialize, Serialize};

use crate::runs::Layout;
use crate::{Result, StoreError};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// The largest chunk of a checkpoint that any setting allows, and so the most that a reader holds.
pub(crate) const MAX_CHUNK_BYTES: u64 = 64 * MIB;
/// The most heights in one archive file that any setting allows.
pub(crate) const MAX_SEGMENT_HEIGHTS: u64 = 1 << 16;

/// The sizes and limits of the stores. Any of them may change from one start to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The size of a log segment. A larger append gets a segment to itself.
    pub log_segment_bytes: u64,
    /// How many discarded log segments are kept for reuse. The rest are removed.
    pub log_spare_segments: u64,
    /// The unit in which a new checkpoint is checksummed and served to peers.
    pub checkpoint_chunk_bytes: u64,
    /// Bulk writes are synced this often, so that the log's syncs never queue behind much.
    pub sync_step_bytes: u64,
    /// How many heights share an archive file. An archive that has files keeps their number.
    pub archive_segment_heights: u64,
    /// The most archive files held open for reading, and as many again for writing.
    pub archive_open_files: u64,
    /// The archive syncs by itself once this much is unsynced.
    pub archive_unsynced_bytes: u64,
    /// The most memory for the filters that tell which index files have an account. Beyond it, a
    /// statement reads one more page for each older file that it passes.
    pub index_cache_bytes: u64,
    /// The most memory for the filters of idempotency keys, at two bytes a key. Beyond it, lookups
    /// are slower and still right.
    pub index_key_cache_bytes: u64,
    /// Each of the index's two tables writes a file early if it has this much of new rows in memory.
    pub index_memtable_bytes: u64,
    /// How many heights the largest index files cover. It is rounded down to a power of two.
    pub index_file_heights: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            log_segment_bytes: 16 * MIB,
            log_spare_segments: 8,
            checkpoint_chunk_bytes: MIB,
            sync_step_bytes: 256 * KIB,
            archive_segment_heights: 4096,
            archive_open_files: 16,
            archive_unsynced_bytes: MIB,
            index_cache_bytes: 256 * MIB,
            index_key_cache_bytes: 1280 * MIB,
            index_memtable_bytes: 16 * MIB,
            index_file_heights: 16_384,
        }
    }
}

impl Settings {
    /// Sizes so small that a short simulated run reaches every limit.
    #[cfg(any(test, feature = "simulation"))]
    pub fn tiny() -> Self {
        Self {
            log_segment_bytes: 4 * KIB,
            log_spare_segments: 2,
            checkpoint_chunk_bytes: KIB,
            sync_step_bytes: 4 * KIB,
            archive_segment_heights: 4,
            archive_open_files: 2,
            archive_unsynced_bytes: 16 * KIB,
            index_file_heights: 16,
            ..Self::default()
        }
    }

    /// The layout of one of the index's tables. By default rows leave memory every 8 blocks, and are
    /// merged into files of 128, 2,048 and 16,384.
    pub fn index_layout(&self, filter_bytes: u64) -> Layout {
        let power = self.index_file_heights.max(8).ilog2();
        Layout {
            flush_heights: 1 << (power / 4),
            buffer_bytes: self.index_memtable_bytes,
            fan_in: 1 << (power / 3),
            full_heights: 1 << power,
            filter_bytes,
            ..Layout::default()
        }
    }

    /// The layout of the table of lines. They are most of what a member writes, and no payment
    /// probes their filters, so more files are merged at once: by default a line is written three times.
    pub fn lines_layout(&self) -> Layout {
        let layout = self.index_layout(self.index_cache_bytes);
        Layout { fan_in: layout.fan_in * layout.fan_in.isqrt(), ..layout }
    }

    /// Checks that every setting is in range. Each store does this when it is opened.
    pub fn check(&self) -> Result<()> {
        let ranges = [
            ("log_segment_bytes", self.log_segment_bytes, 64, 1024 * MIB),
            ("log_spare_segments", self.log_spare_segments, 0, 256),
            ("checkpoint_chunk_bytes", self.checkpoint_chunk_bytes, 1, MAX_CHUNK_BYTES),
            ("sync_step_bytes", self.sync_step_bytes, 1, 1024 * MIB),
            ("archive_segment_heights", self.archive_segment_heights, 1, MAX_SEGMENT_HEIGHTS),
            ("archive_open_files", self.archive_open_files, 1, 256),
            ("archive_unsynced_bytes", self.archive_unsynced_bytes, 0, 1024 * MIB),
            ("index_cache_bytes", self.index_cache_bytes, 0, 65_536 * MIB),
            ("index_key_cache_bytes", self.index_key_cache_bytes, 0, 65_536 * MIB),
            ("index_file_heights", self.index_file_heights, 8, 1 << 17),
            ("index_memtable_bytes", self.index_memtable_bytes, KIB, 1024 * MIB),
        ];
        match ranges.into_iter().find(|(_, value, least, most)| value < least || value > most) {
            Some((name, _, least, most)) => Err(StoreError::Setting { name, least, most }),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_setting_that_is_left_out_has_its_default_and_an_unknown_one_is_refused() {
        let settings: Settings = toml::from_str("log_spare_segments = 3").unwrap();
        assert_eq!(settings, Settings { log_spare_segments: 3, ..Settings::default() });
        assert!(toml::from_str::<Settings>("log_spare_segment = 3").is_err());
    }

    #[test]
    fn a_setting_out_of_range_is_named() {
        let error = Settings { sync_step_bytes: 0, ..Settings::default() }.check().unwrap_err();
        assert!(matches!(error, StoreError::Setting { name: "sync_step_bytes", .. }));
    }
}
