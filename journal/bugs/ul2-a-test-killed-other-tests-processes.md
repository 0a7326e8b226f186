# UL2. A test killed the processes of other tests

## How it showed

**Found by** runs of the whole suite. In one, a node got SIGKILL 0.3 s after its start. In another, two commands of unrelated tests died at the same moment with no message. We first blamed scripts that ran beside the suite.

## Cause

The tests of partial backups end a ledger by killing each node of `nodes.json` that is still alive. Some of those nodes had been killed up to a minute before. Linux has 32,768 ids for processes and threads by default, and the suite uses them up in about that time. So `is_alive` took a stranger for the node. The second failure came while those tests ran, but no kill was logged, so this cause is inferred.

## Fix

`Node` checks that the process with its id still names its data folder, before it signals it or calls it alive. `a_node_whose_id_has_gone_to_another_process_is_not_alive` shows it.
