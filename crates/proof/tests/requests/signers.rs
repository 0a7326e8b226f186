//! Random requests that owners, officers and two custodians sign for themselves.
//!
//! Each is judged by the accounts before and after it. Nothing here knows what any step does.

use std::collections::BTreeSet;

use kedge_ledger::{Deed, HoldChange};
use kedge_service::Section;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::*;

const NONE: Rights = Rights { open: false, freeze: false, recover: false, credit: false };
const CUSTODIAN: Rights = Rights { open: true, freeze: true, recover: false, credit: false };
/// The rights of each signer's lane.
const SIGNERS: [Rights; 6] = [
    NONE,
    NONE,
    CUSTODIAN,
    CUSTODIAN,
    Rights { open: true, ..NONE },
    Rights { recover: true, ..NONE },
];

/// The accounts of bucket 0 at one time.
struct View(BTreeMap<AccountId, Account>);

impl View {
    fn customers(&self) -> impl Iterator<Item = (AccountId, Account)> {
        self.0.iter().map(|(&id, &it)| (id, it)).filter(|(_, it)| !it.terms.role.is_hold())
    }

    /// An account's balance, with what it has in holds.
    fn funds(&self, id: AccountId) -> i128 {
        let is_own = |&(&other, account): &(&AccountId, &Account)| match account.terms.role {
            Role::Hold { payer_slot, .. } => payer_slot == id.slot(),
            _ => other == id,
        };
        self.0.iter().filter(is_own).map(|(_, it)| i128::from(it.balance.0)).sum()
    }
}

struct Run {
    world: World,
    random: ChaCha8Rng,
    /// The kinds of thing that have happened.
    seen: BTreeSet<&'static str>,
}

/// A signer's lane is its account 0.
fn own(signer: usize, nth: u64) -> AccountId {
    account((20 + 4 * signer as u64 + nth) * STRIDE)
}

impl Run {
    fn new(seed: u64, seen: BTreeSet<&'static str>) -> Self {
        let mut run = Self { world: World::new(), random: ChaCha8Rng::seed_from_u64(seed), seen };
        let mut inputs = Vec::new();
        for (nonce, (signer, nth)) in
            (0..).zip((0..SIGNERS.len()).flat_map(|it| [0, 1, 2, 3].map(|nth| (it, nth))))
        {
            let opening = Opening { account: own(signer, nth), owner: run.key(signer).public() };
            let (currency, rights) =
                (Currency::FIRST, if nth == 0 { SIGNERS[signer] } else { NONE });
            inputs.push(run.world.by_operator(Appointment::Open {
                opening,
                currency,
                name: None,
                rights,
            }));
            inputs.push(run.world.ledger.pay(transfer(0, nonce, opening.account.get(), 40)));
        }
        assert_eq!(run.world.block(0, inputs).voids, []);
        run
    }

    fn key(&self, signer: usize) -> SecretKey {
        self.world.owner(10 + signer as u64)
    }

    fn view(&self) -> View {
        View(self.world.states[0].sealed().accounts().collect())
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.random).unwrap().clone()
    }

    /// Most are the signer's own, so that many requests are done.
    fn account_for(&mut self, signer: PublicKey, view: &View) -> AccountId {
        let is_any = self.random.random_bool(0.1);
        let all = view.0.iter().filter(|(_, it)| is_any || it.obeys(signer));
        self.pick(&Vec::from_iter(all.map(|(&id, _)| id)))
    }

    fn step(&mut self, signer: usize, (payer, payee): (AccountId, AccountId), view: &View) -> Step {
        let other = self.account_for(self.key(signer).public(), view);
        let (payer, payee) =
            self.pick(&[(payer, payee), (payer, payee), (payer, other), (other, payer)]);
        let (currency, reference) = (Currency::FIRST, Reference::default());
        let leg =
            Leg { payer, payee, currency, amount: Amount(self.pick(&[1, 5, 5, 30])), reference };
        match self.random.random_range(0..16) {
            0 | 1 => Step::Hold { leg, expires: Timestamp(self.random.random_range(4..7)) },
            2..5 => {
                let holds =
                    view.0.iter().filter(|(_, it)| it.terms.role.is_hold() && it.balance.0 > 0);
                let holds =
                    Vec::from_iter(holds.map(|(&payer, it)| OrderId { payer, nonce: it.nonce }));
                holds.choose(&mut self.random).map_or(Step::Pay(leg), |&hold| Step::Release(hold))
            }
            5..8 => {
                Step::Limit { account: payer, till: other, limit: Amount(self.pick(&[0, 5, 30])) }
            }
            // A signer that had lost its lane could sign no more.
            8 if (0..SIGNERS.len()).all(|it| payer != own(it, 0)) => {
                let owner = self.pick(&[signer, signer, 0, 2]);
                Step::Rekey(payer, self.key(owner).public())
            }
            9 => Step::Open { owner: self.key(0).public(), currency, name: None },
            10 => Step::Freeze(payee, self.random.random_bool(0.5)),
            11 => Step::Close(payee, self.random.random_bool(0.5)),
            12 | 13 => Step::Sweep { payer, payee, currency, reference },
            _ => Step::Pay(leg),
        }
    }

    fn turn(&mut self) {
        let (signer, before) = (self.random.random_range(0..SIGNERS.len()), self.view());
        let (key, lane) = (self.key(signer), own(signer, 0));
        let scope = self.account_for(key.public(), &before);
        let payee = self.pick(&Vec::from_iter(before.0.keys().copied()));
        let count = self.pick(&[0, 1, 1, 1, 2, 2, 2, 3, 4]);
        let steps = Vec::from_iter((0..count).map(|_| self.step(signer, (scope, payee), &before)));
        let id = ScopedKey { scope, key: Key(self.random.random()) };
        let request = KeyedRequest::new(id, Digest::default(), steps);

        let lane = OrderId { payer: lane, nonce: before.0[&lane].nonce };
        let seen = Seen { shard: shard(0), rebuilds: 0, height: Height(0) };
        let signed =
            self.world.ledger.sign(Requests { lane, seen, requests: vec![request.clone()] }, &key);
        let batch = Batch { slots: vec![(0, self.random.random_range(50..80))], ..signed.into() };
        let block = self.world.block(0, vec![Input::Requests(batch)]).sealed.block;
        assert!(Section::of(&block, MainHeight(1), 0).is_some(), "{request:?} has no events");

        let (after, rights) = (self.view(), SIGNERS[signer]);
        let (last, earlier) = block.records.split_last().unwrap();
        let outcome = last.requested().map(|it| it.outcome);
        if outcome.is_some() && !before.0[&scope].obeys(key.public()) {
            let is_control = (rights.freeze || rights.recover) && count > 0;
            let are_same = after
                .0
                .iter()
                .all(|(id, it)| *id == scope || *id == lane.payer || before.0.get(id) == Some(it));
            assert!(is_control && are_same, "{request:?} has used a stranger's key");
        }
        if let Some(broken) = broken_control(&before, &after, (key.public(), rights)) {
            panic!("{broken}, by {request:?} with {rights:?}");
        }
        let deed = match outcome {
            Some(done @ Outcome::Done { .. }) => {
                Deed::of(&request.steps, done.records(earlier)).unwrap()
            }
            _ => Deed::default(),
        };
        self.check_deed(&deed, &before, &after);
    }

    /// Legs and loans explain every change of funds, and a capture spends only its hold.
    fn check_deed(&mut self, deed: &Deed, before: &View, after: &View) {
        let legs = deed.legs();
        for (id, _) in after.customers() {
            let is_limit = |step: &&(Step, _)| matches!(step.0, Step::Limit { .. });
            let loans = deed.steps().iter().filter(is_limit).flat_map(|step| step.1);
            let borrowed: i128 = loans.map(|record| record.change_to(id)).sum();
            let change = after.funds(id) - before.funds(id) - borrowed;
            let paid: i128 = legs.iter().map(|leg| leg.record.change_to(id)).sum();
            assert_eq!(paid, change, "{id} in {deed:?}");
        }
        let changes = deed.steps().iter().filter_map(|&(step, own)| HoldChange::of(step, own));
        for (hold, payer) in changes.clone().map(|it| (it.hold, it.payer)) {
            let drawn = legs.iter().filter(|leg| leg.drawn.is_some_and(|it| it.hold == hold));
            let captured: u64 = drawn.clone().map(|leg| leg.transfer.amount.0).sum();
            let own = changes.clone().filter(|it| it.hold == hold);
            let left: u64 = own.map(|it| it.before.0.saturating_sub(it.after.0)).sum();
            assert!(captured <= left, "{hold} in {deed:?}");
            assert!(drawn.clone().all(|leg| leg.transfer.payer == payer), "{hold} in {deed:?}");
            if captured > 0 {
                self.seen.insert("a capture");
            }
        }
        let has_legs = !legs.is_empty();
        if changes.count() > 0 && legs.iter().any(|leg| leg.drawn.is_none()) {
            self.seen.insert("a release beside a payment");
        }
        if has_legs && deed.steps().iter().any(|(_, records)| records.is_empty()) {
            self.seen.insert("an empty sweep beside a payment");
        }
    }
}

/// A change between two views that this signer, with these rights, must not be able to make.
fn broken_control(
    before: &View,
    after: &View,
    (signer, rights): (PublicKey, Rights),
) -> Option<String> {
    for (id, new) in after.customers() {
        let Some(old) = before.0.get(&id) else {
            if rights.open {
                continue;
            }
            return Some(format!("{id} is opened"));
        };
        let (Terms { is_frozen, is_closed, role, .. }, is_own) = (old.terms, old.owner == signer);
        let gain = after.funds(id) - before.funds(id);
        let breaches = [
            ("is robbed", rights.recover, !is_own && gain < 0),
            ("is taken", rights.recover, new.owner != old.owner && (!is_own || is_frozen)),
            (
                "pays while frozen",
                rights.freeze,
                is_frozen && (gain < 0 || new.balance < old.balance),
            ),
            ("gains while closed", rights.freeze, is_closed && gain > 0),
            ("is frozen or thawed", rights.freeze, new.terms.is_frozen != is_frozen),
            ("is closed or reopened", rights.freeze, new.terms.is_closed != is_closed),
            ("has another credit line", rights.freeze, role.lent().0 > 0 && new.terms.role != role),
            ("has other rights", false, new.terms.role.rights() != role.rights()),
        ];
        if let Some((what, ..)) = breaches.iter().find(|(_, may, has)| *has && !may) {
            return Some(format!("{id} {what}"));
        }
    }
    None
}

#[test]
fn no_signer_passes_a_control_and_every_request_reads_as_what_it_did() {
    let mut seen = BTreeSet::new();
    for seed in 0..16 {
        let mut run = Run::new(seed, seen);
        (0..600).for_each(|_| run.turn());
        seen = run.seen;
    }
    assert_eq!(seen.len(), 3, "the runs came only to {seen:?}");
}
