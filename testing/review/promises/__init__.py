"""Holds real nodes under load and faults against each promise of docs/promises.md."""
