# 806. A link carries nothing twice, and a deadline runs from the last byte

## The problem

[Three stalls](../bugs/zc2-zw1-zw2-repeats-flooded-slow-links.md) outlasted their cause on links that were 40 to 60% full. CO9, CR1 and TH9 had been the same, and each was fixed for its own message. A link that is 80% full recovers only if being late costs less than a quarter more.

Lateness had five costs.

| Cost | How much | Now |
|---|---|---|
| The same message again, on the same connection | Without bound | The link drops it. `Subject::of` has no default arm, so a new message does not compile until it has a subject or is called short. |
| The same request to more peers | 5 for 2 verifiers, and 5 for 3 main members | Nobody is late while its link delivers, unless another has answered in a quarter of the time. The bound is 30 s. |
| The same work from more senders | Five provers, or five depositors | A leader waits twice as long as each of the last three blocks did. A follower deposits only once its leader has stopped getting on. |
| Messages that nobody needs any more | Up to 16 MiB for each connection | The host withdraws them. A bulk socket holds only 128 KiB unsent, so that they are still in the queue. |
| Raft's window, begun again at each stale refusal | 12 MiB each time | A probe ends only with an acknowledgement, which comes after all those refusals. A repeated barrier sends an empty append. |

## Options

| Option | Why not |
|---|---|
| Longer or adaptive timeouts alone | They had been tried: a verifier's patience already grew to 4 s. Any bound is passed by a longer queue, and a long one slows the replacement of a dead verifier. |
| Repeat only a short question | It needs a new message for each kind, so it would not help below level 6. |
| Drop copies as they leave the queue, as before | They fill the queue meanwhile, and by then the first has often been delivered. |
| Hash every long message, in place of subjects | It costs a pass over each append and proof, and cannot say what has become needless. |
| Tell the host when each message has been delivered | That is an event for each message on the hot path. A hint that comes only from a link with a backlog costs a fast link nothing. |

Only the chosen design was built, and its parts were not measured one by one.

## What is left

- A copy is dropped only while the first is undelivered. A peer that has it, and is slow to answer, is sent another.
- Heartbeats share a connection with appends, so a follower on a slow link still hears its leader late.
- Where the kernel cannot be asked, as outside Linux, there are no hints, and what fits in a socket's buffer can be sent twice.

## The simulator

`world/narrow.rs` gives a node's link a rate, which its connections share evenly. Their queues use the same labels and withdrawals as a node's, and give the same hints. It has no loss, socket buffers or broken connections, and no random storm uses it. `scenarios/traffic/congestion.rs` measures what a steady load needs, makes that 80% of the links, and requires normal waits within 10 s of when the backlog could have cleared.

## A test that was wrong

Seed 653 of `random_faults_break_no_promise_when_the_last_resort_does_without_two_dead_machines` took another course, and ended with two active seats dead and a running one excused. The test demanded progress there, though [the design stops](../../docs/internals/seats.md#the-trade-off). In that state it now requires that the committee waits and names the dead seats, and that it goes on once one is started. Its seeds and limits are unchanged.
