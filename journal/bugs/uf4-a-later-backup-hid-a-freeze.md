# UF4. A backup after a thief's thaw hid the freeze in the one before

**Found by** an independent test of the fixes of restores. With no store, a stolen key paid 900 on the restored ledger.

The restore compared its backup only with the newest one. It now reads each newer one, at the cost of an audit of each.

`test_a_backup_after_a_thaw_does_not_hide_the_freeze_in_the_one_before` shows it.
