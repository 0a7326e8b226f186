"""The runs, and one generator's share of each."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

from .machine import Machine
from .plan import FULL_SHARDS

#: Stateless backends, with a balance read and a status check for each payment, and a statement
#: page for one in a hundred.
BACKENDS = "--keyed --workload scatter --reads 1,1,0.01"
#: A run as long as this has a coarser timeline, which takes 20 KB a step on each generator.
LONG_S = 100
SCRAPE_S = 3


@dataclass(frozen=True)
class Run:
    """`rate` is for 64 shards, and is scaled for fewer. The loads `beside` it are not."""

    flags: str
    rate: int
    seconds: int
    beside: tuple[str, ...] = ()


RUNS = {
    "all-day": Run(BACKENDS, 50_000, 30),
    "busy-hour": Run(BACKENDS, 300_000, 300),
    "burst": Run(BACKENDS, 600_000, 120),
    "stretch": Run(BACKENDS, 1_000_000, 60),
    # Make the fault with a tool of your own, from the 15th second to the 45th.
    "fault": Run(BACKENDS, 300_000, 75),
    "hot-accounts": Run(
        BACKENDS,
        200_000,
        60,
        (
            "--keyed --workload hot-payer --batch 32 --rate 50000",
            "--keyed --workload hot-merchant --cross-share 1 --rate 50000",
        ),
    ),
    "signed": Run("--workload peak", 200_000, 60),
    "hot-merchant": Run("--workload hot-merchant", 200_000, 60),
}


def send(machine: Machine, run: Run, start: int, *, is_routed: bool) -> None:
    """Sends this generator's payments, which are those of a few shards' payers. They go to all
    tellers in turn, or to one front's, as if a balancer routed by payer."""
    plan, out = machine.plan, machine.out / str(start)
    out.mkdir()
    number, parts = plan.generators.index(machine.host) + 1, len(plan.generators)
    common = f"{machine.cluster} --part {number}/{parts}"
    fronts = [plan.fronts[(number - 1) % len(plan.fronts)]] if is_routed else plan.fronts
    tellers = "".join(
        f" --teller {machine.folder}/teller/{it}.json" for it in plan.tellers_on(fronts)
    )
    loads = [f"{run.flags} --rate {run.rate * len(plan.shards) / FULL_SHARDS}", *run.beside]
    benches = {}
    for index, flags in enumerate(loads):
        line = f"bench {common} {flags}{tellers * ('--keyed' in flags)} --seconds {run.seconds}"
        line += f" --start-at {start} --seed {start + index}"
        line += f" --timeline-ms {1000 if run.seconds < LONG_S else 10_000}"
        line += f" --histograms {out}/load-{index}-part-{number}.json"
        benches[f"generator-{machine.host}-{start}-{index}"] = subprocess.Popen(
            [machine.kedge, *line.split()], stdout=subprocess.DEVNULL
        )

    def save_counters(suffix: str) -> None:
        if number == 1:
            save_status(machine, out / f"status{suffix}.json")
        for teller in plan.tellers_on(plan.fronts[number - 1 :: parts]):
            save_metrics(machine, teller, out / f"teller-{teller}.metrics{suffix}")

    save_counters("-before")
    machine.watch(benches)
    save_counters("")
    if failures := [it.args for it in benches.values() if it.returncode]:
        raise RuntimeError(f"a generator failed: {failures}")


def save_metrics(machine: Machine, teller: str, path: Path) -> None:
    """A teller that a fault has cut off leaves no file."""
    folder = machine.folder / "teller"
    address = json.loads((folder / f"{teller}.json").read_text())
    curl = f"curl --silent --fail --max-time {SCRAPE_S} --config - --output {path}"
    curl += f" --cacert {folder / address['authority']} {address['url']}/metrics"
    header = f'header = "authorization: Bearer {address["token"]}"'
    subprocess.run(curl.split(), input=header, text=True, check=False)


def save_status(machine: Machine, path: Path) -> None:
    # It exits 1 if a node is unwell, and that is worth keeping too.
    with path.open("wb") as file:
        status = f"{machine.kedge} status --json {machine.cluster}"
        subprocess.run(status.split(), stdout=file, check=False)


def count(machine: Machine) -> None:
    """Saves the census of this generator's shards beside its last run, which all must have ended."""
    if machine.host not in machine.plan.fronts and not (machine.folder / "teller").exists():
        machine.make_teller_folder()
    start = max((int(it.name) for it in machine.out.iterdir() if it.name.isdigit()), default=0)
    generators, out = machine.plan.generators, machine.out / str(start)
    out.mkdir(exist_ok=True)
    number = generators.index(machine.host) + 1
    # A shard from another region can take longer than the default minute.
    line = f"bench-census {machine.cluster} --timeout 600 --part {number}/{len(generators)}"
    census = machine.ask(line)
    (out / f"census-{number}.json").write_text(census)
