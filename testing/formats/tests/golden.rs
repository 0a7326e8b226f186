//! Formats do not change by accident, and no two can be mistaken for each other.

use std::{
    collections::BTreeSet,
    env,
    fmt::Write,
    fs,
    path::{Path, PathBuf},
};

use kedge_formats::{DECODERS, STORY};
use kedge_ledger::{Format, Order, Orders, signing_bytes, testing::transfer};

/// Longer encodings are pinned by their hash.
const LONGEST_IN_FULL: usize = 400;
/// The story makes only the newest variants of these.
const PARTLY_TOLD: [&str; 4] =
    ["kedge/event-sections", "kedge/catalog-question", "kedge/catalog-reply", "kedge/key-page"];

#[test]
fn the_encodings_are_the_pinned_ones() {
    let mut lines = String::new();
    for decoder in DECODERS {
        // What the story does not make is pinned by a few invented encodings.
        let told = STORY.samples(decoder.name).count();
        let invented = if told == 0 || PARTLY_TOLD.contains(&decoder.name) { 4 } else { 0 };
        for bytes in decoder.seeds().iter().take(told + invented) {
            let shown = match bytes.len() {
                ..=LONGEST_IN_FULL => hex::encode(bytes),
                length => format!("{length} bytes, BLAKE3 {}", blake3::hash(bytes)),
            };
            writeln!(lines, "{} {shown}", decoder.name).unwrap();
        }
    }
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden.hex");
    // `KEDGE_PIN` records the new bytes, which saves editing them by hand (not measured). It is off
    // by default, because the test then passes whatever has changed. Set it for one run, after a
    // change of format that is meant. No journal entry covers it: see CONTRIBUTING.md.
    if env::var_os("KEDGE_PIN").is_some() {
        fs::write(&path, &lines).unwrap();
    }
    let pinned = fs::read_to_string(path).unwrap();
    let advice = "if this is meant, and frozen.rs passes, run again with KEDGE_PIN=1";
    lines.lines().zip(pinned.lines()).for_each(|(now, then)| assert_eq!(now, then, "{advice}"));
    assert_eq!(lines.len(), pinned.len(), "{advice}");
}

/// Written out by hand, because clients in other languages must make the very same bytes.
#[test]
fn a_signature_covers_these_bytes() {
    let ledger = STORY.ledger.genesis.id();
    let mut pay = transfer(0x0102, 3, 0x0405, 6);
    pay.reference.0 = *b"0123456789abcdef";
    let orders = Orders(vec![Order::Pay(pay), Order::Cancel(transfer(7, 8, 0, 0).id())]);
    let encoding: &[&[u8]] = &[
        &[1],                      // the version
        &[2, 0, 0, 0],             // two orders
        &[0],                      // a payment
        &[2, 1, 0, 0, 0, 0, 0, 0], // payer
        &[3, 0, 0, 0, 0, 0, 0, 0], // nonce
        &[5, 4, 0, 0, 0, 0, 0, 0], // payee
        &[6, 0, 0, 0, 0, 0, 0, 0], // amount
        b"0123456789abcdef",       // reference
        &[1],                      // a cancellation
        &[7, 0, 0, 0, 0, 0, 0, 0], // payer
        &[8, 0, 0, 0, 0, 0, 0, 0], // nonce
    ];
    assert_eq!(orders.encode(), encoding.concat());
    let signed = [b"\x0ckedge/orders", &ledger.0.0[..], &encoding.concat()].concat();
    assert_eq!(signing_bytes(ledger, &orders), signed);
}

/// Written out by hand, because nodes of different builds exchange them.
#[test]
fn the_messages_about_deposits_have_these_bytes() {
    use kedge_ledger::{Hash, Height, StoreId};
    use kedge_wire::{BlockPart, Deposit, Message, Sought};

    let (height, header) = (Height(2), Hash([7; 32]));
    let (whole, block) = (BlockPart::whole(height, header), Sought::Block(height, header));
    let part = BlockPart { index: 1, count: 3, ..whole };
    let named = [&[2, 0, 0, 0, 0, 0, 0, 0][..], &header.0].concat();
    let (numbers, object) = (&[1, 0, 0, 0, 3, 0, 0, 0], &[1, 0, 0, 0, 9]);
    let messages: [(Deposit, &[&[u8]]); 10] = [
        (whole.offer(vec![9].into()), &[&[0], &named, object]),
        (whole.answer(true), &[&[1], &named]),
        (whole.answer(false), &[&[2], &named]),
        (part.offer(vec![9].into()), &[&[5], &named, numbers, object]),
        (part.answer(true), &[&[6], &named, numbers]),
        (part.answer(false), &[&[7], &named, numbers]),
        (Deposit::Look(block), &[&[8, 0], &named]),
        (Deposit::Seen(Sought::Probe(header)), &[&[9, 1], &header.0]),
        (Deposit::Unseen(block), &[&[10, 0], &named]),
        (Deposit::Marked(StoreId([5; 16])), &[&[11], &[5; 16]]),
    ];
    for (deposit, fields) in messages {
        assert_eq!(Message::from(deposit).encode()[1..], [&[10], &fields.concat()[..]].concat());
    }
}

#[test]
fn every_format_has_a_name_of_its_own_and_a_line_in_the_table() {
    let mut declared = BTreeSet::new();
    for file in sources(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates")) {
        for name in declarations(&fs::read_to_string(file).unwrap()) {
            assert!(declared.insert(format!("kedge/{name}")), "two formats are called {name}");
        }
    }
    let formats = DECODERS.iter().filter(|decoder| decoder.version.is_some());
    let listed: BTreeSet<_> = formats.map(|decoder| decoder.name.to_owned()).collect();
    let odd: Vec<_> = declared.symmetric_difference(&listed).collect();
    assert!(odd.is_empty(), "add {odd:?} to DECODERS in testing/formats/src/lib.rs");
}

/// The names in each use of the `formats!` macro that starts a line.
fn declarations(source: &str) -> Vec<&str> {
    let uses = ["\nformats!", "\nkedge_ledger::formats!"].map(|start| source.split(start).skip(1));
    let arguments = uses.into_iter().flatten().filter_map(|rest| rest.split(");").next());
    arguments.flat_map(|arguments| arguments.split('"').skip(1).step_by(2)).collect()
}

fn sources(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| sources(&entry.unwrap().path())).collect(),
        Err(_) => {
            Vec::from_iter(path.extension().is_some_and(|it| it == "rs").then(|| path.into()))
        }
    }
}
