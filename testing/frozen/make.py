"""Freezes a release: has its own programs write the ledgers and the corpus, and packs them."""

import argparse
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory

from .grpc_calls import freeze_calls
from .ledger import Ledger
from .record import Record
from .stories import STORIES

# It has the shop that pays by nonce. Later clients no longer come with that example.
FIRST_LEDGER = Path(__file__).parent / "9ce1192c/whole.tar.xz"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kedge", type=Path, help="the release's `kedge` binary")
    parser.add_argument("corpus", type=Path, help="the release's `corpus` example, built")
    parser.add_argument("python", type=Path, help="the release's folder clients/python")
    parser.add_argument("out", type=Path, help="a new folder for the archives")
    parser.add_argument("--story", action="append", help="freeze only these of the stories")
    arguments = parser.parse_args()

    arguments.out.mkdir()
    with TemporaryDirectory() as scratch:
        corpus = Path(scratch, "corpus")
        subprocess.run([arguments.corpus.resolve(), corpus], check=True)
        pack(corpus, arguments.out)
        stories = [it for it in STORIES if not arguments.story or it.__name__ in arguments.story]
        for story in stories:
            ledger = Ledger(arguments.kedge.resolve(), Path(scratch, story.__name__))
            freeze(story, ledger, arguments.python)
            pack(ledger.folder, arguments.out)
        with Ledger(
            arguments.kedge.resolve(), Path(scratch, stories[0].__name__)
        ).running() as ledger:
            freeze_calls(ledger, arguments.out / "grpc.json.xz")


def freeze(story: Callable[[Ledger, Record], None], ledger: Ledger, python: Path) -> None:
    caches = shutil.ignore_patterns("__pycache__")
    shutil.copytree(python / "src/kedge", ledger.folder / "python/kedge", ignore=caches)
    subprocess.run(["tar", "-xf", FIRST_LEDGER, "-C", ledger.folder, "./shop.py"], check=True)
    record = Record(ledger)
    story(ledger, record)
    record.write()
    # These name the paths and processes of this run, and `kedge dev` writes them at each start.
    (ledger.folder / "ledger/nodes.json").unlink()
    (ledger.folder / "ledger/teller.json").unlink(missing_ok=True)
    (ledger.folder / "ledger/healer.json").unlink(missing_ok=True)
    shutil.rmtree(ledger.folder / "ledger/logs")
    shutil.rmtree(ledger.folder / "ledger/pids")


def pack(folder: Path, out: Path) -> None:
    """Needs GNU tar, because each index has a sparse journal of 64 MB."""
    search = ["grep", "--recursive", "--files-with-matches", "--fixed-strings", str(folder.parent)]
    found = subprocess.run([*search, folder], check=False)
    assert found.returncode == 1, "these files name the scratch folder"
    archive = out / f"{folder.name}.tar.xz"
    anonymous = ["--owner=0", "--group=0", "--numeric-owner"]
    # The large dictionary finds what the five members of a committee have in common.
    small = ["--sparse", "--sort=name", "--use-compress-program=xz -9"]
    subprocess.run(["tar", *anonymous, *small, "-cf", archive, "-C", folder, "."], check=True)
    print(f"{archive}: {archive.stat().st_size:,} bytes", flush=True)


if __name__ == "__main__":
    main()
