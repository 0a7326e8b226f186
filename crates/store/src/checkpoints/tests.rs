use proptest::prelude::*;

use super::*;
use crate::testing::{at, contents, each_flip, lose_power_at_every_operation, noise, plant};
use crate::{DiskFile, FileId, FolderDisk, MemoryDisk, frame};

pub(super) fn settings() -> Settings {
    Settings { checkpoint_chunk_bytes: 16, sync_step_bytes: 40, ..Settings::tiny() }
}

pub(super) fn open(disk: &MemoryDisk) -> Checkpoints {
    Checkpoints::open(disk.shared(), &settings()).unwrap()
}

fn write(store: &Checkpoints, position: Position, bytes: &[u8]) -> Result<()> {
    store.write(position, |out| out.write_all(bytes))
}

pub(super) fn read(store: &Checkpoints, position: Position) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    store.read(position, |stream| stream.read_to_end(&mut bytes)).map(|_| bytes)
}

pub(super) fn fetch(store: &Checkpoints, position: Position) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    for index in 0.. {
        let chunk = store.read_chunk(position, index)?.expect("the last chunk says so");
        bytes.extend(chunk.bytes);
        if chunk.last {
            assert_eq!(store.read_chunk(position, index + 1)?, None);
            assert_eq!(store.read_chunk(position, u64::MAX)?, None);
            break;
        }
    }
    Ok(bytes)
}

fn one_checkpoint() -> (MemoryDisk, Vec<u8>) {
    let (disk, bytes) = (MemoryDisk::with_sector_bytes(16), noise(1, 70));
    write(&open(&disk), at(1, 1), &bytes).unwrap();
    (disk, bytes)
}

#[test]
fn a_stream_of_any_length_comes_back_whole_or_in_chunks_under_other_settings() {
    let folder = tempfile::tempdir().unwrap();
    for disk in [Arc::new(FolderDisk::open(&folder, "test").unwrap()), MemoryDisk::new().shared()] {
        for length in [0, 1, 15, 16, 17, 32, 100] {
            let bytes = noise(0, length);
            write(&Checkpoints::open(disk.clone(), &settings()).unwrap(), at(1, 1), &bytes)
                .unwrap();
            let store = Checkpoints::open(disk.clone(), &Settings::default()).unwrap();
            assert_eq!(read(&store, at(1, 1)).unwrap(), bytes);
            assert_eq!(fetch(&store, at(1, 1)).unwrap(), bytes);
        }
    }
}

#[test]
fn only_the_newest_are_kept() {
    let disk = MemoryDisk::new();
    let store = open(&disk);
    for position in [at(2, 10), at(1, 9), at(2, 100)] {
        write(&store, position, b"state").unwrap();
    }
    store.keep_newest(2).unwrap();

    assert_eq!(store.list(), [at(2, 100), at(2, 10)]);
    assert_eq!(open(&disk.fork()).list(), store.list());
    assert!(matches!(read(&store, at(1, 9)), Err(StoreError::Missing { .. })));
    assert_eq!(store.read_chunk(at(1, 9), 0).unwrap(), None);
}

#[test]
fn a_power_loss_at_any_operation_leaves_a_whole_checkpoint_and_no_draft() {
    let (disk, old) = one_checkpoint();
    let new = noise(2, 70);
    let story = |disk: &MemoryDisk| {
        let Ok(store) = Checkpoints::open(disk.shared(), &settings()) else { return false };
        let written = write(&store, at(1, 2), &new).is_ok();
        let _ = store.keep_newest(1);
        written
    };
    lose_power_at_every_operation(&disk, story, |disk, written| {
        let store = open(disk);
        assert!(store.list()[0] == at(1, 2) || !written);
        assert_eq!(disk.sizes().len(), store.list().len());
        for position in store.list() {
            let expected = if position == at(1, 1) { &old } else { &new };
            assert_eq!(read(&store, position).unwrap(), *expected);
        }
    });
}

#[test]
fn a_flipped_bit_anywhere_is_found_and_reaches_no_reader() {
    let (disk, bytes) = one_checkpoint();
    for (disk, ..) in each_flip(&disk) {
        let store = open(&disk);
        let mut seen = Vec::new();
        let careless = store.read(at(1, 1), |stream| Ok(stream.read_to_end(&mut seen).is_ok()));
        assert!(matches!(careless, Err(StoreError::Damaged { .. })));
        assert!(bytes.starts_with(&seen));
        assert!(matches!(store.read(at(1, 1), |_| Ok(())), Err(StoreError::Damaged { .. })));
        assert!(matches!(fetch(&store, at(1, 1)), Err(StoreError::Damaged { .. })));
    }
}

#[test]
fn a_file_that_is_cut_short_or_misnamed_is_damaged() {
    let (disk, _) = one_checkpoint();
    let file = contents(&disk, &Name::Checkpoint(at(1, 1)).text());
    let cuts = (0..file.len()).map(|length| (at(1, 1), &file[..length]));
    for (position, bytes) in cuts.chain([(at(2, 1), &file[..])]) {
        let disk = MemoryDisk::new();
        plant(&disk, &Name::Checkpoint(position).text(), bytes);
        assert!(matches!(read(&open(&disk), position), Err(StoreError::Damaged { .. })));
        assert!(matches!(fetch(&open(&disk), position), Err(StoreError::Damaged { .. })));
    }
}

#[test]
fn a_failed_write_leaves_nothing_even_if_the_producer_ignores_the_error() {
    let disk = MemoryDisk::new();
    let store = open(&disk);
    let careless = |out: &mut dyn io::Write| {
        let _ = out.write_all(&[7; 200]);
        Ok(())
    };
    disk.fail_next_sync();
    assert!(matches!(store.write(at(1, 1), careless), Err(StoreError::Io { .. })));
    disk.set_capacity(Some(100));
    assert!(matches!(store.write(at(1, 1), careless), Err(StoreError::Full { .. })));
    let failing = store.write(at(1, 1), |_| Err(io::Error::other("no state")));
    assert!(matches!(failing, Err(StoreError::Contents { .. })));
    assert_eq!((store.list(), disk.sizes()), (vec![], vec![]));
}

#[test]
fn a_checkpoint_has_its_pinned_name_and_bytes() {
    let disk = MemoryDisk::new();
    write(&open(&disk), at(3, 42), b"seventeen bytes..").unwrap();
    let pinned = concat!(
        "3c217ee20400000010000000", // the size of a chunk
        "d6a937f411000000736576656e7465656e2062797465732e00", // a full chunk
        "20ba5dd7020000002e01",     // the last
    );
    assert_eq!(hex::encode(contents(&disk, "checkpoint-000000000042-3")), pinned);
}

proptest! {
    #[test]
    fn arbitrary_bytes_after_any_chunk_size_are_damage(
        chunk_bytes in prop_oneof![0..40u32, any::<u32>()],
        garbage in prop::collection::vec(any::<u8>(), 0..100),
        index in prop_oneof![0..4u64, any::<u64>()],
    ) {
        let mut bytes = Vec::new();
        frame::write(&mut bytes, Name::Checkpoint(at(1, 1)).seed(0), |out| out.extend(chunk_bytes.to_le_bytes()));
        let disk = MemoryDisk::new();
        plant(&disk, &Name::Checkpoint(at(1, 1)).text(), &[bytes, garbage].concat());
        let store = open(&disk);
        assert!(matches!(read(&store, at(1, 1)), Err(StoreError::Damaged { .. })));
        assert!(matches!(store.read_chunk(at(1, 1), index), Err(StoreError::Damaged { .. })));
    }
}

/// A disk that takes twice what it reports as free, as one that compresses can.
struct Modest(MemoryDisk);

impl Disk for Modest {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.open(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.0.sync_folder()
    }

    fn id_of(&self, name: &str) -> io::Result<Option<FileId>> {
        self.0.id_of(name)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.0.free_bytes()? / 2)
    }
}

/// A known issue. Only writing it could show that it fits, and that may fill the disk.
#[test]
#[should_panic(expected = "it is put off, though it fits")]
fn a_checkpoint_is_not_put_off_on_a_disk_that_takes_more_than_it_reports() {
    let (measured, bytes) = one_checkpoint();
    let disk = MemoryDisk::with_sector_bytes(16);
    disk.set_capacity(Some(measured.used_bytes() * 3 / 2));
    let store = Checkpoints::open(Arc::new(Modest(disk)), &settings()).unwrap();
    let has_room = store.has_room_for(|out| out.write_all(&bytes));
    write(&store, at(1, 1), &bytes).unwrap();
    assert!(has_room, "it is put off, though it fits");
}
