use kedge_ledger::{
    Timestamp,
    testing::{Setup, account, shard},
};

use super::*;

fn genesis(accounts: u64) -> Genesis {
    Setup::new(2, 1..=accounts).build().genesis
}

fn at(text: &str) -> Cursor {
    text.parse().unwrap()
}

fn lists() -> [List; 5] {
    let [one, two, four] = [1, 2, 4].map(|it| List::Statement(account(it)));
    [one, two, four, List::Feed(shard(0)), List::Feed(shard(1))]
}

#[test]
fn a_statements_cursor_serves_in_no_other_list() {
    let (genesis, own) = (genesis(4), List::Statement(account(2)));
    for position in ["0.0", "12.3", "1:0.0", "2:12.3"] {
        let cursor = at(position).marked(&genesis, own);
        assert!(cursor.names_its_home(&genesis, account(2)));
        for list in lists() {
            let due = if list == own { Ok(()) } else { Err(ForeignCursor::NotOf(list)) };
            assert_eq!(cursor.check(&genesis, list), due, "{position} in {list}");
        }
    }
}

#[test]
fn a_feeds_mark_fits_any_place_of_its_shard_and_no_other_shard() {
    let genesis = genesis(4);
    let mark = at("1.0").marked(&genesis, List::Feed(shard(0))).mark;
    let cursor = Cursor { mark, ..at("12.3") };
    let is_taken = lists().map(|list| cursor.check(&genesis, list).is_ok());
    assert_eq!(is_taken, [false, true, true, true, false]);
    assert!(!cursor.names_its_home(&genesis, account(2)));
}

#[test]
fn no_list_of_another_ledger_takes_a_cursor() {
    let (genesis, other) = (genesis(4), genesis(5));
    for list in lists() {
        let cursor = at("12.3").marked(&genesis, list);
        assert_eq!(cursor.check(&other, list), Err(ForeignCursor::OtherLedger));
    }
}

#[test]
fn a_feed_takes_no_cursor_with_an_epoch() {
    let feed = List::Feed(shard(0));
    assert_eq!(at("1:12.3").check(&genesis(4), feed), Err(ForeignCursor::NotOf(feed)));
}

#[test]
fn the_cursors_of_every_release_stay_valid() {
    let (genesis, statement, feed) =
        (genesis(4), List::Statement(account(2)), List::Feed(shard(0)));
    let (id, place) = (genesis.id().0.0, [12, 0, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0]);
    let of_ledger = &genesis.id().to_string()[..16];
    let hash = |tag: Tag, rest: &[&[u8]]| tag.hash(&[&id[..], &rest.concat()].concat()).to_string();
    let of_first_home = &hash(Tag::new("kedge/first-home"), &[&place])[..16];
    let of_list = |tag, rest| hash(tag, rest)[..10].to_owned() + &of_ledger[10..];
    let (zero, two) = (0u64.to_le_bytes(), 2u64.to_le_bytes());
    let (in_feed, in_statement) = ([&zero[..]], [&two[..], &zero, &place, &[0; 4]]);
    let saved = [
        (feed, format!("12.3@{of_ledger}")),
        (statement, format!("12.3@{of_first_home}")),
        (statement, format!("2:12.3@{of_ledger}")),
        (feed, format!("12.3@{}", of_list(Tag::new("kedge/feed-cursor"), &in_feed[..]))),
        (statement, format!("12.3@{}", of_list(Tag::new("kedge/statement-cursor"), &in_statement))),
    ];
    for (list, text) in saved {
        assert_eq!(at(&text).check(&genesis, list), Ok(()), "{text}");
        assert_eq!(at(&text).names_its_home(&genesis, account(2)), list == statement, "{text}");
        for selection in selections() {
            let is_taken = at(&text).admit(&genesis, account(2), selection).is_ok();
            assert_eq!(is_taken, list == statement, "{text}");
        }
    }
}

fn selections() -> Vec<Selection> {
    let ends = [None, Some(Timestamp(0)), Some(Timestamp(7))];
    let periods = ends.into_iter().flat_map(|since| ends.map(|before| (since, before)));
    let both_ways =
        |(since, before)| [false, true].map(|it| Selection { newest_first: it, since, before });
    periods.flat_map(both_ways).collect()
}

#[test]
fn a_cursor_is_taken_only_with_its_account_its_order_and_its_period() {
    let (genesis, whole) = (genesis(4), List::Statement(account(2)));
    for (position, own) in ["0.0", "12.3", "2:12.3"].into_iter().cycle().zip(selections()) {
        let stamped = at(position).stamped(&genesis, whole, 3);
        let given = stamped.remarked(&genesis, whole, List::Selected(account(2), own)).unwrap();
        for selection in selections() {
            let admitted = given.admit(&genesis, account(2), selection).ok();
            assert_eq!(admitted, (selection == own).then_some(stamped), "{own:?} {selection:?}");
            assert!(given.admit(&genesis, account(1), selection).is_err());
        }
    }
}

#[test]
fn a_statement_takes_no_bare_place_but_its_two_ends() {
    let genesis = genesis(4);
    let is_taken = |it: Cursor| it.admit(&genesis, account(2), Selection::default()).is_ok();
    let bare = [at("0.0"), Cursor::END, at("12.3"), at("1:0.0"), at("1:12.3")];
    assert_eq!(bare.map(is_taken), [true, true, false, false, false]);
}

#[test]
fn the_mark_of_a_selection_never_changes() {
    let (genesis, before) = (genesis(4), Some(Timestamp(9)));
    let list = List::Selected(account(2), Selection { newest_first: true, since: None, before });
    let numbers = [2u64, 1, 12, 3, 1, 0, 0, 1, 9].map(u64::to_le_bytes).concat();
    let hash = Tag::new("kedge/selection-cursor").hash(&[&genesis.id().0.0[..], &numbers].concat());
    let due = format!("1:12.3@{}{}", &hash.to_string()[..10], &genesis.id().to_string()[10..16]);
    assert_eq!(at("1:12.3").marked(&genesis, list).to_string(), due);
}

/// X12. Such a release gave these very bytes for either order, and readers have saved them.
#[test]
#[should_panic(expected = "it fits both orders")]
fn a_cursor_of_an_earlier_release_is_taken_only_with_its_own_order() {
    let genesis = genesis(4);
    let saved = at("12.3").marked(&genesis, List::Statement(account(2)));
    let fits = |newest_first| {
        saved
            .admit(&genesis, account(2), Selection { newest_first, ..Selection::default() })
            .is_ok()
    };
    assert!(fits(false));
    assert!(!fits(true), "it fits both orders");
}
