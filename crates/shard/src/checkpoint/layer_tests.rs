use std::sync::Arc;

use kedge_committee::{LogIndex, Position, Seating};
use kedge_ledger::{
    AccountId, Accounts, Anchor, Appointment, Appointments, Block, Currency, Digest, Executor,
    Input, KeyedRequest, Nonce, Opening, OrderId, Residents, Rights, Seen, State, Step, ThisThread,
    Trees,
    testing::{Fixture, Setup, account, key, shard, stage, transfer},
};

use super::*;
use crate::{Chain, outbox::Outbox};

const ACCOUNTS: u64 = 20_000;

/// Each with how far it had swept.
type Layers = Vec<(u64, Vec<u8>)>;

/// Shard 0 of two, and the layers of its newest checkpoint as a store would keep them.
struct Story {
    ledger: Fixture,
    executor: Executor,
    trees: Trees,
    other: State,
    outbox: Outbox,
    departed: Vec<Residents>,
    anchored: Option<(Seal, Arc<Anchor>)>,
    deltas: Vec<Arc<Delta>>,
    parent: Parent,
    layers: Layers,
    head: Vec<u8>,
}

impl Story {
    fn new() -> Self {
        let ledger = Setup::new(2, vec![1000; ACCOUNTS as usize]).build();
        let (executor, trees) = ledger.origin(shard(0)).split();
        let (outbox, departed, anchored, deltas, layers, head) = Default::default();
        let (other, parent) = (ledger.origin(shard(1)), Parent::origin());
        Self {
            ledger,
            executor,
            trees,
            other,
            outbox,
            departed,
            anchored,
            deltas,
            parent,
            layers,
            head,
        }
    }

    /// Seals and anchors a block, and gives the bundles that it sent.
    fn block(&mut self, inputs: impl IntoIterator<Item = Input>) -> (Block, Vec<Input>) {
        let genesis = &self.ledger.genesis;
        assert_eq!(self.executor.execute(genesis, self.ledger.piece(inputs)).unwrap(), []);
        let closed = self.executor.close().unwrap();
        self.deltas.push(Arc::new(Delta::of(&closed)));
        let index = LogIndex(closed.block().books().height.0);
        let position = Position { index, ..Position::default() };
        let seal = Seal::new(position, Seating::default(), self.executor.staging());
        let commitment = self.trees.commit(&ThisThread, genesis, &closed, seal.hash());
        let block = self.executor.finish(closed, commitment).block;
        let anchor = self.ledger.anchor_one(block.header);
        let bundles = self.ledger.bundles(&block, &anchor);
        bundles.iter().for_each(|bundle| self.outbox.push(bundle.clone().into()));
        self.departed.extend(block.departed.clone());
        self.anchored = Some((seal, Arc::new(anchor)));
        (block, bundles.into_iter().map(Input::from).collect())
    }

    /// Ten payments between accounts all over the shard, and two openings, one with a far number.
    fn traffic(&mut self, round: u64) {
        let here = |id: &AccountId| self.executor.open().books().holds(id.bucket());
        let ids = (0..20).map(|nth| account((round * 20 + nth) * 2 * 487 % ACCOUNTS));
        let ids = Vec::from_iter(ids.filter(here));
        let pay = |pair: &[AccountId]| {
            let nonce = self.executor.account(pair[0]).unwrap().nonce.0;
            self.ledger.pay(transfer(pair[0].get(), nonce, pair[1].get(), 3))
        };
        let opened = [ACCOUNTS + 2 * round, (1 << 39) - 2 * 4099 * round].map(account);
        let opening = self.ledger.open(opened.into_iter().filter(here));
        self.block(Vec::from_iter(ids.chunks_exact(2).map(pay).chain([opening])));
    }

    /// Writes a checkpoint, and gives the bytes in its new layers.
    fn checkpoint(&mut self) -> usize {
        let (seal, anchor) = self.anchored.clone().unwrap();
        let plan = CheckpointPlan { parent: self.parent, layer_accounts: 1 };
        let image = Image::new(self.executor.closed(), plan, std::mem::take(&mut self.deltas));
        let (outbox, departed) = (self.outbox.clone(), self.departed.clone());
        let checkpoint = Checkpoint { seal, anchor, outbox, departed, image };
        let parent = self.parent.swept.map(|swept| (self.parent.position, swept));
        assert!(checkpoint.parent().is_none() || checkpoint.parent() == parent);
        self.layers.retain(|it| checkpoint.parent().is_some() && checkpoint.needs_layer(it.0));
        let mut written = 0;
        for layer in checkpoint.layers() {
            let mut bytes = Vec::new();
            layer.write(&mut bytes).unwrap();
            written += bytes.len();
            self.layers.push((layer.swept(), bytes));
        }
        self.head.clear();
        checkpoint.write_head(&mut self.head).unwrap();
        let swept = checkpoint.layers().last().map(Layer::swept);
        self.parent =
            Parent { position: checkpoint.position(), height: checkpoint.height(), swept };
        written
    }

    fn stream(&self) -> Vec<u8> {
        self.layers.iter().flat_map(|it| &it.1).chain(&self.head).copied().collect()
    }

    /// Reads `stream` in pieces that end anywhere.
    fn read(&self, stream: &[u8], has_origin: bool) -> Result<Chain, CheckpointError> {
        let origin = has_origin.then(|| self.ledger.origin(shard(0)).sealed().table());
        let origin = move || origin.clone().ok_or_else(|| std::io::Error::other("it is gone"));
        let mut reader = CheckpointReader::new(Arc::new(origin));
        stream.chunks(997).for_each(|piece| reader.push(piece, &ThisThread));
        reader.finish(&self.ledger.genesis, shard(0), &ThisThread)
    }

    /// The reader compares every account with the anchored root.
    fn assert_loads(&self) {
        let chain = self.read(&self.stream(), true).unwrap();
        assert_eq!(chain.last_anchor().unwrap().header.state, *self.trees.summary());
    }
}

#[test]
fn each_checkpoint_writes_a_small_part_of_the_state_and_yet_loads_whole() {
    let mut story = Story::new();
    let state_bytes = borsh::object_length(story.executor.closed()).unwrap();
    for round in 0..140 {
        story.traffic(round);
        assert!(story.checkpoint() < state_bytes / 40);
        assert!(story.layers.len() <= 66 && story.stream().len() < state_bytes * 5 / 4);
        if round % 7 == 0 || (60..68).contains(&round) {
            story.assert_loads();
        }
    }
}

/// Then one batch has changes to a bucket from before its turn in the sweep, and from after it.
#[test]
fn all_layers_can_be_read_in_one_batch() {
    let mut story = Story::new();
    for round in 0..70 {
        story.traffic(round);
        let nonce = story.executor.account(account(4000)).unwrap().nonce.0;
        story.block([story.ledger.pay(transfer(4000, nonce, 2, 1))]);
        story.checkpoint();
    }
    let mut reader = CheckpointReader::new(Arc::new(|| Err(std::io::Error::other("it is gone"))));
    reader.push(&story.stream(), &ThisThread);
    let chain = reader.finish(&story.ledger.genesis, shard(0), &ThisThread).unwrap();
    assert_eq!(chain.last_anchor().unwrap().header.state, *story.trees.summary());
}

#[test]
fn the_starting_accounts_are_needed_only_until_the_sweep_has_gone_round() {
    let mut story = Story::new();
    for round in 0..64 {
        story.traffic(round);
        story.checkpoint();
        if round == 30 {
            assert!(matches!(story.read(&story.stream(), false), Err(CheckpointError::Origin(_))));
        }
    }
    story.read(&story.stream(), false).unwrap();
}

#[test]
fn a_checkpoint_with_no_parent_needs_nothing_else_and_can_be_built_on() {
    let mut story = Story::new();
    story.traffic(0);
    story.parent.swept = None;
    for round in 1..5 {
        story.checkpoint();
        story.read(&story.stream(), false).unwrap();
        story.traffic(round);
    }
}

#[test]
fn an_account_that_is_opened_and_then_paid_twice_has_its_last_balance() {
    let (mut story, payee) = (Story::new(), 1 << 30 | 4000);
    story.block([story.ledger.open([account(payee)])]);
    for nonce in 0..2 {
        story.block([story.ledger.pay(transfer(4002, nonce, payee, 5))]);
    }
    story.checkpoint();
    let chain = story.read(&story.stream(), true).unwrap();
    assert_eq!(chain.account(account(payee)).unwrap().unwrap().balance.0, 10);
}

#[test]
fn a_bucket_can_leave_and_come_back_changed_with_or_without_a_checkpoint_between() {
    for is_checkpointed_while_away in [false, true] {
        let (mut story, bucket) = (Story::new(), account(4000).bucket());
        story.traffic(0);
        story.checkpoint();
        story.block([
            story.ledger.pay(transfer(4000, 0, 2, 1)),
            story.ledger.open([account(4000 + (4096 << 9))]),
        ]);
        let map = story.ledger.genesis.map();
        let (departure, bundles) = story.block([story.ledger.move_to(shard(1), &map, [bucket])]);
        if is_checkpointed_while_away {
            story.checkpoint();
            story.assert_loads();
        }

        let Story { ledger, other, executor, .. } = &mut story;
        stage(other, &departure);
        ledger.block(other, bundles);
        ledger.block(other, [ledger.pay(transfer(4000, 1, 4000 + 4096, 7))]);
        let order = ledger.move_to(shard(0), &other.sealed().books().map, [bucket]);
        let homecoming = ledger.block(other, [order]).block;
        let anchor = ledger.anchor_one(homecoming.header);
        for (hand_over, _, accounts) in homecoming.hand_overs() {
            executor.stage(&accounts.parcel(hand_over, 0, usize::MAX)).unwrap();
        }
        let bundles = ledger.bundles(&homecoming, &anchor);
        story.block(bundles.into_iter().map(Input::from));
        story.checkpoint();
        let chain = story.read(&story.stream(), true).unwrap();
        assert_eq!(chain.account(account(4000 + 4096)).unwrap().unwrap().balance.0, 1007);
    }
}

#[test]
fn layers_that_are_missing_swapped_or_altered_are_refused() {
    let mut story = Story::new();
    story.parent.swept = None;
    for _ in 0..3 {
        let nonce = story.executor.account(account(4000)).unwrap().nonce.0;
        story.block([story.ledger.pay(transfer(4000, nonce, 4002, 1))]);
        story.checkpoint();
    }
    let (honest, count) = (story.layers.clone(), story.layers.len());
    let forgeries: [&dyn Fn(&mut Layers); 5] = [
        &|layers| drop(layers.pop()),
        &|layers| drop(layers.remove(count / 2)),
        &|layers| layers.swap(count - 1, count - 2),
        &|layers| layers[count - 1].1.truncate(100),
        &|layers| *layers[count - 1].1.last_mut().unwrap() ^= 1,
    ];
    for forge in forgeries {
        story.layers.clone_from(&honest);
        forge(&mut story.layers);
        assert!(story.read(&story.stream(), true).is_err());
    }
}

#[test]
fn a_change_to_only_an_accounts_terms_or_owner_is_in_the_next_layer() {
    let (mut story, officer, rekeyed) = (Story::new(), account(ACCOUNTS + 4000), account(4002));
    let keys = story.ledger.keys;
    let appoint = |story: &mut Story, appointment| {
        let signed = story.ledger.sign(Appointments(vec![appointment]), &keys.operator());
        story.block([Input::Appointments(signed)]);
    };
    let opening = Opening { account: officer, owner: keys.owner(officer).public() };
    let rights = Rights { recover: true, ..Rights::default() };
    appoint(
        &mut story,
        Appointment::Open { opening, currency: Currency::FIRST, name: None, rights },
    );
    story.checkpoint();
    story.assert_loads();

    let step = Step::Rekey(rekeyed, opening.owner);
    let request = KeyedRequest::new(key(rekeyed.get(), "new owner"), Digest::of(b""), [step]);
    let lane = OrderId { payer: officer, nonce: Nonce(0) };
    let seen = Seen { shard: shard(0), height: story.parent.height, rebuilds: 0 };
    story.block([story.ledger.batch(lane, seen, [request])]);
    appoint(&mut story, Appointment::Dismiss(officer));
    story.checkpoint();
    let chain = story.read(&story.stream(), true).unwrap();
    let [officer, rekeyed] = [officer, rekeyed].map(|id| chain.account(id).unwrap().unwrap());
    assert_eq!((officer.terms.role.rights(), rekeyed.owner), (Rights::default(), opening.owner));
}
