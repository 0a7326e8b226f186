# 098. Answers that scripts act on

A review used 9ce1192c as a new user would, and found answers that were short or misleading with no fault at all. Each had a script that showed it.
The tests are in `crates/cli/tests/cli/answers.rs`.

| What was wrong | What was chosen | What was not, and why |
|---|---|---|
| A statement took another account's cursor, and skipped its own earlier lines | A cursor's mark covers the account or shard as well as the ledger | A longer cursor would have broken those that users have saved. Marks of 9ce1192c name only the ledger, so they are still taken and still cannot be checked. |
| `kedge verify FILE && ship` shipped for a declined or returned payment | `verify` has the exit codes of `pay`, and evidence follows the money to its end by default | Only changing the words would not have stopped the script. |
| Node and jq read 9007199254740993 as ...992 | Amounts are always strings, as over HTTP. Any other integer is a string from 2^53 on. | Quoting only large amounts gives a type that changes on the day that it matters. |
| `follow` began at the newest block, so a restarted loader missed records | It begins at the beginning, as HTTP does. `--recent` says what it leaves out. | |
| A funded account had an empty statement after a restore | A statement shows the balance brought forward | An invented first line would have no record, and so no evidence. |
| An export fell short of the supply while money was in flight | Standard error and the JSON give the height and the amount in flight | A row for it would break scripts that read the CSV by position. |
| Three members that had pruned outvoted two that had not | A read ends as not kept only once every member that can answer has said so | Waiting for all five would let one dead member stall every such read. A member that gives no status for a second is passed over. |
| No link could be made again while DNS was down | One resolver remembers each name's last addresses. TLS still checks who answers. | |

## A wrong guess

`kedge payment` was given the exit codes of `pay` too, by analogy with `verify`. The project's own promise check, which was written from the docs, then broke in two places.
`payment` is a question, and "declined" is a true answer to it: it never printed "ok". So the change broke documented programs and mended no wrong answer, and it was taken out.
