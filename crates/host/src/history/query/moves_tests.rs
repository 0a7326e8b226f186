use std::sync::Arc;

use kedge_ledger::{
    State,
    testing::{Setup, account, shard},
};
use kedge_shard::View;
use kedge_store::MemoryDisk;

use super::*;
use crate::{history::History, kind::Kind};

/// Shard 0 of two with no history, and its view of block 3, in which account 0 lives at `open_home`.
fn shard_at(sealed_home: Home, open_home: Home) -> (History, View) {
    let genesis = Arc::new(Setup::new(2, [100]).build().genesis.clone());
    let kind = Kind { genesis: genesis.clone(), shard: Some(shard(0)) };
    let history = History::open(&kind, &MemoryDisk::new().shared(), &Default::default()).unwrap();
    let map_with = |home| {
        let mut map = genesis.map();
        Arc::make_mut(&mut map.0)[account(0).bucket().index()] = home;
        map
    };
    let view = View {
        archived: Height(2),
        blocks: Vec::new(),
        snapshot: State::empty(shard(0), map_with(sealed_home)).sealed().clone(),
        open: Default::default(),
        open_map: map_with(open_home),
        adopted: Vec::new(),
    };
    (history, view)
}

/// Otherwise a statement of this stay would begin with the lines of an earlier one.
#[test]
fn a_stay_whose_start_is_lost_does_not_begin_at_genesis() {
    let home = Home { shard: shard(0), epoch: Epoch(2) };
    let (history, view) = shard_at(home, home);
    let stay = Past::new(&history, &view).stay(account(0).bucket(), Epoch(2)).unwrap();
    assert_eq!((stay.start, stay.unknown_start), (Height(2), Some(Refusal::HistoryIncomplete)));
}

#[test]
fn a_statement_whose_stay_is_pruned_while_it_waits_is_not_sent_to_the_next_home() {
    let here = Home { shard: shard(0), epoch: Epoch(0) };
    let (history, view) = shard_at(here, Home { shard: shard(1), epoch: Epoch(1) });
    history.prune(4).unwrap();
    let from = (Cursor::default(), 10);
    let page = Past::new(&history, &view).statement(account(0), from, Default::default());
    assert_eq!(page, Err(Refusal::Pruned(Cursor::at(Epoch(0), Height(5)))));
}
