//! A shard as a queue: blocks are sealed twice a second, worked off in turn, and then proved for a second.

use super::*;

const STEP: Duration = millis(10);
const STEPS: u64 = 100;
const INTERVAL_STEPS: u64 = 50;
const PROOF: Duration = millis(1000);
/// What the open block takes whatever the window.
const LEAST_ORDERS: u64 = 8192;
const CAPACITY: u64 = 100_000;

#[derive(Default)]
struct Shard {
    window: Window,
    has_no_window: bool,
    now: Moment,
    open: u64,
    sealed: Height,
    anchored: Height,
    /// Each with when it will have been worked off.
    blocks: VecDeque<(Unfinished, Moment)>,
    free_at: Moment,
    /// What every block takes besides, and until when the main shard anchors none.
    delay: Duration,
    stalled_until: Moment,
}

/// What some seconds came to.
#[derive(Debug, Default)]
struct Spell {
    admitted: u64,
    finished: u64,
    longest_wait: Duration,
}

impl Shard {
    fn run(&mut self, seconds: u64, offered: u64) -> Spell {
        let mut spell = Spell::default();
        for step in 1..=seconds * STEPS {
            self.now += STEP;
            let left =
                self.window.orders_left(self.open).max(LEAST_ORDERS.saturating_sub(self.open));
            let orders = (offered / STEPS).min(if self.has_no_window { u64::MAX } else { left });
            (self.open, spell.admitted) = (self.open + orders, spell.admitted + orders);
            if step % INTERVAL_STEPS == 0 {
                self.seal();
            }
            let (now, later) = (self.now, PROOF + self.delay);
            let is_final = |it: &mut (_, Moment)| now >= (it.1 + later).max(self.stalled_until);
            while let Some((block, _)) = self.blocks.pop_front_if(is_final) {
                self.anchored = block.height;
                spell.finished += block.orders;
                spell.longest_wait = spell.longest_wait.max(now.since(block.began));
            }
            self.window.advance(now, (self.anchored, self.blocks.iter().map(|it| it.0)), self.open);
        }
        spell
    }

    fn seal(&mut self) {
        let (orders, interval) = (std::mem::take(&mut self.open), STEP * INTERVAL_STEPS as u32);
        self.window.note_seal(orders);
        self.sealed = self.sealed.next();
        self.free_at = self.free_at.max(self.now) + millis((orders * 1000 / CAPACITY) as u32);
        let (began, least_wait) = (Moment(self.now.0.saturating_sub(interval)), interval + PROOF);
        let block = Unfinished { height: self.sealed, orders, began, least_wait };
        self.blocks.push_back((block, self.free_at));
    }
}

#[test]
fn past_its_capacity_a_shard_keeps_it_and_is_back_to_normal_soon_after() {
    for offered in [CAPACITY * 6 / 5, 3 * CAPACITY, 5 * CAPACITY] {
        let [with, without] = [false, true].map(|has_no_window| {
            let mut shard = Shard { has_no_window, ..Shard::default() };
            let calm = shard.run(10, CAPACITY / 2);
            let (_onset, storm) = (shard.run(20, offered), shard.run(20, offered));
            let (_recovery, after) = (shard.run(5, CAPACITY / 2), shard.run(10, CAPACITY / 2));
            assert!(storm.finished >= 20 * CAPACITY * 9 / 10, "{offered}: {storm:?}");
            assert_eq!(after.admitted, calm.admitted);
            let is_normal = after.longest_wait <= calm.longest_wait && shard.window.limit.is_none();
            (storm.longest_wait <= millis(3750), is_normal)
        });
        assert_eq!([with, without], [(true, true), (false, false)], "{offered}");
    }
}

#[test]
fn a_surge_is_stopped_before_its_first_block_is_final() {
    let mut shard = Shard::default();
    shard.run(10, CAPACITY / 2);
    shard.run(3, 8 * CAPACITY);
    assert!(shard.run(1, 8 * CAPACITY).admitted <= 2 * LEAST_ORDERS);
}

#[test]
fn a_shard_within_its_capacity_is_not_limited_by_a_sudden_load_or_while_it_is_held_up() {
    let (mut shard, offered) = (Shard::default(), CAPACITY * 9 / 10);
    assert_eq!(shard.run(10, offered).admitted, 10 * offered);
    shard.stalled_until = shard.now + millis(6000);
    assert_eq!(shard.run(20, offered).admitted, 20 * offered);
}

#[test]
fn a_delay_that_no_load_causes_is_soon_allowed_for() {
    let (mut shard, offered) = (Shard::default(), CAPACITY * 9 / 10);
    shard.run(10, offered);
    shard.delay = millis(2500);
    shard.run(60, offered);
    assert_eq!(shard.run(10, offered).admitted, 10 * offered);
}
