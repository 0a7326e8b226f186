//! Lies about keyed requests, and about what came of them.
//!
//! A verifier knows nothing of used keys. So a block that screens falsely is a valid one, and only
//! the committee's missing signatures reject it.

use kedge_ledger::{
    Amount, Assumption, Batch, CallKind, Currency, Decline, Digest, Input, Key, KeyedRequest, Leg,
    Order, OrderId, Outcome, Piece, Record, Reference, Remarks, Requested, Requests, ScopedKey,
    Screened, Seen, ShardId, Signed, Step, Timestamp, Transfer,
};
use rand::{RngExt, seq::IteratorRandom};

use super::{Attack, Forger, Forgery, Kind, kind::rejected};

pub(super) const KINDS: &[Kind] = &[
    Kind::crooked("requests/lane changed", change_lane),
    Kind::crooked("requests/lane's nonce changed", |it| it.misquote(|it| it.lane.nonce.0 += 1)),
    Kind::crooked("requests/seen shard changed", change_seen_shard),
    Kind::crooked("requests/seen rebuilds changed", |it| it.misquote(|it| it.seen.rebuilds += 1)),
    Kind::crooked("requests/seen height changed", |it| it.misquote(|it| it.seen.height.0 += 1)),
    Kind::crooked("requests/request added", |it| it.misquote(|it| it.requests.truncate(1))),
    Kind::crooked("requests/request removed", remove_request),
    Kind::crooked("requests/reordered", |it| it.misquote(|it| it.requests.reverse())),
    Kind::crooked("requests/scope changed", change_scope),
    Kind::crooked("requests/key changed", |it| it.misquote_split(|it| it.id.key.0[0] ^= 1)),
    Kind::crooked("requests/second key changed", |it| {
        it.misquote_split(|it| flip(&mut it.second_key))
    }),
    Kind::crooked("requests/digest changed", |it| it.misquote_split(|it| spoil(&mut it.digest))),
    Kind::crooked("requests/kind changed", |it| it.misquote_split(|it| relabel(&mut it.digest))),
    Kind::crooked("requests/remarks changed", |it| {
        it.misquote_split(|it| {
            it.remarks.assumes = match it.remarks.assumes {
                Assumption::Nothing => Assumption::Currency,
                _ => Assumption::Nothing,
            }
        })
    }),
    Kind::crooked("requests/false digest of a payment", |it| {
        it.obey_unlawful(|it| split(it).digest = Digest::of_call(CallKind::Payment, b"another"))
    }),
    Kind::crooked("requests/epoch changed", |it| it.misquote_split(|it| it.epoch.0 += 1)),
    Kind::crooked("requests/deadline changed", change_deadline),
    Kind::crooked("requests/metadata changed", |it| it.misquote_split(|it| it.metadata.push(0))),
    Kind::crooked("requests/step added", |it| it.misquote_split(|it| it.steps.truncate(1))),
    Kind::crooked("requests/steps reordered", |it| it.misquote_split(|it| it.steps.reverse())),
    Kind::crooked("requests/payer changed", |it| it.misquote_leg(|it| it.payer = it.payee)),
    Kind::crooked("requests/payee changed", |it| it.misquote_leg(|it| it.payee = it.payer)),
    Kind::crooked("requests/currency changed", |it| it.misquote_leg(|it| it.currency.0 += 1)),
    Kind::crooked("requests/amount changed", |it| it.misquote_leg(|it| it.amount.0 += 1)),
    Kind::crooked("requests/reference changed", |it| it.misquote_leg(|it| it.reference.0[0] ^= 1)),
    Kind::crooked("requests/signed by a stranger", sign_as_stranger),
    Kind::crooked("requests/signed for another ledger", sign_for_twin),
    Kind::crooked("requests/batch repeated", repeat),
    Kind::crooked("requests/lane's nonce skipped", |it| {
        it.obey_unlawful(|it| it.lane.nonce.0 += 1)
    }),
    Kind::crooked("requests/of another epoch", |it| it.obey_unlawful(|it| split(it).epoch.0 += 1)),
    Kind::crooked("requests/of another currency", |it| {
        it.obey_unlawful(|it| last_leg(it).currency.0 += 1)
    }),
    Kind::crooked("requests/of nothing", |it| it.obey_unlawful(|it| last_leg(it).amount.0 = 0)),
    Kind::crooked("requests/overdrawn", |it| it.obey_unlawful(|it| last_leg(it).amount = TOO_MUCH)),
    Kind::crooked("requests/from another's account", pay_from_another),
    Kind::crooked("requests/with another's key", use_key_of_another),
    Kind::crooked("requests/done after the deadline", miss_deadline),
    Kind::crooked("requests/falsely declined", decline),
    Kind::crooked("requests/split half done", do_half),
    Kind::crooked("requests/run though screened out", run_screened_out),
    Kind::crooked("requests/skipped though passed", skip_passed),
    Kind::invalid("requests/key left free", leave_key_free, rejected!(Mismatch(Records))),
    Kind::invalid("requests/falsely recorded", misrecord, rejected!(Mismatch(Records))),
    Kind { name: "uncommitted/screening changed", attack: Attack::Uncommitted(change_screening) },
    Kind { name: "uncommitted/slot dealt", attack: Attack::Uncommitted(deal_slot) },
];

/// More than any history's supply.
const TOO_MUCH: Amount = Amount(1 << 60);

impl Forger<'_> {
    /// A split of two legs and a cancellation, which would both be done if the lane's owner signed now.
    pub(super) fn requests(&mut self) -> Option<Requests> {
        let Transfer { payer, nonce, payee, amount, reference, .. } = self.payment()?;
        let first = Leg { payer, payee, currency: Currency::FIRST, amount, reference };
        let (payee, reference) = (self.payee(payer)?, Reference(self.random.random()));
        let second = Leg { payee, amount: Amount(1), reference, ..first };
        let (books, random) = (&self.vault.books, &mut *self.random);
        let request = |legs: &[Leg]| KeyedRequest {
            id: ScopedKey { scope: payer, key: Key(random.random()) },
            second_key: random.random_ratio(1, 4).then(|| Key(random.random())),
            digest: Digest::Full(CallKind::Update, random.random()),
            remarks: Remarks::default(),
            epoch: books.map.home(payer.bucket()).epoch,
            deadline: random.random_ratio(1, 2).then_some(Timestamp(u64::MAX)),
            metadata: vec![random.random(); random.random_range(0..4)],
            steps: legs.iter().copied().map(Step::Pay).collect(),
        };
        Some(Requests {
            lane: OrderId { payer, nonce },
            seen: Seen { shard: books.shard, rebuilds: 0, height: books.height },
            requests: [&[first, second][..], &[]].map(request).into(),
        })
    }

    /// `requests`, with the genuine signature of their lane's owner.
    pub(super) fn sign(&self, requests: &Requests) -> Signed<Requests> {
        self.ledger.sign(requests.clone(), &self.ledger.keys.owner(requests.lane.payer))
    }

    /// Takes the lane's nonce and does every request, whatever its signer, epoch, deadline or funds.
    pub(super) fn carry_out(&mut self, requests: &Requests) -> Option<()> {
        self.obey(Order::Cancel(requests.lane))?;
        for request in &requests.requests {
            request.steps.iter().try_for_each(|step| self.take_step(step))?;
            let outcome = Outcome::Done { records: request.steps.len() as u8 };
            self.records.push(Record::Requested(request.ended(outcome)));
        }
        Some(())
    }

    fn take_step(&mut self, step: &Step) -> Option<()> {
        let Step::Pay(leg) = step else { return None };
        self.obey(Order::Pay(leg.with(self.vault.accounts.get(&leg.payer)?.nonce)))
    }

    /// Carries out lawful requests under the signature of others, which differ by `difference`.
    /// Nothing but the signature is wrong with the block.
    fn misquote(mut self, difference: impl FnOnce(&mut Requests)) -> Option<Forgery> {
        let body = self.requests()?;
        let mut signed = body.clone();
        difference(&mut signed);
        let genuine = (signed != body).then(|| self.sign(&signed))?;
        self.seal_with(Signed { body, ..genuine }.into())
    }

    fn misquote_split(self, difference: impl FnOnce(&mut KeyedRequest)) -> Option<Forgery> {
        self.misquote(|requests| difference(split(requests)))
    }

    fn misquote_leg(self, difference: impl FnOnce(&mut Leg)) -> Option<Forgery> {
        self.misquote(|requests| difference(last_leg(requests)))
    }

    /// Carries out requests that their owner did sign, and that `flaw` has put against the rules.
    fn obey_unlawful(mut self, flaw: impl FnOnce(&mut Requests)) -> Option<Forgery> {
        let lawful = self.requests()?;
        let mut flawed = lawful.clone();
        flaw(&mut flawed);
        let signed = (flawed != lawful).then(|| self.sign(&flawed))?;
        self.seal_with(signed.into())
    }

    /// Puts a batch of just the split in the block, takes its lane's nonce, and gives the split.
    fn begin_split(&mut self, mut requests: Requests) -> Option<KeyedRequest> {
        requests.requests.truncate(1);
        self.show(self.sign(&requests).into());
        self.obey(Order::Cancel(requests.lane))?;
        requests.requests.pop()
    }

    /// Carries out lawful requests, and takes the last `Requested` out of the records.
    fn withhold_record(&mut self) -> Option<Requested> {
        let mut requests = self.requests()?;
        requests.requests.reverse();
        self.force(self.sign(&requests).into())?;
        let Record::Requested(requested) = self.records.pop()? else { return None };
        Some(requested)
    }

    /// Changes what the committee added to an honest batch that is still to come.
    fn amend_batch(mut self, change: impl FnOnce(&mut Batch)) -> Option<Forgery> {
        let mut inputs = self.rest.iter_mut().flat_map(|piece| &mut piece.inputs);
        let checked = inputs.find(|it| matches!(it.sound(), Ok(Input::Requests(_))))?;
        let Input::Requests(mut batch) = checked.clone().into_input() else { return None };
        change(&mut batch);
        *checked = self.ledger.piece([Input::Requests(batch)]).inputs.pop()?;
        self.seal()
    }
}

fn spoil(digest: &mut Digest) {
    match digest {
        Digest::Short([.., last]) | Digest::Full(_, [.., last]) => *last ^= 1,
    }
}

fn relabel(digest: &mut Digest) {
    let Digest::Full(kind, _) = digest else {
        unreachable!("a forger's requests have full digests")
    };
    *kind = CallKind::Sweep;
}

fn split(requests: &mut Requests) -> &mut KeyedRequest {
    &mut requests.requests[0]
}

fn last_leg(requests: &mut Requests) -> &mut Leg {
    let Step::Pay(leg) = &mut split(requests).steps[1] else { unreachable!("a split only pays") };
    leg
}

fn flip(key: &mut Option<Key>) {
    *key = key.xor(Some(Key([0; 16])));
}

fn change_lane(mut forger: Forger) -> Option<Forgery> {
    let (other, _) = forger.resident()?;
    forger.misquote(|it| it.lane.payer = other)
}

fn change_seen_shard(forger: Forger) -> Option<Forgery> {
    let other = ShardId::first(2).find(|&it| it != forger.vault.books.shard)?;
    forger.misquote(|it| it.seen.shard = other)
}

fn remove_request(forger: Forger) -> Option<Forgery> {
    forger.misquote(|it| it.requests.extend_from_within(..1))
}

fn change_scope(mut forger: Forger) -> Option<Forgery> {
    let (other, _) = forger.resident()?;
    forger.misquote_split(|it| it.id.scope = other)
}

fn change_deadline(forger: Forger) -> Option<Forgery> {
    let deadline = Timestamp(forger.random.random());
    forger.misquote_split(|it| it.deadline = Some(deadline))
}

fn sign_as_stranger(mut forger: Forger) -> Option<Forgery> {
    let signed = forger.ledger.sign(forger.requests()?, &forger.history.rogue);
    forger.seal_with(signed.into())
}

fn sign_for_twin(mut forger: Forger) -> Option<Forgery> {
    let requests = forger.requests()?;
    let key = forger.ledger.keys.owner(requests.lane.payer);
    let signed = Signed::new(forger.history.twin.id(), requests, &key);
    forger.seal_with(signed.into())
}

fn repeat(mut forger: Forger) -> Option<Forgery> {
    let requests = forger.requests()?;
    let input = Input::from(forger.sign(&requests));
    forger.force(input.clone())?;
    forger.seal_with(input)
}

/// Each account of a history has an owner of its own.
fn pay_from_another(mut forger: Forger) -> Option<Forgery> {
    let victim = forger.payment()?.payer;
    forger.obey_unlawful(|it| {
        if victim.bucket() == it.lane.payer.bucket() {
            last_leg(it).payer = victim;
        }
    })
}

fn use_key_of_another(mut forger: Forger) -> Option<Forgery> {
    let (victim, _) = forger.resident()?;
    forger.obey_unlawful(|it| it.requests[1].id.scope = victim)
}

fn miss_deadline(mut forger: Forger) -> Option<Forgery> {
    let (mut requests, time) = (forger.requests()?, forger.random.random_range(1..=u64::MAX));
    split(&mut requests).deadline = Some(Timestamp(time - 1));
    forger.carry_out(&requests)?;
    let piece = forger.ledger.piece([forger.sign(&requests).into()]);
    forger.pieces.push(Piece { time: Timestamp(time), ..piece });
    forger.seal()
}

fn decline(mut forger: Forger) -> Option<Forgery> {
    use Decline::{Expired, Frozen, InsufficientFunds, NoSuchPayee, WrongCurrency};
    let excuses = [Expired, Frozen, InsufficientFunds, NoSuchPayee, WrongCurrency];
    let (requests, why) = (forger.requests()?, excuses.into_iter().choose(forger.random)?);
    let split = forger.begin_split(requests)?;
    let outcome = Outcome::Declined { step: forger.random.random_range(0..2), why };
    forger.records.push(Record::Requested(split.ended(outcome)));
    forger.seal()
}

/// The first leg stays although the second fails, or the second is just left out.
fn do_half(mut forger: Forger) -> Option<Forgery> {
    let (mut requests, mut outcome) = (forger.requests()?, Outcome::Done { records: 1 });
    if forger.random.random() {
        last_leg(&mut requests).amount = TOO_MUCH;
        outcome = Outcome::Declined { step: 1, why: Decline::InsufficientFunds };
    }
    let split = forger.begin_split(requests)?;
    forger.take_step(&split.steps[0])?;
    forger.records.push(Record::Requested(split.ended(outcome)));
    forger.seal()
}

fn run_screened_out(mut forger: Forger) -> Option<Forgery> {
    let requests = forger.requests()?;
    let mut batch = Batch::from(forger.sign(&requests));
    batch.screened[0] = if forger.random.random() { Screened::Repeated } else { Screened::Stale };
    forger.seal_with(Input::Requests(batch))
}

fn skip_passed(mut forger: Forger) -> Option<Forgery> {
    let requests = forger.requests()?;
    forger.begin_split(requests)?;
    forger.seal()
}

fn leave_key_free(mut forger: Forger) -> Option<Forgery> {
    forger.withhold_record()?;
    forger.seal()
}

fn misrecord(mut forger: Forger) -> Option<Forgery> {
    let mut record = forger.withhold_record()?;
    match forger.random.random_range(0..6) {
        0 => record.id.scope = forger.payee(record.id.scope)?,
        1 => record.id.key.0[0] ^= 1,
        2 => flip(&mut record.second_key),
        3 => spoil(&mut record.digest),
        4 => relabel(&mut record.digest),
        _ => record.outcome = Outcome::Done { records: 0 },
    }
    forger.records.push(Record::Requested(record));
    forger.seal()
}

fn change_screening(forger: Forger) -> Option<Forgery> {
    forger.amend_batch(|batch| {
        let has_passed = batch.screened[0] == Screened::Passed;
        batch.screened[0] = if has_passed { Screened::Repeated } else { Screened::Passed };
    })
}

fn deal_slot(forger: Forger) -> Option<Forgery> {
    forger.amend_batch(|batch| batch.slots.push((0, 7)))
}
