# ST56. Another node's folder was given this node's identity

## How it showed

**Found by** an independent tester, on real processes, while testing [ST52](st52-small-files-were-never-checked.md). The programs from before that fix did not have it.

A stopped colleague's folder was mounted over a running member's. The member wrote its own `identity` there, and stopped for its log.
It then started on the colleague's log and votes, and was healthy. The colleague was refused its own folder.

## Cause

Files are opened by their path. Mending took any `identity` that differed for a damaged one, and so removed what makes a start refuse a wrong folder.

## Fix

Nothing is mended in a folder whose `identity` legibly names another owner or format. The member logs whose it is, and has the alarm for a small file
that it cannot mend, unless it stops for its log. A start refuses the folder, as it did before ST52.

Until its scrub, a member can still write other files into such a folder, as it always could.

## Cost

One more read of `identity` in each pass. If only that file is replaced with another node's, the operator must remove it while the member runs.

## Tests

- `a_folder_with_another_owner_is_not_mended`

The case was run again on real processes. The folder kept its `identity`, the member was refused it, and the colleague started.
A second independent tester found that this was not enough: see [ST58](st58-a-true-disk-was-marked-as-old.md).
