"""Which machine runs what, and the folder that every machine gets a copy of."""

import json
import secrets
import subprocess
from dataclasses import asdict, dataclass
from pathlib import Path

from . import store

FULL_SHARDS = 64
FULL_ACCOUNTS = 1_000_000_000
#: Enough for the busiest payer of every run.
BALANCE = 4_000_000_000
SEATS = 5
FIRST_TELLER_PORT = 7200


@dataclass(frozen=True)
class Plan:
    """Nodes' addresses are HOST@ZONE. A front is a host with tellers."""

    main: list[str]
    members: list[str]
    verifiers: list[str]
    fronts: list[str]
    tellers_per_front: int
    #: The hosts that send the load. A front can be one.
    generators: list[str]
    #: The hosts of the object store, which is SeaweedFS. The first holds its index.
    stores: list[str]

    @staticmethod
    def load(folder: Path) -> "Plan":
        return Plan(**json.loads((folder / "plan.json").read_text()))

    @property
    def shards(self) -> list[list[str]]:
        """Members are dealt to the shards in turn, so list them zone by zone."""
        count = len(self.members) // SEATS
        return [self.members[shard::count] for shard in range(count)]

    @property
    def ports(self) -> range:
        return range(FIRST_TELLER_PORT, FIRST_TELLER_PORT + self.tellers_per_front)

    def tellers_on(self, fronts: list[str]) -> list[str]:
        """The names of their tellers, which are also those of the files with their addresses."""
        return [f"{front}-{port}" for front in fronts for port in self.ports]

    def nodes_on(self, host: str) -> list[str]:
        committees = {f"shard-{number}": seats for number, seats in enumerate(self.shards)}
        committees |= {"main": self.main}
        # The main members are the first five verifiers.
        committees["verifier"] = [""] * SEATS + self.verifiers
        return [
            f"{committee}-{seat}"
            for committee, seats in committees.items()
            for seat, address in enumerate(seats)
            if address.partition("@")[0] == host
        ]

    def write(self, folder: Path, kedge: str, accounts: int, init_flags: list[str]) -> None:
        """Makes the ledger, and the secrets that all tellers share."""
        folder.mkdir(mode=0o700, parents=True)
        (folder / "plan.json").write_text(json.dumps(asdict(self)))
        lists = {"main": self.main, "shards": self.shards, "verifiers": self.verifiers}
        topology = folder / "topology.toml"
        topology.write_text(
            "".join(f"{name} = {json.dumps(value)}\n" for name, value in lists.items())
            + f"[trial]\naccounts = {accounts}\nbalance = {BALANCE}\ncustodial = true\n"
            + f'[settings.objects]\nurl = "s3://{store.BUCKET}/history"\n'
            + f'endpoint = "{store.endpoint(self.stores[-1])}"\n'
        )
        store.write_keys(folder)
        init = [kedge, "init", str(topology), "--dir", str(folder / "ledger")]
        subprocess.run([*init, "--no-accounts-files", *init_flags], check=True)

        shared = folder / "tellers"
        shared.mkdir(mode=0o700)
        (shared / "tokens.secret").touch(mode=0o600)
        (shared / "tokens.secret").write_text(secrets.token_hex(32) + "\n")
        is_address = {it: it.replace(".", "").isdigit() for it in self.fronts}
        names = ",".join(f"{'IP' if is_address[it] else 'DNS'}:{it}" for it in self.fronts)
        openssl = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=teller "
            f"-addext subjectAltName={names} -addext basicConstraints=critical,CA:FALSE "
            "-keyout tls.key -out teller.pem"
        )
        subprocess.run(openssl.split(), cwd=shared, check=True, capture_output=True)
