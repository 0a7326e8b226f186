# Every promise at 898926de, by an independent tester

An independent tester held release programs of 898926de, one process a node, against [the 119 promises](../promises.md). It used `python -m review.promises`, five storms with a load and a checker of its own,
and cases that were aimed at single promises and known bugs. Its programs and records are not in this repository. The verdict says nothing of later commits.

**77 held, 16 held in part, 24 were broken, and 2 were not checked.** That is the verdict of these runs only. The last column has what other testers found at the time.
This tester did not repeat those finds, and **they overrule a "held"**, as they do for 12 promises here. So does a known issue that was not tried.

- **Its new finds** were [LI65](../../bugs/li65-a-stopped-former-home.md), [PR32](../../bugs/pr32-openings-refused-by-an-old-map.md), [PR42](../../bugs/pr42-evidence-refused-as-pruned.md) and [PR43](../../bugs/pr43-large-batches-got-fewer-orders.md).
- **The others' finds** were [CL85](../../bugs/cl85-a-line-on-its-way-back.md), [CL86](../../bugs/cl86-a-late-cancellation-said-unpaid.md), [CL87](../../bugs/cl87-a-salted-transfer-signed-again.md), [CL88](../../bugs/cl88-salts-that-did-not-count.md), [CL89](../../bugs/cl89-a-salt-that-was-passed-over.md),
  [LI66](../../bugs/li66-a-statement-after-many-moves.md), [RE18](../../bugs/re18-a-setting-that-came-back.md), [RE19](../../bugs/re19-credited-on-a-lost-shard.md), [RE20](../../bugs/re20-a-move-that-told-nobody.md), [ST50](../../bugs/st50-a-lost-archive-file-that-is-open.md) and [ST52](../../bugs/st52-small-files-were-never-checked.md), and also LI65 and PR32. Each entry says whether it has been mended since.
- **The whole first half, run once, reported B15 and B17 broken** ("money was still in flight") at a load average of up to 455, and so judged no answers. Its copy of shard 2's feed had stopped at block 2745, and that shard had pruned to 2817.
  The tester inferred that pruning had overtaken that copy ([PR50](../../bugs/pr50-the-check-blamed-money-for-its-own-copy.md)). The half's stories under load were then run again, in three parts, and held. Its four stories with ledgers of their own held the first time.
- `python -m review --first --seconds 40` also passed, with 146,459 calls. `--losses` was cut off by a limit on time, and is not judged. `--pruned` was not run.
- The load average was about 90 to 450 on 32 cores for most runs.
- **Known bugs that were not tried:** CO15, CO21, CO22, CO53, RE14, LI10, LI39, PR16, PR18, VA30, and those of liars and stolen keys.

**Stories** counts the comparisons that held in the 67 stories of `review.promises`, and **Storms** those in the five storms. "Admitted" marks a promise that the documents had already narrowed.

| | Verdict | Stories | Storms | Other evidence, and limits | Others' finds |
|---|---|--:|--:|---|---|
| B1 | held | 957,234 | 381,478 |  |  |
| B2 | held | 237,203 | 219,453 |  | CL86, CL89 |
| B3 | held | 150,784 | 29 |  |  |
| B4 | held | 492,775 | 1,626,983 |  |  |
| B5 | **broken** | 957,496 | 2,412,266 | CO26, CO20, CL16: an acknowledged payment was lost in each (known; 2 of 2 each, controls held) |  |
| B6 | **broken** | 510,907 | 1,987,649 | A final payment was undone (known CL16; needs wiped marks and `--never-started`) |  |
| B7 | held | 2,407 | 4,091 |  |  |
| B8 | held | 193,552 | 394,387 |  |  |
| B9 | held | 95,167 | 131,702 |  |  |
| B10 | held | 144,148 | 219,453 |  |  |
| B11 | held | 50,125 | 108,822 |  |  |
| B12 | held | 1,840 | 19,325 |  |  |
| B13 | held in part | 4 |  | By the project's own forger only |  |
| B14 | held | 74 | 29 |  |  |
| B15 | held | 186,987 | 5 | One run reported money in flight at its end: see above |  |
| B16 | **broken** | 2,165,702 |  | PR30: 15 and 18 of 45 maps named an old home beside a paused shard (known); also PR32 |  |
| B17 | **broken** | 741 | 15 | Four sound members served nothing for 40 s; three clocks 20 years ahead (known CO7, ED2; once each) | ST52 |
| B18 | held | 233,238 | 52,906 |  |  |
| B19 | **broken** | 979,085 | 2,074,580 | CO26, CO20, CL16: an acknowledged payment was lost in each (known; 2 of 2 each, controls held) | ST50, RE18, RE19 |
| B20 | held | 2 |  |  |  |
| B21 | held in part | 1 |  | 45 s only |  |
| B22 | **broken** | 1 |  | Only with 20 nodes on two shared cores, once: the story saw no credit arrive in its 45 s, which shows starvation and not growth (known PR12). On 16 cores it held: 10.3, 17.2, 19.2 s by thirds |  |
| B23 | held | 86,188 | 131,702 |  |  |
| B24 | held in part | 15,738 |  | 128 headers a second not checked |  |
| B25 | **broken** | 2 |  | New, LI65, PR32; the admitted exception (2 of 2) | LI65, PR32 |
| D1 | held | 145,959 | 219,448 |  |  |
| D2 | **broken** | 142,835 |  | New, LI65: a resend stays `unknown` while a shard that has no part in it is down |  |
| D3 | held | 293,128 | 610,924 |  | CL87, CL88 |
| D4 | held | 107,951 | 204,242 |  |  |
| D5 | held | 161,849 | 373,358 |  |  |
| D6 | held | 89,599 | 13,943 |  |  |
| D7 | held | 49,553 | 91,684 |  |  |
| D8 | held | 15,928 | 11,200 |  | CL87, CL88 |
| D9 | **broken** | 7,250 |  | CL53: exit 0 for another caller's payment (known; 2 of 2) |  |
| D10 | held | 9,161 |  | CL53 was shown only with `kedge pay`, not `--stdin` | CL89 |
| D11 | held | 6,530 |  |  | CL85 |
| D12 | held | 1,464 | 675 |  |  |
| D13 | held | 10,020 |  |  | CL86 |
| D14 | held | 24,412 |  |  |  |
| D15 | held | 225,962 | 291,512 |  |  |
| D16 | held | 30,232 | 71,315 |  | LI66 |
| D17 | **broken** | 26,576 | 303,057 | New, PR42: the wrong reason only |  |
| D18 | held | 844 | 3,913 |  |  |
| D19 | held | 109,290 | 450 |  |  |
| D20 | **broken** | 70,328 | 381,473 | New, LI65; PR30 (known) | LI65, PR32, LI66 |
| D21 | **broken** | 38,648 | 1,438 | As first written only (admitted) |  |
| D22 | held | 18,043 |  |  | RE20 |
| D23 | **broken** | 180,124 | 5 | CO7, ED2 (known) | ST52 |
| D24 | held | 125,823 | 5 |  |  |
| D25 | held | 27,021 | 5 |  | ST50 |
| D26 | held | 35,801 | 12 |  |  |
| D27 | **broken** | 38,012 |  | CL16 (known) |  |
| D28 | held | 12,613 |  |  |  |
| D29 | **broken** | 23,618 |  | CO20 loses a payment (known); two dead machines are refused (admitted) |  |
| D30 | **broken** | 14,481 |  | The command is gone (admitted); its successor held |  |
| D31 | **broken** | 48,475 |  | No replacement without a leader (admitted); fencing held |  |
| D32 | **broken** | 260,132 | 5 | CO26 (known) |  |
| D33 | held | 10,228 |  |  |  |
| D34 | held | 28,113 |  |  |  |
| D35 | held | 93,825 | 29 |  |  |
| D36 | held | 15,738 | 6 |  |  |
| D37 | held in part | 52,181 |  | Most limits are not reached |  |
| D38 | **broken** | 29,849 |  | LI34: 376 and 375 MB against a budget of 164 (known) |  |
| D39 | held |  |  | `review --first`: full disks and disks below the reserve |  |
| D40 | held | 69,858 |  |  |  |
| D41 | held | 13,058 | 219,448 |  |  |
| D42 | held | 40,839 |  |  |  |
| D43 | held in part | 34,736 |  | No member lied with its own key |  |
| D44 | held | 83,943 |  |  |  |
| D45 | **broken** | 158,219 |  | Service, not an answer, depends on three clocks (known ED2); no answer was wrong |  |
| D46 | held | 10,492 |  |  |  |
| D47 | held | 4 |  |  |  |
| D48 | held | 198,099 |  |  |  |
| D49 | held | 22,848 |  |  |  |
| D50 | **broken** | 7,166 | 2,558 | New, PR32, PR42 |  |
| D51 | held in part | 3 |  | Dear proofs only |  |
| D52 | not checked |  |  | Needs a patched member |  |
| D53 | held | 40,839 |  |  |  |
| D54 | held | 10,492 |  | Also a data folder and a certificate |  |
| D55 | held in part | 4 |  | A peer of another version not checked |  |
| D56 | held | 34,113 | 61,159 |  |  |
| D57 | held | 16,964 |  |  |  |
| D58 | held | 32,532 |  |  |  |
| D59 | held | 9,934 |  |  |  |
| D60 | held | 6,758 |  |  |  |
| D61 | held |  |  | A slow disk; `review --first`: a full disk and `drain` |  |
| D62 | held | 30,968 |  |  |  |
| D63 | held | 34 |  |  |  |
| D64 | **broken** | 2,529 |  | 10 of 10 twice: the call after an early refusal gets no answer (known PR31). No unknown word was passed over |  |
| D65 | held | 101 | 1,024 |  | CL89, RE20 |
| D66 | held in part |  |  | The release `kedge dev` paid on two cores; `cargo test` not run |  |
| D67 | held | 1,033 | 2,558 | Busy from number 200 of a channel of 200, and for 0.5 s after it emptied |  |
| D68 | held |  |  | 3,000 orders, and 4,500 credits from each of two sources |  |
| D69 | **broken** |  |  | New, PR43; turns within one client not checked |  |
| D70 | held in part | 2 |  | An unread feed closed in 11 s; turns of questions not checked |  |
| D71 | held in part | 3 |  | No look at the secrets |  |
| D72 | **broken** |  |  | 260,000 sparse accounts are refused, and stay in use (admitted); 70,000 moved in `review --first` |  |
| D73 | held | 4 |  |  |  |
| D74 | held | 41,111 |  |  |  |
| D75 | held in part | 3 |  | `relocate` and `prepare` only |  |
| D76 | held | 21,447 |  |  |  |
| D77 | held in part | 24,848 |  | The twins' alarm not checked |  |
| D78 | held | 21,724 | 33 | Also exit 1 with a message at a failed sync |  |
| D79 | held | 1 |  |  |  |
| D80 | held | 2 |  |  |  |
| D81 | held | 4 |  | Also `prepare`, `restore`, and leaders home in 6 s |  |
| D82 | not checked |  |  | Needs patched members |  |
| D83 | held in part |  |  | Six tries each: killed, at most 0.04 s, paused, 0.52, cut off, 0.55. The clauses on credits (LI10) and on saying no majority not checked |  |
| D84 | held |  |  | Runs of 30 s: 0, 1 and 0 new terms (slow disks only) |  |
| D85 | held | 26,345 |  |  |  |
| D86 | held in part | 28,118 |  | The console not checked |  |
| D87 | held | 86 |  | Also a century later |  |
| D88 | held | 48,231 |  |  |  |
| D89 | held | 22,103 |  |  | CL85 |
| D90 | held | 12,364 | 11,200 |  | CL87, CL88 |
| D91 | held in part | 27,983 |  | Colleagues, and a client with the old file, not checked |  |
| D92 | held | 9,474 |  |  |  |
| D93 | held | 140,750 | 2,536 |  |  |
| D94 | held in part |  |  | One or two clocks +20 or -50 years; the second sentence not checked |  |
