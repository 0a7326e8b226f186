# VA17. One well-timed parcel stopped a channel

## How it showed

**Found by** an independent review of 38db579.

A member of the source offered a moving bucket under a false root, sent a parcel just before that offer ran out, and then sent the true
bundle. The bucket and its channel then waited until the destination's leader changed, even with the liar switched off.

## Cause

The leader forgot the parcel's place in the log along with the offer. So it proposed the bundle behind the false parcel, and the bundle was
left out as not staged. The inbox had already moved past that bundle, and never fetched one twice.

## Fix

An offer is remembered until its last parcel is applied. And whenever a bundle has been through the log without counting, for any reason,
the inbox fetches again from the last receipt that was credited. The test passes with either change alone.

## Cost

Nothing.

## Tests

`a_parcel_that_comes_just_before_its_bundle_does_not_stop_the_channel_for_good`.

## Review

An independent review read the fix, and found no fault. A bundle that is fetched again counts once, by its sequence number.
