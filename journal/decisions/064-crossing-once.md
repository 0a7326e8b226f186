# 064. Each entry crosses a wide link once

## The problem

With leaders in region a, each entry went to both members in b and to the one in c. Once proofs were verified at home, the log was 625 of the 825 bytes that a payment sent between regions.

## The options

1. **A follower forwards the leader's whole message.** Then a member takes one colleague's word for what another said, and a forwarder that stalls goes unnoticed until the leader misses a heartbeat. Not built.
2. **The leader sends every append itself, with hashes in place of payloads,** and the nearby follower passes on only payloads. The receiver sees within 25 ms that they have not come. This was chosen.

The first draft named payloads by the checksums that appends already carry. Those are CRC-32, so a client could have made two payloads that a member took for each other. It was caught in reading, before it ran. BLAKE3 costs the leader and one follower a hash of each entry.

## The gain

    kedge-lab regions --shards 3 --rate 4700 --seconds 3

| Bytes of messages between regions, for each payment | Log | Proofs | All | Acknowledgement p99 |
|---|--:|--:|--:|--:|
| Before [regions](062-regions.md) | 625 | 268 | 899 | 30 ms |
| With proofs verified at home | 625 | 192 | 825 | 30 ms |
| With this too | 425 | 170 | 603 | 31 ms |

These are simulated, one run each. They leave out TLS and TCP, and with 256 accounts a shard the proofs are far smaller than a real ledger's. The change in proofs in the last row is not this change's doing.

The aim was half, and this is two thirds. Two copies of the log are the least that keeps all three regions current, and they alone are 47% of the first row.
