# 089. The teller's API, tokens and folder

**Problem.** Every double payment that a new user met came from the layer above the engine. So each choice here goes by what a caller with ordinary retries would do wrong.

| Choice | Why, and what was passed over |
|---|---|
| The default wait is both credited and final. | With less, a payment to a missing payee looks like a success. |
| A wait that times out is 504, with the transfer inside. | 200 or 202 would be taken for a success. Sending the same again is already the rule. |
| A void request is 4xx and leaves its key free. A decline is 402 and uses it. | Only a decline leaves a record. |
| A decline's id is made of its key. | It takes no nonce. |
| A read by key has no legs or metadata. | Those need a block from the disk, and status checks must stay cheap. |
| One malformed transfer refuses its whole batch. | At first each got its own error under 200. Schemathesis called that an accepted violation, and a generated client would too. |
| Metadata is JSON with sorted keys, and only integers as numbers. | A retry from another language must have the same digest, and a float may come back changed. |
| Tokens are keyed hashes, under a secret of the custodian's and the ledger's id. | If the operator signed them, the operator could spend the custodian's money. Checking one needs no cache, and a restore ends them all. |
| No TLS only on loopback, unless `allow_plain_http` is set. | The tokens move money. |
| `openapi.json` is the source, in OpenAPI 3.0. | `utoipa` writes 3.1, which fewer generators read. Schemathesis keeps the file and the server in step. |
| Lanes begin at 2^32, and in `kedge dev` just above the trial accounts. | A bucket's tree is as deep as its highest number needs. The cost of the extra levels was not measured. |

**What failed.** A 401 was sent before the body had been read. Over HTTP/2, `curl` then sometimes showed a reset stream and no answer. A refused body is now read and dropped, for up to 2 s.

An independent test found three more:

- A restored ledger gives a lost payment's nonce to another, so the lost payment's id read as credited. Its ids now end with its mark, and others are refused.
- A quoted `Idempotency-Key` was another key than the same text in a batch or a cancellation, and so paid twice. Such keys are refused, as are `.` and `..`, which no URL can name.
- The deadline `9999-12-31T23:59:59Z` was refused, because it is past the end of the time library's timestamps.
