use super::*;
use crate::MemoryDisk;

type Object = (String, Vec<u8>);

fn object(number: u8, size_bytes: usize) -> Object {
    (format!("blocks/{number}"), vec![number; size_bytes])
}

/// Passes all on, and gives that, and how often damage was met.
fn drain(spool: &Spool) -> (Vec<Object>, usize) {
    let (mut objects, mut damages) = (Vec::new(), 0);
    while let Some(found) = spool.read_from(spool.oldest(), 2, 1000).unwrap() {
        spool.release(found.next).unwrap();
        objects.extend(found.objects);
        damages += usize::from(found.damage.is_some());
    }
    (objects, damages)
}

fn spool_with(objects: &[Object]) -> (MemoryDisk, Spool) {
    let disk = MemoryDisk::default();
    let spool = Spool::open(disk.shared()).unwrap();
    spool.append(objects).unwrap();
    (disk, spool)
}

#[test]
fn a_loss_of_power_at_any_step_keeps_what_was_appended_and_a_drained_spool_leaves_no_file() {
    for (operations, seed) in (0..12).flat_map(|it| (0..8).map(move |seed| (it, seed))) {
        let disk = MemoryDisk::default();
        let open = || Spool::open(disk.shared()).unwrap();
        let spool = open();
        disk.fail_after(operations);
        let objects = (1..5).map(|it| object(it, 700));
        let is_kept = |it: &Object| spool.append(std::slice::from_ref(it)).is_ok();
        let kept = Vec::from_iter(objects.filter(is_kept));
        disk.power_loss(seed);

        let spool = open();
        spool.append(&[object(9, 1)]).unwrap();
        let (found, _) = drain(&spool);
        assert!(found.starts_with(&kept) && found.ends_with(&[object(9, 1)]));
        assert_eq!((spool.size_bytes(), disk.list().unwrap()), (0, Vec::new()));
    }
}

#[test]
fn an_object_that_comes_while_older_ones_are_passed_on_stays() {
    let (_, spool) = spool_with(&[object(1, 1)]);
    let oldest = spool.read_from(spool.oldest(), 10, 1000).unwrap().unwrap();
    assert!(oldest.is_last);
    spool.append(&[object(2, 1)]).unwrap();
    spool.release(oldest.next).unwrap();
    assert_eq!(drain(&spool), (vec![object(2, 1)], 0));
    spool.append(&[object(3, 1)]).unwrap();
    assert_eq!(drain(&spool), (vec![object(3, 1)], 0));
}

#[test]
fn a_record_has_the_bytes_that_earlier_builds_wrote() {
    let (disk, _) = spool_with(&[object(7, 2)]);
    let mut expected = Vec::new();
    crate::frame::write(&mut expected, 0, |out| {
        out.extend(b"\x08\0\0\0blocks/7\x02\0\0\0\x07\x07")
    });
    assert_eq!(disk.open("spool-000000000001").unwrap().read_up_to(0, 100).unwrap(), expected);
}

/// Each record has 64 bytes, so a flipped length can land on the start of a later record.
#[test]
fn a_flip_of_any_bit_costs_only_the_object_that_has_it() {
    let objects = Vec::from_iter((0..4).map(|it| object(it, 40)));
    for (offset, bit) in (0..4 * 64).flat_map(|offset| (0..8).map(move |bit| (offset, bit))) {
        let (disk, spool) = spool_with(&objects);
        assert_eq!(spool.size_bytes(), 4 * 64);
        let file = disk.open(&name_of(1)).unwrap();
        file.write_at(offset, &[file.read_up_to(offset, 1).unwrap()[0] ^ (1 << bit)]).unwrap();

        let mut others = objects.clone();
        others.remove(offset as usize / 64);
        assert_eq!(drain(&spool), (others, 1), "bit {bit} of byte {offset}");
    }
}

#[test]
fn objects_are_found_again_after_many_sectors_of_zeros() {
    let objects = Vec::from_iter((1..=6).map(|it| object(it, 5000)));
    let (disk, spool) = spool_with(&objects);
    disk.open(&name_of(1)).unwrap().write_at(5000, &[0; 12_000]).unwrap();
    assert_eq!(drain(&spool).0, objects[4..]);
}

#[test]
fn a_file_that_is_cut_short_or_deleted_shows_as_damage_and_takes_no_later_object_with_it() {
    let (disk, spool) = spool_with(&[object(1, 100), object(2, 100)]);
    disk.open(&name_of(1)).unwrap().set_len(124).unwrap();
    spool.append(&[object(3, 100)]).unwrap();
    assert_eq!(drain(&spool), (vec![object(1, 100), object(3, 100)], 1));

    let (disk, spool) = spool_with(&[object(1, 100)]);
    disk.remove(&name_of(1)).unwrap();
    spool.append(&[object(2, 100)]).unwrap();
    assert_eq!(drain(&spool), (vec![object(2, 100)], 1));
}

#[test]
fn an_object_is_given_up_only_once_the_device_has_failed_again_and_again() {
    for failures in [Spool::MOST_FAILED_READS - 1, Spool::MOST_FAILED_READS] {
        let objects = [object(1, 100), object(2, 100)];
        let (disk, spool) = spool_with(&objects);
        for _ in 1..Spool::MOST_FAILED_READS {
            disk.fail_reads(0, 1);
            assert!(spool.read_from(spool.oldest(), 1, 1).is_err());
        }
        let lost = usize::from(failures == Spool::MOST_FAILED_READS);
        disk.fail_reads(0, lost as u64);
        assert_eq!(drain(&spool), (objects[lost..].to_vec(), lost));
    }
}
