# YC5. An export lacked ceilings, opt-ins and the right to make money

**Found by** a tester of the operator's tools, at 594fa110.

An account with a `max` and `remote_debits` had the same line in `kedge export --all` as one with neither, and a lane with `credit` looked like any other. The export's columns were not extended with those terms.

It now ends with the columns `max`, `remote_debits` and `credit`. The test is `an_export_shows_a_ceiling_an_opt_in_and_the_right_to_make_money`.
