"""Holds each status and balance against how the payments ended, and against earlier answers."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf

from ..keyed.case import Case
from ..keyed.falsify import Copy
from ..keyed.tellers import Json, is_transient

BALANCE = 10**9


@dataclass
class Payment:
    payer: int
    amounts: dict[int, int]
    began: float
    ended: float = inf
    #: The answers about its key, in the order in which they came.
    answers: list[Json] = field(default_factory=list)
    status: str = "refused"
    #: The payees who kept their money.
    paid: set[int] = field(default_factory=set)

    def change_to(self, account: int) -> int:
        if account == self.payer:
            return -sum(self.amounts[it] for it in self.paid)
        return self.amounts[account] if account in self.paid else 0


def outcome_of(entry: Json) -> Json:
    """The transfer that an answer shows, if any."""
    reply = entry["reply"] or {}
    return reply if "id" in reply else reply.get("transfer", {})


class Judge:
    def __init__(self, entries: list[Json]) -> None:
        self.case = case = Case(entries)
        self.payments = {
            it["key"]: Payment(
                it["payer"], {int(x["to"]): int(x["amount"]) for x in it["legs"]}, it["ended"]
            )
            for it in case.calls["payment"]
        }
        for it in case.calls["payment ended"]:
            self.payments[it["key"]].ended = it["ended"]
        for it in entries:
            if it["call"] in ("transfer", "read key", "last word"):
                self.payments[it["key"]].answers.append(it)

    def need(self, ids: str, holds: object, what: str, entry: Json, more: object = None) -> None:
        self.case.need(ids, holds, what, (entry, more), entry["ended"])

    def may_be_lost(self, entry: Json) -> bool:
        """Whether the call was open while a shard had blocks that a rebuild then lost."""
        rebuilds = self.case.calls["rebuilt"]
        return any(
            it["began"] < entry["ended"] and entry["began"] < it["lost_by"] for it in rebuilds
        )

    def not_yet_again(self, account: int, payments: list[Payment], read: Json) -> set[int]:
        """The sums of lost credits that a rebuilt shard may have yet to make again."""
        sums = {0}
        for it in self.case.calls["rebuilt"]:
            if it["lost_by"] < read["ended"] and read["began"] < it["ended"]:
                for lost in (x for x in payments if it["began"] < x.ended < it["lost_by"]):
                    credit = lost.change_to(account)
                    credit += sum(lost.amounts.values()) * (account == lost.payer)
                    sums |= {credit + x for x in sums}
        return sums

    def run(self) -> Case:
        for it in self.case.calls["expect"]:
            self.case.need(it["rule"], it["holds"], it["what"], it["got"], it["ended"])
        if not self.case.calls["last balance"]:
            return self.case
        histories = defaultdict(list)
        for payment in self.payments.values():
            self.find_end(payment)
            self.check_statuses(payment)
            for account in (payment.payer, *payment.amounts):
                histories[account].append(payment)
        reads = defaultdict(list)
        for it in self.case.calls["balance"] + self.case.calls["last balance"]:
            self.need("D100", it["code"] == 200 or is_transient(it["code"]), "a refused read", it)
            if it["code"] == 200:
                reads[it["account"]].append(it)
        for account, payments in histories.items():
            self.check_balances(account, payments, reads[account])
        return self.case

    def find_end(self, payment: Payment) -> None:
        """The last balances bear this out, so it is more than the tellers' word."""
        payment.status = outcome_of(payment.answers[-1]).get("status", "refused")
        last = [it for it in payment.answers if it["call"] == "transfer"][-1]
        for leg in outcome_of(last).get("legs", []):
            if leg.get("status") == "credited":
                payment.paid.add(int(leg["to"]))

    def check_statuses(self, payment: Payment) -> None:
        debited = ended = inf
        for it in payment.answers:
            outcome, is_read = outcome_of(it), it["call"] != "transfer"
            if not outcome:
                if it["code"] == 404 and is_read:
                    self.need("D99", it["began"] < debited, "a used key was not found", it)
                elif it["code"] != 404 or payment.status != "refused":
                    self.need("D100", is_transient(it["code"]), "a valid call was refused", it)
                continue
            status, lasts = outcome["status"], not self.may_be_lost(it)
            # A final debit that was credited on another shard is credited again by a rebuilt one.
            if status != "in_flight" and (lasts or (status == "credited" and outcome["is_final"])):
                self.need("D95 D131", status == payment.status, "taken back", it, payment.status)
            if status == "in_flight" and it["code"] == 200 and is_read:
                self.need("D99 D132", it["began"] < ended, "in flight once more", it, ended)
            if lasts or outcome["is_final"]:
                debited = min(debited, it["ended"])
            if status != "in_flight" and lasts:
                ended = min(ended, it["ended"])

    def check_balances(self, account: int, payments: list[Payment], reads: list[Json]) -> None:
        """A read shows each payment that had ended, and may show those that were under way."""
        sums, ends = [BALANCE], [it.ended for it in payments]
        for it in payments:
            sums.append(sums[-1] + it.change_to(account))
        starts = [it.began for it in payments]
        for read in reads:
            first, last = bisect_left(ends, read["began"]), bisect_left(starts, read["ended"])
            possible = {sums[first]} if first >= last else set()
            for at in range(first, last):
                possible |= {sums[at] + it for it in self.changes(account, payments[at], read)}
            missing = self.not_yet_again(account, payments[:first], read)
            possible = {it - lost for it in possible for lost in missing}
            ids = "B27 D131" if read["call"] == "last balance" else "D99 D131"
            holds = int(read["reply"]["balance"]) in possible
            self.need(ids, holds, "a balance is stale or false", read, (possible, first, last))

    def changes(self, account: int, payment: Payment, read: Json) -> set[int]:
        """What a payment can have done to the account at some instant of the read."""
        told = [
            outcome_of(it)
            for it in payment.answers
            if it["ended"] < read["began"] and outcome_of(it) and not self.may_be_lost(it)
        ]
        if any(it["status"] != "in_flight" for it in told):
            return {payment.change_to(account)}
        amounts = list(payment.amounts.values())
        if account == payment.payer:
            debits = {-sum(amounts), *(-it for it in amounts), payment.change_to(account)}
            return debits if told else debits | {0}
        legs = [leg for it in told for leg in it.get("legs", []) if leg["to"] == str(account)]
        if any(it.get("status") == "credited" for it in legs):
            return {payment.amounts[account]}
        if self.may_be_lost(read):
            return {0, payment.amounts[account]}
        return {0, payment.change_to(account)}


def judge(entries: list[Json]) -> Case:
    return Judge(entries).run()


class Forgery(Copy):
    def checks(self, status: str, end: str) -> list[Json]:
        """Some payment's status checks. One gave `status`, and the payment came to `end`."""
        judged = Judge(self.entries)
        return next(
            [it for it in payment.answers if it["call"] == "read key" and it["code"] == 200]
            for payment in judged.payments.values()
            if outcome_of(payment.answers[-1]).get("status") == end
            if not any(map(judged.may_be_lost, payment.answers))
            if any(
                it["call"] == "read key" and outcome_of(it).get("status") == status
                for it in payment.answers
            )
        )


def credited_too_soon(forgery: Forgery) -> None:
    """It turns out true, so only a payee's balance can show the lie."""
    ends = {it["key"]: outcome_of(it).get("status") for it in forgery.calls("last word")}
    for it in forgery.calls("read key"):
        if it["code"] == 200 and ends[it["key"]] == "credited":
            it["reply"]["status"] = "credited"


def a_return_called_credited(forgery: Forgery) -> None:
    forgery.checks("in_flight", "returned")[0]["reply"]["status"] = "credited"


def in_flight_again(forgery: Forgery) -> None:
    forgery.checks("credited", "credited")[-1]["reply"]["status"] = "in_flight"


def a_key_forgotten(forgery: Forgery) -> None:
    forgery.checks("credited", "credited")[-1].update(code=404, reply={"reason": "not_found"})


def a_stale_balance(forgery: Forgery) -> None:
    [it for it in forgery.calls("balance") if it["code"] == 200][-1]["reply"]["balance"] = BALANCE


def paid_twice(forgery: Forgery) -> None:
    reply = next(it for it in forgery.calls("last balance") if it["code"] == 200)["reply"]
    amount = next(forgery.calls("payment"))["legs"][0]["amount"]
    reply["balance"] = int(reply["balance"]) - int(amount)


LIES: dict[Callable[[Forgery], None], str] = {
    credited_too_soon: "D131",
    a_return_called_credited: "D131",
    in_flight_again: "D132",
    a_key_forgotten: "D99",
    a_stale_balance: "D99",
    paid_twice: "B27",
}
