use std::collections::VecDeque;

use super::*;

const GAP: Gap = Some(7..=9);

/// Seat 0, with a clock.
struct Asker(Refill, Moment);

impl Asker {
    fn new() -> Self {
        Self(Refill::new(Seat::ALL[0]), Moment::default())
    }

    /// Whom it asks after `pause`, and for which part of the first record.
    fn asks(&mut self, pause: Duration) -> (usize, u32) {
        self.1 += pause;
        match self.0.poll(self.1, || GAP) {
            Some((to, CatchUp::WantArchive { first: 7, skipped, last: 9 })) => {
                (to.index(), skipped)
            }
            other => panic!("{other:?}"),
        }
    }

    /// Gives how many parts each record has that is whole now.
    fn hears(&mut self, from: usize, part: u32, ends: &[bool]) -> Vec<usize> {
        let parts = ends.iter().map(|&is_last| (Bytes::new(), is_last)).collect();
        let whole =
            self.0.handle_parts(self.1, GAP, (Seat::ALL[from], Spot { height: 7, part }), parts);
        whole.iter().flat_map(|(_, records)| records).map(Vec::len).collect()
    }
}

#[test]
fn a_long_record_comes_from_one_colleague_through_lost_and_repeated_answers() {
    let mut asker = Asker::new();
    assert_eq!([Duration::ZERO, PATIENCE].map(|it| asker.asks(it)), [(1, 0), (2, 0)]);
    asker.hears(1, 0, &[false; 2]);
    assert_eq!([Duration::ZERO, PATIENCE].map(|it| asker.asks(it)), [(1, 2), (1, 2)]);
    asker.hears(1, 0, &[false; 2]);
    assert!(asker.hears(2, 2, &[true]).is_empty());
    assert_eq!(asker.hears(1, 2, &[false, true, true, false]), [4, 1]);
}

#[test]
fn a_colleague_who_falls_silent_or_loses_the_record_is_left_and_cannot_push_in_again() {
    let mut asker = Asker::new();
    asker.asks(Duration::ZERO);
    asker.hears(1, 0, &[false]);
    let pauses = [Duration::ZERO, PATIENCE, PATIENCE, PATIENCE];
    assert_eq!(pauses.map(|it| asker.asks(it)), [(1, 1), (1, 1), (1, 1), (2, 0)]);
    asker.hears(1, 0, &[false]);
    asker.hears(2, 0, &[false]);
    assert_eq!(asker.asks(Duration::ZERO), (2, 1));
    asker.hears(2, 1, &[]);
    assert_eq!(asker.asks(RETRY), (3, 0));
}

#[test]
fn a_record_that_never_ends_is_given_up_and_the_next_colleague_gets_longer() {
    let mut asker = Asker::new();
    let (mut answers, mut asked) = ([0; 3], asker.asks(Duration::ZERO));
    while let (from @ ..3, part) = asked {
        asker.hears(from, part, &[false]);
        answers[from] += 1;
        asked = asker.asks(PATIENCE);
    }
    assert_eq!(answers, [0, 30, 60]);
}

#[test]
fn nobody_else_is_asked_while_an_answer_arrives_unless_it_never_ends() {
    let mut asker = Asker::new();
    asker.asks(Duration::ZERO);
    let ask = || {
        asker.0.handle_arriving(asker.1, Seat::ALL[1]);
        asker.asks(PATIENCE)
    };
    assert_eq!(std::iter::repeat_with(ask).take_while(|&it| it == (1, 0)).take(99).count(), 63);
}

#[test]
fn a_slow_link_is_not_flooded_with_copies_of_one_answer() {
    refill_over_a_link(100, 3 * PATIENCE);
}

#[test]
fn a_very_slow_link_is_not_flooded_before_its_first_answer() {
    refill_over_a_link(10, 12 * PATIENCE);
}

/// The link carries one answer at a time, and each has one record. As a node's links do, a colleague
/// drops an answer while its own copy of that is on the way, and the asker hears what is arriving.
fn refill_over_a_link(records: u64, answer_time: Duration) {
    let (mut refill, mut now) = (Refill::new(Seat::ALL[0]), Moment::default());
    let (mut link, mut free_at) = (VecDeque::<(Moment, Seat, u64)>::new(), now);
    let (mut stored, mut sent) = (0, 0);
    while stored < records {
        now += Duration::from_millis(100);
        let mut request = None;
        link.front().into_iter().for_each(|&(_, from, _)| refill.handle_arriving(now, from));
        if let Some(&(_, from, height)) = link.front().filter(|(at, ..)| *at <= now) {
            link.pop_front();
            let (answer, parts) = ((from, Spot { height, part: 0 }), vec![(Bytes::new(), true)]);
            if refill.handle_parts(now, Some(stored..=records), answer, parts).is_some() {
                stored += 1;
                request = refill.handle_stored(now, Some(stored..=records));
            }
        }
        let request = request.or_else(|| refill.poll(now, || Some(stored..=records)));
        if let Some((to, CatchUp::WantArchive { first, .. })) = request
            && link.iter().all(|&(_, from, height)| (from, height) != (to, first))
        {
            free_at = free_at.max(now) + answer_time;
            link.push_back((free_at, to, first));
            sent += 1;
        }
        assert!(sent <= stored + 1, "{sent} answers were sent, and {stored} were of use");
    }
}
