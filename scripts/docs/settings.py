"""The reference of settings: defaults from `kedge settings`, and meanings from doc comments."""

import json
import os
import re
import subprocess
import tomllib
from pathlib import Path

from source import ROOT, comments, table

SETTINGS_STRUCT = re.compile(
    r"^#\[serde\(default, deny_unknown_fields\)\]\npub struct \w+ {\n(.*?)^}",
    re.MULTILINE | re.DOTALL,
)
INTRODUCTION = (
    "Put a setting in the node's `node.toml`, or give it as `--set proof.cpu_ms=250`. A node reads "
    "its settings only when it starts. The defaults here are for a machine with two cores, and "
    "`kedge settings` prints those for yours. [Limits](limits.md) says what happens at each limit."
)


def use_two_cores() -> None:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])


def show(name: str, default: object) -> str:
    if type(default) is not int:
        return f"`{json.dumps(default)}`"
    if name.endswith("bytes") and default and default % 2**20 == 0:
        return f"{default >> 20:,} MiB"
    return f"{default:,}"


def page(kedge: Path) -> list[str]:
    printed = subprocess.check_output([kedge, "settings"], text=True, preexec_fn=use_two_cores)
    structs = [
        comments(fields)
        for file in sorted(ROOT.glob("crates/*/src/**/*.rs"))
        for fields in SETTINGS_STRUCT.findall(file.read_text(encoding="utf-8"))
    ]
    paragraphs = ["# Settings", INTRODUCTION]
    for heading, defaults in sorted(tomllib.loads(printed).items()):
        matching = [fields for fields in structs if fields.keys() >= defaults.keys()]
        if len(matching) != 1:
            raise SystemExit(f"{len(matching)} structs have the settings of [{heading}], not one")
        rows = (
            (f"`{name}`", show(name, defaults[name]) if name in defaults else "none", meaning)
            for name, meaning in matching[0].items()
        )
        paragraphs += [f"## [{heading}]", table(("Setting", "Default", "Meaning"), rows)]
    return paragraphs
