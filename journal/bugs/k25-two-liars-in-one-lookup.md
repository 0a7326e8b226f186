# K25. Two members that lied in one lookup had a key paid twice

## How it showed

**Found by** a review of the known issues. Two liars are outside the assumed faults.

## Cause

A teller signed on the word of two members, and the committee screens only the blocks after their search.

## Fix

A teller asks three, and any one that shows the key as used stops it. See [decision 341](../decisions/341-one-more-member.md), which also has the cost.

## What cannot be fixed

Two members still suffice if no other gives an answer. A teller is promised to pay while it reaches any two. Take two honest members with an unused key, and two liars with a used one, and cut the other three off from the teller. It hears the same in both cases, and must pay in the first. Three members that screen falsely are a majority, and can commit what they like.

## Tests

`two_members_that_deny_a_used_key_cannot_have_it_signed`

`a_teller_that_two_members_answer_pays_and_waits_for_the_others_only_once`

`two_liars_cannot_have_a_used_key_signed_while_no_other_member_is_in_reach` is expected to fail.
