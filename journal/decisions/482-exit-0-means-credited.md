# 482. Exit 0 means credited, for trial accounts too

`kedge pay --wait acknowledged` exited 0 for a trial payee that was closed while its shard was stopped ([K18](../bugs/k18-a-closed-trial-payee.md)). Trial accounts were exempt from the wait for the credit, so that trials could pay during faults.

| Option | Result |
|---|---|
| Ask the payee's shard, and succeed if it says that the payee is open | That was the old rule. The payee can still close, and a stopped shard says nothing. |
| Wait for the credit of every payee, and give trials a flag | Chosen. `--allow-in-flight` says what the caller accepts, for any account. |

With no exception left, the two waits are simply the later stages that the pipeline already follows. So the command's own inquiries into payees, and their turns at a silent shard, are deleted: 260 lines. A stream still does not count a payment that waits only for its payee against its window.
