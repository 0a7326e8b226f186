"""Stories of members that lie to a node about the roster, and to a command about the past.

The liars have every node's certificate, and no node's signing key.
"""

import asyncio
import json
import random
import socket
import ssl
import struct
import threading
from collections import Counter
from contextlib import contextmanager, suppress

from ..api import key_of, transfer
from ..evidence import Verifier
from ..impostor import HELLO_BYTES, KINDS, context, flip, peer_address, receive
from .cast import HASTY, NOBODY, PROBED
from .http2 import DATA, PREFACE
from .rollbacks import Rollbacks
from .stage import second
from .timing import at_once

#: Evidence of a roster ends with a main block, a count, and three pairs of a seat and its signature.
MAIN_BLOCK_BYTES, VOTE_BYTES = 168, 1 + 64
#: The index of a roster among the kinds of gossip, and how a gRPC message begins.
ROSTER, PREFIX_BYTES = 1, 5
#: A frame between nodes adds this to its version, for a ledger at level 6.
LEVEL_STEPS = 4
#: The protocol of a teller's link. A message's head ends with its length.
LINK, LINK_HEAD_BYTES = "kedge-link/1", 13


def forged_rosters(true, operator, ledger_id):
    unsigned = true[: -4 - 3 * VOTE_BYTES]
    head, block = unsigned[:-MAIN_BLOCK_BYTES], unsigned[-MAIN_BLOCK_BYTES:]
    votes = [true[-3 * VOTE_BYTES :][it * VOTE_BYTES :][:VOTE_BYTES] for it in range(3)]
    by_operator = operator.sign(b"\x10kedge/main-block" + ledger_id + b"\1" + block)

    def made(votes, head=head, block=block):
        return head + block + struct.pack("<I", len(votes)) + b"".join(votes)

    return {
        "no signature": made([]),
        "two signatures": made(votes[:2]),
        "one signature twice": made([*votes[:2], votes[1]]),
        "one signature for two seats": made([*votes[:2], votes[2][:1] + votes[1][1:]]),
        "the operator's signature for a third": made([*votes[:2], votes[2][:1] + by_operator]),
        "another token's id": made(votes, head=head[:-8] + struct.pack("<Q", 7402)),
        "another height": made(votes, block=block[:32] + struct.pack("<Q", 9999) + block[40:]),
    }


def protocol_of(writer):
    return writer.get_extra_info("ssl_object").selected_alpn_protocol()


class Doors:
    """They stand before all nodes, and alter the messages of gRPC calls and of tellers' links.

    An altered question gets a true answer to another question, which is the best of lies.
    """

    def __init__(self, folder, api):
        self.folder, self.api, self.altered, self.shares = folder, api, 0, (0, 0)
        self.loop, self.servers, self.tasks = asyncio.new_event_loop(), [], []

    async def pass_on(self, reader, writer, way):
        is_link = protocol_of(writer) == LINK
        with suppress(OSError, EOFError):
            if way == 0 and not is_link:
                writer.write(await reader.readexactly(len(PREFACE)))
            while True:
                head = await reader.readexactly(LINK_HEAD_BYTES if is_link else 9)
                length = int.from_bytes(head[-4:], "little") if is_link else int.from_bytes(head[:3], "big")
                body = await reader.readexactly(length)
                if writer.is_closing():
                    break
                is_message = is_link or head[3] == DATA
                if is_message and len(body) > PREFIX_BYTES and (lie := self.alter(body, way)) != body:
                    body, self.altered = lie, self.altered + 1
                writer.write(head + body)
        writer.close()

    def alter(self, body, way):
        return flip(body, PREFIX_BYTES) if random.random() < self.shares[way] else body

    async def listen(self, node, listener=None, behind=None):
        server = context(self.folder, node, ssl.PROTOCOL_TLS_SERVER)
        server.verify_mode = ssl.CERT_NONE
        server.set_alpn_protocols(["h2", LINK])
        host, port = behind or self.api.cluster["nodes"][node].rsplit(":", 1)

        async def serve(reader, writer):
            self.tasks.append(asyncio.current_task())  # The loop does not keep it alive.
            client = ssl.create_default_context(cafile=self.api.file("authority"))
            client.set_alpn_protocols([protocol_of(writer) or "h2"])
            back, onward = await asyncio.open_connection(host, port, ssl=client, server_hostname=node)
            await asyncio.gather(self.pass_on(reader, onward, 0), self.pass_on(back, writer, 1))

        listener = listener or socket.create_server(("127.0.0.1", 0))
        self.servers.append(await asyncio.start_server(serve, sock=listener, ssl=server))
        return f"127.0.0.1:{self.servers[-1].sockets[0].getsockname()[1]}"

    @contextmanager
    def opened(self):
        """It gives a cluster file that lists only these doors."""
        text, path = self.api.cluster_file.read_text(), self.folder / "doors.toml"
        for node, address in self.api.cluster["nodes"].items():
            text = text.replace(f'"{address}"', f'"{self.loop.run_until_complete(self.listen(node))}"')
        path.write_text(text)
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        yield path
        for it in self.servers:
            self.loop.call_soon_threadsafe(it.close)


def send_as(api, sender, node, kind, body, timeout):
    """The node has read it once it hangs up, since a frame of noise comes behind it."""
    raw = socket.create_connection(peer_address(api, node), timeout)
    tls = context(api.cluster_file.parent, sender)
    with suppress(ConnectionError), tls.wrap_socket(raw, server_hostname=node) as stream:
        theirs = receive(stream, HELLO_BYTES)
        version = theirs[0] + LEVEL_STEPS
        noise = bytes([version, 0xEE])
        # Their version, ledger and clock; any instance; control traffic; no generations.
        stream.sendall(theirs[:34] + b"instance\1" + bytes(48) + theirs[-8:])
        for it in bytes([version, KINDS.index(kind)]) + body, noise:
            stream.sendall(struct.pack("<I", len(it)) + it)
        while stream.recv(4096):
            pass


class Liars(Rollbacks):
    def gossip(self, node, sender, roster):
        send_as(self.api, sender, node, "gossip", bytes([ROSTER]) + roster[1:], self.limit(5))

    def own_status(self, node):
        def ask():
            entry = self.rpc.call(None, "Node/Ask", {"status": {}}, node=node)
            return entry["outcome"] == "answered" and entry["reply"]["status"]

        return self.within(25, ask)

    @second("D74", is_apart=True)
    def rosters_are_forged(self):
        """Three nodes miss an amendment. Two get forgeries of it, and one is left to learn it."""
        main, shard = self.line_up("main"), self.line_up(0)
        sleeper, victims = self.line_up(1)[4], [main[4], shard[4]]
        old = self.edition()
        self.kill(sleeper)
        self.part(victims[:1], victims[1:])
        self.shut_out(victims)
        self.tried(int(self.amend(self.api.operator_key(), old + 1, 7401) == "made"), "amendment was made")
        asked = self.rpc.read(None, "Node/Ask", {"roster": {}}, node=main[0])
        true, ledger_id = bytes.fromhex(asked["roster"]), bytes.fromhex(self.api.ledger_id)
        forgeries = forged_rosters(true, self.api.operator_key(), ledger_id)
        for node in victims:
            for what, roster in forgeries.items():
                self.gossip(node, main[0] if node in shard else shard[0], roster)
                if not self.expect("", self.own_status(node)["edition"] == old,
                                   f"a node took a roster with {what}", node):  # fmt: skip
                    break
            self.gossip(node, main[0] if node in shard else shard[0], true)
            has_heard = self.within(10, lambda: self.own_status(node)["edition"] == old + 1)
            self.tried(has_heard, "true roster was taken by the same way")
        self.mend(self.ledger.argv)
        with self.stopped(*main):
            self.start(sleeper)
            has_heard = self.within(25, lambda: self.own_status(sleeper)["edition"] == old + 1)
            self.expect("", has_heard, "a node that was down did not learn the roster", sleeper)

    def make_a_past(self):
        """Some payments come back, a payer moves, and most heights have receipts in flight."""

        def pay(payer):
            for nonce in range(8):
                payee = random.choice([*PROBED, NOBODY])
                self.api.settle(key_of(payer), [transfer(payer, nonce, payee, nonce + 1)],
                                wait_for="final")  # fmt: skip
                if nonce == 3 and payer == HASTY[0]:
                    self.command("D21", "move", payer, "--to", (payer + 1) % 3, seconds=25)

        first = self.main_height()
        at_once(pay, HASTY)
        self.within(25, lambda: json.loads(self.ledger.insist("audit", "--json"))["in_flight"] == "0")
        return range(first, self.main_height())

    def told(self, words, *flags):
        """What a command says of the ledger if it succeeds, and otherwise None."""
        path = self.folder / f"told-{threading.get_ident()}"
        done = self.ledger.cli(*words, *["--out", path] * (words[0] == "evidence"), *flags)
        if done.returncode:
            return None
        if words[0] == "evidence":
            shown = Verifier(self.ledger.kedge, self.ledger.genesis).by_document(path.read_bytes().hex())
            self.expect("D18 D87", shown, "the command wrote bytes that are no evidence", words)
            return shown["claim"] if shown else "bytes that are no evidence"
        return done.stdout

    @second("D59", is_apart=True)
    def every_member_lies_to_the_commands(self):
        """A command may fail. One that succeeds must say what it says with no liar in the way."""
        heights, doors, counts = self.make_a_past(), Doors(self.ledger.folder, self.api), Counter()

        def ask(_):
            at, payer = ["--at", random.choice(heights)], random.choice(HASTY)
            order = ["evidence", "payment", payer, random.randrange(8)]
            words = random.choice([["export", *at], ["audit", "--json", *at], [*order, "--departure"],
                                   [*order, "--arrival"], ["evidence", "balance", payer]])  # fmt: skip
            true = self.told(words)
            got = self.told(words, "--cluster", cluster, "--timeout", 1)
            counts[words[0]] += got is not None
            self.expect("D18 D19", got in (None, true), f"`kedge {words[0]}` believed a lie",
                        [words, set(str(got).split()) ^ set(str(true).split())])  # fmt: skip

        with doors.opened() as cluster:
            for doors.shares in [(0.05, 0), (0.3, 0), (0, 0.05), (0, 0.3)] * 6:
                at_once(ask, range(4))
        self.tried(doors.altered, "messages were altered")
        self.tried(min(counts.values()), f"successes of the rarest command, in {dict(counts)}")
        self.flip_evidence()

    def flip_evidence(self):
        """Every bit is tried on the checker of the page, and some on the command."""
        verifier = Verifier(self.ledger.kedge, self.ledger.genesis)
        for path in f"/payments/{HASTY[0]}/0/evidence", f"/accounts/{HASTY[0]}/evidence":
            true = bytes.fromhex(self.api.read(None, path)["evidence"])
            ways = [verifier.by_document] * 2000 + [verifier.by_command] * 100
            self.expect("D87", all(it(true.hex()) for it in ways[-101:-99]), "true evidence failed")
            passed = [it for way in ways if way(it := flip(true).hex())]
            self.expect("D87", not passed, "evidence passed with a bit flipped", passed[:1])
