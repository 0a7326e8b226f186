# ZW4. A store behind a slow link never caught up after an outage

**Found by** a tester, with SeaweedFS behind a shared link of 20 to 40 Mbit/s.

## How it showed

The backlog was 18 MB. After eight minutes no block counted as stored, though 156 MB had gone up and 1,039 MB had come down.

## Cause

Ten nodes each moved up to 32 MiB at once. A batch had a fixed time, however steadily its bytes came. One failure discarded all its verdicts, and the next try was as large.

## Fix

- A call fails only once none of its requests has moved 16 KiB for ten seconds. A write keeps its second for each MiB, since bytes in a socket's buffer move unseen.
- An upload keeps the verdicts that it has got.
- Each failure halves an upload's or a courier's next batch, down to a 64th, and each success doubles it.

## Cost

After an outage, it takes six batches to get back to the full size. A store that trickles at 2 KB a second holds a job for as long as that takes. Couriers still read back the same deposits side by side.

## Tests

`a_read_fails_only_once_its_bytes_have_stood_still`, `a_long_object_is_sent_whole_and_its_refusal_is_told`, `a_backlog_reaches_a_store_whose_link_takes_only_a_little_at_a_time`
