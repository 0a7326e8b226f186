//! Nodes get new keys while their old machines still sign, and retired keys try to forge.

use std::time::Duration;

use kedge_host::{Effect, Event};
use kedge_ledger::{
    Books, Certified, Clause, Generation, NodeId, Quorum, Seat, Sequence, Shipment,
    testing::{shard, transfer},
};
use kedge_service::{Counter, Query, Reply, Request};
use kedge_wire::{Gossip, Receipts, ToShard};

use super::{Check, Committee, Cue, Mode, Plan, Run, Stop, committee, in_both_modes, ticket};
use crate::{
    agenda::{Time, millis, seconds},
    oracle::require,
    plan::Growth,
    run::PATIENCE,
};

/// How long faults go on for, while one step of a replacement waits.
const LONGEST_STORM: Duration = seconds(5);

in_both_modes!(a_block_that_an_old_key_has_endorsed_is_proved_again);

impl Run {
    /// Runs until `is_done`. The faults end after a while, since nothing need finish while they go on.
    fn weather(&mut self, what: &str, mut is_done: impl FnMut(&mut Self) -> Check<bool>) -> Check {
        let mut calm_at = self.world.now + LONGEST_STORM;
        let end = calm_at + PATIENCE;
        while !is_done(self)? {
            require!(self.world.now < end, "liveness", "{what}");
            if self.world.now >= calm_at {
                self.nemesis.relent(&mut self.world)?;
                calm_at = Time::MAX;
            }
            self.run_for(millis(50))?;
        }
        Ok(())
    }

    /// Makes an amendment. A machine whose key it replaces runs on, until it hears of that.
    pub(super) fn make(&mut self, growth: Growth) -> Check {
        self.operator.begin(self.world.now, growth);
        self.weather("the amendment is not made", |run| Ok(run.operator.unfinished().is_none()))
    }

    /// The same, and that machine is then restarted with its new key.
    fn give_key(&mut self, node: NodeId) -> Check {
        let before = self.world.oracle.key_edition(node);
        self.operator.begin(self.world.now, Growth::Key(node));
        self.weather("no key is given", |run| Ok(run.world.oracle.key_edition(node) > before))?;
        let delay = self.dice.millis(0..300);
        self.run_for(delay)?;
        self.world.stop(node, Stop::Crash)?;
        self.world.machine(node).key_edition = self.world.oracle.key_edition(node);
        self.world.start(node)?;
        self.weather("the key is not confirmed", |run| Ok(run.operator.unfinished().is_none()))
    }

    /// Every shard's books at the newest cut, if the members of one seat can tell.
    fn newest_books(&mut self) -> Check<Option<Vec<Books>>> {
        let (seat, mut books) = (self.dice.pick(&Seat::ALL), Vec::new());
        let Some(Ok(Reply::Cut(cut))) = self.call(NodeId::Main(seat), Request::Cut(None))? else {
            return Ok(None);
        };
        for anchor in &cut {
            let query = Request::Query(Query::SnapshotAt(anchor.header.height()));
            match self.call(NodeId::Shard(anchor.header.shard(), seat), query)? {
                Some(Ok(Reply::Snapshot(state))) => books.push(state.books().clone()),
                _ => return Ok(None),
            }
        }
        Ok(Some(books))
    }

    /// Gives the first books that are seen, of which all pass `is_done`.
    fn await_books(&mut self, what: &str, is_done: impl Fn(&Books) -> bool) -> Check<Vec<Books>> {
        let mut books = None;
        self.weather(what, |run| {
            books = run.newest_books()?.filter(|all| all.iter().all(&is_done));
            Ok(books.is_some())
        })?;
        Ok(books.unwrap_or_default())
    }

    /// Does what `kedge revoke` does for a main seat.
    fn strike(&mut self) -> Check {
        let (keys, sources) =
            (self.world.roster.main_keys(), self.await_books("no books", |_| true)?);
        self.await_books("earlier receipts are not credited", |books| {
            let received = |source: &Books| books.channel(source.shard).received.count;
            sources.iter().all(|it| received(it) >= it.channel(books.shard).sent.count)
        })?;
        self.make(Growth::Strike)?;
        self.await_books("a shard has no strike", |books| books.struck.keys() == keys).map(drop)
    }

    /// Signs `main` again, with the first keys of the first three main seats.
    fn sign_as_retired(&self, main: &Certified) -> Certified {
        let (keys, ledger) = (self.world.fixture.keys, self.world.fixture.genesis.id());
        let sign = |seat| (seat, keys.main(seat).sign(ledger, &main.block));
        Certified::new(main.block, Quorum(Seat::first(3).map(sign).collect()))
    }
}

#[test]
fn keys_are_replaced_and_struck_in_the_middle_of_storms() {
    // In seeds 2 and 6, a move is signed before a strike and executed after it.
    for seed in 0..7 {
        let mut plan = Plan::draw(seed);
        plan.growth.clear();
        let mut run = Run::new(plan, false);
        let mut play = || -> Check {
            for _ in 0..3 {
                run.nemesis.relent(&mut run.world)?;
                run.nemesis.begin(run.world.now);
                run.clients.apply_load(run.world.now, run.world.now + seconds(4));
                let seat = run.dice.pick(&Seat::ALL);
                let other = run.dice.pick(&run.world.nodes());
                run.run_for(millis(500))?;
                run.give_key(other)?;
                run.give_key(NodeId::Main(seat))?;
                run.strike()?;
            }
            run.calm()?;
            run.audit()
        };
        assert_eq!(play().map_err(|it| it.to_string()), Ok(()), "seed {seed}");
    }
}

/// Only the main shard's followers have the candidate, and they have checked it, when the key goes.
fn a_block_that_an_old_key_has_endorsed_is_proved_again(mode: Mode) -> Check {
    let mut run = mode.primed(2)?;
    let (main, _) = run.leader_and_followers(Committee::Main)?;
    let (leader, [.., x, y]) = run.leader_and_followers(committee(0))?;
    let signer =
        committee(0).members().into_iter().find(|it| ![leader, x, y].contains(it)).unwrap();
    [x, y].into_iter().for_each(|node| run.world.pause(node, run.world.now + seconds(3)));
    run.world.network.separate(&[main], &committee(0).members(), Time::MAX);
    let sent = ticket(run.pay(0, 1)?);
    run.await_cue(Cue::Candidate, &committee(0).members())?;
    run.run_for(millis(20))?;
    let proofs = run.count(Counter::ProofsMade);

    run.give_key(signer)?;
    // One of those followers now leads, and the old leader later replays what that has anchored.
    run.cut_power(&[main])?;
    run.world.network.heal();
    run.await_arrival(sent)?;
    assert!(run.count(Counter::ProofsMade) > proofs, "the old key's endorsement counted");
    run.finish()
}

fn with_three_retired_main_keys() -> Check<Run> {
    let mut plan = Plan::quiet(2);
    plan.settings.disk.checkpoint_log_bytes = 1500;
    let mut run = Run::started(plan)?;
    for node in Seat::first(3).map(NodeId::Main) {
        run.run_loaded(seconds(1))?;
        run.make(Growth::Key(node))?;
        run.world.stop(node, Stop::PowerLoss)?;
        let edition = run.world.oracle.key_edition(node);
        let machine = run.world.machine(node);
        (machine.key_edition, machine.generation) = (edition, Generation::of_key(edition));
        run.restart_empty(node)?;
        run.strike()?;
        run.calm()?;
    }
    Ok(run)
}

#[test]
fn a_main_member_gives_a_shard_an_old_main_block_from_its_archive() -> Check {
    let mut run = Run::started(Plan::quiet(2))?;
    run.run_loaded(seconds(10))?;
    let (main, from) = (NodeId::Main(Seat::ALL[0]), NodeId::Shard(shard(0), Seat::ALL[0]));
    for height in [1, 2].map(kedge_ledger::MainHeight) {
        let message = kedge_wire::ToMain::WantCertificate(height).into();
        let effects = run.world.reaction_after_jobs(main, Event::Message { from, message });
        let given = effects.into_iter().find_map(|effect| match effect {
            Effect::Send {
                message: kedge_wire::Message::Shard(ToShard::Certificate(it)), ..
            } => Some(it),
            _ => None,
        });
        let given = given.expect("it answers");
        assert_eq!((given.block.height, given.check(&run.world.fixture.genesis)), (height, Ok(())));
    }
    Ok(())
}

/// U31. The fixture stands for the thief, who has the operator's key and vouches for main keys of its own.
#[test]
#[should_panic(expected = "the forged roster passes")]
fn a_stolen_operators_key_forges_no_evidence_once_the_main_keys_are_replaced() {
    let run = with_three_retired_main_keys().unwrap();
    let mut thief = run.world.fixture.clone();
    while thief.roster().roster.edition() < run.world.roster.edition() {
        thief.amend(Clause::Revocation(1));
    }
    for node in Seat::ALL.map(NodeId::Main) {
        thief.amend(thief.new_key(node, thief.roster().roster.edition().next()));
    }
    let forged = thief.roster();
    let passes = forged.check(&thief.genesis).is_ok();
    assert!(
        !(passes && run.world.roster.main_keys().admit(&forged.main)),
        "the forged roster passes"
    );
}

/// K32.
#[test]
#[should_panic(expected = "the forged roster passes")]
fn three_retired_main_keys_do_not_fool_a_reader_who_has_only_the_genesis() {
    let run = with_three_retired_main_keys().unwrap();
    let mut ledger = run.world.fixture.clone();
    ledger.amend(Clause::Revocation(1));
    let mut roster = ledger.roster();
    roster.main = run.sign_as_retired(&roster.main);
    assert!(roster.check(&ledger.genesis).is_err(), "the forged roster passes");
}

#[test]
fn three_retired_main_keys_forge_no_receipt_and_no_roster() -> Check {
    let mut run = with_three_retired_main_keys()?;

    // The next receipt of the channel from shard 1, out of a block that was never made.
    let mut ledger = run.world.fixture.clone();
    let invented = ledger.block(&mut ledger.origin(shard(1)), [ledger.pay(transfer(1, 0, 0, 7))]);
    let anchor = ledger.anchor_one(invented.block.header);
    let mut bundle = Shipment::from(ledger.bundles(&invented.block, &anchor).remove(0));
    bundle.claim.first = run.await_books("no books", |_| true)?[0].channel(shard(1)).received.count;
    bundle.main.block.headers = bundle.listing_root().unwrap();
    bundle.main = run.sign_as_retired(&bundle.main);
    assert_eq!(bundle.check(&ledger.genesis), Ok(()));
    let (leader, refused) = (run.leader(committee(0))?, run.count(Counter::BundlesRefused));
    for from in committee(1).members() {
        let bundles = vec![bundle.clone().into()];
        let receipts = Receipts { bundles, next: None, settled: Sequence(0), leader: None };
        let message = ToShard::Receipts(receipts).into();
        run.world.reaction(leader, Event::Message { from, message });
    }
    assert!(run.count(Counter::BundlesRefused) > refused);

    while ledger.roster().roster.edition() <= run.world.roster.edition() {
        ledger.amend(Clause::Revocation(1));
    }
    let mut roster = ledger.roster();
    roster.main = run.sign_as_retired(&roster.main);
    assert_eq!(
        (roster.check(&ledger.genesis), roster.roster.edition() > run.world.roster.edition()),
        (Ok(()), true)
    );
    let (from, message) = (committee(1).members()[0], Gossip::Roster(roster.into()).into());
    let effects = run.world.reaction(leader, Event::Message { from, message });
    assert!(!effects.iter().any(|it| matches!(it, Effect::Roster(_))));

    // An empty disk takes the old blocks, with their old signatures.
    run.restart_empty(committee(0).members()[2])?;
    run.run_loaded(seconds(2))?;
    run.finish()
}
