use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::*;

const PAYER: AccountId = AccountId::TREASURY;

/// Payments 0, 1 and 2 hold nonces 7, 8 and 9.
fn three_in_line() -> Nonces {
    let mut nonces = Nonces::new(vec![7]);
    (0..3).for_each(|payment| nonces.place(PAYER, payment));
    assert_eq!(steps(&mut nonces), [send(0, 7), send(1, 8), send(2, 9)]);
    nonces
}

fn steps(nonces: &mut Nonces) -> Vec<Step> {
    std::iter::from_fn(|| nonces.poll()).collect()
}

fn send(payment: Number, nonce: u64) -> Step {
    Step::Send { payment, nonce: Nonce(nonce), turn: Turn::Last }
}

fn fill(payment: Number, nonce: u64) -> Step {
    Step::Send { payment, nonce: Nonce(nonce), turn: Turn::Filling }
}

#[test]
fn the_next_payment_reuses_a_nonce_that_was_given_up() {
    let mut nonces = three_in_line();
    nonces.refuse(PAYER, Nonce(9), true);
    nonces.place(PAYER, 3);
    assert_eq!(steps(&mut nonces), [Step::Drop(2), send(3, 9)]);

    nonces.refuse(PAYER, Nonce(7), true);
    nonces.place(PAYER, 4);
    assert_eq!(steps(&mut nonces), [Step::Recall(3), Step::Drop(0), fill(4, 7)]);
}

#[test]
fn orders_behind_a_hole_are_not_stranded_when_no_payment_follows() {
    let mut nonces = three_in_line();
    nonces.refuse(PAYER, Nonce(7), true);
    assert_eq!(steps(&mut nonces), [Step::Recall(2)]);
    nonces.refuse(PAYER, Nonce(9), false);
    assert_eq!(steps(&mut nonces), [fill(2, 7), Step::Drop(0)]);
}

#[test]
fn an_order_in_doubt_keeps_its_nonce_and_has_its_way_cleared() {
    let mut nonces = three_in_line();
    nonces.refuse(PAYER, Nonce(7), true);
    nonces.doubt(PAYER, Nonce(9));
    let revived = Step::Send { payment: 0, nonce: Nonce(7), turn: Turn::Insisting };
    assert_eq!(steps(&mut nonces), [Step::Recall(2), revived]);
}

/// An order that the client is retrying.
#[derive(Clone, Copy, Default)]
struct Sent {
    payment: Number,
    insist: bool,
    recalled: bool,
    in_doubt: bool,
}

/// One payer's orders, and a ledger that takes only the next nonce.
#[derive(Default)]
struct Model {
    sent: BTreeMap<Nonce, Sent>,
    applied: Vec<Number>,
    dropped: Vec<Number>,
}

impl Model {
    fn follow(&mut self, nonces: &mut Nonces) {
        for step in steps(nonces) {
            match step {
                Step::Send { payment, nonce, turn } => {
                    assert!(self.sent.values().all(|it| it.payment != payment), "under two nonces");
                    let order =
                        Sent { payment, insist: turn == Turn::Insisting, ..Sent::default() };
                    assert!(self.sent.insert(nonce, order).is_none(), "two under one nonce");
                }
                Step::Recall(payment) => {
                    self.sent.values_mut().find(|it| it.payment == payment).unwrap().recalled =
                        true;
                }
                Step::Drop(payment) => self.dropped.push(payment),
            }
        }
    }

    fn apply_next(&mut self, nonces: &mut Nonces) -> Option<()> {
        let nonce = Nonce(self.applied.len() as u64);
        self.applied.push(self.sent.remove(&nonce)?.payment);
        nonces.used(PAYER, nonce);
        Some(())
    }

    fn stop_retrying(&mut self, nonces: &mut Nonces, nonce: Nonce, doubt: bool, lapsed: bool) {
        let order = self.sent.get_mut(&nonce).unwrap();
        if doubt || order.in_doubt {
            *order = Sent { in_doubt: true, recalled: false, ..*order };
            nonces.doubt(PAYER, nonce);
        } else if order.recalled || !order.insist {
            let lapsed = lapsed || !order.recalled;
            self.sent.remove(&nonce);
            nonces.refuse(PAYER, nonce, lapsed);
        }
    }
}

#[test]
fn whatever_happens_each_payment_ends_once_and_no_order_is_stranded() {
    for seed in 0..2000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut nonces, mut model, mut placed) = (Nonces::new(vec![0]), Model::default(), 0);
        for _ in 0..random.random_range(1..80) {
            match (random.random_range(0..10), model.sent.keys().copied().choose(&mut random)) {
                (0..2, _) => drop(model.apply_next(&mut nonces)),
                (action @ 2..6, Some(nonce)) => {
                    let doubt = action == 2 && seed % 2 == 0;
                    model.stop_retrying(&mut nonces, nonce, doubt, random.random());
                }
                _ => {
                    nonces.place(PAYER, placed);
                    placed += 1;
                }
            }
            model.follow(&mut nonces);
        }
        // The ledger recovers, and from now on nothing is given up.
        while !model.sent.is_empty() {
            if model.apply_next(&mut nonces).is_none() {
                let (&nonce, _) = model.sent.iter().find(|it| it.1.recalled).expect("stranded");
                model.stop_retrying(&mut nonces, nonce, false, false);
            }
            model.follow(&mut nonces);
        }
        let mut ended = [&model.applied[..], &model.dropped].concat();
        ended.sort_unstable();
        assert!(ended.into_iter().eq(0..placed), "seed {seed}");
        assert_eq!((nonces.next[0], nonces.lines.len()), (model.applied.len() as u64, 0));
    }
}
