# CO42. Past the limit, one term can be used twice

## How it showed

**Found by** whom is not recorded. It showed while [CO22](co22-co24-the-last-true-copy.md) was narrowed.

Three disks went back to before an election, started alone, and elected a leader in the same term again. A member with a true copy returned. It found the same
terms at the same places as in its own log, so it raised no alarm, and added the leader's entries to its own. This was found while [CO22](co22-co24-the-last-true-copy.md) was narrowed.

## Cause

Raft names an entry by its term and index, which is sound only while a term has one leader. With three damaged seats it may have two, one in each history.

## Fix

A term names its leader's boot ([rule 14](../../docs/internals/rejoining.md#the-rules)). Its high 34 bits count elections, and each election has a run of 2^30 terms. Votes are cast in the first
of them. The winner leads in the one that the low bits of its random boot id pick, and a boot never wins an election twice. Positions keep their size, so every append, lineage and checkpoint
carries the name with no new field. Nothing has to be noticed or stored, so it does not matter how the disks came to be old.

It is still Raft. Nobody stands in any term of a run but the first, so the whole run belongs to that election's one winner, and a voter refuses the same leaders as before.

A true log can be of a later term than the old disks' log, and so win their votes. A member therefore votes for no log that beats its own, and yet ends within what it knows to have committed.
Such a log lacks a committed entry, so within the limit it could not have won, and the refusal costs nothing.

## What was tried

- **Skipping terms** was the first fix. A member that had heard three seats call the roll added up to 65,536 to the term of its next campaign. That hit a forgotten term once in 65,536 times for each
  forgotten election. And it skipped none after a further restart, or if the candidate had missed the roll calls. It has been deleted.
- **A draw for each campaign** was not built. Two candidates of one election would have different terms, and the loser's could unseat the winner.

## Cost

- Two winners of one election pick the same term once in 2^30 times, about a billion. That takes three damaged seats first. Only a wider position in every format would make it rarer.
- A liar needs 27 years at the default heartbeat to use the terms up, where it needed thousands ([rule 11](../../docs/internals/rejoining.md#the-rules)). Once it has driven the term past 2^24, an empty disk
  takes a heartbeat to join for every two elections since.
- Each member writes its ballot once more in an election, as a rule with the winner's first entry.
- The old disks' term is no longer nearly always the later. A true disk that returns with a later term costs one election. If its log is also the longer, it can be elected. The old disks then keep what they
  have committed since, and raise the alarm, and the committee stops until an operator has chosen a history.
- A member that refuses a vote in this way can keep the others from electing a leader. It [raises an alarm](co43-a-false-commit-outlasts-the-liar.md) meanwhile.
- Messages are version 6.

## Tests

- `a_member_refuses_a_leader_whose_term_was_used_before_for_other_entries`. As an expected failure it also asserted that the term had been used twice, and that line is gone.
- `old_disks_that_follow_a_paused_leader_use_a_new_term_when_they_replace_it`, and `old_disks_that_follow_a_paused_leader_use_a_new_term_after_another_restart`, which skipping failed
- `a_committee_that_has_gone_past_a_true_log_does_not_elect_it`, `old_disks_that_elect_a_longer_true_log_keep_what_they_have_committed_since`
- `the_number_of_a_term_counts_elections`, in place of `only_the_first_election_after_three_restarts_skips_terms`
- `random_faults_past_the_limit_mix_no_histories`. In 6,000 seeds, 6,808 elections were won again, and no term was used again.
- `every_winner_leads_after_its_election_and_before_the_next`

The committee's harness and the simulator's oracle allow one winner for each election, and not merely one leader for each term. The oracle forgets the winners when a story puts disks back.

## Review

An independent review read the first fix, and found no fault in the skip itself.

Another read the present fix against the `raft` crate, and found no fault. A vote is synced before it leaves, and is counted only by the candidate of its own election. The winner's term
stays within that election, and after a crash it can stand only in a later one. It corrected the argument for the refusal to vote: a member can learn of a commit before it has that leader's own
entry, so such a log can exist within the limit, though it cannot win. Statuses, metrics and clients see only the number, which is below 2^34.

Each test fails with its part of the fix taken out, and the committee's tests still catch the five planted bugs that touch it. The harness's boot ids only count up, so the review ran 6,000 fresh seeds
of each random schedule with ids that pick the first and last terms of an election, 6,000 with scattered ids, and 3,000 past the limit. No promise was broken.

A third review attacked it with real processes, and found no fault. It read every use of a term outside the committee's crate too.

- **Within the limit,** 127 faults struck one shard under load: leaders killed or paused, heirs killed at their hand-over, all five killed, and two old disks. That drove about 300 elections. All 59,968 payments were credited,
  every balance and nonce checked, and no alarm was left.
- **Past it,** three old disks and two empty ones went on, and a true disk with four more payments returned, 12 times. In seven runs both histories had reached the same election. The true disk kept its payments each time,
  and so did the others. Eleven times the true member raised the alarm. Once its longer log was elected, and the other four raised it and served nobody, as the costs above say.

It added the alarm for a refused vote. These runs were made once, and are not tests.
