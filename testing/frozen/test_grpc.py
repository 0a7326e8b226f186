"""A caller that was generated from the release's schema goes on working."""

import json
import lzma

import pytest

from .conftest import HERE
from .grpc_calls import call, declarations, served_schema
from .questions import omit

FROZEN = json.loads(lzma.decompress((HERE / "9ce1192c/grpc.json.xz").read_bytes()))


@pytest.mark.parametrize("ledger", ["9ce1192c/whole"], indirect=True)
class TestGrpc:
    def test_the_schema_has_only_grown(self, ledger):
        released = declarations(FROZEN["schema"])
        assert len(released) > 300
        assert released - declarations(served_schema(ledger)) == set()

    def test_the_answers_are_those_of_the_release(self, ledger):
        assert len(FROZEN["calls"]) > 40
        for it in FROZEN["calls"]:
            answer = call(ledger, FROZEN["schema"], it["method"], it["request"])
            # A cursor may be spelled in another way. The next call shows that the old one works.
            assert omit(answer, "next") == omit(it["answer"], "next"), it["request"]
