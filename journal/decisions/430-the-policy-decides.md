# 430. The policy decides the store and the key window

## The problem

Whether a ledger had a store, and how long its key window was, were each machine's settings. Members voted on them ([340](340-a-committees-time.md)), and five commands compared them between committees. Each rule left a case. On real processes, four members without `objects.url` outvoted the fifth, a whole shard on another store raised no alarm, and in both the rebuild failed. An added shard could have a shorter window, and paid an old key again.

## What was chosen

The roster has the store's id, the key window and the first dealt number. The votes and the commands' comparisons are deleted. So is the second code path for a member without a store: such a member now has a store that always fails, and does what any member does in an outage.

## Who writes the id

| Option | Outcome |
|---|---|
| `kedge init` or `bootstrap` writes it. | Rejected. The operator's machine often cannot reach the store: a volume is mounted only on the nodes, and the credentials' path is relative to a `node.toml` that does not exist yet. A directory of the same name on the operator's machine would take the id in silence. |
| The first member that misses it writes it. | Rejected. An empty mount point would get it at the next reboot. |
| A main member writes it when it is bootstrapped. | Rejected. Main members on two stores would mark both, and an upgrade or a later store would need a second mechanism. |
| A main member writes it where two colleagues find its probe, unless it knows that the id has been given. | Chosen. One mechanism serves a new ledger, a restore, an upgrade and `kedge policy --new-store`. |

"Has been given" is a note on each main disk, because all five can reboot without their mount. Members repeat it to each other, because three new disks would otherwise mark a wrong store. A store that loses only the id gets it back from a running main member that still finds its own last word there.

The cost is that a store which is emptied no longer refills by itself. It cannot be told from an unmounted one, so the operator says which it is.

## A setting that differs from the policy

| Option | Outcome |
|---|---|
| Ignore the setting. | Rejected. An operator who raises the window in `node.toml`, as the manual used to say, would get the shorter one. |
| Refuse to start. | Rejected. A change of policy would then need every file changed first. |
| Go by the larger, and raise an alarm if that is the setting. | Chosen. It is how a retention works, and it lets members fetch a longer window's keys one at a time. |

## Before the upgrade

A ledger that has not switched has no policy. There a member needs copies if any colleague says that it has a store, and searches the longest window that it has heard of. Both are at least as safe as the votes were. One liar can then slow the ledger, until the upgrade.

## `kedge init`

It refuses a topology with no store unless given `--allow-no-store`. `--force` does not waive that, since people pass it for zones. Nor does `url = ""`, which an unset variable in a template gives.
