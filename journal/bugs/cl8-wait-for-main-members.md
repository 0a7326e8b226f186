# CL8. `kedge wait` called a main member ready too early

## How it showed

**Found by** an independent review of 38db579.

It said `ready` of a main member that was 30 main blocks behind. It also did for about a second after three of the five had been killed.

## Cause

It compared sealed blocks, of which a main member has none. And it took one member's word that it leads.

## Fix

A main member must be within ten main blocks of its leader. In any committee, three members must answer that they are ready.

## Cost

`kedge wait` must reach three members of the committee.

## Tests

- `a_main_member_that_is_far_behind_is_not_ready`
- `a_main_member_whose_committee_has_just_lost_its_majority_is_not_ready`

## Review

An independent review read the fix, and found nothing.
