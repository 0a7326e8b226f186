"""SeaweedFS, behind a relay that can make it slow or corrupt. Run it in a network namespace."""

import json
import random
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from ..api import until
from ..impostor import flip

PARTS = ["s3", "master", "volume", "filer"]
FLAGS = """server -s3 -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -s3.port.iceberg=0
    -s3.config=s3.json -dir=. -volume.max=200 -master.volumeSizeLimitMB=256
    -volume.minFreeSpace=64MiB -filer.localSocket=filer.sock -s3.localSocket=s3.sock"""
FAULTS = ["down", "silent", "slow", "corrupt"]


def unused_ports() -> dict[str, int]:
    """SeaweedFS names sockets in /tmp for its ports, so even two namespaces must not share one."""
    while list(Path("/tmp").glob(f"seaweedfs-*-{(tens := random.randrange(1000, 3000))}?.sock")):
        pass
    flags = [f"-{it}.port{kind}" for it in PARTS for kind in ("", ".grpc")]
    return {flag: 10 * tens + at for at, flag in enumerate(flags)}


class S3:
    def __init__(self, folder: Path, host: str) -> None:
        folder.mkdir()
        keys = [{"accessKey": "review", "secretKey": "review-only"}]
        identity = {"name": "kedge", "credentials": keys, "actions": ["Admin"]}
        (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        credentials = folder / "credentials.toml"
        credentials.touch(0o600)
        credentials.write_text('access_key_id = "review"\nsecret_access_key = "review-only"\n')
        ports = unused_ports()
        self.address = "127.0.0.1", ports["-s3.port"]
        with (folder / "weed.log").open("w") as log:
            command = ["weed", *FLAGS.split(), *(f"{flag}={it}" for flag, it in ports.items())]
            self.server = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)
        until(self.listens, "the S3 server")
        self.fault: str | None = None
        #: How often each fault has met a request or an answer.
        self.hits: Counter[str | None] = Counter()
        relay = socket.create_server((host, 0))
        threading.Thread(target=self.serve, args=[relay], daemon=True).start()
        self.settings = {
            "url": '"s3://kedge/history"',
            "endpoint": f'"http://{host}:{relay.getsockname()[1]}"',
            "credentials": f'"{credentials}"',
        }

    def listens(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(self.address) == 0

    def serve(self, relay: socket.socket) -> None:
        while True:
            threading.Thread(target=self.connect, args=relay.accept()[:1], daemon=True).start()

    def connect(self, client: socket.socket) -> None:
        with client, suppress(OSError), socket.create_connection(self.address) as server:
            requests = threading.Thread(target=self.pass_on, args=[client, server], daemon=True)
            requests.start()
            self.pass_on(server, client, is_answer=True)
            requests.join()

    def pass_on(self, source: socket.socket, to: socket.socket, is_answer: bool = False) -> None:
        with suppress(OSError):
            to.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 20):
                self.hits[fault := self.fault] += 1
                is_head = data.startswith(b"HTTP/")
                if fault == "down":
                    break
                while self.fault == "silent":
                    time.sleep(0.05)
                if fault == "slow" and is_head:
                    time.sleep(random.uniform(0.5, 3))
                start = data.find(b"\r\n\r\n") + 4 if is_head else 0
                if fault == "corrupt" and is_answer and data[start:]:
                    data = data[:start] + flip(data[start:])
                to.sendall(data)
        for it in (source, to):
            with suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)

    @contextmanager
    def failing(self, fault: str) -> Iterator[None]:
        self.fault, before = fault, self.hits[fault]
        try:
            yield
        finally:
            self.fault = None
        if self.hits[fault] == before:
            raise RuntimeError(f"nobody used the store while it was {fault}")
