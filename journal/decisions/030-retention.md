# Retention

## The problem

The archive and its index grew for ever, and the runbook's only cure for a full disk was a larger one. The
design allows a retention, on two conditions: a pruned nonce is never applied again, and no answer is wrong.

The first is free, because nonces are state. The second is not. The index was built on "it covers blocks 1 to
some height", and four answers leaned on finding *nothing* there: no earlier line in a statement, no move of
a bucket, no later visit to an account, no record of a nonce. Deleting rows would have made each of them lie.

## What was chosen

None of the options below was built and measured: each was settled by what could go wrong.

| Question | Chosen | Not chosen |
|---|---|---|
| In what unit? | Blocks. | Days. Clocks may be wrong, and one that jumps a year would delete what cannot be replaced. |
| Who decides? | Each member, from its setting and its committed state, so equal settings end at equal heights. | An entry in the log. Members would agree at every instant, but no operator could keep one member with everything. |
| Where is the height kept? | In the index, synced before anything goes. | A file of its own. If that were lost and the index not, missing rows would read as "nothing happened". |
| How do rows go? | Readers ignore all up to that height, and a sweep removes a bounded number each second. | Removing them with their file. A busy shard has hundreds of thousands for each, and archiving would wait. |
| What about a read under way? | It is done again if the height changed meanwhile. | A lock, which every read would pay for, with or without a retention. |
| What does an old order get? | A *state*, `NOT_KEPT`. | A refusal, which promises "no effect", and invites paying again. Or `UNKNOWN`, which a restored ledger used to give, and which clients retry for ever. |

A block stays while the outbox has anything that it sent. Delivery and moves would do without it, since
checkpoints hold the receipts and the departed accounts. But an audit or a backup reads both from the archive.

A member also keeps a block while its copy is one of the three that colleagues with a longer retention rely on ([ST41](../bugs/st41-records-that-no-member-supplies.md)).

**A replacement** stops waiting for blocks that three colleagues say are pruned. One colleague's word would
let a single mistyped setting spread. All four would leave two replacements waiting for each other. It gives
up only a hole at the very start of its archive, so the rule never deletes a block.

**A bucket's trail** runs from home to home by the blocks that handed it over. When one of those is pruned,
a client asks every shard instead. Keeping such blocks for ever was the other way, but a replacement would
have had to find and fetch them singly, with nothing to show that it had them all.

## Wrong guesses

"An old order just gets the answer that a restored ledger gives." Reading did. Sending it again ended as
`unknown`, and a payment whose debit was kept and whose credit was pruned would have been reported in flight.

The cache of blocks that were last read went on answering for pruned ones. Its answers were true, but depended on
what had been asked before. A test on a running ledger showed it; the simulator accepts any true answer.

## Tests

    cargo test -p kedge-lab --lib retention
    cargo test -p kedge-cli --test retention

The first runs the simulator's storms with two seats of each committee pruning to the last one to three blocks.
The other three keep everything, so that the oracle has a whole history to judge every answer by.
It runs 24, and with `KEDGE_PRUNING_SEEDS=1000` all of a thousand passed.

Four bugs were planted. Those tests caught three: a statement that begins wherever it can, a pruned height
that is answered, and a block that goes before its receipts arrive. They missed a stale row that is believed
until it is swept, which now has a test of its own.

A ledger under `kedge dev` took 1,000 payments a second for 100 s, with 20 blocks a second, a retention of 128
and files of 64. One member's archive stayed between 1.1 and 1.5 MB while it pruned 1,792 blocks. Its index
shrinks only when the store compacts it: from 0.6 to 0.3 MB once, and it ended at 0.9. A member that was emptied
halfway became healthy, and all 99,995 payments were credited and added up.

## Left

The main shard's archive is not pruned: a cut is rebuilt from several rounds, and an idle shard's newest
header can be of any age. Members prune a second or so apart, so at the very edge one may still answer what
another refuses.
