# 342. A request notes its names and hidden terms in a second key

**Problem.** A block has a call's steps, but not all that the call said. So a resend could not be compared while its payee's name was unreadable ([KY12](../bugs/ky6-names-come-before-the-key.md)), and an exchange's dealer was compared by 48 bits ([U27](../bugs/u27-two-requests-with-one-digest.md)).

| Option | Why, or why not |
|---|---|
| Take the key's payee for the name's account if both are in one bucket | No new data. But one misused key in 4,096 would get 200 for a payee that was never paid. |
| Put the names in the digest | A resend by number, or at a teller of another version, would get 409. |
| Add a field to requests | Every format from the batch to the archive would change. |
| Add bytes to the metadata | Callers may use all 1,024, and nodes show them as they are. |
| **Use the second key** | Built. No rule or format changes. |

A refund and a change of an account have second keys already, and get no fingerprint. A plain transfer gets one only at level 4, since a ledger below it can go back to 249b0461, whose tellers would show the transfer as an update and refuse to refund it.

**Cost.** Such a request is 16 bytes longer, in its batch and its record, and takes a second row in the index of keys. So a ledger whose payments all go to names needs twice the room for that index.
