import json
import re
import subprocess
from uuid import uuid4

import pytest
from ledger import KEDGE, ROOT
from pydantic import TypeAdapter

import kedge
from kedge.model import Order
from kedge.signing import signing_bytes

VECTORS = json.loads((ROOT / "docs/integrating/signing-vectors.json").read_text())


@pytest.mark.parametrize("vector", VECTORS, ids=lambda vector: vector["name"])
def test_it_signs_as_the_published_vectors_say(vector):
    request, ledger_id = vector["request"], bytes.fromhex(vector["ledger_id"])
    name, kind = ("orders", Order) if "orders" in request else ("openings", kedge.Opening)
    items = TypeAdapter(list[kind]).validate_json(json.dumps(request[name]))
    assert signing_bytes(ledger_id, name, items).hex() == vector["signing_bytes"]
    assert kedge.Key(bytes.fromhex(vector["secret_key"])).sign(ledger_id, name, items) == request


def test_the_example_in_the_guide_is_the_first_vector():
    example = re.search(
        r'<a id="signing-example">.*?```text\n(.*?)```',
        (ROOT / "docs/integrating/paying-by-nonce.md").read_text(),
        re.DOTALL,
    )
    digits = "".join(line.split("   ")[0] for line in example[1].splitlines())
    assert digits.replace(" ", "") == VECTORS[0]["signing_bytes"]


FLAWS = [{"amount": -1}, {"amount": 2.5}, {"note": "tea"}]
FLAWS += [{"reference": it} for it in (bytes(17), "ab" * 16, 7)]


@pytest.mark.parametrize("flaw", FLAWS)
def test_what_does_not_fit_is_not_cut_to_fit(flaw):
    with pytest.raises(kedge.InvalidArgument):
        kedge.Transfer(**{"payer": 1, "nonce": 0, "payee": 2, "amount": 3, **flaw})


def test_a_reference_is_text_or_a_uuid_and_never_hexadecimal():
    uuid = uuid4()
    for given, signed in [("123456", b"123456"), (uuid, uuid.bytes), (str(uuid), uuid.bytes)]:
        transfer = kedge.Transfer(payer=1, nonce=0, payee=2, amount=3, reference=given)
        assert transfer.reference == signed.ljust(16, b"\0")
        assert kedge.Transfer.model_validate_json(transfer.model_dump_json()) == transfer


def test_a_saved_public_key_is_not_loaded_as_a_secret(tmp_path):
    (tmp_path / "alice.pub").write_text(kedge.Key.generate().public.hex())
    with pytest.raises(kedge.InvalidArgument, match="public key"):
        kedge.Key.load(tmp_path / "alice.pub")


def test_key_files_are_those_of_the_command_line(tmp_path):
    def public(*words):
        return kedge.PublicKey.parse(subprocess.check_output([KEDGE, "key", *words], text=True))

    theirs, ours, key = tmp_path / "theirs.key", tmp_path / "ours.key", kedge.Key.generate()
    assert public("new", theirs) == kedge.Key.load(theirs).public
    key.save(ours)
    assert public("show", ours) == key.public
    assert ours.stat().st_mode & 0o777 == 0o600
    with pytest.raises(FileExistsError):
        key.save(theirs)
