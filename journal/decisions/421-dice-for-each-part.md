# 421. Dice for each part of the simulator

## The problem

Every message's transit came from one stream of random numbers, and every job's time and every node's reaction from another. Two more delays came from a digest of all messages' bytes. So one more message on any link, or one more byte in any format, redrew every scenario. [200](200-tests-that-hung-on-their-dice.md) and [385](385-live-steps-that-failed-by-chance.md) list tests that then fail by chance.

## Options

| Option | Why, or why not |
|---|---|
| Hash the seed, the part and the present time for each draw. | It needs no state, but a shift of one microsecond redraws all that follows. |
| A stream for each link. | A new kind of message would still shift the consensus traffic on its link. |
| A stream for each kind of message on each link, and for each lane of each node. | **Chosen.** Each is seeded by its name, so a new kind shifts no other. |

The streams' lookups are about 3% of a scenario's samples in `perf`. They do not make a scenario immune: a change that alters when things happen still changes the story from there on. How many fewer tests now fail after an unrelated change was not measured.

`KEDGE_DICE=N` plays any test with other dice, with no new build. That tells a broken test from an unlucky one in seconds: of five that failed after one merge, four failed with all of four other dice, and one with none.

## Tests that rested on their dice

- **Nine stories of moves** cut the destination off half a second after the start. For its first three seconds a member moves no bucket to a shard whose pull it has not had as a leader, and that depended on which committee was ready a millisecond sooner. They now wait three seconds first. Counting a pull that came to a follower would also mend it, but would only spare an operator one retry.
- **The expected failures of new keys** (U47, K59) kept their promise with one set of dice in five. They now ask it of six ledgers.
- **Too few verifiers** and **half of the reserve** are as [384](384-the-checks-that-were-left.md) left them. Each needs a change of protocol.

## A story that had only been told at level 2

In `two_buckets_that_fit_only_apart…`, links work for 420 ms in every 15 s, so one parcel gets through at a time. From level 4 a fetch falls back to 256 accounts after any silence, where it had asked for 4,096. The test's buckets of twelve parcels became 192, and missed its half hour.

Keeping the larger size through a silence was rejected. A large answer that breaks a slow link looks just like a cut, and that is what the small parcels are for. The test is about buckets that take minutes and fit only apart, so it now has twelve small parcels, with the same cuts and limit. **A bucket does cross such a link 16 times more slowly than it did at level 2.**

## Where the scenarios' time goes

The 793 tests took 4,800 CPU-seconds at `opt-level = 1`, and the longest took 4% of that. Five profiles were flat: signatures about 15%, copying 8%, and then nothing above 5%. The one waste was in the timed scenarios, where looking for the leader built five whole statuses. Counting their accounts alone was 8% of the samples. It now builds one.
