//! More payments at once than a shard can take in their time.

use super::*;

/// 60,000 payments come in one instant. From `start_ms` on, their shard takes a batch every `gap_ms`.
/// Gives how many are paid, how many are refused within four seconds, and how many come to any other end.
fn surge(start_ms: u64, gap_ms: u64) -> [usize; 3] {
    let mut rig = Rig::new();
    rig.timeout = Duration::from_secs(10);
    for call in 0..60 {
        let tasks = (0..1000).map(|it| pay(2000 + 2 * it, call, 4, 5));
        rig.call(tasks, WaitFor::Acknowledged);
    }
    let count = |rig: &Rig, is_it: fn(&Answer) -> bool| {
        rig.answers.values().flatten().filter(|it| is_it(it)).count()
    };
    let (mut next_ms, mut refused) = (start_ms, 0);
    for now_ms in 0..10_100 {
        rig.run(1, honest, |node, batch| {
            if now_ms < next_ms {
                let retry_after = Duration::from_millis(500);
                return Some(Err(Refusal::Overloaded { cause: Overload::Queue, retry_after }));
            }
            next_ms = now_ms + gap_ms;
            execute(node, batch)
        });
        if now_ms == 4000 {
            refused = count(&rig, |it| matches!(it, Answer::Failed(Failure::Full(_))));
        }
    }
    let paid = count(&rig, |it| matches!(it, Answer::Transfer(_)));
    [paid, refused, 60_000 - paid - refused]
}

#[test]
fn what_a_shard_cannot_take_in_time_is_refused_as_soon_as_its_pace_is_known() {
    let [paid, _, others] = surge(0, 700);
    assert!(paid >= 16_000 && others == 0, "{paid} were paid, and {others} ran out of time");
}

#[test]
fn a_backlog_that_an_election_has_left_is_paid_in_full() {
    assert_eq!(surge(2700, 0), [60_000, 0, 0]);
}
