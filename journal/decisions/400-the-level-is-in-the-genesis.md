# 400. The level and the policy are in the genesis

## The problem

Every genesis was at level 2, and `kedge bootstrap` raised the level as its last step. A bootstrap that was killed just before that left a ledger under the lenient rules, and a rerun raised nothing once a block was anchored (NW1). The same gap would have opened for the object store's id, had it come by an amendment.

The genesis could not simply gain a field, because `Format::decode` read one version, and a ledger's id is the hash of its genesis. Earlier facts had therefore been hidden in the genesis's salt.

## Formats with several versions

A value now keeps the version that it was made in, and writes that version's bytes. `Versions` reads the earlier ones. The genesis is the first to use this: version 2 ends with a `Founding`, and version 1 hashes as it always did. The frozen ledgers show that.

Such a value cannot be nested in another by Borsh alone, since the version byte is outside its fields. That ruled out the first option below.

## How a roster learns its level

| Option | Why not |
|---|---|
| A new field of `Roster` | A roster is nested in checkpoints, notes, backups and messages. Each of those would have needed a version. |
| A field that Borsh skips, and that is filled from the genesis | Every roster that is decoded would be at level 2 until somebody remembered to fill it. |
| Founding amendments, all of edition 0 | Nodes compare editions to decide who sends evidence. At edition 0 none is sent, and a shard needs that evidence to enrol and to suspend itself. |
| **Founding amendments of editions 1 and 2** | Chosen. |

`Roster::origin` makes those two amendments from the genesis, so main block 0 commits to them, and no format but the genesis changed. Nodes now compare the edition that they have evidence of, so each fetches evidence of the first roster as it would of a later one.

None of the other three was built. The price of the fourth is that editions are one higher than before, which six tests counted.

## A wrong guess

The plan was to let a new shard take up the strict rules by an input, as a shard of an older ledger does. A lying leader could have left that input out. The rules now come from the genesis too ([420](420-one-level-everywhere.md)).
