"""What callers are told when a shard loses blocks, on real processes."""
