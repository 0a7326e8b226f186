"""The console in a real browser. `CHROMIUM` names it, if it is not on the path as `chromium`."""

import itertools
import os
import re
import shutil
import subprocess

import pytest
from ledger import KEDGE, PATIENCE, eventually
from playwright.sync_api import expect, sync_playwright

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
    supply = f"{int(ledger.get('/v1/ledger').json()['supply']):,}"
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
        "from the treasury+1,0001,000",
        "declined: insufficient funds18,446,744,073,709,551,6151,000",
        "to account 999999−30970",
        "returned from account 999999+301,000",
        "cancelled",
    ]
    expect(detail.locator("tbody tr").first).to_contain_text("to account 2−1970")
    detail.get_by_text("Earlier lines").click()
    expect(detail.locator("tbody tr")).to_contain_text(lines[::-1])
    page.set_viewport_size({"width": 390, "height": 844})
    box = detail.get_by_text("+1,000").bounding_box()
    assert box["x"] + box["width"] <= 390
    expect(search(page, f"{payer.number} 0")).to_contain_text("no money moved")
    expect(search(page, f"{payer.number}/1")).to_contain_text("Returned")
    expect(search(page, 999_999)).to_contain_text("account 999999 does not exist")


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
    expect(detail).to_contain_text("to account 1−2070")
    detail.get_by_text("Earlier lines").click()
    expect(detail).to_contain_text("to account 1−1090")
    expect(search(page, f"{moved.number}/1")).to_contain_text("Acknowledgedshard 2, block")
