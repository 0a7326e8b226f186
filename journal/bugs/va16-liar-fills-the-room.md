# VA16 and VA20. A liar in any shard kept a moved bucket frozen

## How it showed

**Found by** an independent review of 38db579 (VA16). Who found VA20 is not recorded.

A member of a third shard kept filling the destination's room for staged accounts. An honest bucket did not arrive in a minute, and all was
dropped 443 times (VA16). With the first fix, it still never arrived if it took over five seconds to fetch (VA20).

## Cause

After a drop, the sources started again one after another, in order of their numbers, so a liar in a lower shard always went first. The
first fix put anchored hand-overs first. But a liar could let its offer lapse, and come back as a newcomer with no pause to sit out.

## Fix

Sources with an anchored hand-over start first. After a drop, nothing is fetched on a mere offer until every anchored hand-over has been
adopted.

## Cost

After such a drop, copies for other moves wait for the anchored ones, for as long as their source is down if it is. A liar can still keep a
copy from finishing, which freezes nothing.

## Tests

`a_liar_that_fills_the_room_for_staged_accounts_stops_no_honest_move` and
`a_liar_that_keeps_coming_back_with_a_new_offer_stops_no_anchored_move`.

## Review

An independent review found that a liar's last pause could outlast it: [VA27](va27-a-pause-outlasts-the-liar.md).
