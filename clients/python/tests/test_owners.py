"""A secret key that is sent as an owner over HTTP is not published."""

import json

import pytest

import kedge

#: Bytes that are a point of the curve, but the public key of no secret.
OUTSIDE_THE_GROUP = bytes([3]) + bytes(31)


def test_a_secret_key_is_refused_as_an_owner(bank, tmp_path):
    secrets = [OUTSIDE_THE_GROUP]
    for number in range(200):
        kedge.Key.generate().save(path := tmp_path / f"{number}.key")
        secrets.append(bytes.fromhex(path.read_text()))
    for secret in secrets:
        with pytest.raises(kedge.Refused, match="weak_key"):
            opening = kedge.Opening(account=777_777, owner=kedge.PublicKey(secret))
            bank.client.open_accounts(bank.operator, opening)
    opening = kedge.Opening(account=777_777, owner=bank.key.public)
    assert bank.client.open_accounts(bank.operator, opening) == [True]


def test_only_what_is_marked_as_a_public_key_is_an_owner(bank):
    public = kedge.Key.generate().public
    listing = json.loads((bank.ledger.folder / "teller.json").read_text())
    with kedge.Teller(listing["url"], listing["token"], timeout=bank.client.timeout) as teller:
        for unmarked in bytes(public), public.hex(), f"secret:{public.hex()}":
            with pytest.raises(kedge.InvalidArgument):
                kedge.Opening(account=1, owner=unmarked)
            with pytest.raises(kedge.InvalidArgument):
                teller.open_account("alice", owner=unmarked)
        alice = teller.open_account("alice", owner=public)
    assert kedge.Opening(account=1, owner=alice.owner).owner == public
    assert str(bank.client.account(int(alice.id)).owner) == alice.owner == f"public:{public.hex()}"


def test_the_text_of_a_public_key_is_no_secret_in_any_file(tmp_path):
    (path := tmp_path / "saved.key").touch(mode=0o600)
    path.write_text(str(kedge.Key.generate().public))
    with pytest.raises(kedge.InvalidArgument, match="holds a public key"):
        kedge.Key.load(path)


def test_a_public_key_that_is_saved_beside_its_secret_is_not_loaded_as_one(tmp_path):
    (key := kedge.Key.generate()).save(tmp_path / "alice.key")
    (tmp_path / "public.key").write_text(key.public.hex())
    with pytest.raises(kedge.InvalidArgument, match="holds the public key of"):
        kedge.Key.load(tmp_path / "public.key")


def test_a_saved_public_key_is_given_no_accounts_wherever_its_secret_is(tmp_path):
    path = tmp_path / "saved"
    for _ in range(20):
        path.write_text(digits := kedge.Key.generate().public.hex())
        with pytest.raises(kedge.InvalidArgument, match="seems to hold a public key"):
            kedge.Opening(account=1, owner=kedge.Key.load(path).public)
    path.write_text(f"secret: {digits}\n")
    assert kedge.Key.load(path).public == kedge.Key(bytes.fromhex(digits)).public
    kedge.Key.load(path).save(tmp_path / "copy.key")
    assert kedge.Key.load(tmp_path / "copy.key").public == kedge.Key.load(path).public
    assert (tmp_path / "copy.key").read_text().strip() == digits

    # A point of the curve, but not of the order that every public key has.
    path.write_text("03" + "00" * 31)
    assert kedge.Key.load(path).public
