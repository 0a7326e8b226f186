"""Loopback ports that stay a test's own, also while nothing listens on them."""

import random
import socket
from collections.abc import Iterator
from contextlib import ExitStack

# As in `kedge dev`, whoever listens on a block's first port owns the block. All are below the range
# that systems use for the near ends of outgoing connections.
BLOCK_PORTS = 64
BLOCKS = range(12_288, 32_768, BLOCK_PORTS)


def claim_ports(owner: ExitStack) -> Iterator[int]:
    """Gives ports that are kept until `owner` closes, each together with the port after it."""
    for block in random.sample(BLOCKS, len(BLOCKS)):
        try:
            owner.enter_context(socket.create_server(("127.0.0.1", block)))
            for port in range(block + 1, block + BLOCK_PORTS):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        yield from range(block + 2, block + BLOCK_PORTS, 2)
