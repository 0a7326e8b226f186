# U16. A program that paid with no key paid twice after a crash

## How it showed

**Found by** a review of the clients' defaults.

`pay` in Python and TypeScript drew a random key if it was given none. A program that died before it had noted the answer, and paid again, paid twice.

## Cause

The default covered the client's own retries, and so looked safe. Only a warning in the READMEs said that it covered no more.

## Fix

Every call that pays or holds money needs a key, and so does an item of a batch. `adjust`, `release` and an account's update set a state, and still draw one.

## Cost

Programs that gave no key must give one.

## Tests

- `test_no_call_pays_under_a_key_that_its_caller_could_not_give_again`
- "no call pays under a key that its caller could not give again", in TypeScript
