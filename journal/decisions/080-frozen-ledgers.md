# 080. Ledgers that the release wrote are committed, and CI opens them

## The problem

9ce1192c is released, so what its users stored must open in every later build. Nothing checked that.
`golden.hex` is pinned again whenever a change is meant, and it invents some of its lines by driving the decoder, so a new variant alone changes them.
It also says nothing of folders, cursors, tokens or answers.

## Options

| Option | Why, or why not |
|---|---|
| Build 9ce1192c in CI, and upgrade a live ledger | It needs the git history, and a second release build in every run. It is kept as a tool, `testing/frozen/rehearse.py`. |
| Commit the old binary | It is large, and runs on one platform. |
| **Commit what the release wrote, with its own answers** | Chosen. It takes 2.9 MB. The first 95 tests took 99 s against the release, on a loaded machine of 32 cores. |

The answers are recorded and not written by hand, so the release is the oracle. The same tests pass against the release itself, which tells a wrong test from a wrong build.
Two controls show that the comparison can fail: one more payment, and one more lost archive file.

## What had to be decided

- **The killed ledger has no fixed future.** Its work in flight ends at other heights and times in each run. The release finished a copy, and only what timing cannot change was recorded.
- **A cursor is compared by use.** A later build may spell a position in another way, and the old spelling must give the same lines.
- **Nothing may age.** The certificates were renewed until 2126, and `kedge dev` moves a ledger whose ports are taken.
- **gRPC** is checked twice: every declaration of the old schema must still be served, and a caller built from that schema must get the old answers.

## What the first run found

The tests failed on a change that was meant: `kedge verify` now exits 3 or 5 for valid evidence of a payment that did not arrive (098).
The question was adapted to read `valid`, and no archive was touched.
At first any number was allowed to become a string. That would have hidden a break for HTTP callers, so it is now allowed only in a command's JSON.
