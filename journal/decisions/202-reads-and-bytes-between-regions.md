# 202. Reads and bytes between regions

## A follower confirms its own reads

A follower asked its leader, which then asked two others: 20, 40 and 80 ms in a, b and c. It now asks the leader for its index and a witness for the term at once, which takes 20, 20 and 60 ms in the simulator, and four messages in place of ten.

It is as safe as the leader's round. Three members were in that term after the read began, so no later leader had been elected before it. The leader's answer carries its seating, since a follower's own may be old and count a machine that has been replaced.
The committee's random schedules passed with witnesses on 3,000 seeds each. With a witness that confirms old terms, 11 of 1,000 read stale.

A read that has outlasted three questions goes to the leader, so a lost witness costs about 300 ms. Within one region nothing changed.

## Compressed appends

    kedge-lab regions --shards 3 --rate 4700 --seconds 3

| Bytes between regions, for each payment | Log | Proofs | All | Of 899 at first |
|---|--:|--:|--:|--:|
| [Each entry crosses once](064-crossing-once.md) | 425 | 170 | 603 | 67% |
| And is compressed with LZ4 | 293 | 189 | 492 | 55% |

The aim of half is missed. These are simulated, and the small account numbers there compress better than real ones will. The CPU that it takes was not measured.
Every segment has about 41 KB that does not depend on its block, which is a third of the proofs' bytes here. Compressing segments is the next step.

## Not built

- **Receipts before their anchor is logged** would save 20 ms in calm, and 70 without the leaders' region. The check for old disks would have to ask destinations too. Calm p99 meets its target without it.
- **Pacing of proofs.** Proofs are verified at home, and congested links already move no lead more than twice.
