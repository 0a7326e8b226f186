# 760. Following the manual

## The problem

The product had changed in over 300 commits since 1858dafc, and each change had edited its own paragraph. Of the guides' commands, CI ran only the tutorial's, the clients' and the entries' recipes.

## What was done

A model that had not seen Kedge ran the pages on real processes, on loopback: the guides to a teller's calls with their tables of errors, the command line, payout files, webhooks, imports, a deployment in three zones, healing, growing, replacing, a power cut, the last resort and a rebuild.

It also rolled a used ledger of 1858dafc forward, back and forward again under a trickle of payments, and switched it. Old keys, cursors, holds, a loan, a relay and a payout file all went on. A second run, with passes, also replaced the old tokens. That disabled a relay which ran on the operator's, so the guide now warns of it. `cargo install --git` from a local URL gave a program that made the README's payment.

Names in the pages were searched for in the code, and constants that had changed or gone since 1858dafc were searched for in the pages.

Not run: systemd, S3 and its roles, the guide to restoring, full disks, pruning, a lying leader, a migration, `kedge-lab`, and the run at full size.

## What it found

| Find | Fix |
|---|---|
| The steps for a stolen key dismissed "each `--first-lane`". Lanes from `--credit` have a default of their own, so the dismissal succeeded, and the key then lent itself a million minor units. | `kedge teller dismiss` fails while its key has those lanes, and names them. The steps go by each `teller.toml`. |
| The examples of exchanges, sweeps, overdrafts and entries got 404 or 409, since nothing had opened their accounts. | They open them. `testing/web/test_guides.py` runs six guides and the README's payment. |
| Spares that a topology lists stay idle until `kedge admit`, which only the output of `kedge init` said. | Both guides say it. |
| The layout of evidence lacked two kinds of call, and the table of answers lacked `above_max`. | Added. |
| `kedge teller token --help` lacked `force`. A ceiling beside a funded overdraft was refused with a message about owners. | Both say so. |
| The limits described a status check's wait for each shard, which [ranges](532-ranges-of-credits.md) had replaced. | Removed. |

## Choices

- **A dismissal fails, and does not dismiss the other lanes itself.** The command already treats lanes before the named one in that way, and dismissals cannot be undone. Dismissing only the lanes that lend still succeeds, since that is how the right is taken back. Lanes that lend and have a `--first-lane` of the operator's own are not found, because no index goes from a key to its accounts.
- **The changelog has only this release.** Its 18.6 KB were nearly all steps, so rewording alone seemed unable to reach 12 KB without losing some. This release's part went from 10.2 to 9.1 KB, and the earlier ones moved to a page beside the upgrade guide.

## Copies in the code

A search for runs of six equal lines in the code added since 1858dafc gave 112 pairs. Most are lists of derives, of keyword arguments, or of methods that a trait demands. One was logic, the option `--pid-file` in three commands, and is now declared once.
