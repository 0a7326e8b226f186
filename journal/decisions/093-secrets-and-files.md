# 093. No command publishes a secret, or overwrites a file by mistake

## A secret key as an owner

A key file and a public key are both 64 hexadecimal digits. In a trial of 9ce1192c, `kedge open --owner "$(cat owner.key)"` took 32 of 70 secrets.
Every reader of the ledger could then see the secret, and the key could not spend the account.

| Option | Stops | Why, or why not |
|---|---|---|
| A prefix or PEM for key files | new secrets | Not built. Users' programs read the documented format, and old files would still pass. |
| A signature by the owner on each opening | all | Not built. It changes a signed format, and an operator could no longer open an account from a public key alone. |
| **Draw secrets that are no point of the curve** | every new secret | Built, in Rust and Python. Every node already refuses such an owner, old builds too. Half of all values qualify, so it costs one bit of 256. |
| **Require the prime-order subgroup** | 15 in 16 other secrets | Built, in the client and so in the gateway. The rules of a block stay as they are, so old blocks stay valid. It costs a scalar multiplication for each distinct owner. |
| **Compare with the secrets in sight** | the ledger's own, and private `*.key` files in the working folder | Built, in `kedge open`. |

**What is left.** One in 16 secrets from an older release or another tool is also a valid public key. If its file is not in sight, no check of those 32 bytes can tell.

## Overwriting

`kedge evidence --out owner.key` replaced the only key of a funded account. `bench --outcomes`, `bench --histograms`, `node --pid-file` and the lab's outputs did the same.

| Option | Why, or why not |
|---|---|
| Refuse every existing file | Scripts that run a benchmark twice would break, and would all gain a `--force` that undoes the guard. |
| Refuse what looks like a key | It leaves the genesis, the cluster file and a payroll unguarded. |
| **Replace only an empty file, or an earlier output of the same kind** | Built, as `OutputKind` in `kedge-files`. Pipes and terminals are written to as before. |

Keys are made by a rename that never replaces. `dev` and `restore` refuse a `nodes.json` or `settled.csv` that they did not write.
The check and the write of an output are two steps, so this guards against mistakes, and not against another process that races for the path.
