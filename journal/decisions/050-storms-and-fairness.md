# 050. Storms and fairness

## The problem

[014](014-storms.md) left three things wrong. A storm of four times the capacity made 65 to 81% of it final. Polite clients often had a smaller
share admitted than rude ones. And behind one client, other payers had waited 6.9 s for one payer's backlog. Reading the code found these causes:

- **Tokens took turns only at the checker of signatures.** If anything behind it was slower, such as the log or a full block, the next free place
  went to whoever asked next. Cheaper signatures make that the usual case.
- **Equal turns are not enough.** The scenario's polite token offers more than each rude one, so equal numbers are a smaller share of what it offers.
- **A client that obeyed a refusal was back at 16,384 submissions 50 ms later.** They left in one line, and at a ninth of a shard they are seven seconds' worth.
- **The shard had two speeds:** all that it could take, and almost nothing once its provers had starved.

## One queue, where tokens take turns

| option | why, or why not |
|---|---|
| Enforce the time to retry, by not reading the stream | The rude become polite, but who gets into a small block is still a lottery. |
| Have the gateway keep what the shard refuses, and try again | It copies every submission, in case it comes back. |
| A fixed window of orders at the shard | It caps the rate at the window over the latency, and orders that wait for a nonce can fill it. |
| **The leader says how much room it has** | Chosen. Every limit of the shard becomes a queue in one place, and no signature is checked in vain. |

The token that has had the fewest orders goes next. Our first version started a returning token level with the others, and its test failed:
tokens that had been refused and come back got 2,100 orders, against 2,600. A token may now make up 512.

## Backing off must pay

After a refusal a token may have 2,048 submissions waiting, for a second. The rest are refused before their orders are parsed, with a failure
that is built once for the message. The protobuf message around them is still decoded, because each refusal needs its id. A token that runs into this gets
a quarter of the others' share.

| option | why, or why not |
|---|---|
| Stop reading the stream, and refuse nothing | It is free, but the caller cannot give a payment up, and its waits for receipts are stuck too. |
| Count each refusal as a part of a turn | Refusals are paced at a fixed rate, so the penalty would fade as capacity grows. |
| Serve the polite first | One greedy token that keeps the rule could starve the rest. |
| **A fixed weight** | Chosen. It is the same at any capacity, and starves nobody. |

Orders that are refused for having waited a second are no longer paid for in time. A full gateway's worth had left every stream unread for 1.3 s.

## Payers take turns in the client

Lines alone would not do, since the wait was mostly behind what had been sent already. So the window is what the shard answered in the last half second.
We weighed a window that adapts only after a refusal, which would be refused again and again, and one that follows the least latency, which creeps
upwards behind a standing queue. In the test, a second payer waits under 0.9 s behind a backlog that is answered at 2,400 a second. With the old window it waits 6.84 s.

## A rate, once provers have starved

`shard/leader/throttle.rs` cuts the rate to 60% of what starved the provers, and then feels for the capacity as TCP does. It begins only where the shard
already refused, so that it cannot cost a run near capacity anything. It acts through the room that the gateway is told of, and so refuses nothing itself.
Raising a late prover's priority would need no controller, but it would still be one thread among many, and a process may not raise it unprivileged.

Reads give way when checks of signatures wait a thirtieth of the time, where it was a tenth. The checks had become several times shorter, and so had their waits.

## What was measured

Only on a machine whose load average was 65 to 170 on 32 cores, with builds for development. Proofs took two to five times their cost even
before the storm, so **these runs say nothing about the share of capacity that gets through,** and the throttle's constants are reasoned, not tuned.

| `kedge-lab scenario storm` | load | polite admitted | rude | final | others' p99 beside one payer's |
|---|--:|--:|--:|--:|---|
| bound by its blocks¹, no throttle yet | 78 | 57% | 25% | 83% | 1,161 ms, beside 5,250 |
| capacity 21,669, no throttle yet² | 89 | 16% | 49% | 61% | no backlog formed |
| `--rate 21669`² | 146 | 61% | 2% | 15% | 1,329 ms, beside 11,241 |
| `--rate 21669` | 67 | 40% | 19% | 65% | no backlog formed |
| `--rate 21669`, in segments² | 169 | 42% | 8% | 31% | 536 ms, beside 975 |

¹ `--rate 4000 --proof-ms 100 --cores 12 --set proof.cpu_us_per_transfer=100 --set limits.transfer_proof_ms=200`
² The lead changed during the run, which the rude clients do not follow.

The second row was our wrong guess: that the leader's limits were all that could queue. Its log was slow, and 60,000 orders waited there, first come first
served, while the polite client's window was small. The leader now reports no room beyond 8,192 pending orders once the oldest has been in the log for 250 ms.

## Still wrong

- A client that takes many tokens gets many shares.
- Behind a client that is answered at under 2,048 a second, other payers wait over a second.
- The storm's payments come from distinct accounts in a ledger eight times the ramp's, so each costs more than those that the capacity was measured with.
