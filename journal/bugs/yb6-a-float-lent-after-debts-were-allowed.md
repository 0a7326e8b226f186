# YB6. A float still lent just after debts were allowed

## How it showed

**Found by** a tester.

For up to five seconds after `kedge allow-debts` had returned, a running teller raised funded lines and opened new ones.

## Cause

It went by the roster that it had last read.

## Fix

Before it has an account lend more, a teller that knows of no debts asks the shards for their edition. The command ends only once every shard has it. The main shard is not asked, so a line can still be raised while that is down.

## Cost

One question to each shard for each raise of a funded line.

## Tests

`test_a_float_lends_until_debts_are_allowed_and_is_repaid_when_its_line_is_converted`, which had waited for the teller to notice.
