# VA29. Accounts that a block left alone took its proof past the memory budget

## How it showed

**Found by** whom is not recorded.

This is what was left of [VA2](va2-dear-witness.md). A block of 32,768 payments over random account numbers was proved within its budget of 49 MB.
Beside 500,000 more accounts that it did not touch, it took 71 MB. A full block beside four million took 590 MB, of a budget of 393.

## Cause

Each account near a payer or a payee can put a hash that is not empty in the witness. A prover held the witness five times over: as sealed, as an encoded segment,
in the proof, and in a frame for each of two verifiers. To cut a segment took more still, since all the block's accounts were copied three times.

## Fix

The witness is held as sealed, and once encoded.

- A proof is a `Rope` of its envelope and the segments themselves, and a link sends those bytes from where they lie.
- A whole block is encoded without a copy of its witness. A segment is cut only after its burn, and the pieces before it are replayed one at a time.
- A multiproof keeps no spare room, and a closed block drops the maps that found its accounts.

| payments | accounts beside them | before, MB | now | the budget for those operations |
|--:|--:|--:|--:|--:|
| 32,768 | 500,000 | 71 | 47 | 49 |
| 32,768 | 1,000,000 | | 49 | 49 |
| 32,768 | 4,000,000 | | 53 | 49 |
| 262,144 | none | 362 | 327 | 393 |
| 262,144 | 4,000,000 | 590 | 390 | 393 |

The hashes that remain are needed to reach the root. With over thirty accounts for each payment they pass the term for operations, by about a byte for each account:
4 MB in the third row, where the budget has 760 MB for the accounts themselves.

## Cost

No format changes. The time was not measured.

## Tests

`a_block_is_proved_within_that_budget_beside_accounts_that_it_leaves_alone`, `a_segment_is_proved_within_that_budget_too` and
`a_head_and_its_tail_are_the_encoding_of_their_message`. The first two take a prover's steps one by one, with the functions that a member and its links call.

## Review

An independent review read the cut and the framing. The pinned bytes of proofs and messages are unchanged, the verifier's checks are untouched, and `encode_head` patches only a length that it has just written itself.
The model test now also requires that `prove_span` gives the bytes of `Segment::cut`, for every block and cut. With the proof copied into its frames again, the first test fails.

The excess in the third row has no expected failure, because no member has been shown to pass its budget by it. It grows with the logarithm of the accounts, and the budget's other terms in proportion to them.
[The page on limits](../../docs/reference/limits.md#memory) now says that this one term can be passed.
