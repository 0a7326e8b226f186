# 070. Keys are in the history, and members screen them

Exactly-once stopped at the API, where the caller had to allocate nonces. Two replicas with ordinary retries made 410 payments for 400.
[The page on keys](../../docs/internals/keys.md) has the rule that was built.

| Option | Why, or why not |
|---|---|
| Keys, or fingerprints of them, under the state root | Verifiers would check them. But a random key still needs its lookup, and headers, witnesses and hand-overs all change. Not built. |
| The leader alone looks keys up | It saves a round trip. But one lying leader pays a retry twice, and a leader whose index is being rebuilt cannot serve. Not built. |
| **The signer looks up at two members, and all members screen the last 8 blocks** | Built. |

## Smaller choices

- **Where keys begin.** A log entry was to mark the upgrade. The chain instead notes its first block with a key. That needs no entry, and the seal's hash is unchanged until then, so old logs replay to their anchored headers.
- **The window counts blocks.** A window in leaders' time would let one wrong clock forget every key. The price is that a longer block interval shortens the window for keys that were used before the change.
- **Memory is searched on the core thread.** The existing view of a chain copies the open block's records, and does not exist while a block is hashed.
- **Pending batches are kept by signer.** Counting every pending payer would cost two hash operations a request, and would let anybody hold up a payer by naming it. A batch's set of payers is built only once its signer also gives an order by nonce.
- **The archive writes a keyed payment once.** Its two records take 24 bytes beside the request, in place of 99.

## Wrong guesses

- A resent batch got the same answer as the first. But two tellers with one key can sign the very same batch, and both callers were told that they had made the payment. The answer now says `replayed`.
- A shard that had no key yet was thought free to prune. With a short retention it pruned a bucket's adoption, and then refused every lookup that named the bucket. A test with real processes found it.
  Keeping adoptions under the seal's hash would change the replay of old logs, unless an entry marked the start, which a lying leader could put off.
  So a bucket that has moved once is traced to its home in the genesis. For a bucket that has moved more often, only that bucket's keys wait.
- The bound on a block's encoding allowed one record an operation. It now goes by each kind of operation, of which the longest writes 216 bytes. The limit on messages allows 220.

The count of rebuilds is signed and screened, but nothing raises it yet, and no model has checked it.

## Cost

`kedge bench --workload bulk --rate 40000 --seconds 6`, with and without `--keyed`, three alternate runs. One shard of `kedge dev` with 100,000 accounts and no proof cost, on a busy 32-core machine.

| CPU time a payment | By nonce | Keyed |
|---|--:|--:|
| Each member | 6.7, 7.8, 8.0 µs | 10.6, 11.1, 10.7 µs |
| The main shard, all five | 6.8, 7.7, 7.7 µs | 10.3, 10.0, 9.8 µs |
| The teller | | 7.9, 8.2, 8.5 µs |
