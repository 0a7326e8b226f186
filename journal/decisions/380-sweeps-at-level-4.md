# 380. Sweeps at level 4

## The problem

Most fixes of the ledger's rules apply only at level 4, which is where `kedge dev` starts. Yet none of CI's 3,600 seeds ran there: the simulator's ledgers start at level 2, and only scripted tests could raise that.

Those tests enforced little. No record shows where a shard takes up the new rules, so once the operator had signed, the model accepted each request by either set. It also lacked four of the rules.

## Options

| Option | Why, or why not |
|---|---|
| Let each seed draw its level. | It costs no time, but every seed would play anew, and with it those that have shown bugs. |
| Start the fixtures at level 4. | The same, and nothing would test the switch, or the ledgers that have not made it. |
| A flag, `--strict`, beside any other. | **Chosen.** The old seeds play as before. CI runs three tenths as many again with it. |

Half or more of such seeds switch before their first storm. The rest switch in the first storm, or in the last, which has the keyed requests.

## How the oracle knows the rules of a request

It reads the proofs that it already sees. The first block of a shard with the amendment is the switch, and within that block the order of the inputs decides. The logs would not do, since they also hold entries that never committed.

The model now also has these rules of level 4:

- A reserved issuer is no officer.
- An officer uses a stranger's key only with the right that each step needs, or to cancel a key of its own.
- A till's state uses up no key.
- A closed account is lent more only if the same request reopens it.

An order by nonce may no longer pass over a closing as a till's leg may.
