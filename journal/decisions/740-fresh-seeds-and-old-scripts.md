# 740. What fresh seeds and the old bugs' scripts showed

## The problem

Entries, debts, spares, streamed proofs and the tellers' links were all built after the last long sweep, and two seeds were known to fail. The testers' scripts, each of which shows one earlier bug on real processes, had not been run against that code either.

## Seeds

Each seed is from 1,000,000 up, and none was run twice. They ran with `kedge-lab sim`, in a release build, beside other work.

| Commit | Plain | `--harsh` | `--mixed` | `--hostile` | `--regions` |
|---|--:|--:|--:|--:|--:|
| 53b4e6d0 | 700 | 250 | 50 | 40 | 60 |
| 81ed40fe | 3,050 | 775 | 300 | 140 | 120 |
| 79eabab1 | 5,000 | 1,275 | 475 | 200 | 220 |
| a7f56145 | 2,350 | 675 | 200 | 120 | 100 |
| Total | 11,100 | 2,975 | 1,025 | 500 | 500 |

The goal is 20,000 plain seeds, 5,000 harsh and 2,000 mixed. These counts are a little over half of it. Five of the seeds failed, so more of them would probably find more.

A release build keeps its overflow checks, and every check of the simulator. It leaves out three `debug_assert!`s, in `ledger/format.rs`, `history/annex.rs` and `history/index/rows.rs`. So 200 more plain seeds and 60 mixed ran in a debug build, and passed.

| Seed | What failed | Cause | Fix |
|---|---|---|---|
| 200831 | A return seemed lost (P10). | The simulator. The wait before the audit counted payments in flight, and no entries. One was still on its way 30 ms before the audit, which then saw a return leave and not arrive. | The wait counts entries too. |
| Mixed 150177 | A read of tills was shed. | The simulator. The shard's blocks held eight operations, and it had refused a batch as full 47 ms before. A teller sheds reads then, as documented. | The read may be shed only within 500 ms of such a refusal, and the next must succeed. |
| Harsh 1005220 | A statement was refused as `Elsewhere` (P3). | Kedge: [SW1](../bugs/sw1-a-pruned-stay-was-called-elsewhere.md). No line was wrong. | It is refused as `Pruned`. |
| 1010561 | A member began a proof before three had endorsed the block. | The simulator. The leader had streamed the block's first segment and died, and the deputy dealt the rest to itself. The oracle knew a deputy only by the tasks that it sent to others. | It also knows one by the pulses of two colleagues, for a block that was already streamed. |
| 1020888 | A currency had balances and no supply (P4). | The simulator. The ledger lent one unit before the currency's issue was anchored, so the sum was rightly zero. | The audit goes by the issuer's account, as `kedge audit` does. |
| 1022298 | A shard's blocks stopped becoming final. | Kedge. Four members were drained, and a segment of the fifth was lost. The leader forgot the failure since all provers had failed, and dealt itself a segment that it delivers only once. Nothing was lost or wrong. | A block that is cut keeps its failures, so the second has it proved whole. |
| 1022589 | A bundle did not decode. | The simulator. Its liar took a receipt out, and left an entry numbered past the end. | The entries move up, so the lie reaches the check of evidence. |

Tracing 150177 showed one more fault in Kedge. A teller took every refusal that says to retry for overload, except two. So while a ledger waited for `kedge upgrade`, a teller with a payment to send answered reads with 429. Only a full block or queue now sheds reads.

For 150177, a rest before the first read would also have passed. It was not chosen, because it changes the timing of every seed with a market.

**A wrong guess:** that seeds could run at idle priority beside other work. They got less than one core of 32. A profile of the simulator is flat, with no function above 8%, so it has no cheap gain either.

## The scripts

All 209 were started against 53b4e6d0. None showed a bug in Kedge.

| Outcome | Scripts | Bugs |
|---|--:|---|
| Passed as written | 162 | |
| Passed once the setup was brought up to date, with the same check | 27 | `--allow-no-store`: CR1, CR2, LD1, LD5 to LD7, OP6, OP8 to OP10, R11, RV16, RV17, U4, U8, UQ1. Keys with `public:`: C2b, MO14, RQ1 to RQ4. `funds`: MO1. A store that has the ledger's id: C15. 402 for a return: RV11. A library on the path: C6, PB2. |
| Passed with more time | 1 | C10. The S3 server was slow to take its first writes, in the control too. |
| Passed once the steps followed a change of behaviour | 8 | See below. |
| Report what is no bug | 2 | C16, C17d |
| Could not run | 9 | KY7, OP1 to OP5 and OP7 need programs older than 249b0461. LD3 can no longer lose a block. ST3, which is [open](../../docs/reference/known-issues.md), needs six quiet cores. |

| Bugs | What has changed | The test that defends it |
|---|---|---|
| CN3, CN22, CT2, K14b | A payout file with such references needs `--run`. | `a_run_pays_no_line_again_however_its_file_is_saved_or_edited` |
| LD9 | Lowering an imported limit needs `lender`. | `test_an_imported_line_is_repaid_only_to_the_account_that_is_named` |
| MO5 | An exchange whose dealer runs short is declined with 402. Limits still get 409, and are funded later. | `a_frozen_dealer_pays_no_resend_and_the_key_outlasts_any_number_of_refusals` |
| NW1 | Closing an account at `final` waits for exchanges. | `a_ledger_whose_bootstrap_was_cut_short_is_at_the_highest_level` |
| UN1 | A reader from `now` is promised only what follows the return of its start ([470](470-now-is-a-cursor.md)). The script as written still misses its payment. | `test_a_follower_from_now_has_its_cursor_before_it_returns` |

C8, RV11 and RV12 pass on a sentence in the manual.

The trials for U6, U14 and K106 also pass. So do twelve of the testers' open-ended searches, each for about a minute: storms of keyed payments, of every kind of request, of operators' commands and of all the clients, odd requests, narrow tokens, key windows, history, disasters and spreadsheets. Eight of those first failed, or could not set up. Each complaint was traced to a deliberate change, such as `funds`, `leg_id` and 402 for a return, and the checker was taught it. The trials for U15, U35 and U36, the heavy load, and the two loads with recorded histories were not run.
