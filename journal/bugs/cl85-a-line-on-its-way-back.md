# CL85. `kedge pay --file` called a line paid whose money was on its way back

## How it showed

**Found by** an independent tester, on real processes.

A payment went to a payee that was not open yet, and the payee's shard sent it back. The payee was then opened. Before the money was back, a file with that line was run with
`--wait acknowledged` or `--wait final`. It said "1 paid earlier", and exited 0. The payee never got anything.

## Cause

The command checks that each payee exists before it sends anything. That settles the orders that it then sends. It took the same for an order that it found in the statement, which may have arrived earlier.

## Fix

For a line that the ledger had already, and that is still in flight as far as the command knows, it asks the payee's shard, as a single payment does. If the money is returned, the line is left, with exit 3,
and the next run pays it.

## Cost

Two reads for each such line, when `--wait` is not `credited`. A line whose arrival the payee's shard has pruned exits 7, as it does with `--wait credited`.

## Tests

`a_file_does_not_succeed_with_a_line_whose_money_is_on_its_way_back`, in `crates/cli/tests/resends.rs`, fails without the fix.

An independent tester saw the first case exit 3 in three runs of three. A file of 1,500 paid lines took 0.6 s to run again with `--wait acknowledged`, where it had taken 0.1 s.
