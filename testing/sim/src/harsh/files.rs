//! What a failing volume, or a careless operator, does to a member's files.

use kedge_ledger::NodeId;
use kedge_store::{Disk, MemoryDisk};

use crate::{
    dice::Dice,
    oracle::Check,
    world::{Soundness, Stop, World},
};

/// This makes `node` one of the two damaged seats, whether or not its process runs meanwhile.
pub(super) fn spoil(world: &mut World, node: NodeId, dice: &mut Dice) -> Check {
    if dice.percent(60) {
        world.stop(node, dice.pick(&[Stop::Crash, Stop::PowerLoss]))?;
    }
    let (is_running, stranger) = (world.is_up(node), dice.pick(&world.nodes()));
    let strangers = world.machine(stranger).disk.fork();
    let machine = world.machine(node);
    machine.soundness = Soundness::Rotting;
    // A process may stop when it finds that a file has gone from under it.
    machine.is_disk_failing |= is_running;
    let disk = &machine.disk;
    let mut done = Vec::new();
    for _ in 0..dice.pick(&[1, 1, 2, 5]) {
        let Some((name, size_bytes)) = any_file(disk, dice) else { break };
        let what = match dice.within(0..4) {
            0 => disk.remove(&name).map(|()| "is deleted".to_owned()),
            1 => {
                let kept_bytes = dice.within(0..size_bytes + 1);
                let cut = disk.open(&name).and_then(|it| it.set_len(kept_bytes).and(it.sync()));
                cut.map(|()| format!("is cut to {kept_bytes} bytes"))
            }
            2 => swap(disk, &name, dice),
            // Another member's log would make this one its clone, which is no assumed fault.
            _ if name.starts_with("archive-") && strangers.open(&name).is_ok() => {
                put(disk, &name, &contents(&strangers, &name)).map(|()| format!("is {stranger}'s"))
            }
            _ => continue,
        };
        // A disk that is full, or is planned to fail, may have stopped it half way.
        done.push(format!("{name} {}", what.unwrap_or_else(|error| error.to_string())));
    }
    drop(disk.sync_folder());
    world.trace(node, format_args!("SPOILED {done:?}"));
    Ok(())
}

/// Each kind of file is as likely as any other, however many there are of it.
fn any_file(disk: &MemoryDisk, dice: &mut Dice) -> Option<(String, u64)> {
    let mut files = disk.sizes();
    let mut kinds = Vec::from_iter(files.iter().map(|(name, _)| kind(name).to_owned()));
    kinds.dedup();
    let wanted = dice.pick_any(&kinds)?;
    files.retain(|(name, _)| kind(name) == wanted);
    dice.pick_any(&files)
}

fn kind(name: &str) -> &str {
    name.split_once('-').map_or(name, |(kind, _)| kind)
}

/// Swaps a file's contents with those of another of its kind.
fn swap(disk: &MemoryDisk, name: &str, dice: &mut Dice) -> std::io::Result<String> {
    let mut others = disk.sizes();
    others.retain(|(other, _)| kind(other) == kind(name));
    let (other, _) = dice.pick(&others);
    let (first, second) = (contents(disk, name), contents(disk, &other));
    put(disk, name, &second)?;
    put(disk, &other, &first).map(|()| format!("is swapped with {other}"))
}

/// What is durable of a file, whatever faults its disk has.
fn contents(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    let Ok(file) = disk.fork().open(name) else { return Vec::new() };
    let mut bytes = vec![0; file.size_bytes().expect("a copy has no faults") as usize];
    file.read_at(0, &mut bytes).expect("a copy has no faults");
    bytes
}

fn put(disk: &MemoryDisk, name: &str, bytes: &[u8]) -> std::io::Result<()> {
    let file = disk.open(name)?;
    file.set_len(0)?;
    file.write_at(0, bytes)?;
    file.sync()
}
