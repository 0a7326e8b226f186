"""Ledgers that a released build wrote, which every later build must open. See README.md."""
