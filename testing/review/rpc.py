"""The same client over gRPC. It writes its answers down as HTTP spells them, for the same checker.

The schema comes from the ledger itself, by reflection.
"""

import os
import re
import struct
import time
from contextlib import suppress
from functools import cache

# Before the import. This program forks only to run others, lost connections are no news, and names
# must be looked up as they are for HTTP.
os.environ |= {"GRPC_ENABLE_FORK_SUPPORT": "0", "GRPC_VERBOSITY": "NONE"}
os.environ["GRPC_DNS_RESOLVER"] = "native"

import grpc
from google.protobuf.descriptor_pool import DescriptorPool
from google.protobuf.message_factory import GetMessageClass
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import (
    ProtoReflectionDescriptorDatabase,
)
from grpc_status import rpc_status

from .api import Api, key_of, public, sign, until
from .books import place

OPTIONS = {
    "grpc.enable_http_proxy": 0,
    "grpc.initial_reconnect_backoff_ms": 100,
    "grpc.max_reconnect_backoff_ms": 200,
}


@cache
def class_of(descriptor):
    """It keeps every class, from the innermost outwards. The library keeps none, and gives one out
    even while the garbage collector is clearing it, which ends in a segmentation fault (PR63).
    """
    for field in descriptor.fields:
        if field.message_type:
            class_of(field.message_type)
    return GetMessageClass(descriptor)


def marked(cursor, ledger):
    return cursor if ledger is None else f"{cursor}@{ledger:016x}"


def plain(message):
    """A message as JSON has it."""
    if message.DESCRIPTOR.name == "Place":
        text = f"{message.epoch}:{message.height}.{message.index}".removeprefix("0:")
        return marked(text, message.ledger if message.HasField("ledger") else None)
    fields = {}
    for field in message.DESCRIPTOR.fields:
        if field.message_type and field.message_type.GetOptions().map_entry:
            fields[field.name] = dict(getattr(message, field.name))
        elif not field.has_presence or message.HasField(field.name):
            value = getattr(message, field.name)
            items = [spell(field, it) for it in (value if field.is_repeated else [value])]
            fields[field.name] = items if field.is_repeated else items[0]
    if message.DESCRIPTOR.name == "Record":
        what = fields.pop(kind := message.WhichOneof("kind"))
        fields |= {"kind": kind, **({"transfer": what} if kind == "paid" else what)}
    return fields


def spell(field, value):
    if field.message_type:
        return plain(value)
    if field.enum_type:
        return field.enum_type.values_by_number[value].name.split("_", 1)[1].lower()
    if field.name in ("amount", "balance", "brought_forward", "total", "supply"):
        return str(value)
    if field.name == "reference":
        value = value or bytes(16)
    return value.hex() if isinstance(value, bytes) else value


def fields_of(value, name=None):
    """The other way, for a request."""
    if isinstance(value, list):
        return [fields_of(it) for it in value]
    if isinstance(value, dict):
        fields = {key: fields_of(it, key) for key, it in value.items() if key != "kind"}
        return {value["kind"]: fields} if "kind" in value else fields
    if name in ("signer", "signature", "reference", "owner"):
        return bytes.fromhex(value)
    if name == "from":
        mark = value.partition("@")[2]
        ledger = {"ledger": int(mark, 16)} if mark else {}
        return dict(zip(("epoch", "height", "index"), place(value))) | ledger
    return int(value) if name == "amount" else value


def pay_request(body):
    signed = {it: body[it] for it in ("orders", "signer", "signature")}
    stage = "STAGE_" + body.get("wait_for", "acknowledged").upper()
    return {"orders": signed, "wait_for": stage, "timeout_ms": body.get("timeout_ms")}


def translate(path, body):
    """The method and the request that stand for a call over HTTP, if gRPC has one."""
    path, _, query = path.partition("?")
    options = dict(it.split("=") for it in query.split("&") if it)
    numbers = [int(it) for it in re.findall(r"\d+", path)]
    order, account = dict(zip(("payer", "nonce"), numbers)), dict(zip(["account"], numbers))
    page = {"from": options.get("from", "0.0"), "limit": int(options.get("limit", 0))}
    if path == "/payments":
        return "Pay", pay_request(body)
    return {
        "/ledger": ("Describe", {}),
        "/accounts": ("OpenAccounts", body),
        "/accounts/N": ("GetAccount", account),
        "/accounts/N/statement": ("GetStatement", account | page),
        "/accounts/N/evidence": ("GetBalanceEvidence", account),
        "/balances": ("GetBalances", body),
        "/payments/N/N": ("GetPayment", order),
        "/payments/N/N/cancel": ("Cancel", {"order": order, **(body or {})}),
        "/payments/N/N/evidence": ("GetPaymentEvidence", order),
        "/shards/N/feed/events": ("FollowFeed", dict(zip(["shard"], numbers))),
    }.get(re.sub(r"\d+", "N", path))


def problem(failure):
    """The outcome and the reply of a call that failed."""
    if failure["reason"] == "pruned":
        cursor = f"{failure['epoch']}:{failure['subject']}.0"
        failure["from"] = marked(cursor, failure.get("ledger"))
    return "unknown" if failure["reason"] == "unknown" else "refused", failure


class Rpc(Api):
    def __init__(self, cluster_file, record):
        self.channels, self.schema, self.challenges = {}, None, {}
        super().__init__(cluster_file, record)

    def channel(self, node):
        if (key := (node, self.cluster["nodes"][node])) not in self.channels:
            trust = grpc.ssl_channel_credentials(self.file("authority").read_bytes())
            options = [*OPTIONS.items(), ("grpc.ssl_target_name_override", node)]
            self.channels[key] = grpc.secure_channel(key[1], trust, options)
        return self.channels[key]

    def reflect(self):
        with suppress(grpc.RpcError):
            schema = DescriptorPool(
                ProtoReflectionDescriptorDatabase(self.channel(self.any_node()))
            )
            for it in ("Ledger", "Node"):
                schema.FindServiceByName(f"kedge.v1.{it}")
            return schema

    def replies(self, method, requests, node, token=None, timeout=4):
        """Yields each response of one call, which raises `RpcError` if it fails."""
        self.schema = self.schema or until(self.reflect, "the schema")
        service, _, name = method.rpartition("/")
        service = self.schema.FindServiceByName(f"kedge.v1.{service or 'Ledger'}")
        about = service.methods_by_name[name]
        request, response = map(class_of, (about.input_type, about.output_type))
        # On the wire, every call is a stream each way.
        call = self.channel(node).stream_stream(
            f"/{service.full_name}/{name}", request.SerializeToString, response.FromString
        )
        metadata = [it for it in self.headers(token).items() if it[0] == "authorization"]
        stream = call(iter([request(**fields_of(it)) for it in requests]), timeout, metadata)
        try:
            yield from map(plain, stream)
        finally:
            stream.cancel()

    def failure(self, error):
        """With no `Failure` among the details, the outcome is unknown."""
        failure = class_of(self.schema.FindMessageTypeByName("kedge.v1.Failure"))()
        try:
            status = rpc_status.from_call(error)
        except ValueError:
            # The call's own deadline has overtaken an answer whose details had just come.
            if error.code() != grpc.StatusCode.DEADLINE_EXCEEDED:
                raise
            status = None
        if status and any(it.Unpack(failure) for it in status.details):
            return problem(plain(failure))
        return "unknown", None

    def call(self, call, path, body=None, *, node=None, token=None, timeout=4, **about):
        """`path` may also be a method's name, and `body` is then its request."""
        found = translate(path, body) if path.startswith("/") else (path, body)
        node, began = node or self.any_node(), time.monotonic()
        if not found:
            return super().call(call, path, body, node=node, token=token, timeout=timeout, **about)
        try:
            replies = self.replies(found[0], [found[1]], node, token, timeout)
            # An exchange has heartbeats, and its answers are in a list.
            reply = next(it for each in replies for it in each.get("items", [each]))
            outcome, reply = (
                problem(reply["failure"]) if "failure" in reply else ("answered", reply)
            )
        except grpc.RpcError as error:
            outcome, reply = self.failure(error)
        if not reply:
            self.silent[node] = time.monotonic()
        return self.write(call, node, began, outcome, reply, **about)

    def authorize(self, node, question):
        """An instruction, signed for this run of this member, which must be running."""

        def challenge():
            """The member gives it in the refusal of any instruction that is not signed."""
            refusal = self.call(None, "Node/Ask", {"drain": False}, node=node)["reply"] or {}
            return refusal.get("reason") == "unsigned" and refusal

        refusal = until(challenge, f"{node} to ask for a signature")
        self.challenges[node] = refusal["subject"]

        def signature(key, name, body):
            kind = f"kedge/{name}".encode()
            return key.sign(
                bytes([len(kind)]) + kind + bytes.fromhex(self.ledger_id) + b"\1" + body
            )

        kind, *numbers = node.split("-")
        name = struct.pack(
            "<BHB" if kind == "shard" else "<BB", kind == "shard", *map(int, numbers)
        )
        message = class_of(self.schema.FindMessageTypeByName("kedge.v1.Question"))
        text, key = message(**question).SerializeToString(), key_of("instructions")
        signer, addressee = bytes.fromhex(public(key)), name + struct.pack("<Q", refusal["subject"])
        # The operator's own token is number 0.
        delegation = signature(self.operator_key(), "delegation", bytes(8) + signer)
        signed = signature(key, "instruction", addressee + struct.pack("<I", len(text)) + text)
        return question | {"signature": (b"\1" + signer + delegation + signed).hex()}

    def instruct(self, node, question, timeout=4, retries=5):
        """Gives a member an instruction past the command's own checks, and fails if it cannot."""
        question = question if "signature" in question else self.authorize(node, question)
        reply = self.call(None, "Node/Ask", question, node=node, timeout=timeout)["reply"] or {}
        if reply.get("reason") != "unsigned":
            return
        if reply["subject"] == self.challenges[node]:
            raise RuntimeError(f"{node} did not take the signature on {question}")
        if not retries:
            raise RuntimeError(f"{node} keeps changing its challenge")
        # Another instruction, such as `kedge lead`, has used the challenge up.
        unsigned = {name: it for name, it in question.items() if name != "signature"}
        self.instruct(node, unsigned, timeout, retries - 1)

    def write(self, call, node, began, outcome, reply, **about):
        return self.record.write(
            call, node=node, began=began, outcome=outcome, reply=reply, over="grpc", **about
        )

    def pay_stream(self, key, orders):
        """Each order is a request of its own. Those that get no response are unknown."""
        node, began, unanswered = self.any_node(), time.monotonic(), dict(enumerate(orders))
        requests = [
            pay_request(sign(self.ledger_id, key, "orders", [it]) | {"timeout_ms": 2000})
            | {"tag": tag}
            for tag, it in unanswered.items()
        ]
        with suppress(grpc.RpcError):
            for it in self.replies("PayStream", requests, node):
                result = problem(it["failure"]) if "failure" in it else ("answered", it)
                self.write("pay", node, began, *result, orders=[unanswered.pop(it["tag"])])
        for it in unanswered.values():
            self.write("pay", node, began, "unknown", None, orders=[it])

    def events(self, shard, cursor, token=None, **about):
        node, opened = self.any_node(), time.monotonic()
        request = {"shard": shard, "from": cursor}
        try:
            for it in self.replies("FollowFeed", [request], node, token, 20):
                self.write("events", node, opened, "answered", it, shard=shard, cursor=cursor,
                           **about)  # fmt: skip
                yield (cursor := it["next"])
        except grpc.RpcError as error:
            return (self.failure(error)[1] or {}).get("reason")
