//! The archive's lane is shared, and no chore may keep new blocks from it. Nor may a colleague hold up
//! a refill.

use bytes::Bytes;
use kedge_ledger::{
    NodeId,
    testing::{Setup, shard, transfer},
};
use kedge_proof::Cpu;
use kedge_shard::AnchoredBlock;
use kedge_store::{Log, MemoryDisk, Settings};
use kedge_wire::Message;

use super::*;
use crate::{
    Done, Effect, Now,
    job::{DiskOutcome, Outcome},
};

struct Idle;

impl kedge_ledger::Threads for Idle {}

impl Cpu for Idle {
    fn burn(&mut self, _: Duration) -> bool {
        true
    }
}

#[test]
fn a_block_is_archived_though_each_round_of_upkeep_outlasts_its_interval() {
    let mut ledger = Setup::new(1, [100; 2]).build();
    let (disk, store, seat) = (MemoryDisk::new().shared(), Settings::tiny(), Seat::ALL[0]);
    let kind = Kind { genesis: Arc::new(ledger.genesis.clone()), shard: Some(shard(0)) };
    let history = Arc::new(History::open(&kind, &disk, &store).unwrap());
    let spares = Log::open(disk.clone(), &store, Default::default()).unwrap().0.spares();
    let stores = (history.clone(), disk, spares);
    let mut archivist = Archivist::new((kind, seat, BootId(1)), stores, DiskSettings::default(), 0);

    let payment = ledger.pay(transfer(0, 0, 1, 5));
    let block = ledger.block(&mut ledger.origin(shard(0)), [payment]).block;
    let anchor = ledger.anchor_one(block.header).into();
    archivist.push(Record::Shard(AnchoredBlock { anchor, block: block.into() }));

    let now = Now { moment: Moment::default(), wall: Default::default() };
    let mut outlet = Outlet::new(NodeId::Shard(shard(0), seat), now);
    for _ in 0..100 {
        archivist.advance(&mut outlet, false);
        outlet.effects.retain(|it| !matches!(it, Effect::Job(job) if job.lane == Lane::Index));
        let Some(Effect::Job(job)) = outlet.effects.pop_front() else { panic!("there is no job") };
        let Done(Outcome::Disk(DiskOutcome::Archive(done))) = job.run(&mut Idle) else { break };
        let ArchiveOutcome::Upkeep(upkeep) = done else { break };
        outlet.now.moment += Duration::from_millis(1100);
        archivist.handle_upkeep(&mut outlet, upkeep.ok().as_ref());
    }
    assert_eq!(history.gap_from(1, 1), None, "the block still waits after 100 rounds");
}

#[test]
fn the_key_window_is_fetched_before_older_blocks() {
    let genesis = Arc::new(Setup::new(1, [100; 2]).build().genesis);
    let (kind, disk, store) =
        (Kind { genesis, shard: Some(shard(0)) }, MemoryDisk::new().shared(), Settings::tiny());
    let history = Arc::new(History::open(&kind, &disk, &store).unwrap());
    let spares = Log::open(disk.clone(), &store, Default::default()).unwrap().0.spares();
    let own = (kind, Seat::ALL[0], BootId(1));
    let mut archivist = Archivist::new(own, (history, disk, spares), DiskSettings::default(), 100);
    for (unneeded, first) in [(60, 61), (u64::MAX, 1)] {
        archivist.fetch_first_after(unneeded);
        assert_eq!(archivist.wanted(), Some(first..=100));
    }
}

/// What a colleague does with each request.
#[derive(Clone, Copy, Debug)]
enum Manner {
    Mute,
    Lacks,
    /// It answers after so many ticks.
    Answers(u32),
}

const TICK: Duration = Duration::from_millis(50);

/// How long the first seat of the main shard takes to have offers to choose from, and whose they are.
/// The clock is the test's own.
fn first_choice(kind: &Kind, manners: [Manner; 4]) -> (Duration, Vec<usize>) {
    let (disk, store, seat) = (MemoryDisk::new().shared(), Settings::tiny(), Seat::ALL[0]);
    let history = Arc::new(History::open(kind, &disk, &store).unwrap());
    let spares = Log::open(disk.clone(), &store, Default::default()).unwrap().0.spares();
    let stores = (history, disk, spares);
    let mut archivist =
        Archivist::new((kind.clone(), seat, BootId(1)), stores, DiskSettings::default(), 1);
    let (mut outlet, mut owed) = (Outlet::new(NodeId::Main(seat), Now::default()), Vec::new());
    for tick in 0..1000 {
        let now = Moment(TICK * tick);
        outlet.now.moment = now;
        for (_, from) in owed.extract_if(.., |&mut (due, _): &mut (u32, Seat)| due <= tick) {
            if let Manner::Lacks = manners[from.index() - 1] {
                archivist.handle_lack(now, from, 1..=1);
            } else {
                let part = Bytes::from(vec![from.index() as u8 - 1]);
                archivist.handle_parts(now, from, Spot::start_of(1), vec![(part, true)]);
            }
        }
        if let Some((_, offers)) = archivist.fetched.as_ref().filter(|it| !it.1.is_empty()) {
            return (now.0, offers.iter().map(|it| it[0][0][0].into()).collect());
        }
        // Each job takes a tick, and stores nothing.
        if archivist.is_storing {
            archivist.handle_mended(&mut outlet, false);
        }
        archivist.handle_upkeep(&mut outlet, None);
        archivist.advance(&mut outlet, false);
        for effect in outlet.effects.drain(..) {
            if let Effect::Send { to, message: Message::CatchUp(CatchUp::WantArchive { .. }) } =
                effect
            {
                let to = to.seat().unwrap();
                match manners[to.index() - 1] {
                    Manner::Mute => {}
                    Manner::Lacks => owed.push((tick + 1, to)),
                    Manner::Answers(ticks) => owed.push((tick + ticks, to)),
                }
            }
        }
    }
    panic!("it never chooses among {manners:?}");
}

#[test]
fn a_round_of_offers_ends_soon_and_has_each_prompt_one_whoever_is_mute_or_late() {
    use Manner::{Answers, Lacks, Mute};
    let kind = Kind { genesis: Arc::new(Setup::new(1, [100; 2]).build().genesis), shard: None };
    let all = [Mute, Lacks, Answers(1), Answers(19), Answers(22), Answers(41), Answers(100)];
    for nth in 0..all.len().pow(4) {
        let manners = [0, 1, 2, 3].map(|it| all[nth / all.len().pow(it) % all.len()]);
        if !manners.iter().any(|it| matches!(it, Answers(_))) {
            continue;
        }
        let (took, heard) = first_choice(&kind, manners);
        assert!(took < Duration::from_secs(15), "it takes {took:?} among {manners:?}");
        for prompt in (0..4).filter(|&it| matches!(manners[it], Answers(..20))) {
            assert!(heard.contains(&prompt), "it chooses without {prompt} of {manners:?}");
        }
    }
}

/// A sync can take seconds on a busy disk, and the index makes a file of every few blocks.
#[test]
fn a_lost_index_is_whole_again_before_any_of_it_is_written() {
    const BLOCKS: u64 = 200;
    let mut ledger = Setup::new(1, [1000; 2]).build();
    let (disk, kind) = (
        MemoryDisk::new().shared(),
        Kind { genesis: Arc::new(ledger.genesis.clone()), shard: Some(shard(0)) },
    );
    let store = Settings { index_memtable_bytes: 32 << 20, ..Settings::tiny() };
    let (history, mut state) =
        (Arc::new(History::open(&kind, &disk, &store).unwrap()), ledger.origin(shard(0)));
    for nonce in 0..BLOCKS {
        let payment = ledger.pay(transfer(0, nonce, 1, 1));
        let block = ledger.block(&mut state, [payment]).block;
        let anchor = ledger.anchor_one(block.header).into();
        history.put(&Record::Shard(AnchoredBlock { anchor, block: block.into() })).unwrap();
    }
    let mut indexer = Indexer::new(history.clone(), disk.clone(), 0);
    let now = Now { moment: Moment::default(), wall: Default::default() };
    let mut outlet = Outlet::new(NodeId::Shard(shard(0), Seat::ALL[0]), now);
    while !disk.list().unwrap().iter().any(|it| it.starts_with("index")) {
        indexer.advance(&mut outlet, BLOCKS);
        let Some(Effect::Job(job)) = outlet.effects.pop_front() else {
            panic!("it is never written")
        };
        if let Done(Outcome::Disk(DiskOutcome::Archive(ArchiveOutcome::Indexed(it)))) =
            job.run(&mut Idle)
        {
            indexer.handle_indexed(&mut outlet, &it);
        }
    }
    assert_eq!(history.last_unindexed(BLOCKS), None);
}
