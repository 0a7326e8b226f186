# 003. The proof stand-in

## The problem

Kedge is built for a world in which each block costs a prover about a second, and in which the main
shard trusts no producer. It has no real prover. The stand-in has to keep both facts true, or the
rest of the system would be shaped around, and measured against, something easier.

## The options

These were weighed, not built.

| | sound | costs what a prover would | |
|---|---|---|---|
| burn CPU, then emit a token | no | yes | Nothing could be rejected, so nothing about rejection could be tested. |
| a real proof system | yes | yes | A project in itself, and its speed would decide every figure. |
| burn CPU, and carry a witness | yes | yes | Verifying costs as much as executing. |

We took the third. A proof holds the block's inputs and a Merkle witness of the accounts that they look
at. The verifier runs the members' own transition function over that witness, and compares every field
of the header. `prove` and `verify` are the whole interface.

## What it gives

No invalid block verifies, unless BLAKE3 or Ed25519 is broken. The verifier needs only the genesis, the
prior root and the proof, and every rejection is a typed reason.

Every block that executes also verifies, which matters as much, because an acknowledged block cannot
be rebuilt. `cargo test -p kedge-proof --test model` feeds several shards junk and verifies each block.

## What it does not give

**It is not succinct.** For 1,560 transfers the witness is 0.6 to 1 MB, and verifying takes 23 to 31 ms
(`cargo bench -p kedge-proof`, on a busy machine; see [001](001-the-tree.md)). From prototypes before
the design we derived that verifying the whole target once takes 3 cores, 113 MB/s of witnesses and
26 MB/s of transfers. Five main members cannot each take all that and still scale, so each block goes
to two verifiers, and the main shard counts their verdicts. Two verifiers and three members of one
committee, all lying together, could therefore anchor an invalid block.

**It is not private.** A verifier sees every transfer, and the balance of every account touched.

**The burn cannot be checked.** It models cost, on the prover's CPU clock. A prover that skipped it
would make the same proof sooner, and no promise would be broken.

**It cannot catch a wrong rule.** Members and verifiers share one transition function, and would share
its bugs. That is what the separate, naive model in the tests is for.

## Decisions within it

**A valid block is not enough.** A prover could drop a transfer, redo every hash, and have a valid block
that its committee never committed. So a proof also needs three members' signatures on the header.

**The verifier checks that the prior state is possible.** The prior root is only the sender's word
until the main shard matches it with the anchored one. A forged state with balances above the supply,
or a counter at its end, hashes to some root as well as any other, and would overflow in execution.
The verifier checks those few invariants first, and rejects instead of panicking.

**A witness is exact.** An account that is missing from it is a rejection, and so is one that is never
looked at. Absence is shown only by proof.

**A rejection condemns the proof, never the header.** Otherwise one bad copy of a good block could stop
its shard.
