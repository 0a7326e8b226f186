"""A secret key that is sent as an owner over HTTP is not published."""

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
            bank.client.open_accounts(bank.operator, kedge.Opening(account=777_777, owner=secret))
    opening = kedge.Opening(account=777_777, owner=bank.key.public)
    assert bank.client.open_accounts(bank.operator, opening) == [True]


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
