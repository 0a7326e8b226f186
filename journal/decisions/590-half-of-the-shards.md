# 590. A restarted main shard waits for half of the shards

## The problem

After a power cut, one shard with two dead machines stopped every other shard. Its roll call could not end, so it could not answer the main shard, which asked every shard whether the main disks were old. Shards in turn wait for the main shard.
On release 1858dafc with three shards, none paid after 45 s, and `kedge switched-off` did not help. If 1% of 325 machines stay dead, that is about one power cut in twenty.

That question guards against three or more old main disks, which is past the assumed faults. So a guard against an excluded fault broke a promise about an included one.

## The choice

| Option | Verdict |
|---|---|
| Wait for no shard | Five restored main disks would go unnoticed, which is the accident that the question exists for. |
| Wait for one shard | That shard may have been idle, or restored with the main shard. |
| **Wait for more than half, and 5 s more for the rest** | Built. A main block that more than half of the shards have logged is always shown. |
| Have a timer run `switched-off` | It loses an acknowledged payment if two disks are old, as a model shows. |
| Let the main shard restart with four seats, under permits that shards log | Not built. It changes elections and commits, for the 5% of power cuts that leave a main machine dead. |

Five seats cannot go on with any three, restart with any four, and also survive two old disks. So a committee with a dead machine still waits after a power cut. `kedge status` names the command that frees it.

Three things make half enough.

1. **Idle shards log the newest main block** (`anchor/spreading.rs`). A busy shard gets it with its anchors.
2. **A main member goes on asking the shards that it has not heard**, and halts if one shows a main block that it lacks.
3. **A rebuild or a truncation still needs every other shard.** The command refuses until three serving main members have heard them all, or `last-resort serve` has given them up.

`AllEmpty` is deleted: an added shard counts only once it has a block, so one that never started holds up nothing.

## The price

Three old main disks can sign a height twice, if only shards that are down knew of the first. The members halt when such a shard returns. Before, they would have waited for it.

With one or two shards, more than half is all of them, so nothing changes there.

## What went wrong on the way

- **Spreading every main block could keep a large ledger from ever resting.** A shard that logs main blocks seals an empty block after 64 entries, to cut its log. With 64 idle shards, those blocks would make main blocks as fast as they were used up. This was worked out, and not run. Only a block that changes some shard's holdings is spread.
- **A late answer could not show a fork.** The check asked only whether the chain had reached that height. A main shard that has gone on has reached it, with another block. A late answer is now compared with the archive.
- **Spreading destroyed the evidence.** In the simulator, the returning shard logged the new chain's higher block before it was asked, and then showed that one. A member now sends no main block to a shard that it has not heard.
- **Spreading ate the reserve of a shard that was short of disk**, at about 450 bytes a second, since it used the message with which a reader's cut may take half of it. An old test of the simulator caught that. It now asks for no height, and such a block is logged only if there is room.
- `kedge status` first advised `last-resort` for a committee that had lost a majority. A test forbids that on purpose, since an operator would paste it. It names `kedge switched-off`, and the page to read.

## Measured

`kedge-lab scenario power-cut --quick --rate 200 --proof-ms 20 --accounts 2000` kills every node under load, and leaves two members of one shard dead. It was a debug build, on three cores of a machine with a load of 55.

| With no command, from the restart | Seconds |
|---|--:|
| The other shards acknowledge | 5.9 |
| Payments between them are credited | 6.4 |

Five of those seconds are the grace. Every balance was exact once the shard had been brought back.
