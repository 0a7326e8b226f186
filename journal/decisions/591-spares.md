# 591. Spares take the seats of dead machines

## The problem

A minute after two machines died, their shard ran on three copies, and `kedge status` exited 0. Each replacement took a person and the operator's key. With 320 machines that is routine work, and the key would end up online.

## The choice

| Option | Verdict |
|---|---|
| A daemon with the operator's key, or a delegated one | Whoever steals it can give seats to machines of their own. |
| Leaders choose their own spares | Two committees race for one spare, and none of them can tell a partition from a death. |
| **The operator admits spares beforehand. A healer with no key pairs a vacant seat with one.** | Built. |

Safety rests on two checks, and the healer is trusted with neither. A leader vacates only a seat that has been out for `heal.after_ms`. The main shard takes a refill only with three members' signatures of that vacancy, and only for an unused spare.
So `anchor/healer.rs` is all policy. It is sans-IO, the simulator runs it, and any number may run.

## Details that took a decision

- **A spare is not a node.** A `NodeId` for it would have reached every match on roles and every link. It polls the roster as a client, with a `read` token, and starts as the member once a refill names it.
- **Its certificate says `spare-N`.** Links and the Rust client map that to a seat through the roster, so nobody needs a new file.
- **Every member times absences**, from the excuse. With only the leader's clock, each election would have started the five minutes again. The clock restarts when the seat gets a new key, and while its new machine fetches, or a slow copy would use up one spare after another.
- **A spare has no starting accounts.** It takes the path of a member whose `accounts.bin` is lost, which needed no new message.
- **The brake.** "More than a tenth are silent" alone stopped all healing in a ledger of 15 nodes with two dead. It now also needs three silent nodes, or two committees in a ledger with zones. The ledger must then look calm for 5 s, since a zone's machines return one by one.
- **Three healthy colleagues** are needed first, since a new machine counts as a damaged seat.
- **`kedge status` exits 1 while a committee is short of seats.** That breaks scripts which took 0 to mean only "takes writes". Several of this repository's tests were such scripts.

## Measured

These are `kedge-lab scenario NAME --quick --rate 200 --proof-ms 20 --accounts 2000`, with `heal.after_ms=5000`, the operator's keys deleted, and every balance checked. It was a debug build, on three cores of a machine with a load of 55.

| Scenario | Result |
|---|---|
| `heal`: a leader, a follower and one of two healers die | The first seat was vacant after 8.2 s, and five were healthy after 11.3 s. The credit's p99 was 644 ms before, and 589 ms meanwhile. |
| `heal-partition`: a zone is cut off for 20 s | No spare was used. |
| `late-replacement`: the vacated machine returns, and two others pause before the amendment | Five were healthy 6.7 s after all ran again. |

`kedge-lab scenario heal --shards S --accounts N --verifiers 0 --rate 1000 --proof-ms 20 --seconds 70` (110 for the last row), with an optimised build. All nodes shared three cores of a busy machine, and their disks were in memory. Each row is one run, and every balance was exact.

| Accounts | Shards | Load | From two deaths to five copies | From the first vacancy | p99 before, and meanwhile |
|--:|--:|--:|--:|--:|---|
| 4,000,000 | 1 | 93 | 16.1 s | 7.0 s | final: 575 and 685 ms |
| 16,000,000 | 2 | 192 | 45.7 s | 37.2 s | credit: 686 and 906 ms |
| 16,000,000 | 1 | 140 | 33.8 s | 25.4 s | final: 598 and 667 ms |

The two seats are filled in turn, so a shard of the full size took about 13 s a spare. With the default of five minutes, the wait is nearly all of the time, so the copy was not tuned. A network and real disks were not measured, nor was the full rate.

The run with two shards was marked as failed, for a spare that logged "a colleague sent a bad checkpoint". It had been sent one that builds on the starting accounts, before a whole one was written. Small ledgers had not shown that. It is now a warning in other words. The spare still races two copies, of the starting accounts and of a checkpoint, and one of them is wasted.

## What is left

- Main members and verifiers are replaced by hand. A main member's key needs the operator's mandate.
- The roster has no zones of members. A healer knows a silent member's zone only if it has heard it. If two are gone when it starts, and one returns after the other is replaced, a committee can have three seats in one zone.
- The Python client and Prometheus check a certificate's name, so they reach a seated spare by its seat's name only after `kedge renew`.
- In the simulator, a tenth of the plain and `--regions` seeds heal. `--harsh` and `--mixed` seeds do not. Scenarios cover healing beside old disks, moves and an upgrade.
