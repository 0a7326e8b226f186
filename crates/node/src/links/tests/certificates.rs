//! Certificates that have expired or been revoked, and clocks that are wrong.

use super::*;

const YEAR: i64 = 365;
const DECADES_BEHIND: i64 = -50 * YEAR;
const COLLEAGUES: [&str; 4] = ["shard-0-1", "shard-0-2", "shard-0-3", "shard-0-4"];

impl Network {
    /// Those that are started from now on have certificates of so many days, and clocks so far ahead.
    fn with(&mut self, days: u16, skew_days: i64) -> &mut Self {
        (self.days, self.skew_days) = (days, skew_days);
        self
    }
}

impl Process {
    /// Dials this process as `node`, and tells whether a message of that gets through.
    fn accepts(&mut self, network: &Network, node: &str) -> bool {
        let (caller, _) = network.endpoint(node, &network.authority);
        let message = control(rand::random());
        // The empty frame ends the connection, once the message before it has been taken in.
        let frames = [framed(&message), frame(&[])].concat();
        self.expect_to_hang_up(&caller, &greeting(&caller, &frames));
        let is_it = |it| matches!(it, Event::Message { message: it, .. } if it.encode() == message.encode());
        std::iter::from_fn(|| self.poll()).any(is_it)
    }

    /// How many of `nodes` it accepts, once each has called and so told it the time.
    fn accepts_of(&mut self, network: &Network, nodes: &[&str]) -> usize {
        nodes.iter().for_each(|node| _ = self.accepts(network, node));
        nodes.iter().filter(|node| self.accepts(network, node)).count()
    }
}

#[test]
fn a_clock_that_is_years_out_goes_by_two_colleagues_and_turns_only_the_expired_away() {
    for skew_days in [3 * YEAR, DECADES_BEHIND, -3 * YEAR] {
        let mut network = Network::new();
        let mut judge = network.with(730, skew_days).start("shard-0-0");
        // The time is a hundred days on.
        assert_eq!(judge.accepts_of(network.with(730, 100), &COLLEAGUES[..2]), 2);
        assert!(judge.accepts(&network, "main-0") && !judge.links.is_certificate_expired());
        assert!(!judge.accepts(network.with(30, 0), "main-1"), "{skew_days}");
        assert!(!judge.accepts(network.with(30, 0), "shard-0-4"), "{skew_days}");
    }
}

#[test]
fn a_verifier_whose_clock_is_years_ahead_goes_by_the_main_shard_alone() {
    let mut network = Network::new();
    let mut judge = network.with(730, 3 * YEAR).start("verifier-5");
    assert_eq!(judge.accepts_of(network.with(730, 0), &COLLEAGUES), 0);
    assert_eq!(judge.accepts_of(&network, &["main-0", "main-1"]), 2);
    assert!(judge.accepts(&network, "shard-0-1"));
}

#[test]
fn a_node_that_has_expired_turns_away_a_thief_who_says_that_the_time_is_earlier() {
    let mut network = Network::new();
    let mut judge = network.with(30, YEAR).start("shard-0-0");
    assert_eq!(judge.accepts_of(network.with(30, 0), &["shard-0-1", "main-0", "main-1"]), 0);
}

#[test]
fn an_expired_node_and_a_sound_one_turn_each_other_away() {
    for (own_days, peers_days) in [(730, 30), (30, 730)] {
        let mut network = Network::new();
        let mut judge = network.with(own_days, YEAR).start("shard-0-0");
        assert_eq!(judge.accepts_of(network.with(peers_days, YEAR), &COLLEAGUES), 0);
    }
}

#[test]
fn thieves_with_every_colleagues_expired_certificate_do_not_outvote_a_sound_clock() {
    let mut network = Network::new();
    let mut judge = network.with(730, YEAR).start("shard-0-0");
    assert_eq!(judge.accepts_of(network.with(30, 0), &COLLEAGUES), 0);
}

#[test]
fn colleagues_whose_clocks_are_behind_do_not_make_a_sound_node_accept_an_expired_peer() {
    let mut network = Network::new();
    let mut judge = network.with(730, YEAR).start("shard-0-0");
    assert_eq!(judge.accepts_of(network.with(730, 0), &COLLEAGUES), 4);
    assert!(!judge.accepts(network.with(30, 0), "main-0"));
}

#[test]
fn the_certificates_that_colleagues_had_before_a_renewal_do_not_speak_for_them() {
    let mut network = Network::new();
    network.with(30, 0);
    let old = COLLEAGUES.map(|node| network.endpoint(node, &network.authority).0);
    std::thread::sleep(Duration::from_millis(1100));
    let mut judge = network.with(730, 3 * YEAR).start("shard-0-0");
    assert_eq!(judge.accepts_of(network.with(730, YEAR), &COLLEAGUES), 4);
    old.iter().for_each(|thief| judge.expect_to_hang_up(thief, &greeting(thief, &frame(&[]))));
    assert!(!judge.accepts(network.with(30, 0), "main-0"));
}

#[test]
fn what_wrong_clocks_once_said_does_not_make_a_sound_node_turn_a_peer_away() {
    for skew_days in [3 * YEAR, DECADES_BEHIND] {
        let mut network = Network::new();
        let mut judge = network.with(730, 100).start("shard-0-0");
        judge.accepts_of(network.with(730, skew_days), &COLLEAGUES);
        assert!(judge.accepts(network.with(730, 100), "main-0"));
        assert!(!judge.accepts(network.with(30, 0), "main-1"));
    }
}

/// Starts the judge once with each skew. It notes the time in one file, as a node does.
fn judge_after(network: &mut Network, skews_days: &[i64]) -> Process {
    let file = tempfile::NamedTempFile::new().unwrap();
    let start = |&skew_days| {
        let judge = network.with(730, skew_days).start("shard-0-0");
        judge.links.endpoint.tls.clock.recall(file.path());
        judge.links.endpoint.tls.clock.note(file.path()).unwrap();
        judge
    };
    Vec::from_iter(skews_days.iter().map(start)).pop().unwrap()
}

#[test]
fn thieves_do_not_take_an_expired_node_back_behind_a_time_that_it_has_seen() {
    let mut network = Network::new();
    let mut judge = judge_after(&mut network, &[700, 731, 732]);
    assert_eq!(judge.accepts_of(network.with(30, 0), &COLLEAGUES), 0);
}

#[test]
fn a_clock_that_falls_decades_behind_turns_away_what_it_had_seen_expire() {
    let mut network = Network::new();
    let mut judge = judge_after(&mut network, &[100, DECADES_BEHIND]);
    assert!(!judge.accepts(network.with(30, 0), "main-0"));
    assert!(judge.accepts(network.with(730, 100), "main-1"));
}

#[test]
fn what_its_own_wrong_clock_once_read_does_not_make_a_node_turn_a_peer_away() {
    for skews_days in [&[0, 3 * YEAR, 3 * YEAR][..], &[700, 0], &[700, 0, DECADES_BEHIND]] {
        let mut network = Network::new();
        let mut judge = judge_after(&mut network, skews_days);
        assert_eq!(judge.accepts_of(network.with(30, 0), &COLLEAGUES), 4, "{skews_days:?}");
    }
}

/// Every clock was years ahead when its certificate was renewed, so the true time is before that.
#[test]
fn a_clock_that_has_been_set_right_is_not_overruled_by_the_time_that_it_noted_before() {
    let mut network = Network::new();
    let mut judge = judge_after(&mut network, &[100, -3 * YEAR]);
    assert_eq!(judge.accepts_of(network.with(30, -3 * YEAR), &COLLEAGUES), 4);
}

/// A known issue. It sees just what a sound node sees of thieves who have expired certificates.
#[test]
#[should_panic(expected = "it turns them away")]
fn a_clock_that_is_past_only_its_peers_certificates_turns_no_peer_away() {
    let mut network = Network::new();
    let mut judge = network.with(730, YEAR).start("shard-0-0");
    assert_eq!(judge.accepts_of(network.with(30, 0), &COLLEAGUES), 4, "it turns them away");
}

#[test]
fn a_clock_that_turns_its_peers_away_raises_an_alarm() {
    for (skew_days, theirs) in [(YEAR, (30, 0)), (3 * YEAR, (730, 3 * YEAR))] {
        let mut network = Network::new();
        let mut judge = network.with(730, skew_days).start("shard-0-0");
        assert_eq!(judge.accepts_of(network.with(theirs.0, theirs.1), &COLLEAGUES), 0);
        let alarms = String::from_iter(judge.links.endpoint.refusals.alarms());
        assert!(alarms.contains("whose certificate has expired"), "{alarms}");
    }
}

/// A known issue. It sees just what it would if the certificates had expired.
#[test]
#[should_panic(expected = "it turns them away")]
fn a_committee_whose_clocks_are_all_years_ahead_makes_links() {
    let mut network = Network::new();
    let mut judge = network.with(730, 3 * YEAR).start("shard-0-0");
    assert_eq!(judge.accepts_of(&network, &COLLEAGUES), 4, "it turns them away");
}

/// A known issue. It sees just what a node sees whose clock is years ahead.
#[test]
#[should_panic(expected = "they are accepted")]
fn two_thieves_do_not_outvote_a_node_whose_certificate_has_expired() {
    let mut network = Network::new();
    let mut judge = network.with(30, YEAR).start("shard-0-0");
    assert_eq!(judge.accepts_of(network.with(30, 0), &COLLEAGUES[..2]), 0, "they are accepted");
}

/// A known issue. It sees just what a sound node sees whose colleagues' clocks are ahead.
#[test]
#[should_panic(expected = "it is accepted")]
fn a_clock_that_is_behind_by_less_than_its_certificates_age_turns_an_expired_peer_away() {
    let mut network = Network::new();
    // The time is a hundred days on.
    let mut judge = network.with(730, 10).start("shard-0-0");
    assert_eq!(judge.accepts_of(network.with(730, 100), &COLLEAGUES), 4);
    assert!(!judge.accepts(network.with(30, 100), "main-0"), "it is accepted");
}

/// A known issue. Nothing that it has seen tells a later time.
#[test]
#[should_panic(expected = "it is accepted")]
fn a_node_that_is_decades_behind_and_hears_no_colleague_turns_an_expired_peer_away() {
    let mut network = Network::new();
    let mut judge = network.with(730, DECADES_BEHIND).start("shard-0-0");
    network.with(0, 0);
    let (thief, _) = network.endpoint("main-0", &network.authority);
    std::thread::sleep(Duration::from_millis(2100));
    let frames = [framed(&control(1)), frame(&[])].concat();
    judge.expect_to_hang_up(&thief, &greeting(&thief, &frames));
    let mut events = std::iter::from_fn(|| judge.poll());
    assert!(!events.any(|it| matches!(it, Event::Message { .. })), "it is accepted");
}

#[test]
fn a_revoked_certificate_loses_its_links_to_another_committee_and_gets_no_new_ones() {
    let mut network = Network::new();
    let (mut judge, mut old) = (network.start("main-0"), network.start("shard-0-1"));
    old.send("main-0", control(1));
    judge.expect_message("shard-0-1", &control(1));
    judge.send("shard-0-1", control(2));
    old.expect_message("main-0", &control(2));

    judge.links.retire([(name("shard-0-1"), Generation(5))].into());
    old.expect_down("main-0");
    let is_up = |it: &Process| it.links.outbound[&(name("shard-0-1"), Traffic::Control)].is_up();
    eventually(|| (!is_up(&judge)).then_some(()));
    network.certified = Some(Generation(4));
    assert!(!judge.accepts(&network, "shard-0-1") && judge.accepts(&network, "shard-0-2"));
    network.certified = Some(Generation(5));
    assert!(judge.accepts(&network, "shard-0-1"));
}
