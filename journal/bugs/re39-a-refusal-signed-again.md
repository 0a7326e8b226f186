# RE39. After a restore, a refused payment and a lookalike were signed again

## How it showed

**Found by** an independent tester, on real processes, while testing [RE37](re37-an-unknown-end-paid-twice.md).

After a backup, two saved Python transfers ended as `Refused`: one because its shard was down, and one because its token was revoked. A third ended as `Lookalike`, when another caller's identical payment took its nonce.
Their owners made all three anew, with later nonces, and the shard was lost. By the steps, each owner signed both attempts again. Each payee was paid twice, in two runs of two. Without the failed attempts, none was.

## Cause

[RE29](re29-cancelled-and-signed-again.md) named only a cancellation, `CONFLICT` and exit 4 as ends that have no effect. The code was right.

## Fix

[The steps](../../docs/operating/restoring.md) name these two as well. In two more runs every balance came back. Another independent tester reran the case twice, with a feed and without, and every balance came back.

## Cost

None.

## Tests

`the_runbook_passes_over_a_lookalike_and_a_refusal_that_were_made_anew` pays both twice with the old page. Its only hold on the page is one phrase for each.
