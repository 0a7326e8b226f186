"""Keyed callers pay through several tellers while nodes and tellers fail, and are judged."""
