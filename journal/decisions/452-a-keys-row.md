# 452. A key's row has its call's kind and a 128-bit hash

**Problem.** A row had a digest of 64 bits, 16 of which could be a mark for the kind. One core found two holds with one digest in 10 s ([U27](../bugs/u27-two-requests-with-one-digest.md)), and an owner's empty sweep had the row of a cancellation ([MO14](../bugs/mo14-a-request-reads-as-what-it-was-not.md)). So every resend and status check read a block, and went by the row if that took over a second. That was a guess.

**Decision.** A digest is `Short`, as before, or `Full(kind, hash)` from level 5. The short one follows from the full one, so a teller builds one request, and compares it with rows of both forms. A row with a short digest gets no answer without its block.

**Who vouches for the hash.** The first design took the signer's word. But an owner who signs for itself could then copy the hash of "pay the shop 100" onto a payment of 1, and a teller that answered from the row would tell the shop `credited`.

| Option | Why, or why not |
|---|---|
| The transition function computes the hash for the record | Blocks leave out records that repeat their requests, so each encoding and decoding would hash again. |
| The transition function derives the kind | A till's own payments carry their errand's digest, and would no longer match it. |
| **A batch with a false digest of a payment or a cancellation is not well formed** | Built. Each member and verifier hashes a payment once, beside the signature check. The cost was not measured. |

Other kinds stay the signer's word, since their steps do not show the whole call. Their answers need the block anyway, so `likeness.rs` still holds the steps against the call. I had expected to delete that file, and could delete only the comparison with debits and the guess after a timeout.

**Encoding.** A request, its record and a member's answers each have a new tag for the full form. An index row gains a field at its end, where packing already leaves out zeros, so old rows read unchanged. A row is about 11 bytes longer by its layout.

**Names** are a field of the request, and no longer a second key ([342](342-fingerprints.md)), so a payment to a name takes one row and not two. They stay out of the hash, so that a resend by number matches.

**Left.** A ledger at level 4 still gets short digests and fingerprints, so that it can roll back. That code can go with level 4. For a week after the switch, an old key whose block is in a store that is down gets 504.
