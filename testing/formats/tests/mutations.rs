//! Every decoder keeps its promises on valid encodings, and on what is left of them after damage.

use std::cell::Cell;

use kedge_formats::DECODERS;
use proptest::{
    collection::vec,
    prelude::*,
    sample::{Index, select},
    test_runner::{Config, TestRunner},
};

#[derive(Clone, Debug)]
enum Damage {
    Flip(u8),
    Overwrite(Vec<u8>),
    Insert(Vec<u8>),
    Remove(usize),
    Truncate,
}

/// Within 2^`reach` bytes of either end, because the middle of a long encoding is a bucket map.
#[derive(Clone, Debug)]
struct Place {
    from_the_end: bool,
    reach: u32,
    offset: Index,
}

fn mutation() -> impl Strategy<Value = (Place, Damage)> {
    let place = (any::<bool>(), 4..17u32, any::<Index>())
        .prop_map(|(from_the_end, reach, offset)| Place { from_the_end, reach, offset });
    let lengths = select(&[0, 1, 4096, 1 << 18, 1 << 25, u32::MAX][..]);
    let damage = prop_oneof![
        4 => (0..8u8).prop_map(Damage::Flip),
        2 => lengths.prop_map(|length| Damage::Overwrite(length.to_le_bytes().into())),
        1 => (8..=16usize).prop_map(|width| Damage::Overwrite(vec![0xFF; width])),
        1 => vec(any::<u8>(), 1..40).prop_map(Damage::Insert),
        1 => (1..40usize).prop_map(Damage::Remove),
        1 => Just(Damage::Truncate),
    ];
    (place, damage)
}

fn mutate(bytes: &mut Vec<u8>, (place, damage): (Place, Damage)) {
    let offset = place.offset.index(bytes.len().min(1 << place.reach) + 1);
    let at = if place.from_the_end { bytes.len() - offset } else { offset };
    match damage {
        Damage::Flip(bit) => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << bit),
        Damage::Overwrite(new) => bytes[at..].iter_mut().zip(new).for_each(|(old, new)| *old = new),
        Damage::Insert(new) => drop(bytes.splice(at..at, new)),
        Damage::Remove(count) => drop(bytes.drain(at..bytes.len().min(at + count))),
        Damage::Truncate => bytes.truncate(at),
    }
}

#[test]
fn every_decoder_survives_mutated_encodings() {
    for decoder in DECODERS {
        let (name, seeds) = (decoder.name, decoder.seeds());
        assert!(!seeds.is_empty(), "no {name} can be invented, so the story must make one");
        assert!(seeds.iter().all(|seed| decoder.check(seed)), "a valid {name} does not decode");

        let refused = Cell::new(0);
        let config = Config { failure_persistence: None, ..Config::default() };
        let config = Config { cases: 4 * config.cases, ..config };
        let cases = (any::<Index>(), vec(mutation(), 1..4));
        let outcome = TestRunner::new(config).run(&cases, |(seed, mutations)| {
            let mut bytes = seed.get(&seeds).clone();
            mutations.into_iter().for_each(|mutation| mutate(&mut bytes, mutation));
            refused.update(|count| count + u32::from(!decoder.check(&bytes)));
            Ok(())
        });
        outcome.unwrap_or_else(|error| panic!("{name}: {error}"));
        assert_ne!(refused.get(), 0, "nothing is refused as a {name}");
    }
}

/// Random damage seldom lands on a length, so this puts a long one everywhere.
#[test]
fn no_length_is_believed_before_its_items_arrive() {
    const NEAR_AN_END: usize = 1500;
    for decoder in DECODERS {
        let decoder = decoder.then(|_| ());
        for seed in decoder.seeds().iter().take(4) {
            for at in (0..seed.len()).filter(|&at| at.min(seed.len() - at) < NEAR_AN_END) {
                decoder.check(&[&seed[..at], &(1u32 << 18).to_le_bytes()].concat());
            }
        }
    }
}

#[test]
fn another_version_or_another_byte_is_refused() {
    for decoder in DECODERS {
        let seed = decoder.seeds().remove(0);
        assert!(!decoder.check(&[&seed[..], &[0]].concat()), "{} may run on", decoder.name);
        if let Some(version) = decoder.version {
            assert!(!decoder.check(&[&[version + 1], &seed[1..]].concat()), "{}", decoder.name);
        }
    }
}
