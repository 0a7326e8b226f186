//! An evicted object is not the only copy of its history.

use super::*;

impl Run {
    /// Damages or deletes, by turns, the objects whose names have `part`.
    fn spoil(&self, part: &str) {
        let names = self.names(part);
        assert!(!names.is_empty());
        for (nth, name) in names.iter().enumerate() {
            self.objects().with(|all| match nth % 3 {
                0 => drop(all.remove(name)),
                _ => all.get_mut(name).unwrap()[20] ^= 1,
            });
        }
    }

    fn spoil_block(&self, height: u64) {
        self.spoil(&format!("/shard-0/blocks/000000000001/{height:012}"));
    }
}

#[test]
fn a_read_mends_eight_evicted_blocks_in_a_row_and_a_pack_of_the_main_shard() -> Check {
    let mut run = Run::evicted(70)?;
    (1..=8).for_each(|height| run.spoil_block(height));
    run.spoil("/main/blocks/000000000001/000000000001");
    let (node, main) = (committee(0).members()[3], Committee::Main.members()[3]);
    assert_eq!(run.refusal_of(node, Query::Feed { from: Place::default(), limit: 100 })?, None);
    assert!(matches!(run.call(main, Request::Cut(Some(MainHeight(3))))?, Some(Ok(Reply::Cut(_)))));
    run.finish()
}

/// An earlier release evicted with no parity.
#[test]
fn the_scrub_gives_evicted_blocks_parity_and_mends_them_though_nobody_asks() -> Check {
    let mut run = Run::evicted(10)?;
    run.lose_parity();
    run.run_for(seconds(20))?;
    run.spoil_block(3);
    run.run_for(seconds(20))?;
    assert!(run.has_stored(3));
    run.assert_no_alarm(committee(0));
    run.finish()
}

#[test]
fn a_rebuild_mends_a_block_that_it_must_replay() -> Check {
    let mut run = Run::rebuildable(plan(2))?;
    run.write_lines(30)?;
    run.run_for(seconds(8))?;
    run.cut_power(&committee(0).members())?;
    run.objects().with(|all| all.retain(|name, _| !name.contains("/shard-0/bases/")));
    run.spoil_block(3);
    assert_eq!(run.rebuild()?, 0);
    run.finish()
}

/// Blocks 3, 11 and 19 share their parity.
#[test]
fn parity_mends_again_once_a_loss_that_it_could_not_mend_is_signed() -> Check {
    let mut run = Run::evicted(20)?;
    [3, 11].into_iter().for_each(|height| run.spoil_block(height));
    for height in [3, 11] {
        run.accept_loss(committee(0), height, height)?;
    }
    run.run_for(seconds(20))?;
    run.spoil_block(19);
    run.run_for(seconds(40))?;
    assert!(run.has_stored(19));
    run.assert_no_alarm(committee(0));
    Ok(())
}

/// The signed block turns up in a replica, and the other can then be mended.
#[test]
fn a_signed_loss_takes_no_parity_from_a_lost_block_that_is_not_signed() -> Check {
    let mut run = Run::evicted(20)?;
    let mut replica = run.objects().with(|all| all.clone());
    replica.retain(|name, _| name.contains("/shard-0/blocks/000000000001/000000000003"));
    [3, 11].into_iter().for_each(|height| run.spoil_block(height));
    run.accept_loss(committee(0), 3, 3)?;
    run.run_for(seconds(20))?;
    run.objects().with(|all| all.extend(replica));
    run.run_for(seconds(40))?;
    assert!(run.has_stored(11));
    Ok(())
}

#[test]
fn a_lost_block_is_read_from_parity_though_the_store_takes_no_write() -> Check {
    let mut run = Run::evicted(10)?;
    run.objects().set_weather(Weather::Full);
    run.spoil_block(1);
    assert_eq!(run.refusal_of(committee(0).members()[0], first_record())?, None);
    run.objects().set_weather(Weather::Fair);
    run.run_for(seconds(20))?;
    assert!(run.has_stored(1));
    run.finish()
}

/// K1. Whoever has a member's credentials can write over the parity too.
#[test]
#[should_panic(expected = "the history is lost")]
fn evicted_history_outlasts_a_store_that_is_written_over() {
    let mut run = Run::evicted(10).unwrap();
    run.spoil("/shard-0/blocks/");
    run.spoil("/shard-0/parity/");
    let refusal = run.refusal_of(committee(0).members()[0], first_record()).unwrap();
    assert_eq!(refusal, None, "the history is lost");
}
