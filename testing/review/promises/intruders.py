"""Stories of attackers, beside the honest load."""

import re
import shutil
import socket
import ssl
import threading
import time
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from ..api import is_decided, key_of, states, transfer
from ..impostor import HELLO_BYTES, peer_address, receive
from ..ledger import committee_of
from .cast import PROBED
from .faults import Faults
from .http2 import ABUSERS, ABUSES, all_places
from .stage import second
from .timing import at_once, nap

#: By docs/reference/limits.md: one token's buffers, a page for each of about 1,500 open calls, and room for the
#: allocator. With all that token's pages allowed for, a node that kept every frame passed.
INTRUDERS_BYTES = (36 + 24 + 60) << 20


def resident_bytes(pid):
    with suppress(OSError, TypeError):
        return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10
    return 0


def stolen(folder, protocol):
    tls = ssl.SSLContext(protocol)
    tls.load_cert_chain(folder / "certificate.pem", folder / "tls.key")
    tls.load_verify_locations(folder / "authority.pem")
    return tls


@contextmanager
def posing(folder, listener):
    """Listens with the certificate in that folder. It counts who came, and who then spoke."""
    tls, came, spoke = stolen(folder, ssl.PROTOCOL_TLS_SERVER), Counter(), Counter()
    tls.set_alpn_protocols(["h2", "http/1.1"])

    def serve(raw, host):
        came[host] += 1
        raw.settimeout(2)
        with suppress(OSError), tls.wrap_socket(raw, server_side=True) as stream:
            spoke[host] += len(stream.recv(1))

    def accept():
        with suppress(OSError):
            while True:
                raw, (host, _) = listener.accept()
                threading.Thread(target=serve, args=[raw, host], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    with listener:
        yield came, spoke
        listener.shutdown(socket.SHUT_RDWR)


class Intruders(Faults):
    def dial(self, node, protocol):
        tls = ssl.create_default_context(cafile=self.api.file("authority"))
        tls.set_alpn_protocols([protocol])
        host, port = self.api.cluster["nodes"][node].rsplit(":", 1)
        return tls.wrap_socket(socket.create_connection((host, port), 3), server_hostname=node)

    def abuse(self, node, abuse, token, over, made):
        while not over.is_set():
            with suppress(OSError), self.dial(node, "h2") as stream:
                made[abuse] += 1
                with suppress(OSError):
                    for it in abuse(token):
                        stream.sendall(it)
                        if over.is_set():
                            return
                over.wait(ABUSES[abuse])
            time.sleep(0.05)

    def pay_at(self, node, payer):
        """Over a connection of its own, since each thread has its own."""
        orders = [transfer(payer, self.next_nonce(payer), PROBED[1], 1)]

        def pay(_):
            is_paid = self.within(25, lambda: is_decided(states(self.api.pay(
                key_of(payer), orders, node=node))))  # fmt: skip
            self.expect("D40", is_paid, "a payer was kept out", node)

        at_once(pay, [None])
        self.api.settle(key_of(payer), orders)

    @second("D40 D44")
    def hostile_http2(self):
        """A leader's door is abused in seven ways at once, by one token and by none."""
        node, token, over = self.line_up(0)[0], self.new_token("pay"), threading.Event()
        pid, made = self.ledger.pids[node], Counter()
        peak = before = resident_bytes(pid)
        halves = [b"GET /v1/ledger HTTP/1.1\r\nhost", b"POST /v1/payments HTTP/1.1\r\nhost: a\r\n"
                  b"content-type: application/json\r\ncontent-length: 9\r\nauthorization: Bearer "
                  + token.encode() + b"\r\n\r\n{"]  # fmt: skip
        with ExitStack() as stack:
            slow = [stack.enter_context(self.dial(node, "http/1.1")) for _ in halves]
            for stream, it in zip(slow, halves):
                stream.sendall(it)
            for it in ABUSERS:
                threading.Thread(target=self.abuse, args=[node, it, token, over, made]).start()
            stack.callback(over.set)
            end = time.monotonic() + 20
            while time.monotonic() < end:
                self.pay_at(node, PROBED[0])
                peak = max(peak, resident_bytes(pid))
                nap(0.1, 0.3)
            self.goes_on("D40")
            for stream in slow:
                self.expect("D70", self.is_hung_up(stream), "half a request was waited for")
        self.tried(min(made[it] for it in ABUSES), "connections of the rarest abuse")
        print(f"   it grew by {peak - before >> 20} MiB", flush=True)
        self.expect("D37", peak - before < INTRUDERS_BYTES, "one token piled up too much",
                    [node, before, peak])  # fmt: skip

    @second("D40")
    def one_token_takes_all_that_it_can(self):
        """It is turned away in the end, and meanwhile a payer must never be, not even once."""
        node, token, payer = self.line_up(0)[0], self.new_token("pay"), PROBED[0]

        def is_full(entry):
            return (entry["reply"] or {}).get("reason") == "queue_full"

        def read(token):
            return self.api.call(None, f"/accounts/{payer}", node=node, token=token)

        with ExitStack() as stack:
            turns, end = 0, time.monotonic() + self.limit(15)
            while turns < 20 and time.monotonic() < end:
                if not is_full(read(token)):
                    stack.enter_context(self.dial(node, "h2")).sendall(b"".join(all_places(token)))
                    time.sleep(0.5)
                    continue
                orders, turns = [transfer(payer, self.next_nonce(payer), PROBED[1], 1)], turns + 1
                for it in read(None), self.api.pay(key_of(payer), orders, node=node):
                    self.expect("", not is_full(it), "one token took a payer's room", it)
                self.api.settle(key_of(payer), orders)
        self.tried(turns, "payments were made while it was at its limit")

    def is_hung_up(self, stream):
        stream.settimeout(self.limit(5))
        try:
            while stream.recv(4096):
                pass
        except OSError as error:
            return not isinstance(error, TimeoutError)
        return True

    def greets(self, folder, node):
        """Whether the node keeps a link with the holder of that certificate. It says hello to all."""
        tls = stolen(folder, ssl.PROTOCOL_TLS_CLIENT)
        with suppress(OSError):
            raw = socket.create_connection(peer_address(self.api, node), self.limit(2))
            with tls.wrap_socket(raw, server_hostname=node) as stream:
                theirs = receive(stream, HELLO_BYTES)
                # Their version, ledger and clock; any instance; control traffic; no generations.
                stream.sendall(theirs[:34] + b"instance\1" + bytes(48) + theirs[-8:])
                try:
                    return bool(stream.recv(1))
                except TimeoutError:
                    return True
        return False

    def who_greets(self, folder, nodes):
        found = []
        at_once(lambda it: found.extend([it] * self.greets(folder, it)), nodes)
        return found

    def commands_believe(self, folder, node):
        """How often commands with a copy of the cluster file spoke to a thief, if they came at all."""
        listener = socket.create_server(("127.0.0.1", 0))
        text, path = self.ledger.cluster_file.read_text(), self.ledger.folder / "misled.toml"
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        path.write_text(text.replace(f'"{self.api.cluster["nodes"][node]}"', f'"{address}"'))
        with posing(folder, listener) as (came, spoke):
            for words in ["status"], ["wait", node]:
                self.ledger.cli(*words, "--timeout", self.limit(1), "--cluster", path)
        self.tried(came.total(), "calls at the thief")
        return spoke.total()

    @second("D91")
    def a_replaced_machine_is_stolen(self):
        """Its certificate is tried before the replacement, when it must work, and after."""
        ledger, node = self.ledger, self.line_up(1)[0]
        host, port = self.api.cluster["nodes"][node].rsplit(":", 1)
        loot, others = self.folder / "loot", [it for it in ledger.argv if committee_of(it) != 1]
        self.kill(node)
        (ledger.folder / "machines" / host).rename(loot)
        self.empty(node)
        self.tried(self.commands_believe(loot, node), "of them were fooled beforehand")
        self.tried(len(self.who_greets(loot, others)), "nodes were fooled beforehand")
        self.command("", "replace", "--dir", ledger.folder, "--node", node, seconds=60)

        def all_have_heard():
            found = [it["edition"] for each in (0, 1, 2, "main") for it in self.said(each).values()]
            return len(found) == len(ledger.argv) - 1 and len(set(found)) == 1

        self.expect("D74", self.within(25, all_have_heard), "a node did not hear of it")
        self.expect("", not self.commands_believe(loot, node), "a command believed the thief")
        self.lose_power([self.line_up(0)[0], self.line_up("main")[0]])
        with posing(loot, ledger.displace(host, int(port))[0]) as (came, spoke):
            self.cli("wait", *others, seconds=40)
            fooled = self.who_greets(loot, others)
            with self.stopped(*ledger.members(1)[:2] if node[-1] > "1" else ledger.members(1)[3:]):
                time.sleep(2)  # With no leader there, every door looks for one.
        self.expect("", not fooled, "a node opened a link for the thief", fooled)
        # The load itself uses plain TLS, of which nothing is promised.
        del came[ledger.hosts["clients"]], spoke[ledger.hosts["clients"]]
        self.tried(came.total(), "calls were forwarded to the thief")
        self.expect("", not spoke.total(), "a node forwarded a call to the thief", +spoke)
        shutil.rmtree(loot)
        ledger.place(node, host)

    @second("D62")
    def amendments_out_of_turn(self):
        """Each would revoke a token, so the tokens show which were made."""
        ids, key = range(6201, 6206), self.api.operator_key()
        tokens = [self.ledger.insist("token", "read", "--id", it).strip() for it in ids]
        new = self.edition() + 1
        for what, given, due in [
            ("one that comes too soon", (key, new + 1, ids[1]), ["bad_amendment"]),
            ("a thief's", (key_of("thief"), new, ids[2]), ["bad_amendment"]),
            ("a good one", (key, new, ids[0]), ["made"]),
            ("the same again", (key, new, ids[0]), ["made", "bad_amendment"]),
            ("a rival", (key, new, ids[3]), ["bad_amendment"]),
            ("the next", (key, new + 1, ids[4]), ["made"]),
            ("an old one again", (key, new, ids[0]), ["made", "bad_amendment"]),
        ]:
            got = self.amend(*given)
            self.expect("", got in due, f"an amendment was answered wrongly: {what}", got)
            if got == "made":
                self.lose_power(self.line_up("main")[:1])
        self.command("", "wait", seconds=40)
        self.expect("", self.edition() == new + 1, "another number of amendments was made")

        def works():
            return [self.fetch("main-0", "/v1/ledger", it)[0] == 200 for it in tokens]

        is_right = self.within(10, lambda: works() == [False, True, True, True, False])
        self.expect("", is_right, "other tokens were revoked", works())
