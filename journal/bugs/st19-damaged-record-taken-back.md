# ST19. A record that could not be read was taken back though it was damaged

## How it showed

**Found by** an independent review of [ST7](st7-failed-read-erases.md).

A read of an archived record failed with `EIO`. When the device worked again, the record's bytes were damaged, yet the archive
had no hole. An independent review of [ST7](st7-failed-read-erases.md) found it.

## Cause

The retry took a record back after any outcome but another `EIO`. The scrub had already passed that record, so a member could be
healthy without it until the next pass. No reader would have been given the damaged bytes.

## Fix

The retry takes back only a record that it has read whole. One that is damaged, or whose file is gone, becomes an ordinary hole.
After any other error it is tried again.

## Cost

None.

## Tests

- `a_block_that_is_damaged_once_it_can_be_read_again_stays_a_hole`

## Review

An independent review read the fix. The retry now treats each error as an ordinary read does, and it holds the writer's lock, so it cannot drop a record that has just been mended.
