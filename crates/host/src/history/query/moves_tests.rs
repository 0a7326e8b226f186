use std::sync::Arc;

use kedge_ledger::{
    State,
    testing::{Setup, account, shard},
};
use kedge_shard::View;
use kedge_store::MemoryDisk;

use super::*;
use crate::{history::History, kind::Kind};

/// Otherwise a statement of this stay would begin with the lines of an earlier one.
#[test]
fn a_stay_whose_start_is_lost_does_not_begin_at_genesis() {
    let genesis = Arc::new(Setup::new(1, [100]).build().genesis.clone());
    let kind = Kind { genesis: genesis.clone(), shard: Some(shard(0)) };
    let history = History::open(&kind, &MemoryDisk::new().shared(), &Default::default()).unwrap();

    let (bucket, mut map) = (account(0).bucket(), genesis.map());
    Arc::make_mut(&mut map.0)[bucket.index()].epoch = Epoch(2);
    let view = View {
        archived: Height(2),
        blocks: Vec::new(),
        snapshot: State::empty(shard(0), map.clone()).sealed().clone(),
        open: Default::default(),
        open_map: map,
        adopted: Vec::new(),
    };
    let stay = Past::new(&history, &view).stay(bucket, Epoch(2)).unwrap();
    assert_eq!((stay.start, stay.unknown_start), (Height(2), Some(Refusal::HistoryIncomplete)));
}
