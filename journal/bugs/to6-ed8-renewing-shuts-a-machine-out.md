# TO6 and ED8. A renewed certificate shut a replacement out

## How it showed

**Found by** an independent review of 38db579, when its trial fixes were run together (TO6). Who found ED8 is not recorded.

With no node running, `kedge renew` from an old copy of the operator's folder certified generation 0 for a machine that had been replaced,
and its peers turned it away (TO6). So it did with nodes running, if no leader had yet seated the new machine. A running node also took up
such a certificate without a word (ED8).

## Cause

Since [SE10](se10-ed9-a-replaced-machine-takes-its-seat-back.md), a certificate limits its holder's generation, and a copy does not know
which generations another has given out.

## Fix

A generation is the time at which it was given out, so `kedge renew` certifies all up to now, and any later one that its folder or two
colleagues name. A later replacement outranks them. A node keeps its old certificate, and raises an alarm, if a new one is for an earlier
generation than its own.
Since [SE42](se42-a-renewal-that-replace-cannot-see.md), it goes by the clock only if it has no roster from [three main members](se45-a-renewal-without-the-main-shard.md), which names the replacements.

## Cost

A renewed certificate must go only to the machine that has the seat. If a wrong clock has put a generation in the future, an old copy can
renew that machine's certificate only while two of its colleagues run.

## Review

An independent review read the fix in the command, and found nothing to mend. It ran no new case for it.

## Tests

- `certificates_that_an_old_copy_renews_shut_no_later_machine_out`
- `a_running_machine_does_not_take_up_the_certificate_of_the_one_that_it_replaced`
