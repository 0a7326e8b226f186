# What the verifier checks, and how that is tested

`kedge_proof::verify` is given the genesis, a prior root and a proof. It holds no state. A proof has one to five
segments, each with some of the block's pieces and a witness of its own. A block that is proved whole has one. In order:

| It checks that | or rejects with |
|---|---|
| the committee's keys are in the genesis, or enrolled by a certified main block | `UnknownShard`, `Enrolment` |
| exactly three different members signed this header, for this ledger | `Endorsements` |
| there is a segment, and none is empty | `Empty` |
| every segment but the first names an intermediate root to start from | `BrokenChain` |
| a block that hands over or adopts a bucket has only one segment | `Indivisible` |
| the segments together are within the block's limits | `TooLarge` |
| each witness is well formed, and hashes to its segment's root, which for the first is the prior root | `BucketCount`, `Multiproof`, `PriorRoot` |
| no sum or counter of that state could overflow | `ImpossibleState` |
| the witness of a bucket that the block adopts has the hand-over's root and total | `HandOver` |
| executing each segment again looks at exactly its witness's accounts | `MissingAccount`, `UnusedAccount` |
| each segment ends at the root that the next one names | `BrokenChain` |
| the segments together give every field of the header, but for `checkpoint` | `Mismatch` |

A proof of more than five segments does not decode.

An input with a bad signature, nonce or evidence does not make its block invalid. It is void, so a
header that shows any effect of it is a `Mismatch`. A block from which a transfer was dropped, with
every hash redone, is *valid*: only the committee's signatures keep it out.

`checkpoint` is a hash of the block's position in the log and of accounts that are in no block. No rule reads it. The committee's signatures
[vouch for it](../decisions/033-what-vouches-for-a-checkpoint.md).

The verifier does not know whether the prior root is the anchored one. The main shard checks that.

## A million tampered blocks

    kedge-lab tamper --cases 1000000 --seed 1

The figures in this section are of a build from before 38db579, and so of an earlier format of proofs and witnesses.

Its forger has an executor of its own that checks nothing. It slips an attack into an honest block,
redoes every hash, and supplies the witness that the verifier will ask for. Three of every four
invalid blocks also get **genuine committee signatures**. Each kind of attack names the reasons that
must reject it, and any other reason fails the run. So does a rejected *control*: a valid block that
the same forger built and the committee signed. `cargo test` runs 3,000 cases.

Blocks are cut into as many as five segments at random. `Segment::cut` cuts the honest ones, and the forger
cuts its own from whole states. So the attacks that are not about segments also run inside them, in 54% of their
cases, and a lie in a witness is told at a cut as well as before the block. The raw report is [`tamper.json`](results/tamper.json).

| | | of which in segments |
|---|--:|--:|
| tampered proofs, of 122 kinds | 1,000,000 | 635,856 |
| accepted, rejected for an unexpected reason, or panicked | 0 | |
| honest blocks | 49,568 | 27,977 |
| controls | 81,479 | 42,916 |
| honest blocks and controls rejected | 0 | |
| draws that did not apply to their block or changed nothing, and are not counted as cases | 441,999 | |

It took 244 s on 8 threads of a busy 32-core machine, or 1.6 CPU-ms a case.
The histories are small, so that attacks meet many shapes of tree and channel: two to four shards,
about a dozen accounts on each, and six rounds of blocks. Each kind has 8,196 or 8,197 cases.

| Group | Kinds | Rejected by signatures | decoding or shape | witness | chain | execution |
|---|---|--:|--:|--:|--:|--:|
| bytes | bit flipped, overwritten, cut short, inserted or removed | 2,167 | 18,340 | 9,879 | 125 | 2,277 |
| orders | amount or payee changed; signature forged, reused, a stranger's or another ledger's; batch cut or extended; repeated; paid after its cancel; nonces reordered or skipped; overdrawn; of nothing; falsely declined; misapplied; effect or input dropped; records reordered | 36,882 | | | | 110,664 |
| accounts | minted, robbed, taken over; opened by a stranger, with a weak key, on the wrong shard, or again | 14,343 | | | | 43,036 |
| receipts | invented, in a bundle or with none; bundle repeated or skipped; one receipt repeated or skipped; meant for another shard; block not anchored; anchored by a minority, by its own shard, or in another ledger; path forged | 22,539 | | | | 67,628 |
| outbox | entry hidden, hidden from the books too, or invented; channel wound back | 8,196 | | | | 24,592 |
| absence | an account passed off as absent: by saying so, by leaving it out, or by a shallower tree | 6,147 | | 18,444 | | |
| merkle | a whole false state; leaf or books never hashed; leaf or hash not consumed; hash missing; index duplicated; position or depth unbound; depth absurd; node as a leaf; leaves or inputs padded by copying; account not used; impossible state | 30,735 | | 86,072 | | 6,148 |
| header | another or a false prior root; wrong shard, height or ledger; false bucket map or total; empty; too large | 18,441 | 12,295 | 6,148 | | 36,888 |
| committee | too few; seat or signature repeated; another shard's; for another ledger; falsely enrolled; never admitted | 57,372 | | | | |
| uncommitted | valid, with a transfer dropped, added or reordered. Each is accepted once signed, as a control | 24,591 | | | | |
| hand-over | an account altered, repeated or lost, with the total kept; kept by the source as well; an order that is not the operator's, or of another epoch; valid but not committed | 20,491 | | | | 36,888 |
| adoption | an account altered, repeated or lost, with the total kept; valid but not committed | 14,344 | | 9,261 | | 9,183 |
| segments | dropped, with or without its effects; repeated, or paid twice; reordered; of another block, or of a rival at the same height; empty; none at all; too many; too large only together; a hand-over or an adoption in the first or a later one; the first names a root, or a later one none; the header ends at a cut | 34,833 | 51,229 | 7,342 | 43,914 | 10,214 |
| cut | between two segments, a false root, accounts, balances, channel, map or height; a stale account that spends twice, under its own root or the true one; a bundle taken on both sides; money lent from one cut to the next; a piece moved across; an account shown only before | 24,588 | | 24,082 | 49,682 | |

[The run before this one](results/tamper-bad-control.json), with the same seed, also accepted nothing, but failed because one control was rejected.
The verifier was right. The forger had taken a bundle from later in the history, which the rules find `Impossible` at that point. It no longer does.

## Honest segments

- `crates/proof/tests/model` runs random scripts beside a naive model, and proves every block both whole and under a random cut. Each segment's
  witness and root must be exactly what the trees give when that segment is sealed as a block of its own.
- `crates/proof/tests/cost.rs` checks that one segment costs what its block does, and that each cut adds the fixed cost.
- `crates/wire/tests/limits.rs` checks that the largest block fits in a message however it is cut.

## Every check is needed by a test

`crates/proof/tests/checks` spoils one thing at a time and asks for the exact reason. To see that it
works, 86 checks were each removed in turn from a scratch copy of 409f532, and those tests and 3,000 cases of
`tamper` were run. The tests failed every time.

| Checks removed | | The tests failed |
|---|--:|--:|
| committee, enrolment and size, in `verify` | 7 | 7 |
| fields of the header | 13 | 13 |
| the witness | 6 | 6 |
| clauses of the possible state | 9 | 9 |
| paths and multiproofs | 8 | 8 |
| `Quorum` and `Enrolment::check` | 6 | 6 |
| evidence | 9 | 9 |
| inputs, and the transition function | 19 | 19 |
| `Candidate::check` | 9 | 9 |

`tamper` never reaches `Candidate::check`. It failed for 66 of the other 77, and for 49 of those
because a forged block was **accepted**, which shows that its attacks are real. The 11 that it does
not notice guard what it does not try, such as balance evidence or the main shard's keys being
stolen, or have another check behind them.

The checks for segments were tested in the same way, when they were added. Each was removed in turn, or made to
look at only some of the segments. The tests of `proof` and `merkle` failed every time.

| Checks removed or weakened | | The tests failed |
|---|--:|--:|
| no segments, an empty one, or too many | 4 | 4 |
| which segments name a root, and that it is where the one before ended | 4 | 4 |
| the witness of a segment at a cut | 4 | 4 |
| the limits for all segments together | 2 | 2 |
| a block that moves a bucket is whole | 5 | 5 |
| `Span::fits`, `Multiproof::narrow`, and the flaws that a cut replays | 6 | 6 |
| `Cost`, and `prove` giving up | 6 | 6 |

The first five rows are the verifier's. 3,000 cases of `tamper` failed for 18 of those 19, and for 12 because a forged block was accepted.
The one that it does not notice, an impossible state at a cut, has the chain's check behind it.
