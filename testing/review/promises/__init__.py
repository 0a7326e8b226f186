"""Holds real nodes under load and faults against each promise of testing/review/promises.md."""
