# CL3. The salt and the nonce died with the process

## How it showed

**Found by** an independent review of 38db579.

One caller's payment ended unknown, and another made an identical one with the same nonce. The first resent as advised, and was told "credited".
Two callers had been told so, and the payee had been paid once. And a command that was killed before its first answer had paid, and printed nothing.

## Cause

The salt was made and forgotten, and `--nonce` sent none. The Rust wallet gave out its unsettled transfers without their salts too.

## Fix

Before each send, the command prints the nonce and the salt on stderr, and `--salt` takes the salt back. With `--stdin` it names the line as well.
`Wallet::unsettled_batch` gives the signed batch, which a program can save.

Whoever resends once without the salt, and then with it, was still told of a conflict with his own payment, until CL29 was fixed.
Every piece of advice names the salt.

## Cost

One line on stderr for each payment, and one flag.

## Tests

- `a_resend_does_not_take_the_payment_of_another_caller_for_its_own`
- `a_command_names_its_nonce_before_the_order_can_take_effect`
- `what_a_wallet_saves_of_an_unknown_payment_tells_it_from_an_identical_one`

## Review

An independent review saw the wallet's test fail with the salt left out of the saved batch. Resends with and without the salt became [CL29](cl29-resends-with-and-without-the-salt.md).
