# VA2. A legal block took 2.5 GB to prove

## How it showed

**Found by** an independent review of 38db579.

A full block over accounts with random numbers made a proof of 368 MB, and took 2,483 MB to prove, of a budget of 393. Any payer could make
one, by paying accounts that do not exist, which costs nothing.

## Cause

Each account in the witness had about 22 siblings of 32 bytes, nearly all empty. A prover holds the witness about six times over.

## Fix

A multiproof keeps one bit for each sibling, and the hashes of only those that are not empty, in memory and in its encoding. The decoder
takes just one encoding of each list. No hash or root changes. The same block now makes a proof of 32 MB, and takes 362 MB in all.

A hash that is not empty stands for at least one real account that the block left alone, so a payer can no longer add any at will. With a
million such accounts beside the block's own it took 431 MB, and with four million 590 MB. That is up to 70 bytes for each, which [the
budget](../../docs/reference/limits.md#memory) has no term for.

## Cost

The proof's format is version 3. Each multiproof is 8 bytes and a bit a hash longer. The time was not measured.

## Tests

`a_full_block_over_scattered_accounts_is_proved_within_the_budget_for_its_operations`, `a_list_has_only_one_encoding` and
`any_pattern_of_empty_hashes_comes_back_as_it_went_in`.

## Review

An independent review read the encoding. Each list has one, a clear bit stands for the same empty hash as before and is hashed into the root like
any other, and the marks are limited to 4 MiB and never expanded. No evidence holds a multiproof. It ran `kedge-lab tamper` with 20,000 cases, and none was
accepted. What was left became [VA29](va29-bystanders-in-a-witness.md).
