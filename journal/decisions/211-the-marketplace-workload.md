# 211. The workload `marketplace`

The target: holds, three-way splits and two currencies keep credit p99 within 5% of `peak`, at the same number of operations.

## Choices

| Question | Options | Choice |
|---|---|---|
| An operation | An order; a leg; a call | A call. At one rate, `marketplace` makes half as many holds and half as many captures as `peak` makes payments, and so 1.5 times the legs. |
| When a capture is due | As its hold is answered; at a fixed time | 2 s after the hold was due. The loop stays open, and a slow hold is charged to its capture. |
| Its payees | One account for all fees; drawn as in `peak` | Drawn as in `peak`. `hot-merchant` already measures one busy payee. |
| The check | One of its own; rows | The hold is a row from the payer to itself, and each leg a row. So `--check` compares every balance and every payer's nonce, in both currencies. |

## Results

`scripts/keyed.py --seconds 15 wait-peak marketplace`, three times, so the two alternate. 32 idle EPYC cores, 4 shards, 625,000 accounts, proofs of 1 s, two tellers
with TLS, and 8,000 calls a second. Every payment was credited, and every check passed.

| Credit p99, ms | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| `peak` | 1,552 | 1,558 | 1,561 |
| `marketplace` | 1,579 | 1,577 | 1,577 |

That is 1.0% to 1.7% more. A leg is timed at its capture's answer, which waits for all three. The tellers spent about 480 µs a call against 320, with the opening of 8,192 accounts included.

The first and the last 2 s have only one of the two calls, and so half the rate. No higher rate was tried, so this does not say where either workload saturates.
