//! The stream against real blocks of random requests, while buckets move and every answer may fail.

mod entries;
mod history;
mod refunds;
mod shapes;
mod source;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use history::{History, SHARDS};
use kedge_events::{Error, Event, Filter, Kind, Position, Start, Stream};
use kedge_ledger::{testing::*, *};
use kedge_service::Fact;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use source::Replay;
use strum::VariantNames;
use tokio::time::timeout;

const ROOMY: usize = 64 << 20;

/// The events from `start` up to the newest cut, and the error that came instead, if one did.
async fn read_on(
    stream: &Arc<Stream<Replay>>,
    start: Start,
) -> (Vec<Event>, Result<Position, Error>) {
    let mut reader = match stream.open(start, Filter::default()).await {
        Ok(reader) => reader,
        Err(error) => return (Vec::new(), Err(error)),
    };
    let mut all = Vec::new();
    loop {
        match reader.read(usize::MAX).await {
            Ok(Some(events)) => all.extend(events),
            Ok(None) => return (all, Ok(reader.position())),
            Err(error) => return (all, Err(error)),
        }
    }
}

async fn read_calmly(history: &Arc<History>) -> Vec<Event> {
    let (events, end) = read_on(&Stream::new(Replay::calm(history), ROOMY), Start::Beginning).await;
    assert_eq!(end, Ok(Position::end_of(history.newest())));
    events
}

/// Follows a ledger that grows, with calls that fail or are dropped, and often starts again in a new
/// process from nothing but the text of a cursor.
async fn read_roughly(history: &Arc<History>, filter: Filter, seed: u64) -> Vec<Event> {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let (source, ledger) = (Replay::rough(history, seed), history.ledger.genesis.id());
    let (mut all, mut saved) = (Vec::<Event>::new(), Position::end_of(MainHeight(0)).text(ledger));
    loop {
        let cache_bytes = *[0, 20_000, ROOMY].choose(&mut dice).unwrap();
        let stream = Stream::new(source.clone(), cache_bytes);
        let start = Start::parse(&saved, ledger).unwrap();
        let mut reader = match stream.open(start, filter.clone()).await {
            Ok(reader) => reader,
            Err(error) if error.is_transient() => continue,
            Err(error) => panic!("{error}"),
        };
        while !dice.random_bool(0.03) {
            let patience = Duration::from_millis(dice.random_range(1..200));
            match timeout(patience, reader.follow(dice.random_range(1..8))).await {
                Ok(Ok(events)) => {
                    // A consumer may die after any event of a page.
                    let kept = dice.random_range(1..100);
                    let is_dead = kept < events.len();
                    all.extend(events.into_iter().take(kept));
                    if is_dead {
                        saved = all.last().unwrap().position.text(ledger);
                        break;
                    }
                }
                Ok(Err(error)) => assert!(error.is_transient(), "{error}"),
                Err(_) => {}
            }
            assert!(stream.cached_bytes() <= cache_bytes);
            saved = reader.position().text(ledger);
            if reader.position() == Position::end_of(history.newest()) {
                return all;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn events_add_up_to_every_balance_and_each_credit_follows_its_debit_with_its_request() {
    let mut kinds = BTreeSet::new();
    for history in (0..12).map(History::random).chain((0..6).map(History::with_entries)) {
        let events = read_calmly(&history).await;
        assert!(events.is_sorted_by(|left, right| left.position < right.position));
        kinds.extend(events.iter().map(|event| event.kind().to_string()));

        let mut balances =
            BTreeMap::from_iter((0..SHARDS).map(|it| (account(it), history::BALANCE.into())));
        let (mut in_flight, mut holds) = (BTreeMap::new(), BTreeMap::new());
        for event in &events {
            let balance: &mut i128 = balances.entry(event.account).or_default();
            *balance += event.change().unwrap_or(0);
            assert!(*balance >= 0, "{event:?}");
            // Each request has its key as its metadata, and each stranger's void copy has not.
            // A stranger that releases a hold puts no words into its payer's event.
            if let Some(cause) = &event.cause {
                let is_foreign =
                    matches!(event.fact, Fact::Released(it) if it.payee != cause.key.scope);
                assert!(
                    cause.metadata == cause.key.key.0 || is_foreign && cause.metadata.is_empty()
                );
            }
            let request = (event.cause.clone(), event.leg);
            match (event.kind(), &event.fact) {
                (Kind::Debited, Fact::Paid(it) | Fact::Sent(it)) => {
                    assert!(event.cause.is_some() || it.reference == history::BY_NONCE);
                    assert_eq!(in_flight.insert(it.id(), request), None);
                }
                (_, Fact::Paid(it) | Fact::Credited(it) | Fact::Returned(it)) => {
                    assert_eq!(in_flight.remove(&it.id()), Some(request));
                }
                (_, Fact::Held(held)) => assert_eq!(holds.insert(held.hold, held.leg.amount), None),
                (_, Fact::Adjusted(it)) => {
                    assert_eq!(holds.insert(it.0.hold, it.0.after), Some(it.0.before))
                }
                (_, Fact::Released(it)) => assert_eq!(holds.remove(&it.id()), Some(it.amount)),
                (_, Fact::Opened(opening, currency)) => {
                    assert_eq!(history.account(opening.account).terms.currency, *currency);
                }
                _ => {}
            }
        }
        assert!(in_flight.is_empty());
        balances.extend(holds.iter().map(|(hold, amount)| (hold.payer, amount.0.into())));
        for (id, account) in history.accounts() {
            assert_eq!(balances.remove(&id).unwrap_or(0), account.balance.0.into(), "{id}");
        }
        assert!(balances.is_empty());
    }
    assert_eq!(kinds, Kind::VARIANTS.iter().map(|&it| it.to_owned()).collect());
}

#[tokio::test(start_paused = true)]
async fn nothing_is_missed_or_repeated_through_failures_restarts_and_a_split_by_bucket() {
    for seed in 0..12 {
        let history = History::random(seed);
        let whole = read_calmly(&history).await;
        assert!(read_roughly(&history, Filter::default(), seed).await == whole, "seed {seed}");

        let mut parts = Vec::new();
        for buckets in ["0", "1-4095"] {
            let filter = Filter { buckets: Some(buckets.parse().unwrap()), ..Filter::default() };
            parts.extend(read_roughly(&history, filter, seed + 100).await);
        }
        parts.sort_by_key(|event| event.position);
        assert!(parts == whole, "seed {seed}");

        let filter = Filter { accounts: Some(vec![account(1)..=account(1)]), ..Filter::default() };
        let own = Vec::from_iter(whole.into_iter().filter(|event| event.account == account(1)));
        assert!(read_roughly(&history, filter, seed + 200).await == own, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stopped_shard_holds_the_stream_only_while_it_has_unread_blocks() {
    let history = History::random(1);
    let whole = read_calmly(&history).await;
    let source = Replay::calm(&history);
    source.stop(Some(shard(1)));
    let stream = Stream::new(source.clone(), ROOMY);
    let (events, end) = read_on(&stream, Start::Beginning).await;
    assert!(events.is_empty() && end.is_err_and(|error| error.is_transient()));

    source.stop(None);
    let mut reader = stream.open(Start::Beginning, Filter::default()).await.unwrap();
    let mut all = Vec::new();
    while reader.position() < Position::end_of(history.last_anchored(shard(1))) {
        let Some(events) = reader.read(1).await.unwrap() else { break };
        all.extend(events);
    }
    source.stop(Some(shard(1)));
    let before = all.len();
    while let Some(events) = reader.read(100).await.unwrap() {
        all.extend(events);
    }
    assert!(all.len() > before && all == whole);
}

#[tokio::test(start_paused = true)]
async fn missing_history_is_an_error_from_every_cursor_that_needs_it_and_never_a_skip() {
    let history = History::random(2);
    let whole = read_calmly(&history).await;
    let (mut refused, mut served) = (0, 0);
    for (index, event) in whole.iter().enumerate().step_by(7) {
        let source = Replay::calm(&history);
        source.lose(shard(0), Height(20));
        let (events, end) =
            read_on(&Stream::new(source, ROOMY), Start::After(event.position)).await;
        let due = &whole[index + 1..];
        if end.is_ok() {
            assert!(events == due);
            served += 1;
        } else {
            assert!(end == Err(Error::NotKept) && due.starts_with(&events));
            refused += 1;
        }
    }
    assert!(refused > 0 && served > 0);
}

#[tokio::test(start_paused = true)]
async fn a_cursor_that_is_ahead_of_the_ledger_is_refused() {
    let history = History::random(3);
    let stream = Stream::new(Replay::calm(&history), ROOMY);
    let ahead = Start::After(Position::end_of(history.newest().next()));
    assert_eq!(read_on(&stream, ahead).await.1, Err(Error::OtherLedger));
    assert_eq!(
        read_on(&stream, Start::Now).await,
        (Vec::new(), Ok(Position::end_of(history.newest())))
    );
}

#[tokio::test(start_paused = true)]
async fn a_block_that_is_too_large_for_one_section_comes_whole() {
    let mut history = History::new(0);
    let inputs = (0..25).map(|ahead| {
        let requests = (0..400).map(|_| history.request(0, [Step::Pay(leg(0, 1, 1))]));
        let requests =
            requests.map(|it| KeyedRequest { metadata: vec![b'x'; 1000], ..it }).collect();
        Input::Requests(history.batch(0, ahead, requests))
    });
    let inputs = inputs.collect();
    history.block(shard(0), inputs);
    let history = history.finish();
    let events = read_calmly(&history).await;
    for kind in [Kind::Debited, Kind::Credited] {
        let own = events.iter().filter(|event| event.kind() == kind && event.cause.is_some());
        assert_eq!(own.count(), 10_000);
    }
    let debits = Vec::from_iter(events.iter().filter(|event| event.kind() == Kind::Debited));
    let (home, place) = debits[0].position.record().unwrap();
    assert_eq!(history.section(home, Place { index: 0, ..place }).next.height, place.height);
    // A reader that starts among the credits has to find their debits in the second section.
    let stream = Stream::new(Replay::calm(&history), ROOMY);
    let (last, _) = read_on(&stream, Start::After(events[events.len() - 10].position)).await;
    assert!(last == events[events.len() - 9..]);
}
