use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering},
};

use kedge_store::{MemoryIndex, StoreError};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// An index that counts the rows that are read.
#[derive(Default)]
struct Counting(MemoryIndex, AtomicUsize);

impl Index for Counting {
    fn insert(&self, rows: Rows) -> Result<()> {
        self.0.insert(rows)
    }

    fn remove(&self, keys: &[Vec<u8>]) -> Result<()> {
        self.0.remove(keys)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.0.get(key)
    }

    fn scan(&self, low: &[u8], high: &[u8], way: Direction, limit: usize) -> Result<Vec<Row>> {
        let rows = self.0.scan(low, high, way, limit)?;
        self.1.fetch_add(rows.len().max(1), Ordering::Relaxed);
        Ok(rows)
    }

    fn sync(&self) -> Result<()> {
        self.0.sync()
    }

    fn clear(&self) -> Result<()> {
        self.0.clear()
    }
}

/// An index, and beside it every visit in a plain list.
#[derive(Default)]
struct Story {
    index: Counting,
    top: Height,
    visits: BTreeMap<AccountId, Vec<Visit>>,
}

impl Story {
    fn add_block(&mut self, accounts: impl IntoIterator<Item = AccountId>) {
        self.top = self.top.next();
        let mut accounts: Vec<_> = accounts.into_iter().collect();
        accounts.sort_by_key(|account| account.tree_order());
        accounts.dedup();
        let change = |id: AccountId| {
            let visits = self.visits.entry(id).or_default();
            // Every other visit takes no nonce, as a credit does.
            let (balance, nonce) = (u64::MAX >> (self.top.0 % 64), visits.len() as u64 / 2);
            let after = Standing { balance: Amount(balance), nonce: Nonce(nonce) };
            visits.push(Visit { account: id, height: self.top, after });
            Change { id, before: None, prior: None, after }
        };
        let (changes, mut rows) = (Vec::from_iter(accounts.into_iter().map(change)), Rows::new());
        add(&self.index, self.top, &changes, &mut rows).unwrap();
        self.index.insert(rows).unwrap();
    }

    fn of(&self, account: AccountId) -> Visits<'_> {
        Visits { index: &self.index, indexed: self.top, account }
    }

    fn rows_read(&self) -> usize {
        self.index.1.swap(0, Ordering::Relaxed)
    }
}

/// The low numbers are the busy ones. They are spread over all buckets, and far apart in them.
fn draw(random: &mut ChaCha8Rng) -> AccountId {
    let rank: u64 = random.random_range(0..4096) >> random.random_range(0..12);
    AccountId::new(rank.pow(3) * 15 + rank % 7).unwrap()
}

#[test]
fn at_every_height_the_index_answers_as_a_plain_list_of_visits_does() {
    let (mut story, mut random) = (Story::default(), ChaCha8Rng::seed_from_u64(0));
    while story.top.0 < length(4) + length(3) + FAN {
        let size = if story.top.0 % 50 == 0 { 8 * ROW_VISITS } else { random.random_range(0..8) };
        story.add_block((0..size).map(|_| draw(&mut random)));

        for _ in 0..4 {
            let account = draw(&mut random);
            let all = story.visits.get(&account).map_or(&[][..], Vec::as_slice);
            let (visits, height) = (story.of(account), random.random_range(0..story.top.0 + 3));
            let last = all.iter().rfind(|it| it.height.0 <= height);
            assert_eq!(visits.last_through(Height(height)).unwrap().as_ref(), last);
            let next = all.iter().find(|it| it.height.0 >= height);
            assert_eq!(visits.first_from(Height(height), |_| true).unwrap().as_ref(), next);
            let nonce = Nonce(random.random_range(0..=all.len() as u64 / 2));
            let took = |it: &Visit| it.after.nonce > nonce;
            let first = all.iter().copied().find(took);
            assert_eq!(visits.first_from(Height(0), took).unwrap(), first);
        }
    }
}

#[test]
fn neither_a_block_nor_a_search_for_a_sleeping_account_reads_more_than_a_few_rows_a_level() {
    let [sleeper, neighbour] = [1, 4097].map(|number| AccountId::new(number).unwrap());
    let (mut story, levels) = (Story::default(), 5);
    story.add_block([sleeper]);
    while story.top.0 < length(levels) - 1 {
        story.add_block([neighbour]);
        assert!(story.rows_read() <= 2 * FAN as usize * usize::from(levels));
    }
    let (visits, most) = (story.of(sleeper), FAN as usize * usize::from(levels));
    assert_eq!(visits.last_through(story.top).unwrap().unwrap().height, Height(1));
    assert!(story.rows_read() <= most);
    assert_eq!(visits.first_from(Height(2), |_| true).unwrap(), None);
    assert!(story.rows_read() <= 2 * most);
}

#[test]
fn a_row_that_makes_no_sense_is_damage() {
    let (span, account) = (Span { level: 0, last: 1 }, AccountId::TREASURY);
    let no_such_bucket = [0x80, 0x20, 0, 0, 0, 0];
    for row in [&[0, 0, 0, 0][..], &[0xFF; 50], &no_such_bucket, &[0, 0, 1, 0, 0]] {
        let index = MemoryIndex::new();
        index.insert(Rows::from_iter([(span.key(0), row)])).unwrap();
        assert!(matches!(span.probe(&index, account), Err(StoreError::Damaged { .. })));
    }
}

/// A member that was away skips the blocks that were pruned meanwhile, and they may have had later visits.
#[test]
fn a_visit_in_a_pruned_block_is_not_taken_for_the_last_while_it_waits_to_be_swept() {
    let (mut story, account) = (Story::default(), AccountId::TREASURY);
    story.add_block([account]);
    let (pruned, indexed) = (Height(3), Height(3));
    let lookups = crate::history::rows::Lookups {
        index: &story.index,
        pruned,
        indexed,
        skipped: &Default::default(),
    };
    assert_eq!(lookups.last_of(account, pruned).unwrap(), None);
}
