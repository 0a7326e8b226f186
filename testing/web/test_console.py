"""The console in a real browser. `CHROMIUM` names it, if it is not on the path as `chromium`."""

import itertools
import os
import re
import shutil
import subprocess

import pytest
from ledger import KEDGE, PATIENCE, eventually
from playwright.sync_api import expect, sync_playwright
from test_entries import pay
from test_money import Bank
from test_travelling import Shards

expect.set_options(timeout=PATIENCE * 1000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        path = os.environ.get("CHROMIUM") or shutil.which("chromium")
        yield playwright.chromium.launch(executable_path=path)


@pytest.fixture
def page(browser, ledger):
    """A page that may have no fault in its scripts, and may ask nothing of anybody but its node."""
    page, faults, asked = browser.new_page(viewport={"width": 1440, "height": 1080}), [], []
    page.set_default_timeout(PATIENCE * 1000)
    page.on("pageerror", lambda error: faults.append(error))
    page.on("console", lambda it: "Content Security Policy" in it.text and faults.append(it.text))
    page.on("request", lambda request: asked.append(request.url))
    yield page
    page.close()
    assert not faults
    assert all(url.startswith(ledger.url("/")) for url in asked)


def search(page, query):
    page.get_by_role("searchbox").fill(str(query))
    page.keyboard.press("Enter")
    return page.locator("#detail")


def test_nothing_is_shown_without_a_good_token(ledger, page):
    assert ledger.get("/console/overview", token="none").status_code == 401
    page.goto(ledger.url("/"))
    page.get_by_label("Token").fill("kedge_00")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text("the token is malformed")
    expect(page.locator(".tile")).to_have_count(0)
    page.get_by_label("Token").fill(ledger.kedge("token", "read"))
    page.keyboard.press("Enter")
    expect(page.locator(".tile")).to_have_count(3)


def test_the_printed_link_shows_a_sound_ledger_and_its_traffic(ledger, page):
    page.goto(ledger.console)
    expect(page.get_by_role("status")).to_contain_text("All is well")
    assert "token" not in page.url
    expect(page.locator(".tile .seat.leading")).to_have_count(3)
    supply = "{:,}.{:02} USD".format(*divmod(int(ledger.get("/v1/ledger").json()["supply"]), 100))
    expect(page.locator("#figures")).to_contain_text(re.compile(f"Adds up.*supply{supply}"))

    payer, nonces = ledger.open(0, funds=10**9), itertools.count(step=50)

    def shows_traffic():
        first = next(nonces)
        ledger.settle("/v1/payments", payer.orders(range(first, first + 50), 1, 1))
        rate, acknowledged, final, _ = page.locator(".figure").all_text_contents()
        return re.match("[1-9]", rate) and acknowledged[0].isdigit() and final[0].isdigit()

    eventually(shows_traffic)


def test_a_payment_is_followed_from_acknowledged_to_credited_through_an_outage(ledger, page):
    payer, payee = ledger.open(0, funds=1000), ledger.open(1)
    page.goto(ledger.console)
    with ledger.paused("shard-1-0", "shard-1-1", "shard-1-2"):
        ledger.settle(
            "/v1/payments",
            payer.orders([0], payee.number, 250, b"<b>not bold!</b>", wait_for="final"),
        )
        expect(page.get_by_role("status")).to_contain_text("Shard 1 has no leader")
        expect(page.locator(".tile.bad .seat.down")).to_have_count(3)
        expect(page.locator("#figures")).to_contain_text(re.compile("Adds up.*in flight[1-9]"))
        expect(page.locator(".tile", has_text="Shard 0")).to_contain_text(
            re.compile(r"[1-9]\d*backlog")
        )
        detail = search(page, f"{payer.number}/0")
        expect(detail.locator(".done b")).to_have_text(["Acknowledged", "Final"])
        expect(detail).to_contain_text("shard 1 does not answer")
    expect(detail.locator(".done b")).to_have_text(["Acknowledged", "Final", "Credited"])
    expect(detail.locator("code")).to_have_text("<b>not bold!</b>")
    expect(page.get_by_role("status")).to_contain_text("All is well")
    page.locator(".tile", has_text="Shard 1").click()
    expect(detail.get_by_role("cell", name="leading", exact=True)).to_have_count(1)


def test_a_statement_tells_each_kind_of_line_and_pages_on(ledger, page):
    payer = ledger.open(0, funds=1000)
    payer.pay(0, 2, 2**64 - 1)
    payer.pay(1, 999_999, 30)
    payer.cancel(2)
    ledger.settle("/v1/payments", payer.orders(range(3, 33), 2, 1))
    page.goto(ledger.console)
    detail = search(page, payer.number)
    lines = [
        "opened",
        "from the treasury+10.00 USD10.00 USD",
        "declined: insufficient fundssixteen bytes ok184,467,440,737,095,516.15 USD10.00 USD",
        "to account 999999sixteen bytes ok−0.30 USD9.70 USD",
        "returned from account 999999sixteen bytes ok+0.30 USD10.00 USD",
        "cancelled",
    ]
    newest = "to account 2sixteen bytes ok−0.01 USD9.70 USD"
    expect(detail.locator("tbody tr").first).to_contain_text(newest)
    detail.get_by_text("Earlier lines").click()
    expect(detail.locator("tbody tr")).to_contain_text(lines[::-1])
    page.set_viewport_size({"width": 390, "height": 844})
    box = detail.get_by_text("+10.00 USD").bounding_box()
    assert box["x"] + box["width"] <= 390
    expect(search(page, f"{payer.number} 0")).to_contain_text("no money moved")
    expect(search(page, f"{payer.number}/1")).to_contain_text("Returned")
    for ending in ("", "-e6", "-r0123456789abcdef"):
        expect(search(page, f"{payer.number}-0{ending}")).to_contain_text("no money moved")
        expect(search(page, f"{payer.number}-1{ending}")).to_contain_text("Returned")
    expect(search(page, 999_999)).to_contain_text("account 999999 does not exist")


def test_an_account_is_found_by_its_name_with_its_terms_and_each_amount_in_its_currency(
    ledger, teller, page
):
    bank = Bank(teller.url, teller.token)
    ann, shop = bank.open(funds=12_345, name="ann+1@example.com"), bank.open()
    bank.open(funds=50_000, name="float:EUR")
    assert bank.update(ann, limit="20000").ok and bank.hold(ann, shop, 250).ok
    assert bank.pay(ann, shop, 15_000, currency="EUR").ok and bank.update(ann, frozen=True).ok
    page.goto(ledger.console)
    detail = search(page, ann)
    number = bank.get(f"accounts/{ann}")["id"]
    expect(detail.locator("h2")).to_have_text(f"Account {number} · {ann}")
    figures = "Balance −26.55 EUR · owes 26.55 EUR · held 2.50 EUR · overdraft limit 200.00 EUR"
    figures += " · lent to it 200.00 EUR · available 170.95 EUR"
    expect(detail.locator(".figures")).to_contain_text(f"{figures} · frozen")
    expect(detail.locator(".holds tbody tr")).to_contain_text(["2.50 EURaccount"])
    lines = ["terms changed", "−150.00 EUR170.95 EUR", "held in account", "+123.45 EUR"]
    expect(detail.locator(".statement tbody tr")).to_contain_text(lines)
    expect(detail.locator(".statement th").last).to_have_text("Funds")
    expect(detail).not_to_contain_text("USD")
    page.set_viewport_size({"width": 390, "height": 844})
    box = detail.get_by_text("−150.00 EUR").bounding_box()
    assert box["x"] + box["width"] <= 390
    detail.get_by_text("its latest payment").click()
    expect(detail).to_contain_text("150.00 EUR from")
    assert bank.pay(ann, shop, 5, "frozen", currency="EUR").status_code == 402
    expect(search(page, f"{ann} frozen")).to_contain_text("Declined: frozen")
    expect(search(page, number)).to_contain_text("It has a name")
    promo = bank.write("accounts", parent=ann, name="promo").json()["id"]
    expect(search(page, f"{ann}~promo").locator("h2")).to_have_text(
        f"Account {promo} · {ann}~promo"
    )
    expect(search(page, "@Nobody")).to_contain_text("no account has that name")

    ledger.kedge("currency", "add", "JPY", "--decimals", 0)
    [issuer] = [it["issuer"] for it in bank.currencies() if it["code"] == "JPY"]
    expect(search(page, issuer)).to_contain_text("Balance 9,223,372,036,854,775,807 JPY")


def test_a_payment_is_found_by_its_key(ledger, teller, page):
    key, markup = "order/7?%20#é", "<img src=x onerror=alert(1)>"
    assert teller.pay(20, 21, 250, key, metadata=markup).ok
    assert teller.pay(20, legs=[{"to": it, "amount": "5"} for it in ("21", "22")], key="1041").ok
    assert teller.pay(20, 21, 10**15, "dear").status_code == 402
    assert teller.key(20, "late", "/cancel").ok
    page.goto(ledger.console)
    detail = search(page, f"20 {key}")
    expect(detail.locator(".done b")).to_have_text(["Acknowledged", "Final", "Credited"])
    expect(detail.locator("code")).to_have_text([key, f'"{markup}"'])
    expect(detail).to_contain_text("2.50 USD from account 20 to account 21")
    expect(search(page, '20 "1041"').locator("li")).to_contain_text(["account 21", "account 22"])
    assert teller.pay(20, legs=[{"to": it, "amount": "5"} for it in ("22", "23")], key="far").ok
    expect(search(page, "20 far").locator("li").last).to_contain_text("credited")
    expect(search(page, "20 dear")).to_contain_text("Declined: insufficient funds")
    expect(search(page, "20 late")).to_contain_text("Cancelled")
    expect(search(page, "21 dear")).to_contain_text("Nothing has used this key")
    ledger.kedge("move", 20, "--to", 1, "--timeout", PATIENCE)
    expect(search(page, f"20 {key}")).to_contain_text("2.50 USD from account 20 to account 21")


def test_an_entry_that_a_later_shard_declined_is_not_shown_as_done(ledger, teller, page):
    books = Shards(teller.url, teller.token)
    ann, shop, shy = books.on(0, 100), books.on(0), books.on(1, 5)
    assert books.entry(pay(ann, shop, 40), pay(shy, shop, 1), key="far").status_code == 402
    page.goto(ledger.console)
    detail = search(page, f"{ann} far")
    expect(detail).to_contain_text("Set out for other shards")
    expect(detail.locator("li")).to_have_text([re.compile("0.40 USD.*returned")])
    expect(search(page, f"{ann}/0").locator(".stopped")).to_contain_text("its entry was declined")


def test_sixty_four_shards_fit_on_one_screen_and_a_silent_node_is_noticed(ledger, page):
    def grow(route):
        overview = route.fetch().json()
        shard = overview["groups"][-1]
        overview["groups"] += [{**shard, "name": str(number)} for number in range(2, 64)]
        route.fulfill(json=overview)

    page.goto(ledger.console)
    expect(page.locator(".tile")).to_have_count(3)
    page.route("**/console/overview", grow)
    expect(page.locator(".tile")).to_have_count(65)
    expect(page.locator(".tile").last).to_be_in_viewport(ratio=1)
    assert page.evaluate(
        "[...document.querySelectorAll('.tile')].every(it => it.scrollWidth <= it.clientWidth)"
    )
    page.unroute_all(behavior="wait")

    page.route("**/console/overview", lambda route: route.abort())
    expect(page.get_by_role("status")).to_contain_text("This node does not answer")


def test_a_shard_that_is_added_appears_and_an_account_is_followed_there(ledger, page):
    payers = [ledger.open(shard, funds=100) for shard in (0, 1)]
    # Which buckets move is the plan's choice, so there are accounts at both ends of the range.
    ledger.unused = itertools.count(2047)
    payers += [ledger.open(shard, funds=100) for shard in (0, 1, 0, 1)]
    before = {payer: payer.pay(0, 1, 10)["record"] for payer in payers}
    page.goto(ledger.console)
    expect(page.locator(".tile")).to_have_count(3)

    subprocess.run([KEDGE, "dev-grow", "--dir", ledger.folder, "--shards", "3"], check=True)
    expect(page.get_by_role("status")).to_contain_text("3 shards · 20 of 20 nodes up")
    expect(page.locator("#figures")).to_contain_text("Adds up")
    [moved, *_] = [payer for payer in payers if payer.pay(1, 1, 20)["record"]["shard"] == 2]
    again = moved.pay(0, 1, 10)["record"]
    assert (again["shard"], again["place"]) == (before[moved]["shard"], before[moved]["place"])

    detail = search(page, moved.number)
    expect(detail).to_contain_text("to account 1sixteen bytes ok−0.20 USD0.70 USD")
    detail.get_by_text("Earlier lines").click()
    expect(detail).to_contain_text("to account 1sixteen bytes ok−0.10 USD0.90 USD")
    expect(search(page, f"{moved.number}/1")).to_contain_text("Acknowledgedshard 2, block")
