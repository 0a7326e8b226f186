//! The threads that share the signatures and hashes of one proof or block, so that it is final sooner.

use std::sync::OnceLock;

use kedge_ledger::{Checked, Genesis, Piece, Threads, check_pieces};
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};

/// No share is smaller, because a signature in a smaller batch costs noticeably more.
const MIN_SHARE_INPUTS: usize = 384;
/// A signature over this many bytes costs as much as one more signature.
const BYTES_LIKE_AN_INPUT: u64 = 8192;

/// One pool for all of a verifier's proofs, so that a crowd of them takes no more processors.
pub(crate) struct Checkers {
    threads: usize,
    /// Started when first needed, which for a shard's member takes a large block.
    pool: OnceLock<Option<ThreadPool>>,
}

impl Checkers {
    pub(crate) fn new(threads: usize) -> Self {
        Self { threads, pool: OnceLock::new() }
    }

    /// Gives what [`check_pieces`] gives.
    pub(crate) fn check_pieces(
        &self,
        genesis: &Genesis,
        pieces: Vec<Piece>,
    ) -> Vec<Piece<Checked>> {
        let inputs: usize = pieces.iter().map(weight).sum();
        let shares = (inputs / MIN_SHARE_INPUTS).min(self.threads);
        if shares > 1
            && let Some(pool) = self.pool.get_or_init(|| self.start())
        {
            let shares = deal(pieces, inputs.div_ceil(shares)).into_par_iter();
            return pool.install(|| shares.flat_map_iter(|it| check_pieces(genesis, it)).collect());
        }
        check_pieces(genesis, pieces)
    }

    fn start(&self) -> Option<ThreadPool> {
        let pool = ThreadPoolBuilder::new().num_threads(self.threads);
        let pool = pool.thread_name(|number| format!("checker({number})")).build();
        pool.inspect_err(|error| tracing::warn!("each proof gets only one thread: {error}")).ok()
    }
}

impl Threads for Checkers {
    fn join(&self, left: &mut (dyn FnMut() + Send), right: &mut (dyn FnMut() + Send)) {
        match self.pool.get_or_init(|| self.start()) {
            Some(pool) => pool.join(left, right),
            None => (left(), right()),
        };
    }
}

/// What checking `piece` costs, in inputs of one order each.
fn weight(piece: &Piece) -> usize {
    piece.inputs.len() + (piece.size().bytes / BYTES_LIKE_AN_INPUT) as usize
}

/// Consecutive runs of whole pieces. Each but the last weighs at least `inputs`.
fn deal(pieces: Vec<Piece>, inputs: usize) -> Vec<Vec<Piece>> {
    let (mut shares, mut wanted) = (Vec::<Vec<_>>::new(), 0);
    for piece in pieces {
        if wanted == 0 {
            shares.push(Vec::new());
            wanted = inputs;
        }
        wanted = wanted.saturating_sub(weight(&piece));
        shares.last_mut().expect("one was just begun").push(piece);
    }
    shares
}

#[cfg(test)]
mod tests {
    use kedge_ledger::{
        Input, Timestamp,
        testing::{Setup, transfer},
    };

    use super::*;

    #[test]
    fn several_threads_find_what_one_finds_and_keep_the_order() {
        let ledger = Setup::new(1, [1, 1]).build();
        let input = |nonce| match ledger.pay(transfer(0, nonce, 1, 1)) {
            Input::Orders(mut signed) if nonce % 500 == 7 => {
                signed.signature.0[0] ^= 1;
                Input::Orders(signed)
            }
            input => input,
        };
        let piece = |nth: u64| Piece {
            time: Timestamp(nth),
            busy: Vec::new(),
            inputs: (nth * 40..nth * 41).map(input).collect(),
        };
        let pieces: Vec<_> = (0..60).map(piece).collect();

        let checkers = Checkers::new(3);
        let shared = checkers.check_pieces(&ledger.genesis, pieces.clone());
        assert!(checkers.pool.get().is_some_and(Option::is_some));
        assert!(shared.iter().flat_map(|piece| &piece.inputs).any(|it| it.sound().is_err()));
        assert_eq!(shared, check_pieces(&ledger.genesis, pieces));
    }
}
