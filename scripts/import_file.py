"""Times `kedge import` on a new ledger with proofs of 1 s, and checks the balances afterwards."""

import argparse
import csv
import random
import subprocess
import tempfile
import uuid
from collections import Counter
from pathlib import Path

from payout_file import time_run

#: The accounts of `kedge dev` itself are all below this.
FIRST_DEALT = 2**32


def write_file(path: Path, lines: int) -> Counter[tuple[str, int]]:
    """Gives how many customers have each currency and balance. A few have most of the money."""
    customers: Counter[tuple[str, int]] = Counter()
    with path.open("w") as file:
        file.write("name,currency,balance\n")
        for _ in range(lines):
            rich, debtor = int(random.paretovariate(1.5) * 1000), -random.randint(1, 50_000)
            [balance] = random.choices([rich, 0, debtor], [845, 150, 5])
            [currency] = random.choices(["EUR", "USD"], [4, 1])
            customers[currency, balance] += balance != 0
            file.write(f"{uuid.uuid4()},{currency},{balance}\n")
    return +customers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kedge", type=Path, help="the program")
    parser.add_argument("--lines", type=int, default=1_000_000)
    parser.add_argument("--shards", type=int, default=2)
    options = parser.parse_args()
    kedge = str(options.kedge.resolve())
    dev = [kedge, "dev", "--proof-ms=1000", "--accounts=0", f"--shards={options.shards}"]
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        customers = write_file(folder / "customers.csv", options.lines)
        with subprocess.Popen(dev, cwd=folder, stdout=subprocess.PIPE, text=True) as ledger:
            try:
                assert ledger.stdout and ledger.stdout.readline().startswith("ready")
                for run in ("first run", "second run"):
                    time_run(run, [kedge, "import", "customers.csv"], folder)
                # A backup waits until all that is acknowledged is anchored, as an export needs.
                subprocess.check_output([kedge, "backup", "backup"], cwd=folder)
                export = subprocess.check_output([kedge, "export", "--all"], cwd=folder, text=True)
            finally:
                ledger.terminate()
    rows = (it for it in csv.DictReader(export.splitlines()) if int(it["account"]) >= FIRST_DEALT)
    balances = ((row["currency"], int(row["balance"]) - int(row["lent"])) for row in rows)
    assert Counter(it for it in balances if it[1]) == customers, "a balance is wrong"


if __name__ == "__main__":
    main()
