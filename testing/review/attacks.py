"""Attacks on the front door, on evidence, and on the peers' port, while the load goes on.

Their orders are left out of the record, so the checker objects to any that takes effect.
"""

import itertools
import random
import socket
import ssl
import struct
import time
from contextlib import ExitStack, closing, suppress
from copy import copy

from . import impostor
from .api import BROKEN, PATIENCE_S, cancellation, key_of, public, sign, transfer, until
from .books import place
from .checker import EXCUSES
from .clients import ATTACKED, BANK, NOBODY
from .evidence import Verifier
from .ledger import Ledger, shell, topology
from .rpc import Rpc

#: The order of Ed25519's group. A signature with this added is the same number, spelt wrongly.
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493


class Attacks:
    def __init__(self, faults):
        self.ledger, self.api, self.expect = faults.ledger, faults.api, faults.record.expect
        self.other = Ledger(self.ledger.kedge, self.ledger.folder.with_name("other"))
        path = self.other.folder.with_suffix(".toml")
        path.write_text(topology([[f"{it}-{seat}" for seat in range(5)] for it in "ab"]))
        shell(self.other.kedge, "init", path, "--allow-no-store", "--dir", self.other.folder)
        self.key, self.token_ids = key_of(ATTACKED), itertools.count(4)
        # No token is issued with an id that has been revoked, so this one is made once.
        self.revoked = self.token("operate", 3)
        self.honest = [transfer(ATTACKED, 0, BANK, 5)]
        self.api.settle(self.key, self.honest)

    def run(self, forgeries):
        self.front_door()
        over_grpc = copy(self)
        over_grpc.api = Rpc(self.api.cluster_file, self.api.record)
        over_grpc.front_door()
        over_grpc.scopes()
        self.evidence(forgeries)
        self.peers_port()
        self.large_and_slow()

    def front_door(self):
        self.tokens()
        self.signatures()
        self.revoked_stream()

    def signed(self, items, key=None, name="orders"):
        return sign(self.api.ledger_id, key or self.key, name, items)

    def refused(self, what, reasons, path, body=None, token=None):
        def attempt():
            entry = self.api.call(None, path, body, token=token, timeout=15)
            return entry["reply"] and entry["reply"].get("reason") not in EXCUSES and entry

        entry = until(attempt, f"an answer to {what}")
        holds = entry["outcome"] == "refused" and entry["reply"]["reason"] in reasons.split()
        self.expect(holds, "attack", f"{what} at {path} must be refused", entry["reply"])

    def token(self, scope, number, ledger=None):
        return (ledger or self.ledger).insist("token", scope, "--id", number).strip()

    def tokens(self):
        opening = [{"account": NOBODY, "owner": public(self.key)}]
        writes = {
            "/payments": self.signed([transfer(ATTACKED, 1, BANK, 1)]),
            f"/payments/{ATTACKED}/1/cancel": self.signed([cancellation(ATTACKED, 1)]),
            "/accounts": self.signed(opening, self.api.operator_key(), "openings"),
        }
        del writes[f"/payments/{ATTACKED}/1/cancel"]["orders"]
        reads = """/ledger /accounts/1 /accounts/1/statement /accounts/1/evidence /payments/1/0
            /payments/1/0/record /payments/1/0/evidence /shards/0/feed /shards/0/feed/events"""
        calls = dict.fromkeys(reads.split()) | {"/balances": {"accounts": [1]}} | writes
        read, pay, revoked = self.token("read", 1), self.token("pay", 2), self.revoked
        self.ledger.insist("revoke", 3)
        tokens = {
            "no token": ("", "token_missing"),
            "a token cut short": (read[:-2], "token_malformed"),
            "another ledger's token": (self.token("operate", 1, self.other), "token_not_issued"),
            "a revoked token": (revoked, "token_revoked"),
        }
        for path, body in calls.items():
            for what, (token, reason) in tokens.items():
                self.refused(what, reason, path, body, token)
        for path, body in writes.items():
            self.refused("a token to read", "forbidden", path, body, read)
        self.refused("a token to pay", "forbidden", "/accounts", writes["/accounts"], pay)
        # Its id and its scope are among these digits.
        for index in range(len("kedge_"), len(revoked), 2):
            altered = revoked[: index + 1] + f"{int(revoked[index + 1], 16) ^ 1:x}"
            altered += revoked[index + 2 :]
            self.refused(
                "an altered token", "token_malformed token_not_issued", "/ledger", None, altered
            )

    def scopes(self):
        """What only gRPC has: the stream of payments, and the `Node` service."""
        signed = self.signed([transfer(ATTACKED, 1, BANK, 1)])
        opening = [{"account": NOBODY, "owner": public(self.key)}]
        openings = self.signed(opening, self.api.operator_key(), "openings")
        exchange = {"submissions": [{"id": 1, "orders": signed}]}
        instructions = {it: {} for it in ("hand_over", "set_proof_cost", "stop_waiting")}
        instructions |= {it: {"seats": [0]} for it in ("switched_off", "force_start")}
        calls = [
            ("read", "Node/Ask", {"account": BANK}),
            ("read", "Node/Download", {"snapshot_at": 1}),
            ("pay", "PayStream", {"orders": signed}),
            ("pay", "Node/Submit", {"orders": signed}),
            ("pay", "Node/Exchange", exchange),
            ("pay", "Node/Relay", exchange),
            ("operate", "Node/Submit", {"openings": openings}),
            *(("operate", "Node/Ask", dict([it])) for it in instructions.items()),
        ]
        read, pay = self.token("read", 1), self.token("pay", 2)
        too_small = {"read": [], "pay": [read], "operate": [read, pay]}
        false = {"token_missing": "", "token_revoked": self.revoked}
        for scope, method, request in calls:
            for reason, token in [*false.items(), *(("forbidden", it) for it in too_small[scope])]:
                self.refused(f"a call that needs `{scope}`", reason, method, request, token)
        for it in instructions.items():
            self.refused("an instruction with a token alone", "unsigned", "Node/Ask", dict([it]))
        # The bytes of a move and of an amendment are not documented, so the commands make them.
        file = self.ledger.cluster_file.with_name("payer.toml")
        file.write_text(
            self.ledger.cluster_file.read_text().replace(self.api.cluster["token"], pay)
        )
        for words in (["move", 3000, "--to", 1], ["revoke", 2]):
            done = self.ledger.cli(*words, "--cluster", file)
            is_refused = done.returncode and "operate" in done.stderr
            self.expect(is_refused, "attack", f"a token to pay must not {words[0]}", done.stderr)

    def signatures(self):
        order, thief = transfer(ATTACKED, 1, BANK, 1), key_of("thief")
        good, old = self.signed([order]), self.signed(self.honest)
        signature = bytes.fromhex(good["signature"])
        scalar = (int.from_bytes(signature[32:], "little") + GROUP_ORDER).to_bytes(32, "little")
        neutral, second = "01" + "00" * 31, order | {"nonce": 2}
        forgeries = {
            "an old signature on the next nonce": old | {"orders": [self.honest[0] | {"nonce": 1}]},
            "another amount": good | {"orders": [order | {"amount": "2"}]},
            "another payee": good | {"orders": [order | {"payee": NOBODY}]},
            "another reference": good | {"orders": [order | {"reference": "11" * 16}]},
            "a payment's signature on a cancellation": good
            | {"orders": [cancellation(ATTACKED, 1)]},
            "a batch cut short": self.signed([order, second]) | {"orders": [order]},
            "a batch made longer": good | {"orders": [order, second]},
            "another ledger's signature": sign("ab" * 32, self.key, "orders", [order]),
            "a signature spelt wrongly": good | {"signature": (signature[:32] + scalar).hex()},
            "a thief's signature": self.signed([order], thief) | {"signer": good["signer"]},
            "a thief's key": self.signed([order], thief),
            "the operator's key": self.signed([order], self.api.operator_key()),
            "a key that anybody can sign for": good
            | {"signer": neutral, "signature": neutral + "00" * 32},
            "another's account": self.signed([transfer(0, 1, ATTACKED, 1)]),
        }
        for what, body in forgeries.items():
            self.refused(what, "bad_signature not_owner weak_key", "/payments", body)
        nothing, too_much = order | {"amount": "0"}, order | {"amount": str(2**64)}
        self.refused("no money", "zero_amount", "/payments", self.signed([nothing]))
        if not isinstance(self.api, Rpc):  # It cannot be spelt there.
            self.refused("too much", "malformed", "/payments", good | {"orders": [too_much]})
        many = self.signed([order | {"nonce": it} for it in range(1, 4098)])
        self.refused("4,097 orders", "batch_size malformed too_large", "/payments", many)
        for what, reasons, owner, key in [
            ("a thief's opening", "not_operator", public(thief), thief),
            ("an owner that anybody can sign for", "weak_key", neutral, self.api.operator_key()),
        ]:
            body = self.signed([{"account": NOBODY, "owner": owner}], key, "openings")
            self.refused(what, reasons, "/accounts", body)
        # A true replay is answered, and the checker sees that it is applied once.
        self.api.settle(self.key, self.honest)

    def revoked_stream(self):
        """No stream may go on. One that breaks by itself shows nothing, so another is opened."""

        def attempt():
            token = self.token("read", number := next(self.token_ids))
            stream = self.api.events(0, "0.0", token, token_id=number)
            if not next(stream, None):
                return None
            self.ledger.insist("revoke", number)
            last = self.ledger.status()[0]["sealed"] + 8
            try:
                while place(next(stream))[1] <= last:
                    pass
            except StopIteration as end:
                return end.value not in EXCUSES and end.value
            return "it went on"

        end = until(attempt, "a revocation to end a stream")
        self.expect(end == "token_revoked", "token", "a revocation must end open streams", end)

    def evidence(self, count):
        own, other = (Verifier(it.kedge, it.genesis) for it in (self.ledger, self.other))

        def verify(verifier, data):
            return [bool(it(data.hex())) for it in (verifier.by_command, verifier.by_document)]

        for path in (f"/payments/{ATTACKED}/0/evidence", f"/accounts/{ATTACKED}/evidence"):
            true = bytes.fromhex(self.api.read(None, path)["evidence"])
            self.expect(
                all(found := verify(own, true)), "evidence", "true evidence must pass", found
            )
            forgeries = [true[:-1], true + b"\0", b""]
            for it in random.sample(range(len(true)), min(count, len(true))):
                forgeries.append(true[:it] + impostor.flip(true[it : it + 1]) + true[it + 1 :])
            for it in forgeries:
                self.expect(not any(found := verify(own, it)), "attack", "forged evidence", found)
            found = verify(other, true)
            self.expect(not any(found), "attack", "evidence of another ledger", found)

    def peers_port(self):
        """A node greets only its own ledger's nodes, and hangs up on a false hello or frame."""
        victim, ledger_id = "shard-0-0", bytes.fromhex(self.api.ledger_id)

        def hello_to(tls, then=lambda _: b""):
            """What the node said, once it has hung up."""
            tls.load_verify_locations(self.api.file("authority"))
            raw, heard = socket.create_connection(impostor.peer_address(self.api, victim), 60), b""
            with (
                suppress(ssl.SSLError, ConnectionError),
                tls.wrap_socket(raw, server_hostname=victim) as stream,
            ):
                heard = impostor.receive(stream, impostor.HELLO_BYTES)
                stream.sendall(then(heard))
                deadline = time.monotonic() + 60
                while stream.recv(1):
                    if time.monotonic() > deadline:
                        raise TimeoutError(f"{victim} did not hang up")
            return heard

        for what, tls in {
            "no certificate": ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT),
            "another ledger's certificate": impostor.context(self.other.folder, "shard-0-1"),
            "the node's own certificate": impostor.context(self.ledger.folder, victim),
        }.items():
            self.expect(not hello_to(tls), "attack", f"{what} must not open a link")
        member = impostor.context(self.ledger.folder, "shard-1-1")
        for what, then in {
            "another ledger's hello": lambda hello: hello.replace(ledger_id, bytes(32)),
            "a frame of 4 GiB": lambda hello: hello + b"\xff" * 4,
            "a frame of noise": lambda hello: hello + struct.pack("<I", 99) + b"\xee" * 99,
        }.items():
            heard = until(lambda: hello_to(member, then), "a hello")
            self.expect(ledger_id in heard, "attack", f"{what} must end a link")

    def crowd_of_readers(self):
        """Tokens that can only read take every stream of a member, and a payer misses nothing.

        The limit is lowered, and unread streams are left open, so that a slow machine reaches it too.
        """
        self.ledger.stop(node := "shard-0-0")
        unread = f"gateway.unread_ms={PATIENCE_S * 1000}"
        self.ledger.start(node, "--set", "gateway.streams=64", "--set", unread)
        self.ledger.wait(node)
        path = f"/v1/shards/0/feed/events?from={self.ledger.status()[0]['sealed']}.0"
        tokens = [self.token("read", it) for it in range(1000, 1008)]

        def follow(token):
            connection = streams.enter_context(closing(self.api.connect(node, 60)))
            connection.request("GET", path, headers=self.api.headers(token))
            return streams.enter_context(connection.getresponse()).status == 200

        with ExitStack() as streams:
            for nonce in range(1, 6):
                for token in tokens:
                    is_full = not all(follow(token) for _ in range(256))
                    self.expect(is_full, "readers", "their streams must have a limit")
                self.expect(follow(None), "readers", "a payer must still get a stream")
                orders = [transfer(ATTACKED, nonce, BANK, 1)]
                read = self.api.call("account", "/accounts/0", account=0, node=node)
                for it in (read, self.api.pay(self.key, orders, node=node)):
                    is_served = (it["reply"] or {}).get("reason") != "queue_full"
                    self.expect(is_served, "readers", "a payer must still have room", it["reply"])
                self.api.settle(self.key, orders, node=node)

    def large_and_slow(self):
        """Each is turned away or hung up on, and meanwhile the node answers others."""
        node = "shard-1-0"
        token = self.api.cluster["token"]
        head = f"POST /v1/payments HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {token}\r\n"
        head += "content-type: application/json\r\n"

        def body(text):
            return f"{head}content-length: {len(text)}\r\n\r\n{text}"

        requests = {
            "a body of 8 MiB": body(" " * (8 << 20)),
            "a body that claims 1 TiB": f"{head}content-length: {1 << 40}\r\n\r\n",
            "chunks with no end": f"{head}transfer-encoding: chunked\r\n\r\n"
            + f"1000\r\n{' ' * 4096}\r\n" * 600,
            "headers of 1 MiB": f"{head}x: {'x' * (1 << 20)}\r\n\r\n",
            "JSON nested 100,000 deep": body('{"orders":' + "[" * 100_000),
            "silence": "",
            **{f"headers that stop ({it})": head for it in range(20)},
            **{f"a body that stops ({it})": body(" " * 100)[:-50] for it in range(20)},
        }
        streams = {}
        for what, request in requests.items():
            streams[what] = self.api.connect(node, 120)
            with suppress(OSError):
                streams[what].sock.sendall(request.encode())
        self.api.read("account", "/accounts/0", account=0, node=node)
        for what, connection in streams.items():
            with closing(connection):
                try:
                    answer = connection.sock.recv(12).decode()
                except BROKEN as error:
                    answer = "it never ended" if isinstance(error, TimeoutError) else ""
            self.expect(answer[:10] in ("", "HTTP/1.1 4"), "attack", f"{what} must end", answer)
