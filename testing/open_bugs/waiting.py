"""Waits that a busy machine cannot turn into a wrong verdict."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

# Only a set-up that has failed waits this long.
TIMEOUT_S = 180


def within(seconds: float, attempt: Callable[[], T]) -> T:
    """Calls `attempt` until it returns something true or the time is up. Gives its last result."""
    deadline = time.monotonic() + seconds
    while not (result := attempt()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def eventually(what: str, attempt: Callable[[], T | None]) -> T:
    """Waits for a step of the set-up."""
    result = within(TIMEOUT_S, attempt)
    assert result, f"gave up waiting until {what}"
    return result
