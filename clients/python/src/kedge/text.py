"""The one reader of the files that people hand to the client."""

from codecs import BOM_UTF16_BE, BOM_UTF16_LE
from pathlib import Path


def read_text(path: str | Path) -> str:
    """UTF-8, or UTF-16 with a byte order mark, as the `kedge` command reads it."""
    data = Path(path).read_bytes()
    return data.decode("utf-16" if data.startswith((BOM_UTF16_BE, BOM_UTF16_LE)) else "utf-8-sig")
