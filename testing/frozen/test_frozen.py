"""The current build opens what a released build stored, and loses nothing."""

import re
import socket
from contextlib import ExitStack, suppress

import pytest

from .conftest import FROZEN, ROOT, Thawed
from .ledger import eventually
from .questions import MAY_QUOTE, answer, customers, differences, export, history, settle

TOPICS = [
    "identity",
    "roots",
    "balances",
    "histories",
    "outcomes",
    "cursors",
    "audits",
    "evidence_files",
]


def crosses_the_hole(question):
    """Whether it asks for a statement on shard 0, from block 32 or earlier."""
    is_even = question[0] == "history" and re.search(r"[02468]/statement$", question[1])
    return is_even and int(question[2].split(".")[0]) <= 32


def changes(ledger: Thawed, *topics: str) -> list[str]:
    """Asks the recorded questions again, and lists the values that differ."""
    found = []
    for topic in topics:
        assert ledger.record["answers"][topic]
        for it in ledger.record["answers"][topic]:
            question, new = it["question"], answer(ledger, it["question"])
            if ledger.has_hole and crosses_the_hole(question) and "gap" not in it["answer"]:
                # Only the release's index knew which accounts had no line in the lost blocks.
                new = [item for item in new if item != "gap"]
            found += differences(it["answer"], new, str(question), question[0] in MAY_QUOTE)
    return found


def accounts(ledger):
    """Every balance and nonce, with all that has been acknowledged."""
    numbers = [row["account"] for row in customers(ledger, settle(ledger))]
    return {number: ledger.http(f"/v1/accounts/{number}") for number in numbers}


class TestReading:
    @pytest.mark.parametrize("topic", TOPICS)
    def test_the_answers_are_those_of_the_release(self, ledger, topic):
        assert changes(ledger, topic) == []

    def test_every_node_takes_the_old_tokens_and_refuses_the_revoked_one(self, ledger):
        tokens = ledger.record["tokens"]
        for node in ledger.cluster()["nodes"]:
            for scope in ("read", "pay", "operate"):
                assert "balance" in ledger.http("/v1/accounts/1", token=tokens[scope], node=node)
            refusal = ledger.http("/v1/accounts/1", token=tokens["revoked"], node=node)
            assert refusal["reason"] == "token_revoked"

    def test_a_read_token_still_cannot_pay(self, ledger):
        request, token = ledger.record["batch"]["request"], ledger.record["tokens"]["read"]
        assert ledger.http("/v1/payments", request, token)["status"] == 403


class TestPaying:
    def test_a_payment_that_is_sent_again_with_its_old_salt_is_not_paid_twice(self, ledger):
        before = accounts(ledger)
        for payment in ledger.record["payments"] + ledger.record["unfinished"]:
            assert ledger.resend(payment, payment.get("exit_code", 0))["replayed"]
        assert accounts(ledger) == before

    def test_an_old_payment_is_not_taken_for_one_with_another_salt(self, ledger):
        payment = ledger.record["payments"][0]
        other_salt = f"{int(payment['salt'], 16) ^ 1:032x}"
        assert not ledger.resend(payment | {"salt": other_salt}, exit_code=4)["replayed"]

    def test_a_saved_batch_gets_its_first_outcomes(self, ledger):
        before, batch = accounts(ledger), ledger.record["batch"]
        token = ledger.record["tokens"]["pay"]
        payments = ledger.http("/v1/payments", batch["request"], token)["payments"]
        assert [it["state"] for it in payments] == batch["states"]
        assert all(it["replayed"] for it in payments)
        assert accounts(ledger) == before

    def test_only_the_new_line_of_an_old_payout_file_is_paid(self, ledger):
        before = accounts(ledger)
        report = ledger.ask("pay --file payouts.csv --key owner.key")
        assert (report["paid"], report["paid_earlier"], report["left"]) == (0, 5, 0)
        assert accounts(ledger) == before

        with (ledger.folder / "payouts.csv").open("a") as file:
            file.write("101,2,5000,2027-02/e18\n")
        command = "pay --file payouts.csv --key owner.key"
        if ledger.release == "4a168be5":
            # Its payer has also paid under a reference that the file lacks.
            assert "nothing was sent" in ledger.refusal(command)
            command += " --run january"
        report = ledger.ask(command)
        assert (report["paid"], report["paid_earlier"], report["left"]) == (1, 5, 0)
        assert ledger.balance(101) == int(before[101]["balance"]) - 5000

    @pytest.mark.parametrize("client", ["released", "current"])
    def test_the_released_shop_goes_on_with_its_books(self, ledger, client):
        library = ledger.folder / "python" if client == "released" else ROOT / "clients/python/src"
        order, customer, shop, price = ledger.record["shop_order"]
        before = ledger.balance(customer)
        ledger.shop(library, order, customer, shop, price)
        assert ledger.balance(customer) == before
        ledger.shop(library, f"order-{client}", customer, shop, price)
        assert ledger.balance(customer) == before - price

    def test_a_new_payment_follows_the_old_statement_and_has_evidence(self, ledger):
        before, lines = ledger.balance(6), history(ledger, "/v1/accounts/6/statement", "0.0")
        nonce = ledger.ask("pay 2 6 321")["nonce"]
        *old, new = history(ledger, "/v1/accounts/6/statement", "0.0")
        assert old == lines
        assert int(new["balance"]) == before + 321
        ledger.ask(f"evidence payment 2 {nonce} --out new.bin")
        assert int(answer(ledger, ["verify", "new.bin"])["claim"]["amount"]) == 321

    def test_a_bucket_moves_and_a_load_passes_its_check_and_the_audit(self, ledger):
        ledger.ask("move 3 --to 0")
        ledger.kedge("bench --workload scatter --rate 100 --seconds 1 --seed 1 --check")
        assert ledger.ask("audit")["ok"]

    def test_an_old_token_key_instructs_a_node(self, ledger):
        others = re.sub(r"(?m)^(token|operator_key) = .*$", "", ledger.cluster_file.read_text())
        delegate = ledger.record["tokens"]["with_key"] + "\n" + others
        (ledger.folder / "ledger/delegate.toml").write_text(delegate)
        ledger.ask("drain shard-1-2 --cluster ledger/delegate.toml")
        eventually(
            "the member is drained",
            lambda: ledger.ask("status")["shards"][1]["members"][2]["status"]["drained"],
        )


@pytest.mark.parametrize("name", ["9ce1192c/pruned", "9ce1192c/holed"])
def test_a_payout_file_whose_payments_are_no_longer_kept_is_not_paid_again(thaw, name):
    with thaw(name).resumed() as ledger:
        before = accounts(ledger)
        ledger.kedge("pay --file forgotten.csv --timeout 100", exit_code=1)
        assert accounts(ledger) == before


def test_a_used_ledger_gets_the_highest_level_when_dev_resumes_it(thaw):
    with thaw(FROZEN[0]).resumed() as ledger:
        upgrade = ledger.ask("upgrade")
        assert upgrade["level_before"] == upgrade["level"]


@pytest.mark.parametrize("name", FROZEN)
def test_the_answers_outlast_a_crash_of_the_new_build_and_a_change_of_ports(thaw, name):
    ledger = thaw(name)
    with ledger.resumed():
        ledger.kill("")
    address = ledger.cluster()["nodes"]["main-0"]
    host, port = address.split(":")
    with ExitStack() as stack:
        # If another program has taken the port meanwhile, that serves as well.
        with suppress(OSError):
            stack.enter_context(socket.create_server((host, int(port))))
        with ledger.resumed():
            assert changes(ledger, *TOPICS) == []


@pytest.mark.parametrize("name", FROZEN)
def test_an_old_backup_restores_the_same_accounts_and_they_can_pay(thaw, name):
    ledger = thaw(name)
    with ledger.restored() as restored:
        assert export(restored, 0) == ledger.record["restored_accounts"]
        before = restored.balance(2)
        restored.ask("pay 1 2 5")
        restored.ask("pay 100 2 6 --key ../owner.key")
        assert restored.balance(2) == before + 11
        assert restored.ask("audit")["ok"]


class TestTheComparison:
    """These show that the tests above can fail."""

    def test_it_sees_one_more_payment(self, thaw):
        with thaw("9ce1192c/killed").resumed() as ledger:
            ledger.ask("pay 2 1 73")
            assert changes(ledger, "balances")
            assert changes(ledger, "histories")

    def test_it_sees_a_lost_archive_file(self, thaw):
        ledger = thaw("9ce1192c/holed")
        for file in ledger.folder.glob("ledger/data/shard-1-*/archive-000000000033-*"):
            file.unlink()
        with ledger.resumed():
            ledger.ask("accept-loss shard-1 33 48")
            for topic in ("roots", "histories", "outcomes", "cursors"):
                assert changes(ledger, topic)

    @pytest.mark.parametrize("new", [{"a": [1, 3]}, {"a": [1]}, {"a": [1, 2, 2]}, {"a": 1}, {}])
    def test_it_sees_a_changed_value(self, new):
        assert list(differences({"a": [1, 2]}, new, ""))

    def test_it_allows_new_fields_and_quoted_numbers(self):
        assert not list(differences({"a": [1, 2]}, {"a": ["1", 2], "b": 3}, "", may_quote=True))
        assert list(differences(1, "1", ""))

    def test_the_whole_ledger_has_every_kind_of_record(self, thaw):
        histories = thaw("9ce1192c/whole").record["answers"]["histories"]
        feeds = [it["answer"] for it in histories if it["question"][1].endswith("feed")]
        records = [record for feed in feeds for record in feed]
        assert {it.get("reason") or it.get("delivery") or it["kind"] for it in records} == {
            *("opened", "cancelled", "paid", "sent", "handed_over", "adopted"),
            *("insufficient_funds", "no_such_payee", "destination_busy"),
            *("credited", "returned", "refunded", "forwarded"),
        }
