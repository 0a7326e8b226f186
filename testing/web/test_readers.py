"""Seeded random entries mean the same to every reader as to one model."""

import random
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import pytest
from entry_model import Author, Declined, Hold, Json, Leg, Model
from ledger import PATIENCE, Ledger, eventually
from test_entries import Books
from test_teller import Teller
from test_webhooks import configure, receiver, relay

import kedge

FLAGS = ["--custodial", "--shards", "2"]
ENTRIES = 40


@dataclass
class Made:
    key: str
    steps: list[Json]
    legs: list[Leg]
    declined: Declined | None
    answer: Json

    def by_id(self) -> dict[str, Leg]:
        ids = [it["leg_id"] for it in self.answer["legs"]] if self.legs else []
        return dict(zip(ids, self.legs, strict=True))


@dataclass
class Story:
    books: Books
    author: Author
    model: Model
    made: list[Made]
    events: list[Json]

    def legs(self) -> dict[str, Leg]:
        return {name: leg for it in self.made for name, leg in it.by_id().items()}


@pytest.fixture(scope="module", params=[1, 2])
def story(request: pytest.FixtureRequest, teller: Teller) -> Story:
    books, seed = Books(teller.url, teller.token), request.param
    # Odd and even numbers are on different shards.
    ann, sponsor, near, far = (str(10 * seed + it) for it in range(1, 5))
    promo = books.write("accounts", parent=ann, name="promo").json()["id"]
    assert books.pay(ann, promo, 1200).ok
    assert all(books.update(it, remote_debits=True).ok for it in (ann, promo, sponsor))
    author = Author(random.Random(seed), [ann, promo], sponsor, [near, far])
    model = Model({it: books.figures(it)[3] for it in (ann, promo, sponsor)})
    start, made = books.get("events?from=now")["next"], []
    for number in range(ENTRIES):
        key, holds = f"s{seed}e{number}", []
        for letter in "ab" if number % 5 else "":
            payer = promo if letter == "b" and model.funds[promo] >= 100 else ann
            hold = Hold(payer, author.dice.choice(author.payees), f"bill-{key}{letter}", 100)
            holds.append(books.place(payer, hold.payee, 100, reference=hold.reference))
            model.holds[holds[-1]], model.funds[payer] = hold, model.funds[payer] - 100
        steps, legs, declined = author.entry(key, model, holds), list[Leg](), None
        try:
            model, legs = model.after(steps)
        except Declined as error:
            declined = error
        answer = books.entry(*steps, key=key, metadata={"key": key}).json()
        made.append(Made(key, steps, legs, declined, answer))
    for name, hold in model.holds.items():
        assert hold.left == 0 or books.write(f"holds/{name}/release").ok
        model.funds[hold.payer] += hold.left
    assert books.pay("1", "2", 1, metadata={"key": "end"}).ok
    return Story(books, author, model, made, events_since(books, start))


def events_since(books: Books, cursor: str) -> list[Json]:
    events: list[Json] = []

    def reach_the_end() -> bool:
        nonlocal cursor
        page = books.get(f"events?from={cursor}&limit=10000")
        cursor, events[len(events) :] = page["next"], page["events"]
        return sum(it["data"].get("metadata") == {"key": "end"} for it in events) == 2

    eventually(reach_the_end)
    return events


def as_leg(shown: Json) -> Leg:
    parties, amount = (shown["from"], shown["to"]), int(shown["amount"])
    return Leg(shown["step"], *parties, amount, shown["reference"], shown.get("hold"))


def test_the_entries_have_every_shape_that_has_misled_a_reader(story: Story) -> None:
    shapes = Counter[str]()
    for it in story.made:
        holds = [leg.hold for leg in it.legs]
        releases = any(step.get("amount") == "0" for step in it.steps)
        shapes["a capture and a payment"] += None in holds and any(holds)
        shapes["two captures"] += len([hold for hold in holds if hold]) > 1
        shapes["a release and a payment"] += releases and None in holds
        shapes["a step that pays nothing"] += any(leg.step != at for at, leg in enumerate(it.legs))
        shapes["a later decline"] += bool(it.declined and it.declined.step)
        shapes["a journey"] += any(leg.payer == story.author.sponsor for leg in it.legs)
    assert all(shapes.values()), shapes


def test_answers_resends_and_reads_have_the_models_legs(story: Story) -> None:
    books = story.books
    for it in story.made:
        if it.declined:
            assert (it.answer["step"], it.answer["reason"]) == (it.declined.step, it.declined.reason)
        else:
            assert it.answer["status"] == ("credited" if it.legs else "done"), it
            assert [as_leg(leg) for leg in it.answer["legs"]] == it.legs
        again = books.entry(*it.steps, key=it.key, metadata={"key": it.key}).json()
        assert again == it.answer | {"replayed": True}
        first = it.steps[0]
        scope = first.get("from") or story.model.holds[first.get("capture") or first["adjust"]].payer
        assert books.get(f"accounts/{scope}/keys/{it.key}") == it.answer
        for name in [it.answer["id"], *it.by_id()]:
            assert books.get(f"transfers/{name}") == it.answer
    assert {it: books.figures(it)[3] for it in story.model.funds} == story.model.funds


def test_a_hold_has_captured_just_its_own_legs(story: Story) -> None:
    ids = {leg: name for name, leg in story.legs().items()}
    for name, hold in story.model.holds.items():
        read = story.books.get(f"holds/{name}")
        assert read.get("captures", []) == [ids[leg] for leg in hold.captures]
        assert int(read.get("captured", 0)) == sum(leg.amount for leg in hold.captures)


def test_both_statements_have_each_leg_under_its_id(story: Story) -> None:
    author, lines = story.author, dict[tuple[str, str | None], Json]()
    for account in [*author.payers, author.sponsor, *author.payees]:
        page: Json = {"more": True}
        while page["more"]:
            start = f"&from={page['next']}" if "next" in page else ""
            page = story.books.get(f"accounts/{account}/statement?limit=1000{start}")
            lines |= {(it["kind"], it.get("leg_id")): it for it in page["lines"]}
    for name, leg in story.legs().items():
        for line in (lines["debit", name], lines["credit", name]):
            assert as_leg(line | {"step": leg.step, "hold": leg.hold}) == leg


def test_events_have_the_models_legs_steps_and_holds(story: Story) -> None:
    for it in story.made:
        own = [event for event in story.events if event["data"].get("metadata") == {"key": it.key}]

        def of(kind: str, events: list[Json] = own) -> list[Json]:
            return [event["data"] for event in events if event["type"] == kind]

        if it.declined:
            [event], step = of("transfer.declined"), it.steps[it.declined.step]
            assert (event["step"], event["reason"]) == (it.declined.step, it.declined.reason)
            assert event.get("from") == step.get("from")
            continue
        for kind in ("transfer.debited", "transfer.credited"):
            told = sorted(of(kind), key=lambda event: event["leg"])
            assert {event["leg_id"]: as_leg(event) for event in told} == it.by_id()
            assert [(event["transfer"], event["leg"]) for event in told] == [
                (it.answer["id"], position) for position in range(len(it.legs))
            ]
        changes = {event["step"]: event for event in of("hold.released") + of("hold.adjusted")}
        assert {at: (event["hold"], "transfer" in event) for at, event in changes.items()} == {
            at: (step.get("capture") or step["adjust"], "capture" in step)
            for at, step in enumerate(it.steps)
            if "capture" in step or "adjust" in step
        }


def test_webhooks_have_the_same_events(story: Story, ledger: Ledger, tmp_path: Path) -> None:
    wanted = {it["id"]: it for it in story.events[1:]}
    with receiver() as shop:
        endpoint = {"url": shop.url, "from": story.events[0]["id"]}
        with relay(configure(tmp_path, ledger, shop=endpoint)):
            eventually(lambda: wanted.keys() <= {it["id"] for it in list(shop.accepted)})
    assert {it["id"]: it for it in shop.accepted if it["id"] in wanted} == wanted


def test_evidence_shows_each_kind_of_leg(story: Story, ledger: Ledger, tmp_path: Path) -> None:
    kinds = {(leg.payer, leg.payee, bool(leg.hold)): name for name, leg in story.legs().items()}
    for name in kinds.values():
        leg, file = story.legs()[name], tmp_path / name
        ledger.kedge("evidence", "payment", *name.split("-"), "--out", file)
        words = ledger.kedge("verify", file).replace(",", " ").replace(":", " ").split()
        assert {leg.payee, str(leg.amount)} <= set(words), words


def test_a_bill_and_a_payout_line_are_paid_just_if_their_hold_was_captured(
    story: Story, ledger: Ledger, tmp_path: Path
) -> None:
    ann, ids = story.author.payers[0], {leg: name for name, leg in story.legs().items()}
    holds = [it for it in story.model.holds.values() if it.payer == ann]
    with kedge.Client(ledger.folder / "cluster.toml", timeout=PATIENCE) as client:
        unpaid = f"{ann}-{client.account(int(ann)).nonce}"
        for hold in holds:
            terms = {"payer": int(ann), "payee": int(hold.payee), "reference": hold.reference}
            found = client.transfer_for(kedge.Transfer(nonce=0, amount=100, **terms))
            assert f"{ann}-{found.nonce}" == (ids[hold.captures[0]] if hold.captures else unpaid)

    rows, before = ["payer,payee,amount,reference"], story.books.balances(ann)[0]
    for hold in holds:
        paid = hold.captures[0] if hold.captures else Leg(0, ann, hold.payee, 100, "", None)
        rows.append(f"{ann},{paid.payee},{paid.amount},{hold.reference}")
    (tmp_path / "bills.csv").write_text("\n".join(rows) + "\n")
    checked = ["--run", ann, "--allow-equal-lines", "--after-checking", unpaid.replace("-", "/")]
    ledger.kedge("pay", "--file", tmp_path / "bills.csv", *checked, "--timeout", PATIENCE)
    assert before - story.books.balances(ann)[0] == 100 * sum(not it.captures for it in holds)
