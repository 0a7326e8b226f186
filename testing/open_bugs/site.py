"""What one test owns: a folder, some loopback ports, and the processes that it starts."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path

from testing.ports import claim_ports

ROOT = Path(__file__).resolve().parents[2]
KEDGE = Path(os.environ.get("KEDGE", ROOT / "target/debug/kedge")).resolve()


class Site:
    def __init__(self) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="kedge-open-bug-"))
        self.cleanup = ExitStack()
        self._ports = claim_ports(self.cleanup)

    def close(self, keep_folder: bool) -> None:
        self.cleanup.close()
        if not keep_folder:
            shutil.rmtree(self.root, ignore_errors=True)

    def address(self) -> str:
        """An address that stays this site's own, as does the port after it."""
        return f"127.0.0.1:{next(self._ports)}"

    def committee(self) -> list[str]:
        return [self.address() for _ in range(5)]

    def spawn(
        self, log: str, arguments: Sequence[object], environment: Mapping[str, str] | None = None
    ) -> "subprocess.Popen[bytes]":
        """Starts `kedge`, which runs no longer than the test."""
        with (self.root / f"{log}.log").open("a") as file:
            process = subprocess.Popen(
                [str(KEDGE), *map(str, arguments)],
                cwd=self.root,
                env={**os.environ, **(environment or {})},
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
            )
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def log(self, name: str) -> str:
        return (self.root / f"{name}.log").read_text(errors="replace")

    def preload(self, fault: str, **variables: object) -> dict[str, str]:
        """The environment of a process that suffers one of the faults in `faults/`."""
        source = Path(__file__).with_name("faults") / f"{fault}.c"
        library = self.root / f"{fault}.so"
        if not library.exists():
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        return {"LD_PRELOAD": str(library)} | {name: str(it) for name, it in variables.items()}
