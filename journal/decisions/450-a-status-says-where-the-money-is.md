# 450. A write's HTTP status says where its money is

**Problem.** A teller answered 200 for a payment that came back, for a cancelled key and for a split that partly came back. A node answered 200 for a decline, and before the stage in `wait_for` ([U18](../bugs/u18-u20-released-answers.md)). Generated clients take any 200 for success. One payment to a closed account got 402 on the payer's shard and 200 on another, though callers do not choose shards.

**Decision.** One function at the teller (`teller-server/http/verdict.rs`) and one at the node (`gateway/http/verdict.rs`) give the status. It is 200 only if the money has got as far as the caller asked, and 402 only if no payee has any of it.

| Question | Options | Choice |
|---|---|---|
| A split that partly came back | 402, 207 or 409 | 409. A caller pays again after a 402, which would pay some legs twice, and 207 is a success to generated clients. |
| The body of that 409 | The transfer, or a problem | A problem with the transfer inside, since every other 409 is a problem. |
| A teller's batch | The worst item's status, or 200 | 200, and each failed item has `http_status`. Released clients send every payment as a batch, and would apply an error to all of its items. |
| A node's call | The same as a teller's batch | No. It is also the only way to send one order, so its status covers all of its orders, and the problem has `payments`. |
| A cancellation that comes too late | 409 | It stays 200. It asks for the key's outcome, and moves no money. |

**A payment with no `currency`** from an account of another currency was declined, which used its key, so the mended call got 409.

| Option | Why, or why not |
|---|---|
| Take the payer's currency | A caller who meant dollars would pay euros. |
| Read the payer first | One more round trip for every payment that names no currency, which is most of them. |
| Make every wrong currency void | A caller who names the wrong one is promised a 402. |
| **The request says that its currency was assumed, and is then void** | Built. It costs one byte. |
