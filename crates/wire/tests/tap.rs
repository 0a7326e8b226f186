//! The review's tap names each frame by its variant's index, and its check fails on one that it cannot
//! name. A rare message would fail that only now and then, so the lists are compared here.

const WIRE: &str = concat!(include_str!("../src/lib.rs"), include_str!("../src/shard.rs"));
const TAP: &str = include_str!("../../../testing/review/impostor.py");

fn between<'a>(text: &'a str, start: &str, end: &str) -> &'a str {
    let (_, rest) = text.split_once(start).unwrap_or_else(|| panic!("cannot find {start:?}"));
    rest.split_once(end).unwrap().0
}

fn letters(name: &str) -> String {
    name.chars().filter(char::is_ascii_alphanumeric).collect::<String>().to_lowercase()
}

/// They are what rustfmt indents by one step, and what begins with a capital.
fn variants(name: &str) -> Vec<String> {
    between(WIRE, &format!("\npub enum {name} {{"), "\n}")
        .lines()
        .filter_map(|line| line.strip_prefix("    "))
        .filter(|line| line.starts_with(char::is_uppercase))
        .filter_map(|line| line.split(['(', ' ', ',']).next())
        .map(letters)
        .collect()
}

fn listed(name: &str) -> Vec<String> {
    between(TAP, &format!("\n{name} = ["), "]").split('"').skip(1).step_by(2).map(letters).collect()
}

#[test]
fn the_reviews_tap_knows_every_message_in_order() {
    for (list, name) in [("KINDS", "Message"), ("SHARD_KINDS", "ToShard")] {
        assert_eq!(
            listed(list),
            variants(name),
            "{list} in testing/review/impostor.py must name each variant of `{name}`, in order"
        );
    }
}
