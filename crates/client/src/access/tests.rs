use std::future::pending;

use kedge_api::Grant;
use kedge_ledger::testing::{Keys, Setup, account, shard};
use tokio::time::sleep;

use super::*;

/// It knows no address, so no member ever answers its probes.
fn access() -> Access {
    let genesis = Arc::from(Setup::new(1, []).build().genesis);
    let network = Network::new(genesis, "", &BTreeMap::new()).unwrap();
    let grant = Grant { id: 0, scope: Scope::Pay };
    let token = Token::issue(network.genesis.id(), &Keys::new(0).operator(), grant);
    Access::new(network, &token, Duration::from_secs(60))
}

/// How many of ten reads begin at a silent member that used to answer, while the rest give `refusal`.
async fn begun_at_a_silent_member(errand: Errand, refusal: Refusal) -> usize {
    let access = &access();
    let (committee, silent) = (Committee::Shard(shard(0)), Seat::ALL[1]);
    access.network.favour(committee, silent);
    let (silent, mut count) = (committee.member(silent), 0);
    for _ in 0..10 {
        let asked = &Mutex::new(Vec::new());
        let attempt = |member: Member| async move {
            asked.lock().push(member.id());
            // A member says this in its status, which these have not got.
            if member.id() == committee.member(Seat::ALL[4]) && refusal == Refusal::NotKept {
                access.note_longest_keeper(member.id());
            }
            if member.id() == silent { pending().await } else { Err::<(), _>(refusal.into()) }
        };
        assert_eq!(access.persist(committee, errand, attempt).await, Err(refusal.into()));
        count += usize::from(asked.lock()[0] == silent);
    }
    count
}

/// CL108.
#[tokio::test(start_paused = true)]
async fn only_the_first_of_many_refusals_waits_for_a_silent_member() {
    for errand in [Errand::Read, Errand::Page, Errand::Search] {
        for refusal in [Refusal::NotKept, Refusal::Earlier, Refusal::NoSuchAccount(account(1))] {
            assert_eq!(begun_at_a_silent_member(errand, refusal).await, 1, "{refusal}");
        }
    }
}

/// A write whose first attempt ends as `first` after `takes`, while the second is refused for good.
async fn hedged_write(takes: Duration, first: Result<(), Error>) -> Result<(), Error> {
    let first = &Mutex::new(Some(first));
    let attempt = |_| async move {
        let Some(ending) = first.lock().take() else { return Err(Refusal::TooLarge.into()) };
        sleep(takes).await;
        ending
    };
    access().persist(Committee::Shard(shard(0)), Errand::Write, attempt).await
}

#[tokio::test(start_paused = true)]
async fn a_refused_write_waits_for_its_attempt_at_a_slow_member_and_not_at_a_silent_one() {
    for ending in [Err(Refusal::TooLarge.into()), Err(Error::Unknown), Ok(())] {
        assert_eq!(hedged_write(2 * HEDGE, ending.clone()).await, ending);
        assert_eq!(hedged_write(20 * HEDGE, ending).await, Err(Error::Unknown));
    }
}

/// TQ3. The clock is a simulated one.
#[tokio::test(start_paused = true)]
async fn the_last_keeper_of_a_page_waits_for_no_witness() {
    let (access, committee) = (access(), Committee::Shard(shard(0)));
    for keeper in Seat::ALL {
        let ask = |member: Member| async move {
            if member.id() != committee.member(keeper) {
                return Err(Refusal::NotKept.into());
            }
            sleep(REST).await;
            Ok(())
        };
        let start = Instant::now();
        assert_eq!(access.corroborate(committee, ask, |_, _| None).await, Ok(()));
        assert!(start.elapsed() < HEDGE, "{:?}", start.elapsed());
    }
}
