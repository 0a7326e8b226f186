"""Tells the failure that a test is expected to have from every other."""

import pytest


class BrokenPromise(Exception):
    """The bug showed. It is no `AssertionError`, so a failed set-up is never taken for it."""


def promise(is_kept: object, seen: object) -> None:
    """States what must hold once the bug is fixed."""
    if not is_kept:
        raise BrokenPromise(seen)


def open_bug(ids: str) -> pytest.MarkDecorator:
    """The test must break its promise. A pass, or any other failure, fails CI."""
    return pytest.mark.xfail(reason=ids, raises=BrokenPromise, strict=True)
