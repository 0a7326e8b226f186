//! The open block as far as it has got, for proving some of it before it is sealed.

use super::Trees;
use crate::{Amount, Books, BucketWitness, Executor, Flaws, Piece, Touched, Witness};

/// A copy of an open block's first pieces, with every account that the block has looked at.
#[derive(Debug)]
pub struct Prefix {
    pieces: Vec<Piece>,
    flaws: Flaws,
    prior: Books,
    touched: Vec<Touched>,
}

impl Executor {
    /// Copies the open block's first `count` pieces.
    ///
    /// # Panics
    ///
    /// If it has fewer.
    pub fn prefix(&self, count: usize) -> Prefix {
        Prefix {
            pieces: self.open().pieces[..count].to_vec(),
            flaws: self.open().flaws.clone(),
            prior: self.closed().books().clone(),
            touched: self.open().overlay.touched.clone(),
        }
    }
}

impl Trees {
    /// Whether they have been [shed](Self::shed), and so can witness nothing.
    pub fn are_shed(&self) -> bool {
        self.shed.is_some()
    }

    /// What sealing would give for `prefix`, but for the header. Its block must move no bucket.
    pub fn witness(&self, prefix: Prefix) -> (Vec<Piece>, Witness, Flaws) {
        let Prefix { pieces, flaws, prior, touched } = prefix;
        assert!(prior.height == self.summary.height && !self.are_shed(), "they are of its block");
        let touched = Touched::in_tree_order(&touched);
        let of_bucket = |group: &[Touched]| {
            let held = &self.held[group[0].id.bucket().index()];
            BucketWitness {
                total: held.summary.map_or(Amount::ZERO, |summary| summary.total),
                proof: held.tree.multiproof(group.iter().map(|it| it.id.slot())),
            }
        };
        let positions = Touched::by_bucket(&touched).map(|group| group[0].id.bucket().position());
        let witness = Witness {
            books: prior,
            accounts: touched.iter().map(|it| (it.id, it.before())).collect(),
            buckets: Touched::by_bucket(&touched).map(of_bucket).collect(),
            proof: self.buckets.multiproof(positions),
        };
        (pieces, witness, flaws)
    }
}
