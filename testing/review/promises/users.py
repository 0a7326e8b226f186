"""People who use the shipped clients, and do just what those print or document.

Each ends up believing that a payment was made, that it was not, or (if told so) that nobody can say.
One who wrongly believes that it was not made pays twice. One who wrongly believes that it was owes.
"""

import csv
import json
import os
import random
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from subprocess import DEVNULL, PIPE

from ..api import Record, key_of
from .cast import FILE, HASTY, NOBODY, PATIENT, PYTHON, RUST, SINGLE, STDIN, TWINS, USERS, WALLETS
from .load import run_all

sys.path.insert(0, str(Path(__file__).parents[3] / "clients/python/src"))
import kedge

PAYEES = [*WALLETS, NOBODY]
#: The last line of a command that exits 4. A user who reads it about a payment makes that again.
VOID = "the order has had no effect, and never will"


def new_reference():
    return random.randbytes(16).hex()


class Users:
    def __init__(self, program, folder, wallet=None, name="users"):
        self.program, self.folder, self.wallet = program, folder, wallet
        self.cluster, self.record = folder / "ledger/cluster.toml", Record(folder / f"{name}.jsonl")
        for it in [*USERS, PATIENT]:
            secret = key_of(STDIN[0] if it in STDIN else it).private_bytes_raw().hex()
            if not self.key(it).exists():
                self.key(it).touch(0o600)
                self.key(it).write_text(secret + "\n")

    def key(self, payer):
        return self.folder / f"{payer}.key"

    def going(self, pause_s):
        time.sleep(random.uniform(0, 2 * pause_s))
        return not (self.folder / "stop").exists()

    def run(self):
        client = kedge.Client(self.cluster)
        roles = [partial(self.single, it) for it in SINGLE] + [self.twins, self.stdin, self.file]
        for it in PYTHON:
            key = kedge.Key.load(self.key(it))
            roles += [partial(self.python, client, kedge.Wallet(client, it, key), it, key)] * 2
        # Two processes share the first payer.
        roles += [partial(self.rust, it) for it in [RUST[0], *RUST] if self.wallet]
        run_all(roles, self.record)

    def believe(self, client, payer, reference, paid, steps, said=""):
        self.record.write("belief", client=client, payer=payer, reference=reference, paid=paid,
                          steps=steps, said=said[-1500:])  # fmt: skip
        if paid:
            (self.folder / f"paid-{client}").touch()

    # The command line.

    def command(self, payer, *words):
        words = [self.program, *words, "--cluster", self.cluster]
        return [*map(str, words), *(["--key", self.key(payer)] if payer else [])]

    def machine(self, number=None):
        """The environment of one of two. Commands on the same take turns, and the others race."""
        number = random.randrange(2) if number is None else number
        (temp := self.folder / f"temp-{number}").mkdir(exist_ok=True)
        return os.environ | {"TMPDIR": str(temp)}

    def kedge(self, log, payer, *words):
        timeout = random.choice([0.3, 1, 3])
        done = subprocess.run(self.command(payer, *words, "--timeout", timeout), text=True,
                              capture_output=True, env=self.machine())  # fmt: skip
        log.append(f"$ kedge {' '.join(map(str, words))}\n{done.stdout}{done.stderr}")
        return done

    def pay(self, client, payer, payee, reference, wait="credited", pause_s=0.5):
        log, words = [], ["pay", payer, payee, 1, "--wait", wait, "--reference", reference]
        done = self.kedge(log, payer, *words)
        nonces = re.findall(r"^\d+/(\d+)", done.stdout, re.M)
        steps = [f"exit {done.returncode}"]
        nonce = nonces[-1] if nonces else None
        # Without the salt, a twin's payment would count as this one.
        is_careless = client == "pay" and random.random() < 0.3
        paid = self.obey(done.returncode, words, nonce, steps, log, pause_s, is_careless)
        self.believe(client, payer, reference, paid, steps, "".join(log[:1] + log[1:][-1:]))

    def obey(self, code, words, nonce, steps, log, pause_s=0.5, is_careless=False):
        """What the user believes in the end, after a payment that ended with this exit code.

        A careless one leaves the salt out of its first resend. Nobody else sends a payment with no
        salt, so any other user learns nothing from exit 9, and the judge counts that.
        """
        payer, has_gone_bare = words[1], False
        again = bare = [*words, "--nonce", nonce]
        # The command names its salt on a line about this order or in its JSON.
        if salts := re.findall(rf"(?:\b{payer}/{nonce}\b.*--salt |'salt': ')(\w{{32}})", log[0]):
            again = [*bare, "--salt", salts[-1]]
        while code == 6:  # "send the same again with --nonce, or `kedge cancel PAYER NONCE`"
            time.sleep(random.uniform(0, pause_s))
            is_resend = random.random() < 0.6
            resend = bare if is_careless and not has_gone_bare else again
            has_gone_bare |= is_resend and is_careless
            done = self.kedge(log, payer, *(resend if is_resend else ["cancel", payer, nonce]))
            steps.append(f"{'--nonce' if is_resend else 'cancel'} exit {done.returncode}")
            if gap := re.search(r"order (\d+)/(\d+) has not arrived", done.stdout + done.stderr):
                self.kedge(log, payer, "cancel", *gap.groups())
            if done.returncode == 9 and has_gone_bare:
                code = 5  # "`kedge payment` tells how it ended"
            elif is_resend and done.returncode != 1:
                code = done.returncode
            elif done.returncode in (0, 7):
                code = done.returncode or 4
            elif VOID in done.stderr:
                code = 4
        while code == 5:  # "`kedge payment PAYER NONCE` follows it"
            done = self.kedge(log, None, "payment", payer, nonce, "--json")
            outcome = json.loads(done.stdout)["outcome"] if not done.returncode else "in flight"
            if "no longer kept" in done.stderr:
                return None
            if outcome != "in flight":
                steps.append(f"payment {outcome.split(':')[0]}")
                return outcome == "credited"
            time.sleep(0.3)
        return {0: True, 3: False, 4: False}.get(code)

    def single(self, payer):
        while self.going(0.15):
            self.pay("pay", payer, random.choice(PAYEES), new_reference())

    def twins(self):
        """Two identical commands at once are two payments."""
        with ThreadPoolExecutor(2) as threads:
            while self.going(0.3):
                same = "identical pays", TWINS, random.choice(WALLETS), new_reference()
                for it in [threads.submit(self.pay, *same) for _ in range(2)]:
                    it.result()

    def hurry(self, over):
        """Half of the hasty make each payment twice at once. Some take their time over advice."""

        def pay(payer):
            count = 1 + (payer in HASTY[::2])
            while not over.is_set():
                same = ["pay", "identical pays"][count - 1], payer, random.choice(WALLETS)
                pay = partial(
                    self.pay, *same, new_reference(), "acknowledged", random.choice([0.3, 9])
                )
                run_all([pay] * count, self.record)

        run_all([partial(pay, it) for it in HASTY], self.record)

    def stdin(self):
        """Sometimes two commands at once, which race for the same payers' nonces."""
        with ThreadPoolExecutor(2) as threads:
            while self.going(0.5):
                for it in [threads.submit(self.lines) for _ in range(random.choice([1, 1, 2]))]:
                    it.result()

    def lines(self):
        lines = [
            [random.choice(STDIN), random.choice(PAYEES), 1, new_reference()] for _ in range(10)
        ]
        words = ["pay", "--stdin", "--json", "--timeout", random.choice([1, 3])]
        run = subprocess.Popen(self.command(STDIN[0], *words), text=True, bufsize=1, stdin=PIPE,
                               stdout=PIPE, stderr=PIPE, env=self.machine())  # fmt: skip
        with suppress(BrokenPipeError):
            for it in lines:
                print(*it, file=run.stdin)
                time.sleep(random.choice([0, 0.1]))
        with suppress(BrokenPipeError):
            run.stdin.close()
        out, error = run.stdout.read(), run.stderr.read()
        run.wait()
        reports = json.loads(out)["payments"] if out else []
        reports = {it.get("line", number): it for number, it in enumerate(reports, 1)}
        codes = {"credited": 0, "in flight": 5, "unknown": 6, "not kept": 7, "cannot tell": 9}
        for number, (payer, payee, _, reference) in enumerate(lines, 1):
            report = reports.get(number, {"outcome": "not sent", "nonce": None})
            outcome, log = report["outcome"].split(":")[0], [f"{error}{report}\n"]
            steps, words = [outcome], ["pay", payer, payee, 1, "--reference", reference]
            paid = self.obey(codes.get(outcome, 4), words, report["nonce"], steps, log)
            self.believe("stdin", payer, reference, paid, steps, "".join(log[:1] + log[1:][-1:]))

    def file(self):
        """It is run twice at once, killed, and run again until it says that all is paid."""
        path, checked = self.folder / "payouts.csv", 0
        while self.going(0.5):
            references = [new_reference() for _ in range(12)]
            lines = [f"{FILE},{random.choice(WALLETS)},1,{it}\n" for it in references]
            path.write_text("payer,payee,amount,reference\n" + "".join(lines))
            flags = ["--allow-equal-lines", f"--after-checking={FILE}/{checked}"]
            command = self.command(FILE, "pay", "--file", path, "--timeout", 2, *flags)
            for run in [
                subprocess.Popen(command, stdout=DEVNULL, stderr=DEVNULL, env=self.machine(it))
                for it in range(2)
            ]:
                with suppress(subprocess.TimeoutExpired):
                    run.wait(random.uniform(0.05, 0.6))
                run.kill()
                run.wait()
            while (done := subprocess.run(command, text=True, capture_output=True)).returncode:
                if "--after-pruning" in done.stderr:
                    break
                time.sleep(0.3)
            for it in references:
                self.believe("file", FILE, it, None if done.returncode else True, [], done.stderr)
            if done.returncode:
                return
            checked = 1 + max(int(it["nonce"]) for it in csv.DictReader(done.stdout.splitlines()))

    # The wallets.

    def python(self, client, wallet, payer, key):
        while self.going(0.2):
            reference, steps = random.randbytes(16), []
            timeout = random.choice([0.05, 0.3, 1, 3])
            act = partial(wallet.pay, random.choice(PAYEES), 1, reference, timeout=timeout)
            paid = ...  # Until the user believes something.
            while paid is ...:
                try:
                    act()
                    paid = True
                except kedge.KedgeError as error:
                    steps.append(type(error).__name__)
                    said = f"{type(error).__name__}: {error}"
                    if isinstance(error, kedge.Refused | kedge.NotPaid | kedge.NotKept):
                        paid = None if isinstance(error, kedge.NotKept) else False
                        break
                    if isinstance(error, kedge.Lookalike):
                        # Its reference is new, so it has no like, and the judge counts this.
                        paid = None
                        break
                    act = partial(client.submit, error.submission, timeout=random.choice([0.3, 2]))
                    if isinstance(error, kedge.Unknown) and random.random() < 0.3:
                        with suppress(kedge.Unknown, kedge.Refused):
                            nonce = error.submission.orders[0].nonce
                            if client.cancel(key, payer, nonce, timeout=1).state == "cancelled":
                                steps, paid = [*steps, "cancelled"], False
            self.believe("python", payer, reference.hex(), paid, steps, said if steps else "")

    def rust(self, payer):
        words = [self.wallet, self.cluster, self.key(payer), self.folder / "stop", payer, *PAYEES]
        with subprocess.Popen(map(str, words), stdout=PIPE, text=True) as run:
            for it in map(json.loads, run.stdout):
                self.believe("rust", payer, it["reference"], it["paid"], it["steps"])
        self.record.write("expect", ids="D14", holds=not run.returncode, what="the wallet crashed")
