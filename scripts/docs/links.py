"""Checks every link between the repository's Markdown pages, and every page that other files name.

A link's anchor must be a heading or an `<a id="...">` of its page. Web links are not followed.
"""

import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token

ROOT = Path(__file__).resolve().parents[2]
#: A page as code, help texts and alarms name it, from the repository's root.
NAMED_PAGE = re.compile(rb"\b(?:docs|journal)/[\w/-]+\.(?:md|json)\b(?:#[\w-]+)?")


@cache
def tokens(page: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(page.read_text(encoding="utf-8"))


@cache
def anchors(page: Path) -> set[str]:
    """The named anchors of a page, and those that GitHub makes for its headings."""
    found = set(re.findall(r'<a id="([^"]+)"', page.read_text(encoding="utf-8")))
    for opening, heading in pairwise(tokens(page)):
        if opening.type == "heading_open":
            text = "".join(part.content for part in heading.children or [])
            found.add(re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-"))
    return found


def links(page: Path) -> Iterator[str]:
    for block in tokens(page):
        for part in block.children or []:
            if link := part.attrGet("href") or part.attrGet("src"):
                yield str(link)


def is_broken(link: str, source: Path, base: Path) -> bool:
    url = urlsplit(link)
    if url.scheme:
        return False
    target = (base / unquote(url.path)).resolve() if url.path else source
    if not target.exists():
        return True
    return bool(url.fragment) and target.suffix == ".md" and url.fragment not in anchors(target)


def broken_links(file: Path) -> list[str]:
    if file.suffix == ".md":
        return [link for link in links(file) if is_broken(link, file, file.parent)]
    if file.is_relative_to(ROOT / "journal"):
        return []  # Raw records name the pages of their time.
    named = (name.decode() for name in NAMED_PAGE.findall(file.read_bytes()))
    return [link for link in named if is_broken(link, file, ROOT)]


def main() -> int:
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = subprocess.check_output(listing, cwd=ROOT, text=True).split("\0")
    broken = [
        f"{name}: broken link to {link}"
        for name in names
        if (ROOT / name).is_file()
        for link in broken_links(ROOT / name)
    ]
    print("\n".join(broken) or "Every link works.")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
