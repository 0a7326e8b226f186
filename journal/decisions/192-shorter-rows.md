# 192. Shorter rows, made faster

## The problem

Every member makes the same two statement rows for a payment, and a third for its key. Without the kernel and compression they took about 1.7 µs a payment in `bulk`, over five members, and 3.2 when keyed. Each row is then written four times, as runs are merged.

## What was built

- A payment's line is a list of words, and a word is stored as its length and its low bytes. A usual line takes 27 bytes. Before, each eight bytes of its Borsh encoding had a mask, and the fields were not aligned to them.
- Keys are hashed sixteen at a time. That changes their hashes, so **every member builds its index again** at its first start, and refuses lookups of keys until it has.
- Rows are dealt twice, so that both passes stay in the cache, and a run in memory is no longer copied to join its filter.

Rows then took about 1.2 µs in `bulk`, and 1.9 when keyed, in single profiles on a busy machine. The changes were not built apart.

## Options that were not taken

| Option | |
|---|---|
| Statement rows on three members of five | It would save about 1 µs of 18, and two failures could leave one member with all statements. |
| Rows that point into blocks | A page of 20 lines would read 20 blocks. |
| Sorting first, and making rows in order | It saves the table of running balances, but fetches each record twice at random. That is as many cache misses. |
| `lz4_flex` without its bounds checks | No gain. |
| The reference LZ4 library, with an acceleration of 4 | 103 ns a payment against 151, and 152 against 222 when keyed, for as many bytes. That is 2% of all. It writes other bytes than those that the archive's test pins, and is a second library for one format. |
| `ring`'s SHA-512 for long signed messages | 1.41 ns a byte against 1.19. |
