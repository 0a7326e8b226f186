# VA6. A false hello retired a colleague

## How it showed

**Found by** an independent review of 38db579.

A member said in its hello that a colleague's seat had gone to generation 7. The colleague dropped its links, and told the operator to switch it off.
One connection to each of three colleagues stopped the committee.

## Cause

A machine took one colleague's word for the generation of its own seat.

## Fix

It takes itself for replaced only when two colleagues say so, or its own log does. It goes by the second highest of what they have said, so a liar cannot raise that.

## Cost

A replaced machine that reaches only one colleague does not learn why it is turned away. It still counts for nothing.

## Tests

- `one_colleagues_word_does_not_retire_a_machine`
- `a_replaced_machine_loses_its_links_to_a_colleague_and_learns_why` now has two colleagues tell it.

## Review

An independent review read the fence. A colleague that repeats its hello, or calls as another generation, still fills only its own seat's place in the count.
