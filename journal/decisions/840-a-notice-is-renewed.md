# 840. A notice is renewed

## The problem

[A notice](816-notices-of-a-payees-keys.md) must be found by the caller's key alone, and must last as long as the newest call that it stands for. [It lasted as long as the oldest.](../bugs/ye3-a-notice-lapsed-before-its-key.md)

## Options

| Option | Why not |
|---|---|
| A period in the notice's key | A notice from the start of a period still lapses before a call from its end. Short periods mean many reads. |
| Search all history for the notice | It is refused once anything is pruned, and needs the object store. |
| Require `hold` | Released callers do not send it. |
| Sign the notice's own key again | The ledger allows that, but a lookup of a used key gives no epoch to sign with. |

## The choice

A renewal has the notice's key as its second key. Its own key is a hash of that key and of the block of the use that it replaces, so it gives the epoch, and calls that renew at once share one request. The teller's lookup passes over exactly that use. Any other use stops the renewal, so it never writes over another call's notice. No format changes, and members do nothing new.

The use is read linearizably after the call has begun. So whoever renews it does so later than the call's first sending, from which its window counts.

## A wrong guess

The shared key was thought to settle every race. One of 24 calls on eight threads got 504: another's renewal had come between the lookups of its two keys. That renewal is as good as its own, so it now waits for that one to be final.
