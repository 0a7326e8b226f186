# 095. Real money, the treasury's key, and what `init` fixes for good

All of these were seen in a trial of 9ce1192c as a new user would run it.

## A restore always gives the treasury a key

The treasury's key follows from `operator/accounts.seed`. `restore` without the optional `--accounts-seed` made a ledger that could not spend it, and said nothing.

Requiring the flag would break scripts that give only `--genesis operator/genesis.bin`. The seed lies beside that file, so it is now the default, and is checked against the treasury's owner in the backup.
With no seed, the restore is refused. That alone would make a lost seed block recovery from a disaster, so `--new-treasury-key` gives the treasury a new owner.
It gives no new power, since whoever restores writes the new genesis. It is off by default because any other account with a key from the old seed stays unspendable.

## Trial tools need a trial ledger

Every ledger has a seed, for its treasury, and commands took that to mean trial accounts. So `bench --trace` spent a real treasury, and `open` with no `--owner` gave an account for good to a key from the seed.

A flag to confirm would soon be in every script. Instead `Cluster::for_trials` gives keys only if the ledger began with trial accounts. The genesis records their number,
so neither an edited cluster file nor a restore with another topology makes a real ledger a trial. `kedge pay 0 …` still spends the treasury: that is how money is issued.

## Zones and hosts

Three seats in `East`, `east` and `east` passed as two zones. Folding the case would guess which was meant, so `init` refuses names that differ only in case or in `-`, `_` and `.`.
Hosts had the same fault, and are compared in one spelling, since DNS ignores case and an IPv6 address has many forms. Two names of one machine still pass.

## The supply

A topology with no `treasury` got 10^12 minor units in silence. `init` and `restore` now print the supply, and `init` says when it used the default.
Refusing such a topology would break the documented minimal one, and nothing is lost before the bootstrap, when `init` can simply be run again.

## A first bootstrap

With pauses alone, a first `bootstrap` failed with "all its disks are empty". One member that was slow at the start still reported five empty disks, and the leader missed one call.
The command now says so only when all five members do.
