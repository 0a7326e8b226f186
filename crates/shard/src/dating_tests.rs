use kedge_ledger::{Decline, Outcome, Piece, Record, Timestamp};

use crate::{
    Entry,
    chain::rig::{Rig, payment},
};

/// Runs a request with this deadline in a piece of that `time`. Gives its record's time, and its decline.
fn run(rig: &mut Rig, time: u64, deadline: u64) -> (u64, Option<Decline>) {
    let mut request = payment(&format!("{time} {deadline}"));
    request.deadline = Some(Timestamp(deadline));
    let piece = rig.ledger.piece([rig.batch(0, rig.chain.seen(), &[request])]);
    rig.apply(Entry::Piece(Piece { time: Timestamp(time), ..piece }));
    let open = rig.chain.view().unwrap().open;
    let Some(Record::Requested(used)) = open.records.last() else { panic!("the key is unused") };
    let decline = if let Outcome::Declined { why, .. } = used.outcome { Some(why) } else { None };
    (open.stamps.last().unwrap().time.0, decline)
}

#[test]
fn records_have_their_pieces_times_until_the_log_gives_the_shard_a_time() {
    let mut rig = Rig::new(0);
    assert_eq!([run(&mut rig, 900, 999), run(&mut rig, 100, 999)], [(900, None), (100, None)]);
    rig.apply(Entry::Rewound(Timestamp(500)));
    assert_eq!(rig.chain.time(), None);
}

#[test]
fn a_records_time_never_goes_back_and_deadlines_go_by_the_clocks() {
    let mut rig = Rig::new(0);
    rig.apply(Entry::Reached(Timestamp(0)));
    assert_eq!(run(&mut rig, 900, 200), (900, Some(Decline::Expired)));
    rig.apply(Entry::Reached(Timestamp(300)));
    assert_eq!(run(&mut rig, 100, 200), (900, None));
}

#[test]
fn a_checkpoint_has_the_shards_time() {
    let mut rig = Rig::new(0);
    rig.apply(Entry::Reached(Timestamp(700)));
    rig.finish_block();
    assert_eq!(rig.restart(|_| {}).unwrap().time(), Some(Timestamp(700)));
}
