"""The reference of commands, from each command's `--help`."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

from source import table

#: `kedge --help` lists the operator's commands from this one on.
FIRST_OPERATOR_COMMAND = "backup"
#: The options that many commands share, by how their help begins. Each page describes them once.
SHARED_OPTIONS = ("The ledger's cluster file", "How long to wait for each answer", "Print help")
SHARED = (
    "A command that calls the ledger also takes `--cluster FILE`, which defaults to "
    "`$KEDGE_CLUSTER` and then to `.kedge/dev/cluster.toml`, and `--timeout SECONDS`, which is "
    "how long it waits for each answer. Results go to stdout, and progress and errors to stderr. "
    "Only success exits 0."
)
LIST_HEADINGS = ("Commands:", "Arguments:", "Options:")


def help_paragraphs(kedge: Path, words: list[str]) -> list[str]:
    # The help shows the values of environment variables, so none is set.
    text = subprocess.check_output(["kedge", *words, "-h"], executable=kedge, env={}).decode()
    return text.strip().split("\n\n")


def entries(paragraph: str) -> Iterator[tuple[str, str]]:
    """The name and description of each entry of a list in the help."""
    for line in re.sub(r"\n {10}", "  ", paragraph).splitlines()[1:]:
        name, _, description = line.strip().partition("  ")
        yield name, description.strip()


def subcommands(paragraphs: list[str]) -> list[str]:
    lists = (it for it in paragraphs if it.startswith("Commands:"))
    return [name for it in lists for name, _ in entries(it) if name != "help"]


def section(kedge: Path, words: list[str], described: set[tuple[str, str]]) -> Iterator[str]:
    """A command and those under it, which only name the options that are `described` already."""
    about, usage, *rest = help_paragraphs(kedge, words)
    yield f"## kedge {' '.join(words)}"
    yield f"{about}."
    yield f"`{usage.removeprefix('Usage: ')}`"
    options = [
        (f"`{name}`", description)
        for paragraph in rest
        if paragraph.startswith(("Arguments:", "Options:"))
        for name, description in entries(paragraph)
        if not description.startswith(SHARED_OPTIONS)
    ]
    repeated = [it for it in options if it in described and it[0].startswith("`-")]
    if own := [it for it in options if it not in repeated]:
        yield table(("Argument", "Meaning"), own)
    if repeated:
        yield f"As above: {', '.join(name for name, _ in repeated)}."
    described.update(options)
    if notes := "\n\n".join(it for it in rest if not it.startswith(LIST_HEADINGS)):
        yield f"```text\n{notes}\n```" if "\n" in notes else notes
    for name in subcommands(rest):
        yield from section(kedge, [*words, name], described)


def pages(kedge: Path) -> tuple[list[str], list[str]]:
    everyday = ["# Commands", "See also [the operator's commands](operator-commands.md).", SHARED]
    operating = ["# The operator's commands", "See also [the other commands](commands.md).", SHARED]
    names = subcommands(help_paragraphs(kedge, []))
    for position, name in enumerate(names):
        page = everyday if position < names.index(FIRST_OPERATOR_COMMAND) else operating
        page.extend(section(kedge, [name], set()))
    return everyday, operating
