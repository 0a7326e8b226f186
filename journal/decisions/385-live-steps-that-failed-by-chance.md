# 385. Live steps that failed by chance

## The problem

One failure of any step loses a whole submission. So CI's live steps were run in loops, five to ten at once, on a machine whose load was mostly between 250 and 900 and once 4,800. The tests were also read for races.

## Seen to fail

| Step | Cause | Now |
|---|---|---|
| `keyed` | [A lie changed the wrong payment](../bugs/vf1-a-lie-that-changed-the-wrong-payment.md), for four exchanges of nine. It needs no load. | Fixed. |
| `open-bugs` | [`kedge dev` gave its switch of level 10 s.](../bugs/vf2-dev-gave-up-on-a-slow-switch.md) | Fixed in the product. |
| `losses` | `last-resort start` gives members 3 s to show up, and the test had only just started one. | Five calls repeat the command after the two refusals that come of being early. Any other failure still fails. |
| `losses` | After a rebuild at level 3, a payee lacked the balance that it had been funded with. The likely cause is that the test stalled its shard before that credit was final. The balance that it saw was not printed. | The set-up waits until the funds are final and stored. TK2's expected failure shares it. |
| `python` | A test wanted the words of a refused certificate, but the error is the last attempt's, whose handshake the deadline had cut short. | It and one like it call again until they get those words. No call may succeed or show a token. |
| `review` | A gRPC call's deadline overtook an answer whose details had just come, and the library raised `ValueError`. | The outcome is unknown, as after any deadline. |
| `review` | A `kedge wait` failed and printed nothing. The kernel logged no crash. | **Not traced.** An unrelated test's node got a stray SIGKILL in the same hour, and process ids wrapped within a minute. The Python steps' kills were then logged, and none was of a stale id. The check now prints the exit code, and kills only its own processes when it closes. |

## Found by reading

- The package's ledger probed for free ports, and claimed none. Another step's ledger could take them, or already own them.
- Two tests copied disks without waiting for SIGSTOP to take hold.
- Three took `kedge status` at its first word, though it waits only 2 s for a node and fails during an election.

## Time

`losses` and `web` each took ten minutes at the end of CI. Under load, `test_restores.py` was about half of the first, and two runs of Schemathesis were half of the second. Those files are now the steps `restores` and `schemas`. The split is by file, so that the teller's Schemathesis still meets a used ledger. No more steps run at once than before.

## What stays

U75 and U76 depend on the simulator's dice, which are the same for one commit on any machine. A run of the final commit therefore settles them.

- For too few verifiers, a longer window was tried with 120 other dice. The worst ratio fell from 3.0 over 60 s to 2.84 over 180 s, and the median stayed at 2.33. The fault that the test is for has a median of 2.9, so a longer window with the same limit would catch that less often, and a lower limit would fail by chance again. It is unchanged.
- For half of the reserve, the test asks for more than the code ensures. Its only steady form is the one that [151](151-changed-fault-tests.md) found to be weaker. It is unchanged.
