"""Refunds that a payee signs for itself, with no teller."""

import os
import struct

import grpc
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S, eventually

SHOP = 5000
REFUND_MARK = bytes([255, 242])


def refund(transfer, position, amount):
    """See `KeyedRequest` in crates/ledger/src/money/request.rs."""
    payer, nonce = map(int, transfer.split("-"))
    series_key = (0xF1 << 120 | payer << 80 | nonce << 16 | position).to_bytes(16, "big")
    head = struct.pack("<Q16sB16s8sQBI", SHOP, os.urandom(16), 1, series_key, REFUND_MARK, 0, 0, 0)
    return head + struct.pack("<IBQQHQ16s", 1, 0, SHOP, payer, 0, amount, b"")


def submit(ledger, request):
    """Has the shop sign one request and send it to the leader. Tells whether that answered."""
    leaders = [it for it in ledger.status().values() if it.get("leading") and "shard" in it["node"]]
    if not leaders:
        return False
    name, height = leaders[0]["node"], leaders[0]["sealed"]
    node = ledger.node(name)
    secret = bytes.fromhex((ledger.site.root / "shop.key").read_text())
    key = Ed25519PrivateKey.from_private_bytes(secret)
    nonce = node.get(f"accounts/{SHOP}?level=2").ok()["nonce"]
    body = struct.pack("<QQHIQI", SHOP, nonce, 0, 0, height, 1) + request
    ledger_id = bytes.fromhex(node.get("ledger").ok()["ledger_id"])
    signature = key.sign(b"\x0ekedge/requests" + ledger_id + b"\1" + body)
    signed = body + key.public_key().public_bytes_raw() + signature
    batch = b"\1\5" + signed + struct.pack("<IBI", 1, 0, 0)
    submission = bytes([0x2A, len(batch) & 127 | 128, len(batch) >> 7]) + batch

    trust = grpc.ssl_channel_credentials((ledger.folder / "operator/authority.pem").read_bytes())
    options = [("grpc.enable_http_proxy", 0), ("grpc.ssl_target_name_override", name)]
    with grpc.secure_channel(node.address, trust, options) as channel:
        call = channel.unary_unary("/kedge.v1.Node/Submit")
        try:
            call(submission, TIMEOUT_S, [("authorization", f"Bearer {node.token}")])
        except grpc.RpcError:
            return False
    return True


@open_bug("W33")
def test_refunds_that_the_payee_signs_do_not_add_up_to_more_than_their_leg(site, trigger):
    ledger = Dev(site)
    teller, customer = ledger.teller, ledger.open(200)
    ledger.ask("open", SHOP, "--owner", ledger.new_key("shop.key"))
    paid, _ = (teller.post("transfers", terms(customer, SHOP, 100)).ok()["id"] for _ in range(2))
    amount = 100 if trigger else 50

    def pay_back(position):
        request, total = refund(paid, position, amount), amount * (position + 1)
        eventually(
            "the customer has the money",
            lambda: submit(ledger, request) and teller.balance(customer) == total,
        )

    pay_back(0)
    pay_back(1)
    ledger.pay(1, 2, 1)
    ledger.ask("wait")
    counted = teller.get(f"transfers/{paid}/refunds").ok()
    promise(counted["refunded"] == "100", counted)
