# CL53. A resend with no salt takes another caller's identical payment for its own

**This bug is open.**

## How it showed

**Found by** an independent review of [CL42](cl42-a-resend-beside-its-first-run.md).

`kedge pay 1 3 250` named nonce 0, and lost it to the same command on another machine. `kedge pay 1 3 250 --nonce 0`, which leaves out the salt against all advice, then exited 0.
Two callers had been told that they had paid, and the payee was paid once. A note on stderr says that any identical payment counts. A first run whose user chooses the nonce can meet the same.

## Cause

Only the salt tells two identical payments apart.

## What was tried

Nothing was built, because no answer to that command keeps both promises. [P6](../../docs/guarantees.md) says that the same order sent again gets its original outcome,
and `a_payment_that_is_sent_again_says_that_it_had_already_been_made` runs `pay 1 2 5`, and demands success of `pay 1 2 5 --nonce 0`. If another caller had run the first of these, the ledger and the second command would be just the same.

The command could exit 9 whenever the winner has a salt. That would end the case above, though not that of two callers who both choose the nonce and give no salt. And it would break that promise: every script that resends with `--nonce` alone, as the first version advised,
would fail whenever its payment had gone through, and whoever has lost the salt could never settle. A record of salts on the machine cannot tell either, since both callers may be on it.

## Tests

`a_resend_with_no_salt_does_not_take_the_payment_of_a_twin_for_its_own` is expected to fail.

## Review

An independent review recorded this, which [CL29](cl29-resends-with-and-without-the-salt.md) and [CL42](cl42-a-resend-beside-its-first-run.md) had left.

A second review checked the argument, and it holds. The command sees its arguments and the ledger. Both are the same whether its caller or another made the first run, and P6 demands success in the one case, where D9 forbids it in the other.
The expected failure alone could be passed, by a note that the losing run leaves on its machine. That would be no fix: a run that is killed before it hears leaves no such note, and a resend may come from anywhere.
The review corrected one claim, that exit 9 would end the whole bug.
