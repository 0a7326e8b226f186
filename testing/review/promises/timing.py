"""Waiting, and doing things at the same time."""

import random
import time
from concurrent.futures import ThreadPoolExecutor


def nap(least=1.5, most=3.0):
    time.sleep(random.uniform(least, most))


def within(seconds, attempt):
    deadline = time.monotonic() + seconds
    while not (result := attempt()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def at_once(act, items):
    with ThreadPoolExecutor(len(items)) as threads:
        list(threads.map(act, items))
