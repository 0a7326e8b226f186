"""A caller that was generated from the release's schema goes on working."""

import json
import lzma

import pytest

from .conftest import HERE
from .grpc_calls import call, declarations, served_schema
from .questions import omit


@pytest.fixture
def frozen(ledger):
    return json.loads(lzma.decompress((HERE / ledger.release / "grpc.json.xz").read_bytes()))


@pytest.mark.parametrize("ledger", ["9ce1192c/whole", "249b0461/used"], indirect=True)
class TestGrpc:
    def test_the_schema_has_only_grown(self, ledger, frozen):
        released = declarations(frozen["schema"])
        assert len(released) > 300
        assert released - declarations(served_schema(ledger)) == set()

    def test_the_answers_are_those_of_the_release(self, ledger, frozen):
        assert len(frozen["calls"]) > {"9ce1192c": 40, "249b0461": 28}[ledger.release]
        for it in frozen["calls"]:
            answer = call(ledger, frozen["schema"], it["method"], it["request"])
            # A cursor may be spelled in another way. The next call shows that the old one works.
            assert omit(answer, "next") == omit(it["answer"], "next"), it["request"]
