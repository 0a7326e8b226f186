"""Promises that each need a small ledger of their own."""
