# 264. Using Kedge from the docs alone

This is a model-made review. The model had not seen Kedge, and read no source until it had its findings. It used release builds of 13898c68, on two shards with
20 ms proofs, on one busy machine, so it judged answers and not times. It repeated the replicas, the payroll, the month's end and the upgrade on 71e6aae3.

## What was tried

| Task | Check | Result |
|---|---|---|
| Deploy with `kedge init`, and import 30,000 customers from UTF-16. Kill the import, and run it three more times. | The file's sums against the amount issued. Later, 29,800 balances against the file and two payrolls. | All equal |
| 76 forms of a customers' file and 68 of a payout file, as dry runs after the clean file was done | Against the clean file's result | 93 the same, 49 refused with the cause, 2 with no rows. None was misread. |
| Two stateless replicas, two tellers, 3,000 splits, a quarter sent to both replicas at once. SIGKILL to each replica, each teller and all three leaders. One run on each build. | One answer for each key, 201 balances, and one line for each payment on the fee account's statement | 2,284 and 2,164 paid once, and the rest declined for funds |
| A payroll of 5,000 lines: killed, then twice at once, then again | The payer's and payees' balances | Paid once |
| Balances and statements cut during the faults, an audit at that height, a backup, and `kedge restore` of it | The export's sums, and that two periods have each line once | All equal |
| Upgrade a used ledger of 9ce1192c by the changelog, and one of `kedge dev` | 21 HTTP reads and 18 commands before and after, with old cursors, tokens, evidence, a backup, a payout file and the old shop | No stored fact changed. The differences were new fields and cursors, or are in the changelog, but for the one below. |

## What was found

**An import could fund customers twice.** A spreadsheet keeps 15 digits. `4.00012E+15` was refused, but the same name saved as a plain number,
`4000123412341230`, passed the dry run as a new customer. Looking up its neighbours would take 10,000 names for 19 digits, and would refuse a resumed import of numbers
in sequence. So a file is now refused if all its long numbers have only zeros after the 15th digit, and one is new. The price is that one in ten
one-line files with a 16-digit name needs `--distinct-zeros`. A file that mixes rounded and whole long numbers is not caught.

These were faults of the docs, and are mended:

- The old build's `audit`, `export` and `backup` fail after `kedge teller init`, and not only after a second currency. The new build cannot make a whole backup of old nodes.
- The deployment never set `KEDGE_CLUSTER` or named the money. The tellers' page opened `alice`, so the import's example failed.
- No page said how to get every balance at a month's end, or how to find a name in an export. It was easy to miss that a customer who owes 3.00 of a limit of 500.00 shows there as 497.00.
- A future time is refused for balances, but not for a statement. Past balances are refused if one account is younger.
- Python's `statement` takes no `None`, a name must begin with a letter or a digit, and a teller's payroll account needs the custodian's key.

These are left:

- `kedge balance` and `kedge statement` mix units in one table: `497.00 EUR` beside `900` for nine dollars.
- `kedge replace --help` offers `--files-only`, which the command refuses.
- `/v1/currencies` has no `code` or `decimals` for an upgraded ledger's money until it is named.
- An import's totals count lines that it leaves alone. Results and errors of a payout file give numbers for accounts that the file names.
