"""A teller's call is not spoilt by an absent node that it has no need of."""

from ledger import eventually
from test_money import Bank
from test_resends import MAIN, second_teller

#: With fewer, the names `float:USD` and `float:XXX` share a shard.
SHARDS = 5
FLAGS = ["--custodial", "--shards", str(SHARDS)]


def members(*shards):
    return [f"shard-{shard}-{seat}" for shard in shards for seat in range(5)]


def test_a_limit_is_taken_away_while_only_the_shard_of_its_borrower_and_float_runs(ledger, teller):
    bank = Bank(teller.url, teller.token)
    lender = int(bank.write("accounts", name="float:USD").json()["id"])
    assert bank.pay(1, lender, 1000).ok
    home = lender % 4096 % SHARDS
    borrower = 10 * SHARDS + home
    assert bank.update(borrower, limit="500").json()["limit"] == "500"
    with ledger.paused(*members(*set(range(SHARDS)) - {home})):
        ended = bank.update(borrower, limit="0")
    assert ended.json().get("limit") == "0", ended.text


def test_a_resent_refund_names_its_leg_though_the_legs_leader_is_paused(ledger, teller):
    def refund():
        path, key = f"/v1/transfers/{sale}/refunds", {"Idempotency-Key": "return"}
        return teller.call("POST", path, key, json={"timeout_ms": 60_000}).json().get("refund_of")

    sale = teller.pay(5, 6, 100).json()["id"]
    assert refund() == sale
    for _ in range(5):
        with ledger.paused(eventually(lambda: ledger.status()["shards"][0]["leader"])):
            assert refund() == sale


def test_a_teller_that_starts_without_the_main_shard_keeps_a_calls_timeout(
    ledger, teller, tmp_path
):
    """Its read of the roster waits 5 s, so one answer that is sooner shows that no call does."""

    def answers_sooner():
        with second_teller(ledger, teller.token, tmp_path / "log") as fresh:
            brief = {"currency": "USD", "wait_for": "acknowledged", "timeout_ms": 300}
            return fresh.pay(2, 7, 1, **brief).elapsed.total_seconds() < 2.5

    with ledger.paused(*MAIN):
        eventually(answers_sooner)
