"""HAProxy, which turns the check's calls of HTTP/1.1 into streams of shared HTTP/2 connections."""

import socket
import subprocess
from pathlib import Path

from ..api import until

#: It never sends a call twice, so each entry of the record is still one attempt.
SETTINGS = """
global
    nbthread 1
    maxconn 2000
defaults
    mode http
    retries 0
    http-reuse always
    timeout connect 2s
    timeout client 120s
    timeout server 120s
"""
ROUTE = """
listen to-{port}
    bind 127.0.0.1:{front}
    server teller 127.0.0.1:{port} ssl verify required ca-file {authority} alpn h2 proto h2
"""


def start(folder: Path, fronts: dict[int, int]) -> "subprocess.Popen[bytes]":
    """`fronts` gives the port at which to serve each teller's port."""
    authority, settings = folder / "teller.pem", folder / "haproxy.cfg"
    routes = (ROUTE.format(port=it, front=fronts[it], authority=authority) for it in fronts)
    settings.write_text(SETTINGS + "".join(routes))
    with (folder / "haproxy.log").open("w") as log:
        proxy = subprocess.Popen(["haproxy", "-db", "-f", settings], stdout=log, stderr=log)

    def listens(front: int) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", front)) == 0

    until(lambda: proxy.poll() is not None or all(map(listens, fronts.values())), "HAProxy")
    if proxy.poll() is not None:
        raise RuntimeError((folder / "haproxy.log").read_text())
    return proxy
