//! A few blocks of an honest ledger, which leave behind a genuine value of each of its formats.

mod debts;
mod entries;
mod requests;
mod travel;

use std::sync::LazyLock;

use kedge_ledger::{
    Accounts, Amount, Block, BucketSummary, Busy, Candidate, Charter, Clause, Decline, Delivery,
    Dispatch, Format, Founding, Grounds, Guide, Header, Input, Level, NodeId, Order, Piece, Policy,
    Receipt, Record, Reference, Run, Sealed, Seat, Sequence, State, StoreId, Ticket, Timestamp,
    Transfer, VerifierId,
    testing::{Fixture, Setup, account, location, shard, stage, transfer},
};
use kedge_proof::{Proof, Segment, Span};

/// The story, which is the same every time.
pub static STORY: LazyLock<Story> = LazyLock::new(Story::tell);

/// What happened, and the encodings that came of it.
pub struct Story {
    /// The ledger that it happened on.
    pub ledger: Fixture,
    /// Shard 0 at the end.
    pub(crate) state: State,
    /// Every header that a committee signed.
    pub(crate) headers: Vec<Header>,
    samples: Vec<(&'static str, Vec<u8>)>,
}

impl Story {
    /// The encodings of the format with this name.
    pub fn samples(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        self.samples.iter().filter(move |sample| sample.0 == name).map(|sample| &sample.1[..])
    }

    /// Account 0 pays a neighbour, an account on shard 1, and one there that does not exist.
    /// Then the neighbour's bucket moves to shard 1, with a payment behind it.
    fn tell() -> Self {
        let ledger = Setup { founding: None, ..Setup::new(2, [900, 80, 7]) }.build();
        let [mut near, mut far] = [0, 1].map(|number| ledger.origin(shard(number)));
        let mut story = Self { ledger, state: near.clone(), headers: vec![], samples: vec![] };

        let pay = |nonce, payee, amount| {
            let reference = Reference(*b"invoice 00000042");
            Order::Pay(Transfer { reference, ..transfer(0, nonce, payee, amount) })
        };
        let cancel = Order::Cancel(transfer(0, 5, 0, 0).id());
        let orders =
            [pay(0, 2, 11), pay(1, 1, 12), pay(2, 3, 13), pay(3, 4, 14), pay(4, 2, 999), cancel];
        let inputs = vec![story.ledger.orders(orders), story.ledger.open([account(4096)])];
        let (_, sent) = story.block(&mut near, inputs);
        let (_, returned) = story.block(&mut far, sent);
        story.block(&mut near, returned);

        let map = story.ledger.genesis.map();
        let order = story.ledger.move_to(shard(1), &map, [account(2).bucket()]);
        let (left, handed_over) =
            story.block(&mut near, vec![order, story.ledger.pay(transfer(0, 6, 2, 1))]);
        stage(&mut far, &left);
        let (adopted, _) = story.block(&mut far, handed_over);
        let page = far.sealed().books().map.prove_news(shard(1), &map).remove(0);
        let news = Input::Homes(page.anchored(story.ledger.anchor_one(adopted.header)).into());
        story.keep_input(&news);

        story.prove_in_segments(near.clone());
        story.keep_the_rest(&near);
        story.amend();
        let state = story.make_requests(near.clone());
        story.make_entries(state);
        story.keep_travel();
        story.keep_debts(&near);
        Self { state: near, ..story }
    }

    fn keep_input(&mut self, input: &Input) {
        self.keep(input);
        match input {
            Input::Orders(signed) => self.keep(&signed.body),
            Input::Openings(signed) => self.keep(&signed.body),
            Input::Requests(batch) => self.keep(&batch.signed.body),
            Input::Appointments(signed) => self.keep(&signed.body),
            Input::Amended(evidence) => self.keep(&evidence.amendment),
            Input::Expiries(_) => {}
            Input::Bundle(evidence) => {
                self.keep(&**evidence);
                self.keep(&evidence.claim);
            }
            Input::Move(order) => {
                self.keep(&**order);
                self.keep(&order.signed.body);
            }
            Input::Homes(evidence) => {
                self.keep(&**evidence);
                self.keep(&evidence.claim);
            }
        }
    }

    /// Makes and anchors a block, and gives it with the bundles that it sent.
    fn block(&mut self, state: &mut State, inputs: Vec<Input>) -> (Block, Vec<Input>) {
        inputs.iter().for_each(|input| self.keep_input(input));
        let piece = self.ledger.piece(inputs);
        let piece = Piece {
            time: Timestamp(1 << 50),
            busy: vec![Busy::Shard(shard(9)), Busy::Bucket(account(9).bucket())],
            ..piece
        };
        state.execute(&self.ledger.genesis, piece).expect("the piece fits");
        let sealed = state.seal(&self.ledger.genesis).expect("the block has a piece");
        let block = &sealed.block;
        self.keep_sealed(&sealed);

        let anchor = self.ledger.anchor_one(block.header);
        let record = block.prove_record(0).expect("the block has records");
        let balance = state.sealed().prove_balance(block.changes[0].id).expect("it exists");
        let (_, channel) = state.sealed().books().prove_channels().next().expect("one was used");
        self.keep(&channel.claim);
        self.keep(&record.anchored(anchor.clone()));
        self.keep(&balance.anchored(anchor.clone()));
        self.keep(&channel.anchored(anchor.clone()));
        self.keep(&anchor.listed);
        self.keep(&anchor.main.block);
        self.keep(&anchor);
        self.keep(&Dispatch::from(&block.header));
        let sent = self.ledger.bundles(block, &anchor);
        sent.iter().for_each(|evidence| self.keep(evidence));
        (sealed.block, sent.into_iter().map(Input::from).collect())
    }

    fn keep_sealed(&mut self, Sealed { block, witness, .. }: &Sealed) {
        let Block { header, pieces, records, .. } = block;
        let endorsements = self.ledger.endorse(header);
        let verdict = |verifier| self.ledger.verdict(header, verifier, true);
        let verdicts: Vec<_> = VerifierId::first(2).map(verdict).collect();
        self.keep(&verdicts[1].finding);
        self.keep(&verdicts[1]);
        self.keep(&Candidate { header: *header, endorsements: endorsements.clone(), verdicts });

        let enrolment = (header.shard() == shard(1)).then(|| self.ledger.enrolment(shard(1)));
        let segments = vec![Segment::whole(pieces.clone(), witness.clone())];
        self.keep(&Proof { header: *header, endorsements, enrolment, segments });
        self.keep(block);
        self.samples.extend([Guide::NAME, Run::NAME].into_iter().zip(block.parts()));
        self.keep(header);
        self.keep(&header.state);
        self.keep(witness);
        self.keep(&pieces[0]);
        records.iter().for_each(|record| self.keep(record));
        self.headers.push(*header);
    }

    /// A block of two segments, in which the second pays an account that the first has opened.
    fn prove_in_segments(&mut self, mut state: State) {
        let (ledger, genesis) = (&self.ledger, &self.ledger.genesis);
        let opening = ledger.piece([ledger.open([account(8192)])]);
        state.execute(genesis, opening).expect("the piece fits");
        let sealed = ledger.block(&mut state, [ledger.pay(transfer(0, 7, 8192, 1))]);
        let proof = proof_by_piece(ledger, &sealed);
        self.headers.push(proof.header);
        self.keep(&proof);
    }

    fn keep_the_rest(&mut self, state: &State) {
        let charter = Charter::clone(&self.ledger.genesis);
        self.keep(&charter);
        let policy = Policy { store: Some(StoreId([7; 16])), ..Policy::default() };
        let founding = Some(Founding { level: Level::VERSIONED, policy });
        self.keep(&Charter { founding, ..charter.clone() });
        self.keep(&charter.registry);
        self.keep(&charter.main);
        self.keep(&charter.operator);
        self.keep(&self.ledger.genesis.map());
        self.keep(state.sealed().books());
        self.keep(&state.account(account(0)).expect("it exists"));
        self.keep(&BucketSummary { root: state.summary().buckets, total: Amount(5) });
        self.samples.push(("snapshot", borsh::to_vec(state.sealed()).expect("it is in memory")));

        // The kinds of record that take a backlog, or a bucket that moves.
        let transfer = transfer(1, 2, 3, 4);
        let ticket = Ticket { source: shard(5), destination: shard(6), sequence: Sequence(7) };
        self.keep(&Record::Declined(transfer, Decline::DestinationBusy));
        for delivery in [Delivery::Refunded, Delivery::Forwarded(ticket)] {
            self.keep(&Record::Received(Receipt::Credit(transfer), ticket, delivery));
        }
    }

    /// The ledger gains a shard and a verifier, and a main member moves and is replaced.
    fn amend(&mut self) {
        let (mut ledger, node) = (self.ledger.clone(), NodeId::Main(Seat::ALL[1]));
        let (keys, registry) = (ledger.keys, &self.ledger.genesis.registry);
        let moves = Clause::Relocation(node, location(node, 9000));
        for clause in [keys.next_committee(registry), keys.next_verifier(registry), moves] {
            let signed = ledger.amendment(&ledger.roster().roster, clause.clone());
            self.keep(&signed.body);
            self.keep(&signed);
            ledger.amend(clause);
        }
        self.keep(&ledger.roster());
        let clause = Clause::Retirement(node, kedge_ledger::Generation(8));
        self.keep(&ledger.amendment(&ledger.roster().roster, clause).body);
        let vacancy = kedge_ledger::Vacancy { node, generation: kedge_ledger::Generation(8) };
        let sign = |seat| (seat, keys.main(seat).sign(ledger.genesis.id(), &vacancy));
        let quorum = kedge_ledger::Quorum(Seat::first(3).map(sign).collect());
        let mandate = ledger.mandate(node, ledger.roster().roster.edition().next());
        let grounds = Grounds::Vacancy(vacancy.generation, quorum);
        let spare = keys.spare(kedge_ledger::SpareId(3), Some("east"));
        for clause in [
            Clause::Replacement(node, mandate, grounds.clone()),
            Clause::Replacement(node, mandate, Grounds::LastResort),
            Clause::Spare(spare.clone().into()),
            Clause::Withdrawal(spare.id),
            Clause::Refill(kedge_ledger::Refill { node, grounds, spare }.into()),
        ] {
            self.keep(&ledger.amendment(&ledger.roster().roster, clause).body);
        }
    }

    fn keep<T: Format>(&mut self, value: &T) {
        self.samples.push((T::NAME, value.encode()));
    }
}

/// The proof that has a segment for each piece, or only one if the block cannot be cut.
pub(crate) fn proof_by_piece(ledger: &Fixture, Sealed { block, witness, flaws }: &Sealed) -> Proof {
    let (header, whole) = (block.header, Span::whole(block));
    let mut spans = Vec::from_iter((0..whole.end).map(|start| Span { start, end: start + 1 }));
    if !spans[0].fits(block) {
        spans = vec![whole];
    }
    let cut = |span| Segment::cut(&ledger.genesis, block, witness, flaws, span);
    let segments = spans.into_iter().map(cut).collect();
    Proof { header, endorsements: ledger.endorse(&header), enrolment: None, segments }
}
