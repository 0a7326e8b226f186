# U8. Two members with a shorter key window had keys paid twice

## How it showed

**Found by** an independent reading of the code and the journal, and then reproduced.

Two followers had a window of one hour, and three had a week. Ten of ten keys that were two hours old were paid again.

## Cause

Each member searched its own window, and a teller takes two members' word.

## Fix

Members tell each other their windows, and go by the committee's ([340](../decisions/340-a-committees-time.md)). The ledger's policy has since replaced that vote ([430](../decisions/430-the-policy-decides.md)).

## Cost

It needs level 4. A member that has just started refuses lookups until it has heard two colleagues. A shorter window takes effect only once all five members have it. One member can no longer prune by a short window of its own.

## Tests

`two_members_with_a_shorter_window_keep_and_search_their_committees`

`under_a_policy_no_colleague_has_a_say`
