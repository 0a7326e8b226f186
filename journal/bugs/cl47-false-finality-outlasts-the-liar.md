# CL47. One false status made a client call every later payment final

## How it showed

**Found by** whom is not recorded.

A follower told a client that it led in a vast term, and that a vast height was final. It was then killed, and so was the main shard. The client's next payment was reported final at once.
Nodes pass orders on with the same client, so by reading an honest front door would have said the same until it was restarted.

The false term did not outlast the liar. It held the client's stream, and its orders ended unknown, until the liar was stopped.

## Cause

A client kept the highest final height that any member had ever given it, in a stream or in a status.

## Fix

It keeps only the word of its present stream, and forgets that with the stream. A status speaks only for the payments that are waiting at that moment.
While a liar runs, [a client still trusts it](../../docs/concepts/guarantees.md#where-the-promises-stop), and should ask for evidence where that matters.

## Cost

None that we know of. Every message of a stream gives the final height again.

## Tests

`a_followers_false_term_and_false_finality_are_forgotten_once_it_is_stopped`

## Review

An independent review read each way in which a stream ends, and ran the test again. Orders that wait for finality are kept, and a new stream is asked for their height afresh, so no true answer is lost.
Forgetting the height can only delay the word "final". It found nothing.

Another paused the main shard of a real ledger, and then each member of the shard in turn, under `kedge pay --wait final`. The payment was called final only once the main shard was back. No member lied in that run.
