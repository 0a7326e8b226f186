"""A limit on the whole of a blocking attempt."""

import os
import time
from collections.abc import Callable
from concurrent.futures import Future
from threading import Thread, get_native_id
from typing import TypeVar

# The longest wait for a thread that has done its work.
EXIT_SECONDS = 0.5

T = TypeVar("T")


def within(seconds: float, send: Callable[[], T]) -> T:
    """A socket limits each read, but neither a slow trickle nor a name lookup. This limits it all."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(send())
        except BaseException as error:  # noqa: BLE001 - The caller gets it.
            future.set_exception(error)

    thread = Thread(target=run, daemon=True)
    try:
        thread.start()
    except RuntimeError as error:
        # A signal's handler may raise this too, after the thread has started.
        raise OSError(f"the attempt has no thread: {error}") from error
    future.exception(seconds)
    _see_out(thread)
    return future.result()


def _see_out(thread: Thread) -> None:
    """Waits, where the system lets it be seen, until a thread that has done its work is gone.

    A thread takes one of OpenSSL's locks as it ends, after `join` has returned. A process that was
    forked just then would wait for that lock for ever.
    """
    thread.join()
    task, deadline = f"/proc/self/task/{thread.native_id}", time.monotonic() + EXIT_SECONDS
    # A green thread has no task of its own.
    while thread.native_id != get_native_id() and os.path.exists(task):
        if time.monotonic() > deadline:
            return
        time.sleep(0.00001)
