# 002. Signature rules

## The problem

After the proof, signatures are the largest cost, so they must be checked in batches. But a member
checks a block a few transfers at a time, and a verifier checks it all at once. If one signature
could be valid in one grouping and invalid in another, they would compute different blocks. An
acknowledged block cannot be rebuilt, so that one signature would stop its shard for good.

Ed25519 as usually implemented allows just that: libraries differ on points of small order, and a
batch may judge them differently from a single check.

## The options

Measured in throwaway prototypes before the design, in short runs on a busy machine.

| | 200 crafted signatures |
|---|---|
| `ed25519-dalek` | accepted none singly, and 32 in batches |
| `ed25519-zebra`, which follows ZIP-215 | agreed on all of them |

| `ed25519-zebra`, distinct keys | each |
|---|---|
| alone | 45 us |
| in batches of 64 | 22 us |
| in batches of 1,500 | 17 us |
| the same, with the AVX-512 backend | 14 us |

Checking singly everywhere would also agree, at three times the cost. We took ZIP-215, on every path:
`SignatureBatch` is the only code that checks a signature. `cargo bench -p kedge-proof` now gives 22
to 24 ms for 1,560 signatures by almost as many keys, or about 15 us each, on a busy machine.

## Decisions within it

**Weak keys are refused when an account opens.** ZIP-215 accepts a key of small order, and anybody can
sign for one. Refusing them once keeps that check off the path of each payment.

**The signer's key travels with the signature.** It costs 32 bytes for each signature. In return,
checking needs no state, so it can run on any thread and before the input's place in the log is known.
Execution only compares that key with the account's owner.

**A batch's weights come from its content.** Batch checking needs weights that a forger cannot aim
at, and they usually come from the operating system. We seed them from a hash of every key, signature
and message in the batch. The ledger then draws no randomness, and a simulated run repeats exactly.

**A failed batch is checked again singly.** One bad signature makes its batch cost about four times
as much. The good inputs beside it are not affected.

**A signature covers the format's name, the ledger's id and the version.** Nothing that is signed for
one purpose, or one ledger, is valid for another.

## How we know

`cargo test -p kedge-ledger signatures` judges these alone and in several batches, and requires the
same answer each time: all 196 pairs of the 14 encodings of small-order points, 64 signatures of mixed
order, an unreduced response, and bytes that are no point. It also tries two errors that cancel out
when the weights are equal.

## What it does not give

An owner can make many valid signatures over one message, as under any Ed25519 rules. So nothing is
identified by its signature: the idempotency key is the payer and the nonce.

## Since then

Processors with AVX-512 IFMA [use a second library](053-cpu-a-payment.md#signatures), which follows the same rules and is three times as fast. The tests above run both.
