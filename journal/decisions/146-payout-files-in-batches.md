# 146. Payout files go in batches, under the payer's own nonce

## The problem

`kedge pay --file` sent one line for each acknowledgement: about 8 ms a line, or 14 minutes for 100,000. That was the price of its one rule: a line
is signed for nonce `n` only after every order below `n` has been seen, and none has paid it.

## Options

Only the last was built. The others fail on these cases, which need no measurement.

| Option | What goes wrong |
|---|---|
| Batches of orders | They are not atomic. One run sends `[n: x, n+1: y]`, and another pays `y` at `n`. The first batch then loses `n`, and still pays `y` at `n+1`. |
| The teller's loop in process, with a key made from each reference. This was the plan. | The statement must still be read, for payments that have no key or whose key is forgotten. But when the loop loses a nonce, it signs again at the next without reading anything. So a payment with no key that lands after the scan is paid again: an earlier release's run, an order of a killed run, or `kedge pay --reference`. A decline uses its key, so lines would need generations of keys. No nonce is known before sending, which the restore runbook needs. |
| **A batch of keyed requests whose lane is the payer** | It runs only if it gets the payer's next nonce, so it is a compare-and-swap on the statement. The old rule holds word for word. The keys are random, and serve only to recognise a batch whose answer was lost. |

So safety does not depend on the key window, on a restore being accepted, or on which release the other run is. As a check, a batch was made to
sign again at the next nonce, as the teller's loop does. The run then paid `107` after `000107`, and `a_batch_that_is_overtaken_by_a_payment_with_no_key_does_not_pay_it_again` failed.

## Details

- The window starts at one line, grows fourfold, and halves when a nonce is lost. Under 16 lines go as single orders, so short files get the nonces that they always did.
- If batches are refused, as at level 1, the window's limit halves until lines go singly.
- After a batch the statement is read, and only that marks a line paid.
- On stderr a batch's lines get the batch's nonce. The first idea was to print `n+1`, `n+2` and so on. But a declined request takes no nonce, so those can be
  too high, and the runbook would call a line lost that the backup holds. The cost is that `kedge payment` calls the printed nonce cancelled.
- Arrivals are asked for 4,096 at a time. Any that is not a plain credit is followed as before.
- Up to 128 payers are paid side by side. Funds are checked for each payer alone, so no line depends on another payer's.

## Figures

`scripts/payout_file.py`: release builds, two shards and the main shard on one 32-core machine with a load average of 30 to 50 from other work, TLS, fsync,
proofs of 1 s, 200,000 possible payees, waiting until credited. Wall time. Every changed balance is checked. The first two rows were run alternately.

| Paying program | Lines | Payers | First run, s | Second run, s |
|---|--:|--:|---|---|
| this | 100,000 | 1 | 5.31, 3.13, 3.61 | 4.77, 3.22, 3.92 |
| 9ce1192c | 1,000 | 1 | 9.18, 9.06, 8.44 | 0.42, 0.30, 0.29 |
| this | 1,000 | 1 | 1.32 | 0.03 |
| this | 100,000 | 1,000 | 5.25 | 2.23 |
| this | 10,000 | 10,000 | 3.15 | 2.56 |

100,000 lines take 1.9 s of CPU and 225 MiB. With a debug build and a load average of 230, they took 10.2 s. A file with a payer for each line gains nothing
from batches, since each payer needs its own statement and order. At the last row's rate, 100,000 such lines would take 30 s.

The script's first version slept 5 s before it exported the balances, and once found one wrong, at that load of 230. An export has only what is anchored, which is
the likely cause. The script now waits for a later final block of each shard, and has found none wrong since.
