# 855. Tellers keep the beat of a shard's log

## The problem

With 16 shards and 8 tellers at 20,000 payments a second, members took about 870 µs for a payment with its reads, against 195 on four shards ([701](701-the-main-job-on-a-quiet-machine.md), row E). That filled the machine, so reads took 139 to 341 ms at p99. The goals were 0.7 s for credits and 50 ms for reads.

The profile is flat, as in [630](630-a-members-wake-ups.md). A wake-up of a core takes over 100 µs, and four fifths of that is outside the kernel. So only fewer wake-ups help, and packets were counted by kind. Three shards had row E's load and budget of frames, on a crowded machine with development builds.

| For one shard, in a second | Needed | 6b93d850 | Now |
|---|--:|--:|--:|
| Frames from tellers | 1,250 | 2,930 | 1,290 |
| Packets between members | 750 for rounds, and about 250 besides | 1,890 | 1,340 |
| Of those, probes | | About 400 | About 240 |
| Sleeps of the five cores | | 2,760 | 2,180 |
| Sleeps of the threads for links, keys and signatures | | 2,850 | 1,680 |

"Needed" is for one round of everything every 16 ms. Each teller then sends 2.5 frames. A round takes four appends, four replies, two early confirmations, and one follower's question and answer.

## What was built

**A teller's tick and a member's round were two waits, and each was kept short for that reason.** If they are one wait, both can be 16 ms.

- The log's busy rounds keep to multiples of 16 ms. One thin round does not end that, and credits hurry a round only if none came in the last 64 ms.
- The leader says when its next round is, in a new field of a reply's timing, at level 6.
- With three or more tellers, members ask for gaps of 8 or 16 ms. Such a teller sends 4.5 ms before a round, and is frugal as a teller of 64 shards is.
- A read waits for entries that are due within 6 ms, and a follower whose intake brought nothing waits for the next.
- A shard's followers probe each other every 300 ms, unless anything is in doubt.

All of that only decides when things are sent. A leader that lies about its rounds can delay a tick by half a gap.

## What each change gained

Release builds with 16 code units ran on 32 EPYC cores, three times in turn with 6b93d850. This is row E with 20,000 accounts a shard, for 7 s. Each row after the second adds to the one above, up to the one in bold. The switches were not kept.

| | Members, µs | Tellers, µs | Balance p99, ms | Steal, % |
|---|---|---|---|---|
| 6b93d850 | 889, 850, 895 | 206, 271, 254 | Failed, 344, 361 | 9.1, 0.2, 2.9 |
| Steady rounds, the reads' waits and rarer probes | 844, 804, 854 | 274, 305, 296 | 508, 163, 420 | 1.9, 0.3, 0.4 |
| Gaps of 16 and 32 ms, with no beat | 748, 753, 753 | 326, 358, 321 | 155, 67, 169 | 1.6, 0.1, 0.2 |
| The beat, and being frugal | 619, 607, 640 | 365, 357, 336 | 51, 50, 99 | 1.1, 0.3, 4.2 |
| **The teller's threads nap for 1 ms** | 599, 594, 611 | 319, 332, 326 | 46, 43, 38 | 0.2, 0.1, 0.2 |
| No naps, and frames 3.2 ms before a round | 651, 618, 561 | 352, 359, 345 | 116, 40, 44 | 1.4, 0.2, 0.0 |
| No naps, and huge pages for the heap | 650, 562, 556 | 340, 357, 353 | 290, 48, 43 | 0.3, 0.1, 0.0 |

The three changes of the second row were not timed apart. The last two rows are within the noise, and were not taken. The switch for naps made all of a teller's threads nap, and the product's do so as a frugal teller's always did. [856](856-the-figures-after-the-beat.md) has the final figures.

## Wrong guesses

- **That timed frames would do by themselves.** A member's links wake for the first frame after an empty intake. Its read then began a round 4 ms before the entries, and the other tellers' reads took a second one. Packets between members fell only to 1,650, and the cores saved nothing.
- **That all tellers would read from one follower.** A reader's lookups are answered with its reads, so it seemed further away than the third member, and tellers split between the two. Their slack is now 14 ms, and not 8. That took followers' questions from 124 a second to 74.

## What it costs

- Credits take about 15 ms longer with four tellers, and a median read 3 ms longer with four or sixteen.
- A caller that waits only for its acknowledgement waits longer for its lookup. With eight tellers that is 8 ms more on average (computed), and it was not measured.
- A teller does not allow for its distance. With `--regions` and eight tellers, one pair of runs on a very crowded machine had median reads of 62 ms against 55.
- Below level 6 there is no beat, so three or more tellers get only the wider gaps.

## What was not built

The gains are computed.

| Option | Gain | Why not |
|---|--:|---|
| Rounds of the log 32 ms apart on a light shard | 10% | A few callers that each wait for an acknowledgement would make half as many payments, and the core cannot tell who waits. |
| Lookups 48 ms apart with eight tellers | 7% | It adds 8 ms more to every payment. |
| No heartbeat to a follower that is sent entries | 2% | Its reply is also how a leader finds a follower that is paused or outrun. |
| Confirming reads round a ring | | The one follower that reads now asks once for each append. |
| A beat for one or two tellers | | Their reads and acknowledgements would be slower, on ledgers that have CPU to spare. |
| A beat at full size | A tenth of members' packets | Its ticks are 27 ms, half of its tellers are 20 ms away, and a member already takes only 25 ms over a read that needs 20. |
| Hot code laid out by a profile | Unknown | It needs a profile in the release's build, and was not tried. |

## What stands in the way

**A shard's cost still does not follow its load.** At 1,250 payments a second it takes 0.77 of a core, down from 1.18. That is 62 rounds a second with five syncs each, the work of two blocks, and about 4,500 questions from tellers, each of which has under three entries. Row E still keeps about 20 of the machine's 32 processors busy, so its reads suffer from any steal.

## A test that is near its limit

Rarer probes among the main shard's followers failed `preloaded_segments_flood_no_link_after_a_congestion`, with 4.69 s against 4. That is its noise. With the old probes and its start moved by up to 780 ms, 10 of 35 such windows were over 4 s, and the calm before the fault took 2.8 to 4.7 s. With rarer probes it was 6 of 35. The main shard keeps its probes, since it is only one committee, and the test was not changed. Any other change to its traffic may fail it.
