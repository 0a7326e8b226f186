# 724. A file that stays on the disk is filled whole

## The problem

An idle shard that was rebuilt just after its first eviction stayed "filling history" (FH1). One member waited for "records 1 to 2 of the archive, which are in its colleagues' object store".

Eviction removes whole files, but a member that has no record up to its horizon may move its mark right there. After a rebuild, some members did so. Another had fetched a later block of the same file first, so its mark stayed before that file. It filled holes from the store only above its horizon, or once all four colleagues had said that they lack them, and a colleague that has evicted a record does not say so. Only new blocks, which carry the horizon past the file, ended the wait.

## The options

| Option | Why, or why not |
|---|---|
| Always round the mark down to a file | Every new member would fetch up to a file of blocks that it is about to drop. |
| Count a colleague's eviction as a lack | A record that the store then fails to give would count as lost too early. |
| **Fill from wherever this member could evict to** | Eviction and filling then share one boundary, so no record falls between them. |
