# ZL1, SU9. A payee got 403 for its own hold

## How it showed

**Found by** a review of the code, and a tester.

In an overload, or with the store down, a payee's read of a hold that had ended got 403, which invites no retry.

## Cause

Only the placing names an ended hold's payee, and a placing that could not be read was `None`.

## Fix

It is now a `Result`, whose error is `Unread`, and says why. A hold's account also shows its payee until it keeps another hold, so most such reads succeed. The others get 429, 503, or after pruning 409 `not_kept`.

## Cost

A stranger can tell such a hold from one that never existed, and learns nothing else of it.

## Tests

`a_payee_is_never_forbidden_its_hold_because_the_placing_cannot_be_read`
