"""A caller that was generated from the release's schema goes on working."""

import json
import lzma

import pytest

from .conftest import HERE, USED
from .grpc_calls import call, declarations, served_schema
from .questions import omit

# A generated caller reads this list as empty, which it already was at every node but a main member.
RESERVED = ("kedge.v1.NodeStatus.tips ", "kedge.v1.NodeStatus.Tip.")


@pytest.fixture
def frozen(ledger):
    return json.loads(lzma.decompress((HERE / ledger.release / "grpc.json.xz").read_bytes()))


@pytest.mark.parametrize("ledger", ["9ce1192c/whole", *USED], indirect=True)
class TestGrpc:
    def test_the_schema_has_only_grown(self, ledger, frozen):
        released = declarations(frozen["schema"])
        assert len(released) > 300
        missing = released - declarations(served_schema(ledger))
        assert [it for it in missing if not it.startswith(RESERVED)] == []

    def test_the_answers_are_those_of_the_release(self, ledger, frozen):
        assert len(frozen["calls"]) > (40 if ledger.release == "9ce1192c" else 28)
        for it in frozen["calls"]:
            answer = call(ledger, frozen["schema"], it["method"], it["request"])
            # A cursor may be spelled in another way. The next call shows that the old one works.
            assert omit(answer, "next") == omit(it["answer"], "next"), it["request"]
