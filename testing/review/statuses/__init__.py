"""Follows payments closely through every teller. README.md says what it checks."""
