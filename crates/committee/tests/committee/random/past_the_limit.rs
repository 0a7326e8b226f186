//! Schedules in which any number of disks go back. Entries are then lost, but no member may crash, use a term
//! again (rule 14), give up what it knows to have committed (rule 12), or read from the past with no doubt (rule 13).

use rand::RngExt;

use super::Chaos;
use crate::harness::{ALL, Histories, any, ms};

/// Now and then, three or more disks go back to one moment.
fn go_back_together(chaos: &mut Chaos) {
    if !chaos.random.random_bool(0.03) {
        return;
    }
    let moment = chaos.random.random_range(0..chaos.old_disks[0].len());
    for at in chaos.order.into_iter().take(chaos.one_of(&[3, 3, 4, 5])) {
        chaos.cluster.restart_with(at, chaos.old_disks[at][moment].clone());
    }
    let group = chaos.group();
    chaos.cluster.wait(&group, ms(2000), any);
}

#[test]
fn random_faults_past_the_limit_mix_no_histories() {
    let mut repeated = 0;
    for seed in 0..500 {
        println!("seed {seed}");
        let mut chaos = Chaos::new(seed);
        chaos.cluster.record.past_the_limit = Some(Histories::default());
        for _ in 0..2 {
            chaos.play_with(go_back_together);
            chaos.cluster.wait(ALL, ms(2000), any);
        }
        repeated += chaos.cluster.record.past_the_limit.map_or(0, |it| it.repeated_elections());
    }
    assert!(repeated >= 50, "only {repeated} elections were held again");
}
