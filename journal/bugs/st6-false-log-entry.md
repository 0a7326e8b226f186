# ST6. A false log entry was answered from

## How it showed

**Found by** an independent review of 38db579.

A payment was corrupted on its way into one follower's log. That follower gave the payee's balance as 1000, after the leader had
acknowledged 1001. It takes a lying leader or faulty memory, and neither is an assumed fault.

## Cause

A follower executed an input with a bad signature as void, skipped an illegible entry, and went on answering, though no honest
leader proposes either.

## Fix, and what was tried

That part is fixed. After such an entry a member refuses reads until the block is anchored, and a leader makes a block if none is
on its way.

The part for faulty memory is fixed too. Links and disks had checksums, but each was made afresh from whatever was in memory. Now the leader makes
a CRC of each entry as it is proposed, which is passed on unchanged. A follower drops an append that fails it, so it does not count as holding the
entry, and is sent it again. Each member checks its own copy before it writes, sends or executes it, and aborts if that fails.

That leaves the moments before the proposal and after the last check, and the state in memory, which no check on the log can cover. A block's
endorsements still catch those.

**This bug is open for a leader that lies** with an entry that is well formed, such as a piece with another time, or with a payment left out. The
follower cannot tell it from a true one. Comparing hashes with the leader does not help, because the leader is the liar. It would
have to compare with a quorum that shares an honest member with every acknowledging three, which takes four members.
Reads would then stop whenever two are down, and a lying leader could still acknowledge what it gave to nobody.

## Cost

Four bytes for each entry of an append, which changes the messages between members, and not the log on disk. A follower computes the CRC of each
entry three times, and the leader seven. That was not measured.

## Tests

- `a_member_gives_no_balance_from_a_false_entry_in_its_log`
- `a_member_gives_no_balance_after_an_illegible_entry_in_its_log`
- `a_member_gives_no_outcome_from_an_entry_that_faulty_memory_has_spoiled`
- `a_member_takes_no_entry_that_faulty_memory_has_spoiled_and_is_sent_it_again`
- `an_entry_that_has_changed_in_memory_is_not_executed_sent_or_written`
- `a_member_gives_no_outcome_from_a_false_entry_that_is_well_formed`, in which the leader redoes the checksum, and which is expected to fail

## Review

An independent review read the argument, and agrees. A lying leader can give one entry to two followers and another to the other
two, so that each has a majority. Only four members can tell, and the ledger promises reads with three. Comparing hashes with the
leader would catch an entry that faulty memory spoils on its way to one follower, but not one that it spoils later. That review came before the checksums.

A second one read those. An append is dropped before Raft sees it, and a member aborts only over a copy that it has itself checked or made, so it found no bytes from outside that can cause that.
Two tests that garble messages no longer got a changed payload past the checksum: `garbled_messages_stop_no_member`, and the hostile simulator's traitor. Both now redo it, and pass.
