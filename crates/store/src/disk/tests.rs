use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::testing::{contents, noise, plant};
use crate::{FORMAT_VERSION, StoreError};

fn behaves_as_a_folder(disk: &dyn Disk) {
    let file = disk.create("a").unwrap();
    file.write_at(2, b"xy").unwrap();
    assert_eq!(contents(disk, "a"), b"\0\0xy");
    assert_eq!(file.read_at(3, &mut [0; 2]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert_eq!(disk.create("a").err().unwrap().kind(), ErrorKind::AlreadyExists);

    plant(disk, "b", b"replaced");
    disk.rename("a", "b").unwrap();
    file.set_len(3).unwrap();
    assert_eq!(contents(disk, "b"), b"\0\0x");
    assert_eq!(disk.open("a").err().unwrap().kind(), ErrorKind::NotFound);

    disk.remove("b").unwrap();
    assert_eq!(file.read_up_to(2, 100).unwrap(), b"x");
    assert!(disk.list().unwrap().iter().all(|name| name == "identity"));
    assert!(disk.free_bytes().unwrap() > 0);
}

#[test]
fn the_simulated_disk_behaves_as_the_real_one() {
    let folder = tempfile::tempdir().unwrap();
    behaves_as_a_folder(&FolderDisk::open(folder.path().join("new/data"), "node 1").unwrap());
    behaves_as_a_folder(&MemoryDisk::new());
    behaves_as_a_folder(&OverlayDisk::over(MemoryDisk::new().shared()).unwrap());
}

#[test]
fn an_overlay_reads_as_a_copy_would_and_leaves_its_base_alone() {
    for seed in 0..200 {
        let name = ["log-000001", "archive-000000000001-000000000004"][seed as usize % 2];
        let base = MemoryDisk::new();
        plant(&base, name, &noise(seed, 40));
        let (copy, overlay) = (base.fork(), OverlayDisk::over(base.shared()).unwrap());
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..12 {
            let [offset, from, limit] = [(); 3].map(|()| random.random_range(0..60));
            let bytes = noise(random.random(), random.random_range(0..4) * 5);
            let read = [&copy as &dyn Disk, &overlay].map(|disk| {
                let file = disk.open(name).unwrap();
                let changed = if bytes.is_empty() {
                    file.set_len(offset)
                } else {
                    file.write_at(offset, &bytes)
                };
                changed.unwrap();
                (file.read_up_to(from, limit).unwrap(), contents(disk, name))
            });
            assert_eq!(read[0], read[1]);
        }
        overlay.rename(name, "other").unwrap();
        assert_eq!(contents(&overlay, "other"), contents(&copy, name));
        assert_eq!(base.list().unwrap(), [name]);
        assert_eq!(contents(&base, name), noise(seed, 40));
    }
}

#[test]
fn an_overlay_of_a_folder_in_use_keeps_the_files_that_its_node_removes() {
    let folder = tempfile::tempdir().unwrap();
    let running = FolderDisk::open(&folder, "node 1").unwrap();
    plant(&running, "checkpoint-1", b"state");
    let read_only = FolderDisk::open_read_only(folder.path(), "node 1").unwrap();
    let overlay = OverlayDisk::over(Arc::new(read_only)).unwrap();
    running.remove("checkpoint-1").unwrap();
    assert_eq!(contents(&overlay, "checkpoint-1"), b"state");

    let stranger = FolderDisk::open_read_only(folder.path(), "node 2");
    assert!(matches!(stranger, Err(StoreError::WrongOwner { .. })));
    let absent = folder.path().join("absent");
    assert!(FolderDisk::open_read_only(&absent, "node 1").is_err() && !absent.exists());
}

#[test]
fn a_folder_in_use_is_refused_until_it_is_let_go() {
    let folder = tempfile::tempdir().unwrap();
    let first = FolderDisk::open(&folder, "node 1").unwrap();
    assert!(matches!(FolderDisk::open(&folder, "node 1"), Err(StoreError::InUse { .. })));
    drop(first);
    FolderDisk::open(&folder, "node 1").unwrap();
}

#[test]
fn a_folder_that_is_not_ours_is_refused_and_left_as_it_was() {
    let refusal = |name: &str, text: String| {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(name), &text).unwrap();
        let error = FolderDisk::open(&folder, "node 1").unwrap_err();
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
        assert_eq!(fs::read_to_string(folder.path().join(name)).unwrap(), text);
        error
    };
    let identity =
        |version, owner: &str| Identity { version, owner: owner.into() }.line().repeat(2);

    let error = refusal("identity", identity(FORMAT_VERSION, "node 2"));
    assert!(matches!(error, StoreError::WrongOwner { found, .. } if found == "node 2"));
    let error = refusal("identity", identity(99, "node 1"));
    assert!(matches!(error, StoreError::TooNew { found: 99, .. }));
    let error = refusal("identity", identity(5, "node 1"));
    assert!(matches!(error, StoreError::TooOld { found: 5, .. }));
    assert!(matches!(refusal("log-000001", "data".into()), StoreError::Unidentified { .. }));
}

#[test]
fn the_identity_has_its_pinned_bytes_and_outlives_a_flipped_bit() {
    let folder = tempfile::tempdir().unwrap();
    plant(&FolderDisk::open(&folder, "node 1").unwrap(), "log-000001", b"data");
    let path = folder.path().join("identity");
    let sound = fs::read(&path).unwrap();
    assert_eq!(str::from_utf8(&sound).unwrap(), "27836d12 9 node 1\n".repeat(2));

    for offset in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[offset] ^= 1 << (offset % 8);
        fs::write(&path, flipped).unwrap();
        assert!(matches!(FolderDisk::open(&folder, "node 2"), Err(StoreError::WrongOwner { .. })));
        FolderDisk::open(&folder, "node 1").unwrap();
        assert_eq!(fs::read(&path).unwrap(), sound);
    }
}

#[test]
fn the_identity_outlives_a_flipped_bit_in_each_copy_and_is_still_nobody_elses() {
    let folder = tempfile::tempdir().unwrap();
    plant(&FolderDisk::open(&folder, "node 1").unwrap(), "log-000001", b"data");
    let path = folder.path().join("identity");
    let sound = fs::read(&path).unwrap();
    let half = sound.len() / 2;

    for offset in 0..half {
        let mut flipped = sound.clone();
        flipped[offset] ^= 2;
        flipped[half + (offset + 1) % half] ^= 2;
        fs::write(&path, flipped).unwrap();
        assert!(matches!(
            FolderDisk::open(&folder, "node 3"),
            Err(StoreError::Unidentified { .. })
        ));
        FolderDisk::open(&folder, "node 1").unwrap();
        assert_eq!(fs::read(&path).unwrap(), sound);
    }
}

#[test]
fn a_power_loss_keeps_what_was_synced_and_any_part_of_the_rest() {
    let outcome = |seed| {
        let disk = MemoryDisk::with_sector_bytes(2);
        plant(&disk, "old", b"aaaaaa");
        disk.open("old").unwrap().write_at(1, b"bbb").unwrap();
        disk.rename("old", "new").unwrap();
        disk.power_loss(seed);
        let [name] = &disk.list().unwrap()[..] else { panic!("a rename was torn") };
        format!("{name} {}", String::from_utf8(contents(&disk, name)).unwrap())
    };
    let outcomes: BTreeSet<_> = (0..200).map(outcome).collect();
    let possible = ["old", "new"].into_iter().flat_map(|name| {
        ["aaaaaa", "abaaaa", "aabbaa", "abbbaa"].map(|bytes| format!("{name} {bytes}"))
    });
    assert_eq!(outcomes, possible.collect());
    assert!((0..200).all(|seed| outcome(seed) == outcome(seed)));
}

#[test]
fn a_crash_keeps_everything_and_a_fork_only_what_is_durable() {
    let disk = MemoryDisk::new();
    plant(&disk, "file", b"old");
    disk.open("file").unwrap().write_at(0, b"new").unwrap();
    disk.create("unsynced").unwrap();
    disk.crash();
    let fork = disk.fork();
    disk.open("file").unwrap().sync().unwrap();

    assert_eq!(contents(&disk, "file"), b"new");
    assert_eq!(contents(&fork, "file"), b"old");
    assert_eq!(fork.list().unwrap(), ["file"]);
}

#[test]
fn a_second_sync_does_not_save_what_a_failed_one_lost() {
    let disk = MemoryDisk::new();
    plant(&disk, "file", b"old");
    let file = disk.open("file").unwrap();
    file.write_at(0, b"new").unwrap();
    disk.fail_next_sync();
    file.sync().unwrap_err();
    file.sync().unwrap();

    assert_eq!(contents(&disk, "file"), b"new");
    assert_eq!(contents(&disk.fork(), "file"), b"old");
}

#[test]
fn a_full_disk_takes_what_fits() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(4));
    let file = disk.create("file").unwrap();
    assert_eq!(file.write_at(0, b"abcdef").unwrap_err().kind(), ErrorKind::StorageFull);
    file.write_at(0, b"A").unwrap();
    assert_eq!(contents(&disk, "file"), b"Abcd");
    assert_eq!(disk.free_bytes().unwrap(), 0);
}

#[test]
fn a_disk_stays_with_its_own_folder_when_another_takes_the_path() {
    let parent = tempfile::tempdir().unwrap();
    let [own, aside] = ["own", "aside"].map(|it| parent.path().join(it));
    let disk = FolderDisk::open(&own, "node 1").unwrap();
    assert!(disk.is_in_place().unwrap());
    fs::rename(&own, &aside).unwrap();
    behaves_as_a_folder(&disk);

    fs::create_dir(&own).unwrap();
    fs::write(own.join("b"), "theirs").unwrap();
    behaves_as_a_folder(&disk);
    plant(&disk, "c", b"ours");
    assert!(!disk.is_in_place().unwrap());
    assert_eq!(fs::read(aside.join("c")).unwrap(), b"ours");
    assert_eq!(fs::read(own.join("b")).unwrap(), b"theirs");
    assert_eq!(fs::read_dir(&own).unwrap().count(), 1);
}

#[test]
fn a_volume_is_full_before_its_last_inode_is_taken_unless_it_counts_none() {
    let volumes = [(0, 600), (63, 600), (64, 600), (0, 0)];
    let are_full = volumes.map(|(free, total)| folder::lacks_inodes(free, total));
    assert_eq!(are_full, [true, true, false, false]);
}
