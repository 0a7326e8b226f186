//! Random requests of every kind, while buckets move and old inputs are replayed.

use std::{collections::BTreeSet, num::NonZeroU64};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::*;

/// The first bucket's lane that has every right.
const BANKER: u64 = 20 * STRIDE;

struct Run {
    world: World,
    random: ChaCha8Rng,
    /// The kinds of thing that have happened.
    seen: BTreeSet<String>,
}

impl Run {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.random).unwrap().clone()
    }

    fn step(&mut self, bucket: u64, near: &[(AccountId, Account)]) -> Step {
        let ((payer, account), (other, _)) = (self.pick(near), self.pick(near));
        let (balance, currency) = (account.balance.0, account.terms.currency);
        let amount = Amount(self.pick(&[0, 1, 3, 20, 20, balance / 2, balance, u64::MAX]));
        let (payee, reference) = (self.pick(&self.world.accounts()).0, Reference::default());
        let leg = Leg { payer, payee, currency, amount, reference };
        let owner = self.pick(&[bucket, bucket, bucket, 9]);
        let owner = self.world.owner(owner).public();
        match self.random.random_range(0..32) {
            26 | 27 => Step::Min(payer, amount),
            28 => Step::Compute { leg, measure: Measure::Forced, less: StepSet(0) },
            29 => Step::Convert { account: payer, lender: payee, lent: account.terms.role.lent() },
            30 => Step::Max(payer, self.pick(&[None, Some(amount)])),
            31 => Step::RemoteDebits(self.pick(&[None, Some(payer)]), self.random.random()),
            18..26 => self.step_of_entry(leg, near),
            0 | 1 => Step::Hold { leg, expires: Timestamp(self.random.random_range(4..7)) },
            2 | 3 => {
                let holds = near.iter().copied().filter(|it| it.1.terms.role.is_hold());
                let (payer, hold) = self.pick(&Vec::from_iter(holds.chain([(payer, account)])));
                Step::Release(OrderId { payer, nonce: hold.nonce })
            }
            4 | 5 => Step::Limit { account: other, till: payer, limit: amount },
            6 => Step::Rekey(payer, owner),
            7 | 8 => {
                let name = self.pick(&[None, Some(AccountName([7; 16]))]);
                Step::Open { owner, currency: self.pick(&[Currency::FIRST, DOLLARS]), name }
            }
            9 => Step::Freeze(payer, self.random.random_bool(0.2)),
            10 => Step::Close(payer, self.random.random_bool(0.3)),
            11 => Step::Pay(Leg { currency: Currency::FIRST, ..leg }),
            12 => Step::Sweep { payer, payee, currency, reference },
            _ => Step::Pay(leg),
        }
    }

    fn step_of_entry(&mut self, leg: Leg, near: &[(AccountId, Account)]) -> Step {
        let with_payer = |&(id, account): &(AccountId, Account)| {
            let Role::Hold { payer_slot, .. } = account.terms.role else { return None };
            Some((account.live_hold(id)?, payer_slot))
        };
        let unknown = (OrderId { payer: leg.payer, nonce: Nonce(0) }, 0);
        let (hold, payer_slot) =
            self.pick(&Vec::from_iter(near.iter().filter_map(with_payer).chain([unknown])));
        let (Leg { payer, payee, currency, amount, reference }, flag) =
            (leg, self.random.random_bool(0.7));
        match self.random.random_range(0..8) {
            0 | 1 => {
                let measure = self.pick(&[Measure::Exactly, Measure::UpTo, Measure::All]);
                Step::Compute { leg, measure, less: StepSet(self.random.random()) }
            }
            2 => Step::Check {
                account: payer,
                at_least: Some(self.pick(&[i64::MIN, 1])),
                at_most: None,
            },
            3 => Step::OpenChild { parent: payer, label: "a".parse().unwrap(), currency },
            4 | 5 => Step::Adjust {
                hold,
                payer_slot,
                amount: Some(amount),
                expires: None,
                may_grow: flag,
            },
            _ => {
                let (to, amount) =
                    (self.pick(&[None, Some(payer), Some(payee)]), NonZeroU64::new(amount.0));
                Step::Capture { hold, payer_slot, to, amount, reference, keep: flag }
            }
        }
    }

    fn request(&mut self, bucket: u64, epoch: Epoch) -> KeyedRequest {
        let mut near = self.world.accounts();
        near.retain(|(id, _)| id.bucket().get() == bucket);
        let id = ScopedKey { scope: self.pick(&near).0, key: Key(self.random.random()) };
        let deadline = self.pick(&[None, None, None, None, Some(Timestamp(4)), Some(NOW)]);
        let count = self.pick(&[0, 1, 1, 1, 1, 2, 2, 3]);
        let steps = (0..count).map(|_| self.step(bucket, &near));
        KeyedRequest { epoch, deadline, ..KeyedRequest::new(id, Digest::default(), steps) }
    }

    fn batch(&mut self, bucket: u64, epoch: Epoch, ahead: u64) -> Input {
        let requests = (0..6).map(|_| self.request(bucket, epoch)).collect();
        let mut batch = self.world.batch(BANKER + bucket, ahead, requests);
        batch.slots = (0..6).map(|at| (at, self.random.random_range(2..9))).collect();
        batch.screened[self.random.random_range(0..6)] =
            self.pick(&[Screened::Passed, Screened::Repeated, Screened::Stale]);
        Input::Requests(batch)
    }

    fn turn(&mut self) {
        let bucket = self.random.random_range(0..SHARDS);
        let id = account(bucket).bucket();
        self.world.busy =
            Vec::from_iter(self.random.random_bool(0.1).then(|| Busy::Shard(shard(1))));
        let mut books = self.world.states.iter().map(|state| state.sealed().books());
        let Some(Books { shard: home, map, .. }) = books.find(|it| it.holds(id)).cloned() else {
            assert!(self.world.deliver());
            return;
        };
        match self.random.random_range(0..10) {
            0 => {
                let destination = shard(self.random.random_range(0..SHARDS));
                let order = self.world.ledger.move_to(destination, &map, [id]);
                self.world.block(home.index(), vec![order]);
            }
            1 => {
                let is_used = |input: &&Input| {
                    input.orders().is_none() && !matches!(input, Input::Expiries(_))
                };
                let used = Vec::from_iter(self.world.inputs.iter().filter(is_used).cloned());
                let replay = self.pick(&used);
                assert_eq!(self.world.block(home.index(), vec![replay]).sealed.block.records, []);
            }
            2..7 => {
                let [first, second] = [0, 1].map(|it| self.batch(bucket, map.home(id).epoch, it));
                let (nonce, payee) =
                    (self.world.account(bucket).nonce, self.pick(&self.world.accounts()).0);
                let order = self.world.ledger.pay(transfer(bucket, nonce.0, payee.get(), 2));
                let made = self.world.block(home.index(), vec![first, order, second]);
                let expiring = id.account(self.random.random_range(2..9)).unwrap();
                let expiry =
                    self.world.block(home.index(), vec![Input::Expiries(Expiries(vec![expiring]))]);
                self.note(&expiry);
                self.note(&made);
            }
            _ => _ = self.world.deliver(),
        }
    }

    fn note(&mut self, made: &Made) {
        let records = made.sealed.block.records.iter().map(|record| match record.requested() {
            Some(Requested { outcome: Outcome::Declined { why, .. }, .. }) => format!("{why:?}"),
            _ => format!("{record:?}"),
        });
        let all = records.chain(made.unused.iter().map(|why| format!("{why:?}")));
        self.seen.extend(all.map(|text| text.split('(').next().unwrap().to_owned()));
    }
}

#[test]
fn every_currency_is_conserved_every_block_verifies_and_no_replay_has_an_effect() {
    let mut seen = BTreeSet::new();
    for seed in 0..12 {
        let mut run = Run { world: World::new(), random: ChaCha8Rng::seed_from_u64(seed), seen };
        run.world.allow_debts();
        for bucket in 0..SHARDS {
            let rights = Rights { open: true, freeze: true, recover: true, credit: true };
            let banker = run.world.appointment(BANKER + bucket, Currency::FIRST, rights);
            run.world.block(bucket as usize, vec![banker]);
        }
        for _ in 0..150 {
            run.turn();
            run.world.check_supplies();
        }
        while run.world.deliver() {}
        run.world.check_supplies();
        seen = run.seen;
    }
    let wanted = "Opened Paid Sent Changed Requested Declined InsufficientFunds NoSuchPayee Expired \
                  WrongCurrency Frozen NoSuchHold Repeated Stale Busy NotAllowed ZeroAmount NoSlot \
                  Noted CheckFailed AmountTooLarge Hold Lent AboveMax OtherLoan";
    let missed = Vec::from_iter(wanted.split(' ').filter(|&kind| !seen.contains(kind)));
    assert!(missed.is_empty(), "the runs never came to {missed:?}");
}
