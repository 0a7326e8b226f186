# Every promise at 849d732b, by an independent tester

An independent tester held release programs of 849d732b, one process a node, against [the 119 promises](../promises.md). It used `python -m review.promises`, eight storms with a load and a checker of its own,
and cases that were aimed at single promises and known bugs. Its programs and records are not in this repository. The verdict says nothing of later commits.

**68 held, 21 held in part, 27 were broken, and 3 were not checked.** That is the verdict of these runs only. Other testers' finds overrule a "held", and so does a known issue that was not tried.

- **All 67 stories were told once,** with the limits on time as they are written. They checked 108 promises, and saw only B22 broken. `python -m review --pruned --seconds 30` passed. `--losses` was cut off by a limit on time, and is not judged. `--first` was not run.
- **The storms** made 280,918 calls beside 441 faults and other acts, with 349,493 orders and 2,032 moves of buckets. Nodes were killed, paused, cut off and throttled, and lost unsynced writes.
  Reads, writes and syncs failed, and two disks of a committee at a time were emptied, aged, cut or flipped. Some had a retention, small limits or a new shard.
  **No payment was lost or applied twice, and no answer was wrong.** Two storms saw a stall, under D2 and D48. The checker caught five of five planted lies.
  It was corrected twice, where it had misread the answer to a late cancellation and the refusal of a shard that was not yet added.
- **New, the moved batch.** A batch of 1,500 whose bucket had since moved was sent again and again with short timeouts, and never got a definite answer. The leader went on with each abandoned attempt, until it held 48,000 orders.
  Another payer with the same token then waited 5 to 6 s (two of two; with no move, under 0.1 s).
- **New, a wider case of [PR43](../../bugs/pr43-large-batches-got-fewer-orders.md).** Two tokens with batches of 32, in blocks of 500, got whole blocks by chance: from 8,672 against 8,128 to 11,680 against 4,960, in seven runs of 16 s. With batches of 25 they were within 7%.
- Most aimed cases were run once. The controls of CO26, CO20, CL16, CL105 and LI77 held. The load average was about 50 to 240 on 32 cores.
- **Known bugs that were not tried:** CO15, CO21, CO22, CO53, RE34, RE38, RE41, RE42, CL103, CL108, LI10, LI12, LI24, LI36, LI39, LI60, LI69 to LI71, LI76, PR16, PR55 to PR58, and those of liars and stolen keys. One try did not show LI75.

**Held:** B1, B2, B3, B4, B7, B8, B9, B10, B11, B12, B14, B15, B16, B20, B23, D1, D3, D4, D5, D6, D7, D8, D12, D13, D14, D15, D16, D17, D18, D19, D22, D24, D25, D26, D28, D33, D34, D36, D39, D40, D41, D42, D44, D46, D47, D49, D50, D53, D56, D57, D58, D59, D60, D62, D63, D64, D65, D73, D74, D76, D78, D79, D80, D88, D89, D90, D92, D93.

"Admitted" marks a promise that the documents had already narrowed.

| | Verdict | By what, or the limits |
|---|---|---|
| B5 | **broken** | CO26 and CO20: an acknowledged payment was lost in each |
| B6 | **broken** | CL16: a used ledger was started again from the genesis. It needs wiped marks, an unused copy of the operator's folder and `--never-started` |
| B13 | held in part | By the project's own forger only |
| B17 | **broken** | CO7: four sound members paid nothing for 25 s. ED2: nor did a shard with three clocks 20 years ahead, for 20 s |
| B18 | **broken** | CO26: five old disks answered |
| B19 | **broken** | As B5 and B6 |
| B21 | held in part | 45 s only |
| B22 | **broken** | PR12: the longest credits took 12.9, 25.6 and 36.6 s by thirds, at a load average of up to 218. Run once, and not traced |
| B24 | held in part | 128 headers a second not checked |
| B25 | **broken** | LI77: 97 of 100 resent orders ended unknown, twice. Also the admitted exception: three main members restarted beside a stopped shard |
| D2 | **broken** | New, the moved batch. Also LI77 |
| D9 | **broken** | CL53: exit 0 for another caller's payment |
| D10 | held in part | CL53 not tried with `--stdin` |
| D11 | **broken** | CL105: paid twice, once with spaces round the reference |
| D20 | **broken** | New, the moved batch |
| D21 | **broken** | VA30: a bucket on its way to nearly full disks could not be read until they had room. Also as D72 |
| D23 | **broken** | CO7, ED2 |
| D27 | **broken** | CL16 |
| D29 | **broken** | CO20. Two dead machines are refused (admitted) |
| D30 | **broken** | The command is gone (admitted). Its successor held |
| D31 | **broken** | No replacement without a leader (admitted). Fencing held |
| D32 | **broken** | CO26 |
| D35 | **broken** | Only by the exception of B25 (admitted) |
| D37 | held in part | Most limits are not reached |
| D38 | **broken** | LI34: 369 MB against a budget of 164, with 30,400 calls begun |
| D43 | held in part | No member lied with its own key |
| D45 | **broken** | ED2 stops service. No answer was wrong |
| D48 | held in part | With unequal retentions, a member that kept everything lost a file that the other four had pruned, and stayed "filling history" (admitted) |
| D51 | held in part | Dear proofs only |
| D52 | not checked | Needs a patched member |
| D54 | held in part | A data folder and a certificate not checked |
| D55 | held in part | A peer of another version not checked |
| D61 | **broken** | PR54: a drained member led in two of four tries. Slow and short leaders handed over |
| D66 | not checked | Nothing was run on two cores |
| D67 | held in part | When a payment is declined as busy not checked |
| D68 | held in part | Of 512 places, orders had 120 (two whole batches, where a quarter is 128), and two sources 168 to 192 each |
| D69 | **broken** | PR43: 12,864 orders against 4,352. New, also with equal batches. Turns within one client not checked |
| D70 | **broken** | New, the moved batch: the leader went on with calls that had ended |
| D71 | held in part | No look at the secrets |
| D72 | **broken** | 260,000 sparse accounts are refused, and stay in use (admitted). 70,000 in sequence moved |
| D75 | held in part | `relocate` and `prepare` only |
| D77 | held in part | The twins' alarm not checked |
| D81 | held in part | `init` only |
| D82 | not checked | Needs patched members |
| D83 | held in part | Four tries each: killed, at most 0.04 s, paused, 0.61, cut off, 0.59. Longest credit 1.07 s. The other clauses (LI10) not checked |
| D84 | held in part | Runs of 8 to 15 s under a light load: 0, 1 and 0 new terms (slow disks only) |
| D85 | **broken** | PR48: nothing became final for 25 s, until the links were mended |
| D86 | held in part | The console not checked |
| D87 | held in part | Expiry not checked |
| D91 | held in part | Colleagues, and a client with the old file, not checked |
| D94 | **broken** | ED2, with three clocks. One or two at +20 or -50 years held. The second sentence not checked |
