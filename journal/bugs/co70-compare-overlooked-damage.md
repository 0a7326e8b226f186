# CO70. `compare` said that a log held all, where it could not see

## How it showed

**Found by** an independent review.

An independent review spoiled the checkpoints in one of two real folders. `kedge last-resort compare` said that each held all that the other did. A start would have dropped the spoiled one's whole log.
No release had the command.

## Cause

- It went by checkpoints' names, where a start goes by the newest that passes its checks.
- What it could not read counted as nothing. A damaged record gave a warning and a success, and a log that had lost its start gave no word.
- Any log that was long enough counted as holding another's checkpoint, if the entries before that were gone. Padding was enough.

## Fix

It checks each checkpoint's frames, and reads the log from where a start would. No log holds all while another is damaged, does not lead on from a sound checkpoint, or has a later checkpoint whose entries cannot be compared.
Before a checkpoint, terms and seatings must match too, since its block vouches for them. Files are opened only to be read.

It checks no signatures, so it says nothing sure of a liar's own folder.

## Cost

It reads every checkpoint through. It fails after a torn last write, which it cannot tell from damage, and can fail beside a member that has just downloaded a checkpoint.

## Tests

- `no_folder_is_said_to_hold_all_where_damage_may_hide_a_payment`, on real folders
- `padding_is_not_taken_for_what_a_checkpoint_replaces`

## Review

The review that found it made the fix, and saw the first test fail without it.
A second read it, and found no fault. A member that starts still opens its files for writing and replays its log as before: only `compare` reaches the new code in the store.
