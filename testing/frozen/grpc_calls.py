"""A gRPC caller that was generated from a release's schema, and that release's answers to it."""

import base64
import json
import lzma
from collections.abc import Iterable, Iterator
from pathlib import Path

import grpc
from google.protobuf import descriptor_pool, json_format, message_factory
from google.protobuf.message import Message
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import (
    ProtoReflectionDescriptorDatabase,
)

from .ledger import TIMEOUT_S, Json, Ledger, eventually

# Each file comes after those that it imports.
FILES = ["kedge/v1/types.proto", "kedge/v1/ledger.proto", "kedge/v1/node.proto"]
RETRIED = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.RESOURCE_EXHAUSTED)


def connect(ledger: Ledger) -> grpc.Channel:
    cluster = ledger.cluster()
    authority = (ledger.cluster_file.parent / cluster["authority"]).read_bytes()
    options = [("grpc.ssl_target_name_override", "main-0"), ("grpc.enable_http_proxy", 0)]
    credentials = grpc.ssl_channel_credentials(authority)
    return grpc.secure_channel(cluster["nodes"]["main-0"], credentials, options)


def served_schema(ledger: Ledger) -> list[str]:
    """The encoded files of the schema that the running build gives by reflection."""
    with connect(ledger) as channel:
        served = ProtoReflectionDescriptorDatabase(channel)
        files = [served.FindFileByName(name).SerializeToString() for name in FILES]
    return [base64.b64encode(file).decode() for file in files]


def pool_of(schema: list[str]) -> descriptor_pool.DescriptorPool:
    pool = descriptor_pool.DescriptorPool()
    for file in schema:
        pool.AddSerializedFile(base64.b64decode(file))
    return pool


def declarations(schema: list[str]) -> set[str]:
    """Every method, field and enum value, with all that generated code knows of it."""

    def within(scope: Json, messages: Iterable[Json]) -> Iterator[str]:
        for enum in scope.enum_types_by_name.values():
            yield from (f"{enum.full_name}.{it.name} = {it.number}" for it in enum.values)
        for message in messages:
            yield from within(message, message.nested_types)
            for it in message.fields:
                named = it.message_type or it.enum_type
                kind = (named.full_name if named else it.type, it.is_repeated, it.has_presence)
                yield f"{it.full_name} = {it.number} {kind}"

    found: set[str] = set()
    for file in map(pool_of(schema).FindFileByName, FILES):
        found.update(within(file, file.message_types_by_name.values()))
        for service in file.services_by_name.values():
            for it in service.methods:
                sides = (it.input_type.name, it.output_type.name)
                found.add(f"{it.full_name} {sides} {it.client_streaming} {it.server_streaming}")
    return found


def call(ledger: Ledger, schema: list[str], name: str, request: Json) -> Json:
    """Calls a method of the service `Ledger`. Of a stream, it returns the first message."""
    method = pool_of(schema).FindMethodByName(f"kedge.v1.Ledger.{name}")
    sent = json_format.ParseDict(request, message_factory.GetMessageClass(method.input_type)())
    reply = message_factory.GetMessageClass(method.output_type)
    token = (("authorization", f"Bearer {ledger.cluster()['token']}"),)

    def attempt() -> list[Json]:
        with connect(ledger) as channel:
            stub: grpc.UnaryStreamMultiCallable[bytes, Message]
            stub = channel.unary_stream(f"/kedge.v1.Ledger/{name}", None, reply.FromString)
            try:
                return [next(stub(sent.SerializeToString(), TIMEOUT_S, token))]
            except grpc.RpcError as error:
                if error.code() not in RETRIED:
                    raise
                return []

    return json_format.MessageToDict(eventually(f"{name} is answered", attempt)[0])


def as_base64(hexadecimal: str) -> str:
    return base64.b64encode(bytes.fromhex(hexadecimal)).decode()


def freeze_calls(ledger: Ledger, file: Path) -> None:
    """Records the schema of a running release, and its answers to calls that change nothing."""
    schema, calls = served_schema(ledger), []

    def ask(name: str, **request: Json) -> Json:
        answer = call(ledger, schema, name, request)
        calls.append({"method": name, "request": request, "answer": answer})
        return answer

    for shard in range(ask("Describe")["shards"]):
        ask("FollowFeed", shard=shard)
    ask("GetBalances", accounts=[1, 2, 6, 900], anchored_height=10)
    for account in (1, 2, 6, 102):
        for nonce in range(min(4, int(ask("GetAccount", account=account).get("nonce", 0)))):
            ask("GetPayment", payer=account, nonce=nonce)
            ask("GetPaymentEvidence", payer=account, nonce=nonce)
        page = ask("GetStatement", account=account, limit=10)
        while page.get("more"):
            page = ask("GetStatement", account=account, limit=10, **{"from": page["next"]})

    batch = json.loads((ledger.folder / "record.json").read_text())["batch"]["request"]
    signed = {it: as_base64(batch[it]) for it in ("signer", "signature")}
    orders = [
        {order.pop("kind"): order | {"reference": as_base64(order["reference"])}}
        for order in batch["orders"]
    ]
    ask("Pay", orders=signed | {"orders": orders}, wait_for="STAGE_CREDITED", timeout_ms=60_000)
    file.write_bytes(lzma.compress(json.dumps({"schema": schema, "calls": calls}).encode()))
