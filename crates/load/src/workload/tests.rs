use std::collections::{BTreeMap, BTreeSet};

use super::*;

const PAYMENTS: f64 = 100_000.0;

fn recipe(workload: Workload) -> Recipe {
    Recipe { workload, rate: PAYMENTS / 10.0, seconds: 10.0, seed: 1, cross_share: None }
}

fn draw(recipe: Recipe, shards: usize, accounts: u64) -> Vec<Payment> {
    let map = BucketMap::dealt(shards);
    Traffic::new(recipe, &map, accounts, Amount(1_000_000)).unwrap().collect()
}

fn count_by<K: Ord>(payments: &[Payment], key: impl Fn(&Payment) -> K) -> BTreeMap<K, f64> {
    let mut shares = BTreeMap::new();
    payments.iter().for_each(|it| *shares.entry(key(it)).or_default() += 1.0 / PAYMENTS);
    shares
}

fn crossing(payments: &[Payment], shards: usize) -> Vec<Payment> {
    let map = BucketMap::dealt(shards);
    payments.iter().filter(|it| map.shard_of(it.payer) != map.shard_of(it.payee)).copied().collect()
}

#[track_caller]
fn assert_near(found: f64, wanted: f64, within: f64) {
    assert!((found - wanted).abs() <= within, "{found} is not within {within} of {wanted}");
}

#[test]
fn each_workload_has_its_share_of_cross_shard_payments() {
    use Workload::*;
    for (workload, asked, shards, share) in [
        (Peak, None, 4, 0.3),
        (Bulk, None, 3, 0.3),
        (Scatter, None, 4, 0.75),
        (HotMerchant, None, 2, 0.3),
        (HotMerchant, Some(1.0), 4, 1.0),
        (HotPayer, None, 4, 0.75),
        (Peak, Some(0.0), 4, 0.0),
        (Peak, Some(0.5), 1, 0.0),
        (HotMerchant, None, 1, 0.0),
    ] {
        let payments = draw(Recipe { cross_share: asked, ..recipe(workload) }, shards, 50_000);
        assert_near(crossing(&payments, shards).len() as f64 / PAYMENTS, share, 0.01);
    }
}

#[test]
fn shards_are_evenly_loaded() {
    let map = BucketMap::dealt(5);
    for workload in [Workload::Peak, Workload::Scatter, Workload::HotMerchant] {
        let shares = count_by(&draw(recipe(workload), 5, 10_000), |it| map.shard_of(it.payer));
        assert_eq!(shares.len(), 5);
        shares.into_values().for_each(|share| assert_near(share, 0.2, 0.01));
    }
}

#[test]
fn payers_and_payees_follow_zipf() {
    let payments = draw(recipe(Workload::Peak), 1, 100_000);
    let weight = |rank: usize| (rank as f64).powf(-0.99);
    let whole: f64 = (1..=100_000).map(weight).sum();
    for shares in [count_by(&payments, |it| it.payer), count_by(&payments, |it| it.payee)] {
        let mut shares: Vec<_> = shares.into_values().collect();
        shares.sort_by(|left, right| right.total_cmp(left));
        for rank in [1, 2, 10] {
            assert_near(shares[rank - 1] * whole / weight(rank), 1.0, 0.12);
        }
    }
}

#[test]
fn arrivals_are_poisson() {
    let payments = draw(recipe(Workload::Peak), 2, 1000);
    let gaps = || payments.windows(2).map(|pair| pair[1].due_us - pair[0].due_us);
    assert_near(payments.len() as f64 / PAYMENTS, 1.0, 0.02);
    assert_near(gaps().filter(|&gap| gap > 100).count() as f64 / PAYMENTS, (-1f64).exp(), 0.01);
    assert_near(gaps().filter(|&gap| gap > 300).count() as f64 / PAYMENTS, (-3f64).exp(), 0.01);
    assert!(payments.last().unwrap().due_us < 10_000_000);
}

#[test]
fn every_trial_account_is_used_and_no_other() {
    for (shards, accounts) in [(1, 2), (2, 4), (3, 4095), (3, 4096), (7, 4200)] {
        let payments = draw(recipe(Workload::HotPayer), shards, accounts);
        let used: BTreeSet<_> = payments.iter().flat_map(|it| [it.payer, it.payee]).collect();
        assert!(used.into_iter().map(AccountId::get).eq(1..=accounts));
        assert!(payments.iter().all(|it| it.payer != it.payee));
    }
}

#[test]
fn the_hot_workloads_have_one_hot_account() {
    let to_merchant = crossing(&draw(recipe(Workload::HotMerchant), 4, 1000), 4);
    assert_eq!(count_by(&to_merchant, |it| it.payee).len(), 1);
    assert_eq!(count_by(&draw(recipe(Workload::HotPayer), 4, 1000), |it| it.payer).len(), 1);
}

#[test]
fn a_seed_fixes_the_traffic_and_another_has_other_busy_accounts() {
    let of_seed = |seed| draw(Recipe { seed, ..recipe(Workload::Peak) }, 1, 100_000);
    let busiest = |seed| {
        let shares = count_by(&of_seed(seed), |it| it.payer);
        shares.into_iter().max_by(|left, right| left.1.total_cmp(&right.1)).unwrap().0
    };
    assert_eq!(of_seed(1), of_seed(1));
    assert_ne!(busiest(1), busiest(2));
}

#[test]
fn declines_stay_rare_over_many_runs_whatever_the_balance() {
    let map = BucketMap::dealt(4);
    // One seed used again and again adds up each account's luck, which a balance of 1,000 cannot
    // bear for twenty runs even when every amount is 1.
    for (workload, balance, seeds) in [
        (Workload::Peak, 1000, 20),
        (Workload::Peak, 10_000, 1),
        (Workload::Peak, 1 << 40, 1),
        (Workload::HotMerchant, 1_000_000, 1),
    ] {
        let mut balances = vec![balance; 10_001];
        let mut declined = 0.0;
        for run in 0..20 {
            let recipe = Recipe { seed: 1 + run % seeds, ..recipe(workload) };
            for it in Traffic::new(recipe, &map, 10_000, Amount(balance)).unwrap() {
                let funds = balances[it.payer.index()].checked_sub(it.amount.0);
                let Some(left) = funds else {
                    declined += 1.0;
                    continue;
                };
                balances[it.payer.index()] = left;
                balances[it.payee.index()] += it.amount.0;
            }
        }
        assert!(declined / (20.0 * PAYMENTS) < 0.001, "{workload} declined {declined}");
    }
}

#[test]
fn traffic_that_cannot_be_made_is_an_error() {
    let new = |recipe, accounts| Traffic::new(recipe, &BucketMap::dealt(2), accounts, Amount(1));
    let peak = recipe(Workload::Peak);
    assert!(matches!(new(peak, 3), Err(WorkloadError::TooFewAccounts(_))));
    for bad in [
        Recipe { rate: 0.0, ..peak },
        Recipe { seconds: f64::NAN, ..peak },
        Recipe { cross_share: Some(1.5), ..peak },
    ] {
        assert_eq!(new(bad, 100).unwrap_err(), WorkloadError::Range);
    }
}

#[test]
fn the_parts_together_draw_what_the_whole_does() {
    let (map, recipe) = (BucketMap::dealt(4), recipe(Workload::Peak));
    let whole = Traffic::new(recipe, &map, 1000, Amount(1_000_000)).unwrap();
    for part in ["2/3", "6/7"].map(|text| text.parse::<Part>().unwrap()) {
        let is_its = |it: &Payment| part.owns(it.payer, map.shard_of(it.payer), 4);
        let own: Vec<_> = whole.clone().for_part(part).filter(is_its).collect();
        assert!(!own.is_empty() && own.into_iter().eq(whole.clone().filter(is_its)));
    }
}
