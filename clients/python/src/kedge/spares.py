"""Following a member's seat to the spare that has taken it, with no new file."""

import re
import time

from .model import Model

# An address that is listed under any other name, such as a load balancer's, may lead to any node.
NODE_NAME = re.compile(r"(main|verifier|shard-\d+)-\d+")
# The time between two questions about spares, while a client makes calls.
REST_SECONDS = 5.0


class SeatedSpare(Model):
    node: str
    name: str
    address: str
    generation: int


class SeatedSpares(Model):
    spares: list[SeatedSpare]


class Routes:
    """Each listed node's address, and the name that its certificate must have."""

    def __init__(self, addresses: dict[str, str], retired: dict[str, int]) -> None:
        self._listed, self._retired = addresses, retired
        self._spares: dict[str, SeatedSpare] = {}
        self._renewed: set[str] = set()
        self._has_members = any(node.startswith("shard-") for node in addresses)
        self._has_asked = False
        self._next_question = time.monotonic() + REST_SECONDS

    def to(self, node: str) -> tuple[str, str]:
        spare = self._spares.get(node)
        if not spare:
            return self._listed[node], node if NODE_NAME.fullmatch(node) else "kedge.internal"
        # A file that knows of the spare has its address, which may be another than the ledger's own.
        is_listed = self._retired.get(node) == spare.generation
        name = node if node in self._renewed else spare.name
        return self._listed[node] if is_listed else spare.address, name

    def note_miss(self, node: str) -> None:
        """No connection could be made. A spare gets its seat's name once its certificate is renewed."""
        if node.startswith("shard-") and not self._has_asked:
            self._next_question = 0.0
        if node in self._spares:
            self._renewed ^= {node}

    def take_question(self) -> bool:
        """Whether it is time to ask where the spares are.

        A client stays with a node that answers, so it may miss no other until that one is gone too.
        """
        if not self._has_members or time.monotonic() < self._next_question:
            return False
        self._has_asked, self._next_question = True, time.monotonic() + REST_SECONDS
        return True

    def follow(self, answer: SeatedSpares) -> None:
        """A node that is behind takes no seat back to an earlier machine."""
        for spare in answer.spares:
            known = self._spares.get(spare.node)
            least = known.generation if known else self._retired.get(spare.node, 0)
            if spare.generation >= least:
                self._spares[spare.node] = spare
