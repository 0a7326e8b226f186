# 071. All of money's formats at once, and what a plain account pays for them

Currencies, holds, credit lines, officers and names each change an account. Whatever is hashed can only grow, so their formats and rules came with keys, and leaders refuse them until their readers exist.
A plain account and a transfer of the first currency keep their bytes. Terms follow an account if the top bit of its nonce is set, and a currency takes the top two bytes of a payer's number.

Terms take 48 bytes, which doubles an `Account`.

| Option | Result |
|---|---|
| Whole accounts everywhere | Seven tests of memory failed. The largest block took 483 MB to prove, of a budget of 393. |
| Terms behind a pointer | `Account` would no longer be `Copy`, in every crate. Not built. |
| **Whole accounts as values, and terms apart where accounts are held in bulk** | Built. A bucket keeps terms in a second array. A block's entry for a plain account takes 80 bytes, where it took 120. The tests pass unchanged. |

Then a transfer and a plain account were each written in one piece, in place of a field at a time.

`cargo bench -p kedge-proof --bench bulk`, against the commit before keys. Instructions are Cachegrind's count for the whole `zipf` run, which includes making and signing the orders.
CPU time is the thread's, for the six steps of a block of 190,000, in three alternate runs on a busy machine.

| | Instructions a payment | `zipf`, ms | `uniform`, ms |
|---|--:|--:|--:|
| Before | 14,379 | 368, 327, 382 | 606, 685, 793 |
| Terms apart | 15,288 (+6.3%) | | |
| And written in one piece | 14,704 (+2.3%) | 412, 461, 445 | 795, 790, 724 |
| Keyed, without screening | 26,243 | 596, 591, 696 | 952, 1,248, 1,271 |

The aim was 3%. It is met in instructions and **missed in CPU time, by 15% to 21% at the median.** The likely cause is memory: a witness's entry grew from 64 bytes to 104,
a transfer, a record and a change by 8 each, and closing a block also looks at the second array. A witness that keeps terms apart was not tried.
