use super::*;

fn count(shards: usize, real: usize, rate: u32) -> Census {
    let (accounts, workload, segments, warm_up, seconds) = (1000, Workload::Scatter, 1, 3, 4);
    let options = Options { shards, real, rate, accounts, workload, segments, warm_up, seconds };
    let census = run(options).unwrap();
    assert!(census.passed(), "{census}");
    census
}

#[test]
fn a_shard_sends_as_much_among_stand_ins_as_among_real_shards() {
    let [played, whole] = [1, 6].map(|real| count(6, real, 200).total);
    assert!((0.95..1.05).contains(&(played.bytes / whole.bytes)), "{played:?} and {whole:?}");
    assert!((0.95..1.05).contains(&(played.messages / whole.messages)), "{played:?} and {whole:?}");
}

#[test]
fn one_pull_serves_for_several_blocks() {
    let kinds = count(3, 3, 100).kinds;
    assert!(kinds["pulls"].messages * 3.0 < kinds["receipts"].messages, "{kinds:?}");
}

/// A header and a main block in every bundle would make it about twice as many bytes.
#[test]
fn a_further_shard_costs_each_block_a_few_kilobytes_and_little_more_than_one_message() {
    const RATE: u32 = 1500;
    let [few, many] = [32, 128].map(|shards| count(shards, 1, RATE));
    let for_each = |more: f64| more * f64::from(RATE / 2) / f64::from(128 - 32);
    let channels = |it: &Census| it.kinds["pulls"].messages + it.kinds["receipts"].messages;

    let bytes = for_each(many.total.bytes - few.total.bytes);
    let messages = for_each(channels(&many) - channels(&few));
    assert!(bytes < 5500.0 && messages < 1.4, "{bytes} bytes and {messages} messages");
}
