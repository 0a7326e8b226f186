"""The references of errors and metrics, from what a running node serves."""

import json
import re
import subprocess
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import httpx
from source import body, comments, table

#: Gives the body of a node's answer for a path.
Fetch = Callable[[str], str]


@contextmanager
def node(kedge: Path) -> Iterator[Fetch]:
    """Runs a small ledger, and calls one of its shard's members."""
    flags = ["--shards=1", "--accounts=2", "--proof-ms=1"]
    with (
        TemporaryDirectory() as folder,
        subprocess.Popen([kedge, "dev", "--dir", folder, *flags], stdout=subprocess.PIPE) as dev,
    ):
        try:
            if not any(line.startswith(b"ready") for line in dev.stdout or []):
                raise SystemExit("`kedge dev` did not start")
            cluster = tomllib.loads(Path(folder, "cluster.toml").read_text(encoding="utf-8"))
            with httpx.Client(
                base_url=f"http://{cluster['nodes']['shard-0-0']}",
                headers={"Authorization": f"Bearer {cluster['token']}"},
                timeout=60,
                trust_env=False,
            ) as client:
                yield lambda path: client.get(path).raise_for_status().text
        finally:
            dev.terminate()
            dev.communicate()


def teller_errors() -> list[str]:
    """Each reason's comment begins with its status."""
    reasons = comments(body("crates/teller-server/src/http/reason.rs", r"pub\(super\) enum Reason"))
    rows = [(f"`{snake_case(name)}`", *it.split(": ", 1)) for name, it in reasons.items()]
    return [
        "## The teller's reasons",
        (
            "A teller's error is an RFC 9457 problem. Send the same request with the same key again "
            "if it has `retry_after_ms`. If its `outcome` is `refused`, this call had no effect, and "
            "did not use the key. A 402 is no problem, but "
            "[a transfer that paid nobody](../integrating/paying.md#read-the-answer)."
        ),
        table(("Reason", "Status", "Condition"), sorted(rows, key=lambda it: (it[1], it[0]))),
    ]


def errors_page(fetch: Fetch) -> list[str]:
    responses = json.loads(fetch("/v1/openapi.json"))["paths"]["/v1/payments"]["post"]["responses"]
    statuses = [(code, it["description"]) for code, it in responses.items() if int(code) >= 400]
    reasons = comments(body("crates/api/proto/kedge/v1/types.proto", "enum Reason"), "//")
    rows = ((f"`{name.removeprefix('REASON_').lower()}`", it) for name, it in reasons.items())
    return [
        "# Errors",
        *teller_errors(),
        "## The nodes' HTTP statuses",
        (
            "These are the errors of [the node API](../integrating/api.md#errors). A call whose "
            "`outcome` is `refused` had no effect."
        ),
        table(("Status", "Meaning"), statuses),
        "## The nodes' reasons",
        "Over gRPC, the reason `nonce_gap` is `REASON_NONCE_GAP`, and so on.",
        table(("Reason", "Meaning"), sorted(rows)),
    ]


def metrics_page(fetch: Fetch) -> list[str]:
    families = re.findall(r"^# HELP (\w+) (.*)\n# TYPE \1 (\w+)", fetch("/metrics"), re.MULTILINE)
    series = sorted((f"`{name}`", kind, meaning) for name, meaning, kind in families)
    counters = comments(body("crates/service/src/counters.rs", "pub enum Counter"))
    rows = ((f"`{snake_case(name)}`", meaning) for name, meaning in counters.items())
    return [
        "# Metrics",
        (
            "Every node serves these at `/metrics`, with the labels `node` and `shard`. The shard is a "
            "number, `main`, or `none` for a verifier. See [Monitoring](../operating/monitoring.md)."
        ),
        table(("Series", "Type", "Meaning"), series),
        "## Counters",
        (
            "`kedge status --json` gives each node's counters. A counter whose name ends in `_us` is a "
            "`step` of `kedge_block_seconds_total`, and `process_*` and `peer_bytes_*` have their own "
            "series. Every other counter is an `event` of `kedge_events_total`, and most appear there "
            "only once they have happened."
        ),
        table(("Counter", "Meaning"), rows),
    ]


def snake_case(name: str) -> str:
    return re.sub(r"\B([A-Z])", r"_\1", name).lower()
