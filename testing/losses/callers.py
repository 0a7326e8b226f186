"""One payment through each shipped client and command. `kedge pay` uses the Rust wallet."""

import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import kedge
from kedge.teller import Teller
from testing.open_bugs.caller import terms
from testing.open_bugs.ledger import Ledger
from testing.open_bugs.site import ROOT

AMOUNT = 7
#: A caller that is told nothing gives up after this long, which is no false answer.
PATIENCE_S = 60

Call = Callable[[int, int], bool]

TYPESCRIPT = f"""
import {{ KedgeError, Teller }} from "./index.js";
const [url, token, key, from, to] = process.argv.slice(2);
const teller = new Teller({{ url, token, timeoutMs: {1000 * PATIENCE_S} }});
try {{
  await teller.pay({{ key, from: BigInt(from), to: BigInt(to), amount: {AMOUNT}n }});
  console.log("credited");
}} catch (error) {{
  if (!(error instanceof KedgeError)) throw error;
}}
"""


def build_typescript(folder: Path) -> list[str]:
    """Gives a command that takes a URL, a token, a key, a payer and a payee."""
    client = ROOT / "clients/typescript"
    subprocess.run([client / "node_modules/.bin/tsc", "-p", client, "--outDir", folder], check=True)
    shutil.copy(client / "package.json", folder)
    (folder / "node_modules").symlink_to(client / "node_modules")
    (folder / "pay.js").write_text(TYPESCRIPT)
    return ["node", str(folder / "pay.js")]


def build_go(folder: Path) -> list[str]:
    """Builds the README's sample, with the payer and the payee as two more arguments."""
    client = ROOT / "clients/go"
    sample = (client / "pay.go").read_text()
    changes = {"!= 4": "!= 6", '"1"': "os.Args[4]", '"2"': "os.Args[5]", '"250"': f'"{AMOUNT}"'}
    for old, new in changes.items():
        sample = sample.replace(old, new)
    (folder / "pay.go").write_text(sample)
    shutil.copy(ROOT / "crates/teller-server/openapi.json", folder)
    generate = (client / "README.md").read_text().split("```sh\n")[1].split("go run")[0]
    script = f'PATH="$0:$PATH"\n{generate}go build pay.go'
    subprocess.run(["bash", "-euc", script, Path(sys.executable).parent], cwd=folder, check=True)
    return [str(folder / "pay")]


class Callers:
    """Each method pays with its default wait, and tells whether it was told that it has paid."""

    def __init__(self, ledger: Ledger, programs: dict[str, list[str]]) -> None:
        self.ledger, self.teller, self.programs = ledger, ledger.custodian(), programs
        self.url = f"http://{self.teller.address}"
        self.key = kedge.Key.load(ledger.site.root / "teller.key")

    def by_nonce(self) -> list[Call]:
        return [self.command, self.file, self.stdin, self.wallet]

    def by_key(self) -> list[Call]:
        return [self.http, self.keyed_command, self.python_teller, self.typescript, self.go]

    def command(self, payer: int, payee: int) -> bool:
        return self._succeeds("pay", payer, payee, AMOUNT, "--key", "teller.key")

    def file(self, payer: int, payee: int) -> bool:
        path = self.ledger.site.root / f"{payer}.csv"
        path.write_text(f"payer,payee,amount,reference\n{payer},{payee},{AMOUNT},wage\n")
        return self._succeeds("pay", "--file", path, "--key", "teller.key")

    def stdin(self, payer: int, payee: int) -> bool:
        line = f"{payer} {payee} {AMOUNT} wage\n"
        return self._succeeds("pay", "--stdin", "--key", "teller.key", stdin=line)

    def wallet(self, payer: int, payee: int) -> bool:
        with kedge.Client(self.ledger.folder / "cluster.toml", timeout=PATIENCE_S) as client:
            return returns(lambda: kedge.Wallet(client, payer, self.key).pay(payee, AMOUNT))

    def http(self, payer: int, payee: int) -> bool:
        body = terms(payer, payee, AMOUNT, timeout_ms=1000 * PATIENCE_S)
        return self.teller.post("transfers", body).get("status") == "credited"

    def keyed_command(self, payer: int, payee: int) -> bool:
        return self._succeeds("transfer", "pay", payer, payee, AMOUNT, "--config", "teller")

    def python_teller(self, payer: int, payee: int) -> bool:
        with Teller(self.url, self.teller.token, timeout=PATIENCE_S) as it:
            return returns(lambda: it.pay(payer=payer, payee=payee, amount=AMOUNT, key="wage"))

    def typescript(self, payer: int, payee: int) -> bool:
        return self._prints_credited("typescript", payer, payee)

    def go(self, payer: int, payee: int) -> bool:
        return self._prints_credited("go", payer, payee)

    def _prints_credited(self, program: str, payer: int, payee: int) -> bool:
        arguments = [self.url, self.teller.token, "wage", str(payer), str(payee)]
        command = self.programs[program] + arguments
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        return done.stdout.startswith("credited")

    def _succeeds(self, *arguments: object, stdin: str = "") -> bool:
        return self.ledger.run(*arguments, "--timeout", PATIENCE_S, stdin=stdin).returncode == 0


def returns(call: Callable[[], object]) -> bool:
    try:
        call()
    except kedge.KedgeError:
        return False
    return True
