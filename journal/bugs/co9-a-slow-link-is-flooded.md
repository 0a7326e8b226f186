# CO9. A follower on a slow link fell ever further behind

## How it showed

**Found by** an independent review of 38db579.

A follower was 40 MiB behind, on a link that was four times as fast as the load. A minute later it was 86 MiB behind.

## Cause

The window of appends was 64 MiB, and a link's queue drops what is over 16 MiB. All that followed a dropped append was sent in vain.
The `raft` crate also sent another megabyte at each answer to a heartbeat, even when the window was full.

## Fix

The window is about 12 MiB. When it is full, a heartbeat's answer gets an append of nothing, which finds out just as well whether one was lost.
A node refuses to start with `links.send_queue_bytes` under 16 MiB, which would bring the bug back.

## Cost

A follower gets at most about 12 MiB for each round trip. The effect on throughput was not measured. A smaller queue is no longer allowed.

## Tests

`a_follower_that_is_behind_catches_up_over_a_link_that_is_faster_than_the_load`, which models the link's queue, and
`a_link_must_have_room_for_a_window_of_appends`. `appends_are_bounded_in_size_and_in_number` pins the new window. This was not run over real sockets.

## Review

An independent review read the fix, and found nothing.
