"""Runs the tests of open bugs side by side, each in a pytest process of its own.

Other arguments choose tests as pytest's do, as in `-k restore`.
"""

import argparse
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).parent


def pytest(*arguments: str) -> "subprocess.CompletedProcess[str]":
    return subprocess.run(
        [sys.executable, "-B", "-m", "pytest", "--quiet", *arguments],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    )


def ends_as_expected(test: str, flags: list[str]) -> bool:
    began = time.monotonic()
    done = pytest(f"{HERE}/{test}", "--xfail-tb", *flags)
    if done.returncode:
        verdict = f"NOT AS EXPECTED\n{done.stdout}"
    elif seen := re.search(r"BrokenPromise: (.{,300})", done.stdout):
        verdict = f"shows its bug: {seen[1]}"
    else:
        verdict = "passes"
    print(f"{time.monotonic() - began:4.0f} s  {test}: {verdict}\n", end="", flush=True)
    return done.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true", help="leave the triggers out")
    parser.add_argument("--jobs", type=int, default=max(2, len(os.sched_getaffinity(0)) // 4))
    options, filters = parser.parse_known_args()
    flags = ["--control"] if options.control else []

    listing = pytest("--collect-only", str(HERE), *flags, *filters)
    tests = [line for line in listing.stdout.splitlines() if "::" in line]
    if listing.returncode or not tests:
        sys.exit(listing.stdout)
    with ThreadPoolExecutor(options.jobs) as pool:
        expected = sum(pool.map(lambda test: ends_as_expected(test, flags), tests))
    print(f"{expected} of {len(tests)} tests ended as expected")
    sys.exit(expected < len(tests))


if __name__ == "__main__":
    main()
