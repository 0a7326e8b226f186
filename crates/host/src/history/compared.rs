//! Times this index against the one before it, which had a row for each account and block.
//!
//!     cargo test --release -p kedge-host compared -- --ignored --nocapture

#![allow(clippy::disallowed_methods, clippy::disallowed_types, dropping_copy_types)]

use std::{path::Path, time::Instant};

use kedge_ledger::{AccountId, Amount, Change, Height, Nonce, Standing};
use kedge_store::{Direction, FjallIndex, Index, Rows, Settings};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::visits::{self, Visits};

const ACCOUNTS: u64 = 625_000;
const QUESTIONS: u32 = 2000;

/// Nearly Zipf's law, or else evenly.
fn draw(random: &mut ChaCha8Rng, skewed: bool) -> AccountId {
    let rank = (ACCOUNTS as f64).powf(random.random()) as u64;
    let rank = if skewed { rank } else { random.random_range(0..ACCOUNTS) };
    AccountId::new(rank * 386_273 % ACCOUNTS).unwrap()
}

fn key(account: AccountId, height: u64) -> Vec<u8> {
    [account.tree_order(), height].map(u64::to_be_bytes).concat()
}

fn last_nonce(index: &dyn Index, account: AccountId, height: u64) -> Option<u64> {
    let rows = index.scan(&key(account, 0), &key(account, height), Direction::Descending, 1);
    rows.unwrap().pop().map(|(_, value)| u64::from_le_bytes(value[8..].try_into().unwrap()))
}

fn size(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|it| size(&it.path())).sum(),
        Err(_) if path.extension().is_some_and(|it| it == "jnl") => 0,
        Err(_) => path.metadata().map_or(0, |it| it.len()),
    }
}

fn cpu_ns() -> u64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let ticks = stat.split(' ').skip(13).take(2).map(|it| it.parse::<u64>().unwrap());
    ticks.sum::<u64>() * 10_000_000
}

#[test]
#[ignore = "it only measures"]
fn compared() {
    for (blocks, transfers, skewed) in
        [(3600, 1560, true), (100, 150_000, true), (40, 150_000, false)]
    {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let mut nonces = vec![0; ACCOUNTS as usize];
        let block = |_| -> Vec<_> {
            let mut ids: Vec<_> = (0..2 * transfers).map(|_| draw(&mut random, skewed)).collect();
            ids.sort_by_key(|id| id.tree_order());
            ids.dedup();
            let change = |id: AccountId| {
                nonces[id.index()] += 1;
                let balance = Amount(random.random_range(990_000..1_010_000));
                Change {
                    id,
                    before: None,
                    after: Standing { balance, nonce: Nonce(nonces[id.index()]) },
                }
            };
            ids.into_iter().map(change).collect()
        };
        let blocks: Vec<_> = (0..blocks).map(block).collect();
        for in_spans in [false, true] {
            print!(
                "{} blocks of {transfers}, skewed {skewed}, in spans {in_spans}: ",
                blocks.len()
            );
            measure(&blocks, transfers * blocks.len() as u64, in_spans);
        }
    }
}

fn measure(blocks: &[Vec<Change>], transfers: u64, in_spans: bool) {
    let folder = std::env::temp_dir().join(format!("kedge-compared-{}", std::process::id()));
    let (index, began) = (FjallIndex::open(&folder, &Settings::default()).unwrap(), cpu_ns());
    for (height, changes) in (1..).zip(blocks) {
        let mut rows = Rows::new();
        if in_spans {
            visits::add(&index, Height(height), changes, &mut rows).unwrap();
        } else {
            for Change { id, after, .. } in changes {
                rows.push(&key(*id, height), &borsh::to_vec(after).unwrap());
            }
        }
        index.insert(rows).unwrap();
    }
    std::thread::sleep(std::time::Duration::from_secs(2));
    print!("{} ns and {} B a transfer", (cpu_ns() - began) / transfers, size(&folder) / transfers);

    let (top, mut random) = (blocks.len() as u64, ChaCha8Rng::seed_from_u64(1));
    for asks_nonce in [false, true] {
        let began = Instant::now();
        for _ in 0..QUESTIONS {
            let (account, height) = (draw(&mut random, false), random.random_range(1..=top));
            let visits = Visits { index: &index, indexed: Height(top), account };
            match (in_spans, asks_nonce) {
                (true, false) => drop(visits.last_through(Height(height)).unwrap()),
                (true, true) => {
                    drop(visits.first_from(Height(1), |it| it.after.nonce.0 > 1).unwrap())
                }
                (false, false) => drop(last_nonce(&index, account, height)),
                (false, true) => {
                    let (mut low, mut high) = (1, top);
                    while low < high {
                        let middle = low.midpoint(high);
                        let is_past = last_nonce(&index, account, middle) > Some(1);
                        (low, high) = if is_past { (low, middle) } else { (middle + 1, high) };
                    }
                }
            }
        }
        print!(
            ", {} {:.0?}",
            if asks_nonce { "nonce" } else { "balance" },
            began.elapsed() / QUESTIONS
        );
    }
    println!();
    drop(index);
    std::fs::remove_dir_all(folder).unwrap();
}
