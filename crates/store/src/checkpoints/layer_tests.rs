use super::tests::{fetch, open, read, settings};
use super::*;
use crate::MemoryDisk;
use crate::testing::{at, contents, each_flip, lose_power_at_every_operation, noise, plant};

/// The `nth` checkpoint adds a layer, and shares the two before it.
fn extend(store: &Checkpoints, nth: u64) -> Result<()> {
    let mut draft = store.draft(at(1, nth));
    if nth > 1 {
        draft.inherit((at(1, nth - 1), nth - 1), |mark| mark + 2 >= nth)?;
    }
    draft.add_layer(nth, |out| out.write_all(&layer(nth)))?;
    draft.finish(|out| out.write_all(&noise(100 + nth, 20))).map(drop)
}

/// Some end with a full chunk.
fn layer(nth: u64) -> Vec<u8> {
    noise(nth, 8 * nth as usize)
}

fn stream(nth: u64) -> Vec<u8> {
    (nth.saturating_sub(2)..=nth).flat_map(layer).chain(noise(100 + nth, 20)).collect()
}

/// The checkpoints 3 and 4, over the layers numbered 0 to 3.
fn two_checkpoints() -> MemoryDisk {
    let disk = MemoryDisk::with_sector_bytes(16);
    let store = open(&disk);
    (1..=4).for_each(|nth| extend(&store, nth).unwrap());
    store.keep_newest(2).unwrap();
    disk
}

fn layers(disk: &MemoryDisk) -> Vec<u64> {
    Listing::of(disk).unwrap().layers.into_iter().collect()
}

fn is_damaged<T>(result: Result<T>) -> bool {
    matches!(result, Err(StoreError::Damaged { .. }))
}

#[test]
fn a_layer_stays_for_as_long_as_a_manifest_names_it() {
    let disk = two_checkpoints();
    let store = open(&disk);
    for nth in 5..10 {
        extend(&store, nth).unwrap();
        let passing = Checkpoints::passing_bytes(&disk, 2).unwrap();
        let used = || disk.sizes().into_iter().map(|it| it.1).sum::<u64>();
        let before = used();
        store.keep_newest(2).unwrap();
        assert_eq!(before - used(), passing);
        assert_eq!(layers(&disk), Vec::from_iter(nth - 4..nth));
        for kept in [nth - 1, nth] {
            assert_eq!(read(&store, at(1, kept)).unwrap(), stream(kept));
            assert_eq!(fetch(&store, at(1, kept)).unwrap(), stream(kept));
            assert_eq!(store.last_mark(at(1, kept)).unwrap(), Some(kept));
        }
    }
    store.keep_newest(1).unwrap();
    assert_eq!(store.size_bytes(at(1, 9)).unwrap(), disk.sizes().into_iter().map(|it| it.1).sum());
}

#[test]
fn a_checkpoint_that_is_being_fetched_stays_whole_while_later_ones_come_and_go() {
    let store = open(&two_checkpoints());
    let mut fetched = Vec::new();
    for (index, nth) in (0..).zip(5..) {
        let chunk = store.read_chunk(at(1, 3), index).unwrap().unwrap();
        fetched.extend(chunk.bytes);
        extend(&store, nth).unwrap();
        store.remove(at(1, nth - 1)).unwrap();
        if chunk.last {
            break;
        }
    }
    assert_eq!(fetched, stream(3));
    store.remove(at(1, 3)).unwrap();
    assert_eq!(store.read_chunk(at(1, 3), 0).unwrap(), None);
}

#[test]
fn a_power_loss_at_any_operation_leaves_whole_checkpoints_and_no_stray_layer() {
    let story = |disk: &MemoryDisk| {
        let Ok(store) = Checkpoints::open(disk.shared(), &settings()) else { return false };
        let written = extend(&store, 5).is_ok();
        let _ = store.keep_newest(2);
        written
    };
    lose_power_at_every_operation(&two_checkpoints(), story, |disk, written| {
        let store = open(disk);
        let kept = Vec::from_iter(store.list().iter().map(|it| it.index.0));
        assert!(kept.len() >= 2 && (kept[0] == 5 || !written));
        kept.iter().for_each(|&nth| assert_eq!(read(&store, at(1, nth)).unwrap(), stream(nth)));
        assert_eq!(layers(disk), Vec::from_iter(kept[kept.len() - 1] - 3..kept[0]));
    });
}

#[test]
fn a_flipped_bit_spoils_just_the_checkpoints_that_hold_it() {
    for (disk, name, _) in each_flip(&two_checkpoints()) {
        let store = open(&disk);
        assert_eq!(layers(&disk), [0, 1, 2, 3], "{name} is no reason to remove a layer");
        for nth in [3, 4] {
            let holds_it = match Name::parse(&name).unwrap() {
                Name::Checkpoint(position) => position == at(1, nth),
                Name::Layer(number) => (nth - 3..nth).contains(&number),
            };
            assert_eq!(is_damaged(read(&store, at(1, nth))), holds_it);
            assert_eq!(is_damaged(fetch(&store, at(1, nth))), holds_it);
            assert_eq!(find_sound(&disk).unwrap().contains(&at(1, nth)), !holds_it);
        }
    }
}

#[test]
fn a_missing_layer_is_damage_and_is_not_inherited() {
    let disk = two_checkpoints();
    disk.remove(&Name::Layer(3).text()).unwrap();
    let store = open(&disk);
    assert!(is_damaged(read(&store, at(1, 4))) && is_damaged(fetch(&store, at(1, 4))));
    assert!(is_damaged(extend(&store, 5)));
    assert_eq!(read(&store, at(1, 3)).unwrap(), stream(3));
}

#[test]
fn a_checkpoint_that_has_taken_the_parents_place_with_other_layers_is_not_inherited() {
    for marks in [&[][..], &[2, 3], &[4, 5]] {
        let store = open(&two_checkpoints());
        let mut other = store.draft(at(1, 4));
        for &mark in marks {
            other.add_layer(mark, |out| out.write_all(&layer(mark))).unwrap();
        }
        other.finish(|out| out.write_all(&noise(104, 20))).unwrap();
        assert!(matches!(extend(&store, 5), Err(StoreError::Missing { .. })), "{marks:?}");
        assert_eq!(store.list()[0], at(1, 4));
    }
}

#[test]
fn a_sound_layer_of_another_disk_is_damage() {
    let (disk, other, name) = (MemoryDisk::new(), MemoryDisk::new(), Name::Layer(0).text());
    extend(&open(&disk), 1).unwrap();
    let theirs = open(&other);
    let mut draft = theirs.draft(at(1, 1));
    draft.add_layer(1, |out| out.write_all(&noise(77, layer(1).len()))).unwrap();

    disk.remove(&name).unwrap();
    plant(&disk, &name, &contents(&other, &name));
    assert!(is_damaged(read(&open(&disk), at(1, 1))));
}

#[test]
fn a_draft_keeps_the_layers_of_a_parent_that_is_removed_meanwhile() {
    let store = open(&two_checkpoints());
    let mut draft = store.draft(at(1, 5));
    draft.inherit((at(1, 4), 4), |mark| mark >= 3).unwrap();
    draft.add_layer(5, |out| out.write_all(&layer(5))).unwrap();
    store.keep_newest(0).unwrap();
    draft.finish(|out| out.write_all(&noise(105, 20))).unwrap();
    assert_eq!(read(&store, at(1, 5)).unwrap(), stream(5));
}

#[test]
fn a_draft_that_fails_leaves_nothing() {
    let disk = two_checkpoints();
    let (store, before) = (open(&disk), disk.sizes());
    let mut draft = store.draft(at(1, 5));
    draft.add_layer(5, |out| out.write_all(&layer(5))).unwrap();
    assert!(draft.finish(|_| Err(io::Error::other("no more"))).is_err());
    assert_eq!(disk.sizes(), before);
}
