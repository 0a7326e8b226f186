"""Reads comments from formatted source, and writes Markdown tables."""

import re
from collections.abc import Iterable, Sequence
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def body(path: str, opening: str) -> str:
    """What is between the braces that follow `opening` in a file."""
    text = (ROOT / path).read_text(encoding="utf-8")
    found = re.search(rf"^( *){opening} {{\n(.*?)^\1}}", text, re.MULTILINE | re.DOTALL)
    if not found:
        raise SystemExit(f"{path} has no `{opening}`")
    return found[2]


def comments(members: str, marker: str = "///") -> dict[str, str]:
    """The comment above each field or variant, by its name."""
    found = {}
    comment: list[str] = []
    for line in map(str.strip, members.splitlines()):
        if line.startswith(marker):
            comment += line.removeprefix(marker).split()
        elif member := re.match(r"(?:pub )?(\w+)", line):
            # Rustdoc's links lead nowhere in Markdown.
            found[member[1]] = re.sub(r"\[([^]]+)\]\([^)]+\)", r"\1", " ".join(comment))
            comment = []
    return found


def table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = [header, ["---"] * len(header), *rows]
    cells = ([cell.replace("|", "\\|") for cell in line] for line in lines)
    return "\n".join(f"| {' | '.join(line)} |" for line in cells)
