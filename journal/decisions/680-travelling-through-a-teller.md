# 680. Entries that travel, through a teller

## The problem

[An entry between buckets](670-entries-that-travel.md) is decided on its last shard, long after its key says `Done` on its first. A teller stores nothing, so any teller must find that decision from the key alone, and must tell nobody of one that a rebuild can take back.

## What was chosen

| Question | Choice | Rejected, and why |
|---|---|---|
| Who follows the entry | The teller's state machine, as it follows a leg: a ticket leads to a delivery, and that to the next stay. Two members must agree on each. | A procedure. Reads by key, by id and resends would each have needed their own. |
| When it has an outcome | Once the decision is final. Until then it is `in_flight`, even with `wait_for: "credited"`. | Answering at the decision, which a rebuild can reverse |
| Its id | That of its first step's leg, or else of its key | An id from the last shard, which an acknowledgement cannot have |
| Metadata in the events of later legs | Looked up when the event is read | Carrying it between shards |
| An exchange | One entry, which first opts its dealer in | A till for the dealer's leg |

## What stayed of tills

| Who still needs one | Why |
|---|---|
| A ledger of level 4, until its switch | It has no entries. |
| An exchange whose dealer is an issuer or has another owner, or whose lanes may not freeze | One signature must cover both payers, and opting in takes that right. |
| A funded overdraft whose lender is in another bucket | A loan is no step of a travelling entry. It ends once [debts are allowed](681-debts-through-a-teller.md), but for repayments. |
| A key that an old exchange used | Its record names the till. |

So the sweeper and the list of tills stayed too. A custodian that finds a till's name taken by a former owner now opens another in the same bucket.

## What it costs

An exchange took a median of 3.5 times a plain payment's CPU at the teller and the nodes, from 2.5 to 5.1 in eight rounds. Through a till it took 8.8 and 10.6 times. Both were answered at acknowledgement, on two shards, with 256 calls open, one dealer, and a load of 65 to 105.

- An entry that was answered `in_flight` at `wait_for: "acknowledged"` can still be declined.
- A closing waits for an exchange that is under way, and not for other entries with several payers. Their legs are binding, so they reach the closed account.

## Wrong guesses

That the block which sends a credit is the one that debited it. After a rebuild, a payee's statement then gave a carried leg the wrong id. No receipt says that it was carried, so after a rebuild a statement probes for each credit's debit. While the payer's shard is silent it still goes by the sending block, since plain payments' statements must not need that shard.

## How it is tested

`testing/sim/src/scenarios/stored/travelling.rs` has each joint, with moves and a rebuild, and the simulator's market sends entries under its faults. `testing/web/test_travelling.py` and the manual's recipes run through a real teller.
