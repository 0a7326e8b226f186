# K23, U30. One member could falsify a statement, a feed or a balance

## How it showed

**Found by** a review of the known issues, and a reading of the code. **Part of it is open.** A member that lies to clients is outside the assumed faults.

The commands printed whatever the first member said.

## Cause

No header commits to a page or to a present balance.

## Fix

`Client::corroborating` asks two members, and more while they differ. A page is cut to what both cover, and a line is final only if both say so. `kedge statement`, `follow`, `balance` and `pay --file` use it.

Equality alone would not do. A busy account is never the same at two members, so pages may differ in lines that are not final, and of three balances the middle one is taken. And a lone answer stands after 3 s, since one member may be all that a client can reach, or the last that keeps a page.

An independent test found two flaws in the first version. It joined the middle balance to the middle nonce, which the account never had together (TQ1). And it gave no balance if only two members answered, and differed (TQ2). One member's answer is now taken whole, and the first of two stands after 3 s.

## Cost

Those reads cost twice as much, and `kedge balance` no longer gathers accounts into one question. A liar can still hide lines that are not final, falsify an account within the range of its true balances, or refuse a read.

Past balances, outcomes of nonces and a teller's statements are now compared too, and [so are its other reads](../decisions/341-one-more-member.md).

A node's HTTP answer must remain its own word, since its caller hears nobody else. So must any answer that only one member gives. A write's own acknowledgement, finality and credit are still its leader's word.

## The attempt at writes

A teller was made to answer a write only once a status check by key had shown the same row and finality, and to ask two members about each credit. The expected failure then passed. On a busy machine, the median went from 42 to 69 ms until acknowledged, and from 143 to 182 ms until settled.

It failed against a better liar. A status check needs the leader, so a scripted leader that let no follower answer was believed alone, as any lone answer is. It was taken out again. Fifteen tests of the teller also failed, and were not looked into: their scripted members mostly never learn of a write.

Requiring two members' lookups, which need no leader, could still protect finality. That was not built. No such check protects an acknowledgement, since followers believe their leader too (K10, K24).

## Tests

`one_member_cannot_change_a_statement`

`one_member_cannot_change_a_feed`

`one_member_cannot_change_a_present_balance`

`a_page_may_lack_the_newest_lines_but_hides_no_final_one`

`one_member_cannot_give_a_status_check_a_false_outcome`

`one_member_cannot_have_a_transfer_read_as_final_or_credited`

`one_member_cannot_give_a_balance_beyond_those_of_the_others`

`one_member_cannot_change_a_past_balance`

`a_leader_cannot_have_a_payment_answered_as_credited_that_nobody_else_has` is expected to fail.

`a_busy_account_is_shown_as_one_member_had_it`

`a_balance_is_shown_if_the_only_two_members_in_reach_differ`
