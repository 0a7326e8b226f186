# X6. A paid key was called cancelled behind a proxy

**Narrowed.**

## How it showed

**Found by** a review of the limits, and shown by a tester with nginx.

The key `invoice%2F17` paid. A proxy passed its cancellation's path on decoded, the teller cancelled `invoice/17`, and the caller heard `cancelled`.

## Cause

A teller cannot tell whether a proxy has decoded a path.

## Fix

A path cancels only a key that needs no encoding. Any other gets 400, which names the call with a body.

## What is left

A proxy that lowers letters still turns one plain key into another. So does one that decodes twice, if the key spells a letter as an escape, such as `%41`. The teller then gets the very bytes of a sound cancellation of another key. It could look for a paid key that differs only in case, if each payment also used its folded key. But a plain payment has one key, and the two could as well be two payments. Only removing the route ends those. It stays, because it is a part of the released API, and the only cancellation that programs written for 1858dafc know.

## Cost

A program that cancels such keys by path must use the body. The clients already do.

## Tests

- `test_a_key_that_pays_is_read_and_not_cancelled_behind_a_proxy`
- `test_a_paid_key_is_not_called_cancelled_behind_a_proxy_that_lowers_paths`, which is expected to fail
