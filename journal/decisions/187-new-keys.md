# 187. A new machine gets a new key, and only the ledger makes generations

## The problem

A seat kept its signing key for ever. Three retired main machines could forge any evidence, and with one lying leader have a shard credit receipts that nobody sent ([SE19](../bugs/se19-certificates-cannot-be-revoked.md)).
Generations came from the operator's clock and files, so two copies of that folder could disagree ([SE42](../bugs/se42-a-renewal-that-replace-cannot-see.md), SE46, SE47, RE58).

## Members and verifiers: one amendment

The plan had two amendments for every node, with a wait for blocks that the old key had signed. But no wait is safe while a member that has not heard still gathers the old key's signatures.
So the old key ends at once, and a shard that hears drops what it had signed and proves those blocks again. That costs one proof, and only if the old machine was signing a moment before.
The main shard's pool is checked again at every edition. Otherwise a member that had a candidate beforehand makes another main block than one that had not.

## Main seats: two

| Where a struck key is refused | Why, or why not |
|---|---|
| By leaders alone | It does nothing against a lying leader, which is the only way in for a retired key. |
| By verifiers, from their roster | It needs no state. But a leader that hears later than the verifiers seals a block that can never be proved. |
| **In the transition function, from the shard's books** | Chosen. Such an input is void for members and verifiers alike, and a replay gives the same result. |

The books keep each strike with its height. With only the newest, a block could not be undone for a read at an earlier height, unless the block's format changed too.
The command reads the books from the first part of a snapshot, and checks them against the anchored header. So the wait trusts no member's status, and needed no new question.

## Old evidence

Three retired keys can sign a block at an old height, and no format tells it from the true one. A path from each old main block to a newly signed one would, but old files have none.
So a reader who knows of the replacements does not count those signatures, and has two running members give the same block. The cluster file's `[retired]` is that knowledge, because a generation names its key.

## What it costs, and what is left

- `kedge replace` needs the main shard, and cannot be taken back. A stand-in with the old key covers an outage.
- A signature by a new main key is 104 bytes longer, and takes one more check. That was not measured.
- Whoever has only the genesis can be fooled. That includes a node with an empty disk, for its first roster, and a checkpoint or an old block that a lying colleague gives it.
- A lying leader with a retired key can log an anchor with that key's signature just before the strike. That block's receipts are then void for good, and the channel stops. No money is made or lost.
- A false seating can name a generation above any that an amendment makes. That seat can then be given a new key, but not be fenced.

## What the simulator found

A main leader whose own key was replaced stopped working, and never answered the requests that it had taken. It now halts, as a fenced machine does.

A move that was signed before a strike carried an enrolment by the struck key, so it was void, and its sender tried for ever (2 of the first 33 storms). A move has the operator's own signature, so a strike now leaves it alone.
