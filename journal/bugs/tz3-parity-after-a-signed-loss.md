# TZ3. Parity was not made again after a signed loss

- **Found by:** an independent test of the fix of K1.
- **How it showed:** Evicted blocks were lost, and the loss was signed. One later flipped bit in that folder lost another block.
- **Cause:** A stripe's parity still counted the lost block, so it could mend no other.
- **Fix:** Members go round the signed losses, and sum a stripe again without any that it covers and cannot mend. They leave it alone while it has a lost block that is not signed, since that can still be mended if the others turn up.
- **Cost:** While a signed loss is kept, each member reads one more object in each `objects.sync_ms`. A loss of N blocks takes N such turns to go round. Once two blocks of a stripe are signed away, putting one back no longer mends the other.
- **Test:** `parity_mends_again_once_a_loss_that_it_could_not_mend_is_signed`, `a_signed_loss_takes_no_parity_from_a_lost_block_that_is_not_signed`
