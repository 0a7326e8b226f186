"""Entries that travel between buckets, on real processes that fail."""
