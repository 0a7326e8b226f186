# VA14. A follower that named itself leader held up a channel

## How it showed

**Found by** an independent review of 38db579.

A follower of the source named itself leader, and answered every pull with nothing. After one hiccup on the link to the true leader, a
receipt did not arrive in a minute.

## Cause

The destination ignored nudges from a member that it had given up on. It tried that member again only when another named it as leader, which
the liar never did.

## Fix

A nudge from such a member is answered with a knock, which is a pull for nothing. Once the member has answered that, its next nudge is
followed.

## Cost

One more small message every 0.9 s, while a member that is avoided keeps nudging. A liar that really leads the source can still hold its
channels up.

## Tests

`a_follower_that_names_itself_leader_and_sends_nothing_holds_up_no_channel`.

## Review

An independent review read the fix, and found no fault. Knocks are paced for each member, so nudges cannot multiply them.
