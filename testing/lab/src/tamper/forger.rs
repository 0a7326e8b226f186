//! A clever producer. It has an executor of its own that checks nothing, and it redoes every hash.

use std::collections::VecDeque;

use kedge_ledger::{
    Account, AccountId, Accounts, Amount, Bundle, Checked, Decline, Delivery, Format, Hash, Header,
    Input, Order, Piece, Receipt, Record, Reference, Sequence, ShardId, Shipment, Size, Tally,
    Ticket, Transfer, bundles, testing::Fixture,
};
use kedge_merkle::Tree;
use kedge_proof::{MAX_SEGMENTS, Proof, Segment};
use rand::{RngExt, seq::IteratorRandom};

use super::{
    Random,
    history::{History, Scene, random_cuts},
    vault::Vault,
};

/// What a verifier is sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Forgery {
    pub(super) prior_root: Hash,
    pub(super) proof: Proof,
}

/// An honest block, stopped at a random piece so that an attack can be slipped in.
pub(super) struct Forger<'a> {
    pub(super) history: &'a History,
    pub(super) ledger: &'a Fixture,
    pub(super) scene: &'a Scene,
    pub(super) random: &'a mut Random,
    /// The state that the block is said to start from.
    prior: Vault,
    /// The state that it is said to have reached.
    pub(super) vault: Vault,
    /// The inputs so far.
    pub(super) pieces: Vec<Piece<Checked>>,
    /// What is said to have come of them.
    pub(super) records: Vec<Record>,
    /// The honest pieces that are still to come.
    pub(super) rest: VecDeque<Piece<Checked>>,
    /// The cuts that the attack needs: how many pieces come before each, and the state that is said
    /// to be there.
    cuts: Vec<(usize, Vault)>,
    /// How many pieces come before the segment that an attack on a witness is to be made in.
    pub(super) earlier: usize,
    /// The true state at the start of that segment.
    pub(super) start: Vault,
}

impl<'a> Forger<'a> {
    pub(super) fn new(history: &'a History, scene: &'a Scene, random: &'a mut Random) -> Self {
        let cut = random.random_range(0..=scene.pieces.len());
        let mut forger = Self {
            history,
            ledger: &history.ledger,
            scene,
            random,
            prior: scene.prior.clone(),
            vault: scene.prior.clone(),
            pieces: Vec::new(),
            records: Vec::new(),
            rest: scene.pieces.iter().cloned().collect(),
            cuts: Vec::new(),
            earlier: 0,
            start: scene.prior.clone(),
        };
        forger.advance(cut);
        if forger.random.random() {
            (forger.earlier, forger.start) = (cut, forger.vault.clone());
        }
        forger
    }

    /// Throws away the pieces so far, and starts the block from `prior` instead.
    pub(super) fn restart(&mut self, prior: Vault) {
        (self.vault, self.prior) = (prior.clone(), prior);
        self.pieces.clear();
        self.records.clear();
    }

    /// Begins a segment from `state`, where it should have begun from [`start`](Self::start).
    pub(super) fn resume(&mut self, state: Vault) {
        if self.earlier == 0 {
            self.restart(state);
        } else {
            self.vault = state;
            self.cut();
        }
    }

    /// Ends a segment here. The next is said to start from the vault as it now stands.
    pub(super) fn cut(&mut self) {
        self.cuts.push((self.pieces.len(), self.vault.clone()));
    }

    /// Adds a piece with no inputs, which is enough to make a segment.
    pub(super) fn idle(&mut self) {
        self.execute(self.ledger.piece([]));
    }

    /// Executes the rest of the honest pieces.
    pub(super) fn finish(&mut self) {
        self.advance(self.rest.len());
    }

    /// Executes a piece by the rules.
    pub(super) fn execute(&mut self, piece: Piece<Checked>) {
        let executed = self.vault.execute(&self.ledger.genesis, piece.clone());
        self.records.extend(executed.expect("a piece fits a block").0);
        self.pieces.push(piece);
    }

    /// Puts an input in the block, without executing it.
    pub(super) fn show(&mut self, input: Input) {
        self.pieces.push(self.ledger.piece([input]));
    }

    /// Puts an input in the block, and executes it as if it had passed every check.
    pub(super) fn force(&mut self, input: Input) -> Option<()> {
        match &input {
            Input::Orders(signed) => signed.body.0.iter().try_for_each(|&it| self.obey(it))?,
            Input::Bundle(evidence) => self.receive(evidence.source, &evidence.claim.receipts),
            Input::Requests(batch) => self.carry_out(&batch.signed.body)?,
            // It takes the vault's accounts as they are, so it is there that a forger lies.
            Input::Move(_)
            | Input::Homes(_)
            | Input::Appointments(_)
            | Input::Expiries(_)
            | Input::Amended(_) => {
                let piece = self.ledger.piece([input.clone()]);
                self.records.extend(self.vault.execute(&self.ledger.genesis, piece)?.0);
            }
            Input::Openings(signed) => {
                for &opening in &signed.body.0 {
                    let account = Account::new(opening.owner, Amount::ZERO);
                    self.vault.accounts.insert(opening.account, account);
                    self.records.push(Record::Opened(opening));
                }
            }
        }
        self.show(input);
        Some(())
    }

    /// Carries out an order, whoever signed it, whatever its nonce, and with or without the funds.
    pub(super) fn obey(&mut self, order: Order) -> Option<()> {
        self.vault.accounts.get_mut(&order.id().payer)?.nonce = order.id().nonce.next();
        let record = match order {
            Order::Cancel(id) => Record::Cancelled(id),
            Order::Pay(transfer) => self.pay(transfer),
        };
        self.records.push(record);
        Some(())
    }

    /// Takes in receipts, whether or not `source` sent them, and whether or not it is their turn.
    pub(super) fn receive(&mut self, source: ShardId, receipts: &[Receipt]) {
        for &receipt in receipts {
            let sequence = count(&mut self.vault.channel_mut(source).received, receipt);
            let ticket = Ticket { source, destination: self.vault.books.shard, sequence };
            let (transfer, beneficiary) = (*receipt.transfer(), receipt.beneficiary());
            let delivery = if let Some(shard) = self.vault.elsewhere(beneficiary) {
                Delivery::Forwarded(self.send(shard, receipt))
            } else if self.vault.account(beneficiary).is_some() {
                self.vault.credit(beneficiary, transfer.amount);
                Delivery::Credited
            } else {
                Delivery::Returned(self.send(source, Receipt::Return(transfer)))
            };
            self.records.push(Record::Received(receipt, ticket, delivery));
        }
    }

    /// Finishes the block and redoes every hash, unless the block has outgrown its limits.
    pub(super) fn seal(mut self) -> Option<Forgery> {
        self.finish();
        let size: Size = self.pieces.iter().map(Piece::size).sum();
        let fits = !self.pieces.is_empty() && size.fits(self.ledger.genesis.limits.block());
        fits.then(|| self.seal_at_any_size())
    }

    /// The witnesses are those that the verifier will ask for, so that no lie is given away by an
    /// account too many or too few. The signatures are still those of the honest header.
    pub(super) fn seal_at_any_size(mut self) -> Forgery {
        let genesis = &self.ledger.genesis;
        let (segments, truth, true_records) = self.segments();
        // A lie that is in the state alone has to be caught by the later fields of the header.
        let hides = truth.accounts != self.vault.accounts && self.random.random();
        let records = if hides { true_records } else { self.records };

        let pieces: Vec<Piece> = self.pieces.iter().map(bare).collect();
        let header = Header {
            state: self.vault.next_summary(),
            inputs: list(&pieces).root(),
            records: list(&records).root(),
            outbox: list(&bundles(&records, &genesis.limits)).root(),
            ..self.scene.proof.header
        };
        let proof = Proof {
            header,
            endorsements: self.scene.proof.endorsements.clone(),
            enrolment: self.scene.proof.enrolment.clone(),
            segments,
        };
        Forgery { prior_root: header.prior_root, proof }
    }

    /// Forces `input` and seals.
    pub(super) fn seal_with(mut self, input: Input) -> Option<Forgery> {
        self.force(input)?;
        self.seal()
    }

    /// A valid block, made with the executor that checks nothing.
    pub(super) fn keep_the_rules(mut self) -> Option<Forgery> {
        if let Some(evidence) = self.due_bundle() {
            self.force(evidence.into())?;
        }
        if let Some(id) = self.vacancy() {
            self.force(self.ledger.open([id]))?;
        }
        let input = if self.random.random() {
            self.ledger.pay(self.payment()?)
        } else {
            let requests = self.requests()?;
            self.sign(&requests).into()
        };
        self.seal_with(input)
    }

    /// An account that exists here.
    pub(super) fn resident(&mut self) -> Option<(AccountId, Account)> {
        self.vault.accounts.iter().map(|(id, account)| (*id, *account)).choose(self.random)
    }

    /// An account that would live here, and does not exist.
    pub(super) fn vacancy(&mut self) -> Option<AccountId> {
        let mut ids = (0..16).map(|_| self.history.any_account(self.random));
        ids.find(|&id| self.vault.elsewhere(id).is_none() && self.vault.account(id).is_none())
    }

    /// A transfer that would move money if its payer signed it now. Half of the funds stay.
    pub(super) fn payment(&mut self) -> Option<Transfer> {
        let (payer, account) = self.resident().filter(|(_, account)| account.balance.0 >= 4)?;
        Some(Transfer::new(
            payer,
            account.nonce,
            self.payee(payer)?,
            Amount(self.random.random_range(1..=account.balance.0 / 2)),
            Reference(self.random.random()),
        ))
    }

    /// An account that a payment can go to, here or elsewhere.
    pub(super) fn payee(&mut self, other_than: AccountId) -> Option<AccountId> {
        let mut ids = (0..16).map(|_| self.history.any_account(self.random));
        let can_be_paid =
            |id| self.vault.elsewhere(id).is_some() || self.vault.account(id).is_some();
        ids.find(|&id| id != other_than && can_be_paid(id))
    }

    /// A genuine bundle that is the next in its channel, and that the rules would take. One from later
    /// in the history may name a payer who does not exist yet, or bring money that has not left yet.
    pub(super) fn due_bundle(&mut self) -> Option<Shipment> {
        let here = self.vault.books.shard;
        let evidence =
            self.bundle(|bundle, next| bundle.destination == here && bundle.first == next)?;
        let mut payers = evidence.claim.receipts.iter().map(|receipt| receipt.transfer().payer);
        let is_known = |id| self.vault.elsewhere(id).is_some() || self.vault.account(id).is_some();
        let balances = u128::from(self.vault.books.balances) + evidence.claim.total();
        (payers.all(is_known) && balances <= self.ledger.genesis.supply.into()).then_some(evidence)
    }

    /// A genuine bundle that `suits`, which is also told the next number from that bundle's source.
    ///
    /// No honest bundle will follow in this block. It could make good what a false one had claimed.
    pub(super) fn bundle(&mut self, suits: impl Fn(&Bundle, Sequence) -> bool) -> Option<Shipment> {
        for piece in &mut self.rest {
            piece.inputs.retain(|input| !matches!(input.as_ref(), Input::Bundle(_)));
        }
        let books = &self.vault.books;
        let suits = |it: &&Shipment| {
            it.source != books.shard && suits(&it.claim, books.channel(it.source).received.count)
        };
        self.history.bundles.iter().filter(suits).choose(self.random).cloned()
    }

    /// Where each segment starts, and from which state if the attack says so. Besides the attack's
    /// cuts there are some at random.
    fn choose_cuts(&mut self) -> Vec<(usize, Option<Vault>)> {
        let room = (MAX_SEGMENTS - 1).saturating_sub(self.cuts.len());
        let more = if self.pieces.iter().any(Piece::moves_buckets) {
            Vec::new()
        } else if self.cuts.is_empty() && self.pieces.len() == self.scene.pieces.len() {
            // An attack that has changed nothing must give the very proof that it started from.
            self.scene.starts().split_off(1)
        } else {
            random_cuts(self.pieces.len(), room, self.random)
        };
        let mut cuts = vec![(0, None)];
        cuts.extend(self.cuts.drain(..).map(|(at, state)| (at, Some(state))));
        for at in more {
            if cuts.iter().all(|cut| cut.0 != at) {
                cuts.push((at, None));
            }
        }
        cuts.sort_by_key(|cut| cut.0);
        cuts
    }

    /// Executes each segment by the rules, from the state that it is said to start from. Gives the
    /// segments, the state after the last, and the records of all.
    fn segments(&mut self) -> (Vec<Segment>, Vault, Vec<Record>) {
        let (mut segments, mut state, mut records) = (Vec::new(), self.prior.clone(), Vec::new());
        let mut cuts = self.choose_cuts().into_iter().peekable();
        while let Some((first, said)) = cuts.next() {
            let end = cuts.peek().map_or(self.pieces.len(), |next| next.0);
            state = said.unwrap_or(state);
            let is_later = !segments.is_empty();
            let start = if is_later { state.midway() } else { state.clone() };
            let mut touched = Vec::new();
            for piece in &self.pieces[first..end] {
                let executed = state.execute(&self.ledger.genesis, piece.clone());
                let (more, ids) = executed.unwrap_or_default();
                records.extend(more);
                touched.extend(ids);
            }
            segments.push(Segment {
                intermediate_root: is_later.then(|| start.root()),
                pieces: self.pieces[first..end].iter().map(bare).collect(),
                witness: start.witness(touched),
            });
        }
        (segments, state, records)
    }

    fn advance(&mut self, pieces: usize) {
        for piece in self.rest.drain(..pieces).collect::<Vec<_>>() {
            self.execute(piece);
        }
    }

    fn pay(&mut self, transfer: Transfer) -> Record {
        let elsewhere = self.vault.elsewhere(transfer.payee);
        if elsewhere.is_none() && self.vault.account(transfer.payee).is_none() {
            return Record::Declined(transfer, Decline::NoSuchPayee);
        }
        self.vault.debit(transfer.payer, transfer.amount);
        self.vault.credit(transfer.payee, transfer.amount);
        match elsewhere {
            Some(shard) => Record::Sent(transfer, self.send(shard, Receipt::Credit(transfer))),
            None => Record::Paid(transfer),
        }
    }

    fn send(&mut self, destination: ShardId, receipt: Receipt) -> Ticket {
        let sequence = count(&mut self.vault.channel_mut(destination).sent, receipt);
        Ticket { source: self.vault.books.shard, destination, sequence }
    }
}

/// The tree over a list.
pub(super) fn list<T: Format>(items: &[T]) -> Tree {
    items.iter().map(T::leaf).collect()
}

fn bare(piece: &Piece<Checked>) -> Piece {
    let Piece { time, busy, inputs } = piece.clone();
    Piece { time, busy, inputs: inputs.into_iter().map(Checked::into_input).collect() }
}

fn count(tally: &mut Tally, receipt: Receipt) -> Sequence {
    tally.amount += u128::from(receipt.transfer().amount);
    let next = tally.count.next();
    std::mem::replace(&mut tally.count, next)
}
