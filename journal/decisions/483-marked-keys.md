# 483. A key's text says which kind it is

Public and secret keys were both 64 hexadecimal digits, so each could pass for the other ([K27 and K28](../bugs/k27-a-public-key-as-a-secret.md)).

| Option | Result |
|---|---|
| Tell them by the digits, or by a file's name and mode | The old way. One in 16 secrets is a valid public key. |
| Bech32, as `age` has | Not built. It adds a checksum, but earlier builds could not read a new key file after a rollback. |
| `public:` and `secret:` before the digits | Built, and half taken back. Once bare digits are no owner, a mark on secrets adds no safety, and it broke every program that reads a key file as documented. |
| `public:` before a public key's digits | Chosen. Bare digits are a secret. |

Every command, import and teller call refuses an owner with no mark, and everything that they print has one. A text with `public:` is never read as a secret. Python has a type for it, and refuses plain bytes.

The nodes' own API still carries keys as plain bytes, in gRPC and in the JSON that mirrors it. There the operator has already decoded the owner in order to sign it, so a mark would check nothing. It takes the mark, so that a printed key can be pasted. Marking its answers would have broken every older client's read of an account.

Public keys that were saved before are bare digits too, so the old checks of key files remain, and so does the `secret:` with which a user can overrule them.
