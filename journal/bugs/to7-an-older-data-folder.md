# TO7. On an older data folder, every shard member rebuilt in a loop

## How it showed

**Found by** an independent review of 38db579, when its trial fixes were run together.

The fixes that changed what a block's header covers were run on data folders from 38db579. Every shard member said that its first block
differed from its committee's, and rebuilt again and again.

## Cause

The formats had changed, and the data folder's version had not.

## Fix

The folder's version is 4. A node refuses an older folder before it writes anything, and says to back up with the old build and restore with
the new.

## Cost

A ledger cannot be upgraded in place. [The changelog](../runs/changes-before-9ce1192c.md#upgrading) says what restoring loses.

## Tests

- `a_node_says_that_it_cannot_read_data_of_another_version_and_leaves_it_alone`

## Review

An independent review read how a data folder is opened, and the test. It gave a member's folder the version of 38db579, which is 3, by writing its `identity` file. The node refused it, said how to upgrade, and
changed no file. With both copies of that line damaged, it refused the folder as illegible, and changed nothing either. The review did not run a build of 38db579, or an upgrade.

The test used only version 99, which did not show that the version was raised, so `a_node_refuses_a_folder_of_version_three_and_leaves_it_alone` was added. Formats changed again after the raise, so version 4 from a commit in between, such as 54207d8, is not refused by its number,
though its log cannot be read. No such commit was released.
