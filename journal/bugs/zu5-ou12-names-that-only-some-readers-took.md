# ZU5, OU12. Some readers did not take a sub-account's name

## How it showed

**Found by** independent tests of the console and of sub-accounts.

The console did not find `@ann~promotion`, and a list of payments refused `12~promotion`.

## Cause

Each reader parsed names for itself, and these two knew only some of the forms.

## Fix

`Naming::parse` and `AccountName::parse` read every form, for the command, the console and webhooks.

## Cost

None.

## Tests

`test_an_account_is_found_by_its_name_with_its_terms_and_each_amount_in_its_currency`, `crates/cli/src/pay/read/tests.rs`
