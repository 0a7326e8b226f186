"""Times `kedge pay --file` on a new ledger with proofs of 1 s, and checks the balances afterwards."""

import argparse
import csv
import random
import resource
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

BALANCE = 10**12


def write_file(path: Path, options: argparse.Namespace) -> Counter[int]:
    """Gives what each account gains. A fifth of the lines go to ten busy payees."""
    gains: Counter[int] = Counter()
    with path.open("w") as file:
        file.write("payer,payee,amount,reference\n")
        for line in range(options.lines):
            payer = 1 + line % options.payers
            payee = options.payers + random.randint(1, 10 if line % 5 == 0 else options.payees)
            amount = random.randint(1, 500_000)
            gains.update({payer: -amount, payee: amount})
            file.write(f"{payer},{payee},{amount},pay-{random.getrandbits(48):012x}\n")
    return gains


def time_run(name: str, command: list[str], folder: Path) -> None:
    before, start = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    with (folder / "results.csv").open("w") as results, (folder / "log").open("w") as log:
        ending = subprocess.run(command, cwd=folder, stdout=results, stderr=log, check=False)
    seconds, after = time.monotonic() - start, resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    summary = (folder / "log").read_text().splitlines()[-1]
    print(f"{name}: {seconds:.2f} s, {cpu:.2f} s of CPU, {after.ru_maxrss >> 10} MiB: {summary}")
    ending.check_returncode()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kedge", type=Path, help="the program that runs the ledger")
    parser.add_argument("--payer-program", type=Path, help="another build to pay with")
    parser.add_argument("--lines", type=int, default=100_000)
    parser.add_argument("--payers", type=int, default=1)
    parser.add_argument("--payees", type=int, default=200_000)
    parser.add_argument("--flags", default="--run=due --allow-equal-lines", help="for `kedge pay`")
    options = parser.parse_args()
    kedge = str(options.kedge.resolve())
    pay = [str((options.payer_program or options.kedge).resolve()), "pay", "--file", "due.csv"]
    pay += options.flags.split()
    dev = [kedge, "dev", "--no-teller", "--proof-ms=1000", f"--balance={BALANCE}"]
    dev.append(f"--accounts={options.payers + options.payees}")
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        gains = write_file(folder / "due.csv", options)
        with subprocess.Popen(dev, cwd=folder, stdout=subprocess.PIPE, text=True) as ledger:
            try:
                assert ledger.stdout and ledger.stdout.readline().startswith("ready")
                time_run("first run", pay, folder)
                time_run("second run", pay, folder)
                # An export has only what is anchored, so wait for a later block of each shard.
                for account in "12":
                    marker = [kedge, "pay", account, account, "1", "--wait=final", "--timeout=60"]
                    subprocess.run(marker, cwd=folder, capture_output=True, check=True)
                accounts = subprocess.check_output([kedge, "export"], cwd=folder, text=True)
            finally:
                ledger.terminate()
    rows = csv.DictReader(accounts.splitlines())
    found = {int(row["account"]): int(row["balance"]) - BALANCE for row in rows}
    assert all(found[account] == gain for account, gain in gains.items()), "a balance is wrong"


if __name__ == "__main__":
    main()
