"""`kedge webhooks`, against receivers on loopback that use the convention's reference library."""

import base64
import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import threading
import time
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import requests
from ledger import KEDGE, PATIENCE, eventually
from standardwebhooks import Webhook, WebhookVerificationError
from test_events import now, read_some

OLD, NEW, OTHER = ("whsec_" + base64.b64encode(os.urandom(32)).decode() for _ in range(3))


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        body, headers = self.rfile.read(int(self.headers["Content-Length"])), dict(self.headers)
        event = Webhook(OLD).verify(body, headers)
        assert (event, event["id"]) == (Webhook(NEW).verify(body, headers), headers["webhook-id"])
        with pytest.raises(WebhookVerificationError):
            Webhook(OTHER).verify(body, headers)
        self.server.attempts.append((time.monotonic(), self.path, event))
        status, extra = self.server.answer(event)
        if status == 204:
            self.server.accepted.append(event)
        self.send_response(status)
        for name, value in extra.items():
            self.send_header(name, value)
        self.end_headers()

    def log_message(self, *_):
        pass


@contextmanager
def receiver(answer=lambda _: (204, {}), tls=None):
    with ThreadingHTTPServer(("127.0.0.1", 0), Receiver) as server:
        server.answer, server.attempts, server.accepted = answer, [], []
        server.url = f"http://127.0.0.1:{server.server_port}/hook"
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
            server.url = server.url.replace("http:", "https:")
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


def configure(folder, ledger, **endpoints):
    (folder / "old").write_text(OLD + "\n")
    (folder / "new").write_text(NEW + "\r\n")
    text = f'cluster = "{ledger.folder}/cluster.toml"\nmetrics = "127.0.0.1:0"\n'
    for name, settings in endpoints.items():
        settings = {"name": name, "secrets": ["old", "new"], **settings}
        text += "[[endpoint]]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items())
    (folder / "webhooks.toml").write_text(text)
    return [KEDGE, "webhooks", "--config", folder / "webhooks.toml", "--state", folder / "state"]


def set_up(command):
    subprocess.run([*command[:2], "init", *command[2:]], check=True, timeout=PATIENCE)
    return command


@contextmanager
def relay(command):
    """Gives a way to read one endpoint's metric. The relay ends as in a crash."""
    log = command[-1].with_name("log")
    with log.open("w") as file, subprocess.Popen(command, stderr=file) as process:
        try:
            address = eventually(lambda: re.search(r"metrics at (\S+)\n", log.read_text()))[1]

            def metric(name, endpoint):
                text = requests.get(f"http://{address}/metrics", timeout=PATIENCE).text
                return int(re.search(f'webhooks_{name}{{endpoint="{endpoint}"}} (.*)', text)[1])

            yield metric
        finally:
            process.kill()


def pay(teller, count):
    start = now(teller)
    for index in range(count):
        assert teller.pay(1 + index % 3, 4 + index % 4, 1, wait_for="acknowledged").ok
    return start, read_some(teller, start, 2 * count)


def test_a_crash_and_a_failing_receiver_lose_no_event_and_keep_each_accounts_order(
    ledger, teller, tmp_path
):
    with receiver(lambda _: (204, {}) if len(shop.accepted) < 15 else (500, {})) as shop:
        # The relay takes a `now` of its own, so nothing else may become final between the two.
        ledger.kedge("backup", tmp_path / "backup")
        start = now(teller)
        command = set_up(configure(tmp_path, ledger, shop={"url": shop.url}))
        cursor = tmp_path / "state/shop.cursor"
        with relay(command):
            eventually(cursor.exists)
            second = subprocess.run(command, capture_output=True, text=True, check=False)
            assert (second.returncode, "another relay" in second.stderr) == (1, True)
        pay(teller, 20)
        events = read_some(teller, start, 42)
        with relay(command) as metric:
            eventually(lambda: metric("failed_attempts_total", "shop") > 10)
            assert metric("oldest_timestamp_seconds", "shop") > 0
        shop.answer = lambda _: (204, {})
        with relay(command) as metric:
            eventually(lambda: cursor.read_text() > events[-1]["id"])
            assert metric("oldest_timestamp_seconds", "shop") == 0
        firsts = list({it["id"]: it for it in shop.accepted}.values())
        by_account = sorted(firsts, key=lambda it: it["data"]["account"])
        assert by_account == sorted(events, key=lambda it: it["data"]["account"])

        shop.accepted.clear()
        with relay(command):
            now(teller)
            eventually(lambda: len(shop.accepted) >= 2)
        assert all(it["id"] > events[-1]["id"] for it in shop.accepted)

    cursor.write_text(cursor.read_text()[:20])
    damaged = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (damaged.returncode, "shop.cursor" in damaged.stderr) == (1, True)


def test_dead_endpoints_are_disabled_at_their_place_and_hold_up_no_other(ledger, teller, tmp_path):
    start, events = pay(teller, 6)
    with (
        receiver() as live,
        receiver(lambda it: (410 if it == events[2] else 204, {})) as gone,
        receiver(lambda _: (307, {"Location": "/elsewhere"})) as moved,
        receiver(lambda _: (429, {"Retry-After": "2"})) as busy,
        socket.create_server(("127.0.0.1", 0)) as silent,
    ):
        common = {"from": start, "concurrency": 1}
        command = configure(
            tmp_path,
            ledger,
            live={"url": live.url, "types": ["transfer.credited"], "accounts": ["4-5"], **common},
            gone={"url": gone.url, **common},
            moved={"url": moved.url, "give_up_seconds": 3, **common},
            busy={"url": busy.url, **common},
            silent={"url": f"http://127.0.0.1:{silent.getsockname()[1]}/", **common},
        )
        with relay(command) as metric:
            wanted = [it for it in events if it["data"]["account"] in ("4", "5")]
            eventually(lambda: metric("delivered_total", "live") == len(wanted))
            assert live.accepted == wanted
            eventually(lambda: moved.attempts and metric("enabled", "moved") == 0)
            eventually(lambda: len(busy.attempts) >= 2 and metric("enabled", "gone") == 0)
            cursors = {it: tmp_path / f"state/{it}.cursor" for it in ("gone", "moved", "silent")}
            eventually(lambda: cursors["gone"].read_text().strip() == events[1]["id"])
            assert cursors["moved"].read_text() == cursors["silent"].read_text() == start + "\n"
            assert metric("enabled", "busy") == metric("enabled", "silent") == 1
            assert teller.pay(1, 2, 1).json()["status"] == "credited"
        assert [event for _, _, event in gone.attempts] == events[:3]
        assert 2 <= len(moved.attempts) <= 5
        assert all((path, event) == ("/hook", events[0]) for _, path, event in moved.attempts)
        assert busy.attempts[1][0] - busy.attempts[0][0] >= 2


def test_an_endpoint_with_no_cursor_misses_nothing_since_it_was_set_up_or_renamed(
    ledger, teller, tmp_path
):
    with receiver() as shop:
        command = set_up(configure(tmp_path, ledger, shop={"url": shop.url, "concurrency": 1}))
        early = teller.pay(2, 4, 1).json()["id"]
        with relay(command):
            eventually((tmp_path / "state/shop.cursor").exists)
            late = teller.pay(2, 4, 1).json()["id"]
            eventually(lambda: any(it["data"]["transfer"] == late for it in shop.accepted))
        assert any(it["data"]["transfer"] == early for it in shop.accepted)

        command = configure(tmp_path, ledger, store={"url": shop.url})
        ended = subprocess.run(command, capture_output=True, check=False, timeout=PATIENCE)
        assert (ended.returncode, b"rename it to `store.cursor`" in ended.stderr) == (1, True)


@pytest.mark.parametrize("start", [{}, {"from": "now"}])
def test_a_relay_that_loses_its_cursor_and_has_its_file_rewritten_skips_nothing(
    ledger, teller, tmp_path, start
):
    file, cursor = tmp_path / "webhooks.toml", tmp_path / "state/shop.cursor"
    with receiver() as shop:
        command = configure(tmp_path, ledger, shop={"url": shop.url, **start})
        ended = subprocess.run(command, capture_output=True, check=False, timeout=PATIENCE)
        assert (ended.returncode, b"kedge webhooks init" in ended.stderr) == (1, True)

        # A relay of the last release has only its cursor. That is enough, and becomes its `from`.
        file.write_text(text := "# The shop's relay\n" + file.read_text())
        cursor.write_text(saved := now(teller))
        paid = teller.pay(2, 4, 1).json()["id"]
        set_up(set_up(command))
        fixed = file.read_text()
        assert fixed == text.replace('from = "now"\n', "") + f'from = "{saved}"\n'
        for lost in (False, True):
            file.write_text(fixed if lost else text)
            shop.accepted.clear()
            with relay(command):
                eventually(lambda: any(it["data"]["transfer"] == paid for it in shop.accepted))
            shutil.rmtree(cursor.parent)


def test_an_endpoint_waits_for_the_account_that_it_names_and_gets_only_its_events(
    ledger, teller, tmp_path
):
    with receiver() as shop:
        accounts = ["@shop-1", "99", "@shop-1~tips"]
        settings = {"url": shop.url, "from": now(teller), "accounts": accounts}
        with relay(configure(tmp_path, ledger, shop=settings)) as metric:
            eventually(lambda: "`shop-1`" in (tmp_path / "log").read_text())
            eventually(lambda: metric("enabled", "shop") == 0)
            number = teller.call("POST", "/v1/accounts", json={"name": "shop-1"}).json()["id"]
            tips = teller.call("POST", "/v1/accounts", json={"parent": number, "name": "tips"})
            assert teller.pay(2, number, 1).ok
            eventually(lambda: len(shop.accepted) == 3)
            assert metric("enabled", "shop") == 1
    assert {it["data"]["account"] for it in shop.accepted} == {number, tips.json()["id"]}


def test_a_receiver_may_have_the_certificate_that_openssl_signs_itself(ledger, teller, tmp_path):
    make = "openssl req -x509 -newkey rsa:2048 -nodes -keyout shop.key -out shop.pem -subj /CN=shop"
    make += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:TRUE"
    subprocess.run(make.split(), cwd=tmp_path, check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "shop.pem", tmp_path / "shop.key")
    start, events = pay(teller, 1)
    with receiver(tls=tls) as shop:
        settings = {"url": shop.url, "from": start, "authority": "shop.pem"}
        with relay(configure(tmp_path, ledger, shop=settings)):
            eventually(lambda: len(shop.accepted) == len(events))


def test_a_refused_event_holds_up_only_its_own_account_also_after_a_restart(
    ledger, teller, tmp_path
):
    start, events = pay(teller, 6)
    refused = events[0]

    def pay_more():
        pay(teller, 6)
        events[:] = read_some(teller, start, len(events) + 14)
        return [it for it in events if it["data"]["account"] != refused["data"]["account"]]

    def by_account(some):
        return sorted(some, key=lambda it: it["data"]["account"])

    with receiver(lambda it: (500 if it == refused else 204, {})) as shop:
        command = configure(tmp_path, ledger, shop={"url": shop.url, "from": start})
        cursor, ahead = tmp_path / "state/shop.cursor", tmp_path / "state/shop.ahead"
        for _ in range(2):
            with relay(command) as metric:
                others = pay_more()
                eventually(lambda: ahead.exists() and ahead.read_text() > events[-1]["id"])
                assert by_account(shop.accepted) == by_account(others)
                assert cursor.read_text() == start + "\n"
                eventually(lambda: metric("oldest_timestamp_seconds", "shop") > 0)
        shop.answer = lambda _: (204, {})
        with relay(command):
            pay_more()
            eventually(lambda: cursor.read_text() > events[-1]["id"] and not ahead.exists())
        assert by_account(shop.accepted) == by_account(events)


def test_refused_events_of_more_accounts_than_lanes_hold_up_no_other(ledger, teller, tmp_path):
    start, events = pay(teller, 6)
    wanted = [it for it in events if it["data"]["account"] not in ("1", "2", "3")]
    with receiver(lambda it: (204 if it in wanted else 500, {})) as shop:
        settings = {"url": shop.url, "from": start, "concurrency": 2}
        with relay(configure(tmp_path, ledger, shop=settings)):
            eventually(lambda: len(shop.accepted) == len(wanted))
            shop.answer = lambda _: (204, {})
            eventually(lambda: (tmp_path / "state/shop.cursor").read_text() > events[-1]["id"])
        by_account = sorted(shop.accepted, key=lambda it: it["data"]["account"])
        assert by_account == sorted(events, key=lambda it: it["data"]["account"])


def test_a_long_retry_after_is_obeyed_and_holds_up_only_its_own_account(ledger, teller, tmp_path):
    start, events = pay(teller, 6)
    wanted = [it for it in events if it["data"]["account"] not in ("1", "2", "3")]
    with receiver(lambda it: (204, {}) if it in wanted else (429, {"Retry-After": "3600"})) as shop:
        settings = {"url": shop.url, "from": start, "concurrency": 2}
        with relay(configure(tmp_path, ledger, shop=settings)) as metric:
            eventually(lambda: len(shop.accepted) == len(wanted))
            eventually(lambda: metric("oldest_timestamp_seconds", "shop") > 0)
        sent = [event["id"] for _, _, event in shop.attempts]
        assert len(sent) == len(set(sent))


def test_an_endpoint_whose_start_is_in_the_future_waits_for_it(ledger, teller, tmp_path):
    start = datetime.now(UTC) + timedelta(seconds=4)
    with receiver() as shop:
        settings = {"url": shop.url, "from": start.isoformat()}
        with relay(configure(tmp_path, ledger, shop=settings)):
            eventually(lambda: datetime.now(UTC) > start + timedelta(seconds=1))
            paid = teller.pay(6, 8, 1).json()["id"]
            eventually(lambda: any(it["data"].get("transfer") == paid for it in shop.accepted))


def test_an_event_that_is_given_up_early_holds_up_only_its_own_account(ledger, teller, tmp_path):
    start, events = pay(teller, 6)
    wanted = [it for it in events if it["data"]["account"] != "1"]
    with receiver(lambda it: (204 if it in wanted else 500, {})) as shop:
        settings = {"url": shop.url, "from": start, "concurrency": 2, "give_up_seconds": 1}
        with relay(configure(tmp_path, ledger, shop=settings)) as metric:
            eventually(lambda: len(shop.accepted) == len(wanted))
            eventually(lambda: metric("enabled", "shop") == 0)


def test_a_cursor_that_is_written_again_with_its_own_id_gets_all_after_it(ledger, teller, tmp_path):
    start, events = pay(teller, 6)
    with receiver(lambda it: (500 if it == events[0] else 204, {})) as shop:
        command = configure(tmp_path, ledger, shop={"url": shop.url, "from": start})
        cursor, ahead = tmp_path / "state/shop.cursor", tmp_path / "state/shop.ahead"
        with relay(command):
            eventually(lambda: ahead.exists() and ahead.read_text() > events[-1]["id"])
        cursor.write_text(cursor.read_text())
        shop.answer, shop.accepted = lambda _: (204, {}), []
        with relay(command):
            eventually(lambda: cursor.read_text() > events[-1]["id"])
        assert sorted(shop.accepted, key=lambda it: it["id"]) == events


def test_a_cursor_that_is_moved_past_a_refused_event_gets_all_after_it(ledger, teller, tmp_path):
    start, events = pay(teller, 6)
    with receiver(lambda it: (500 if it == events[0] else 204, {})) as shop:
        command = configure(tmp_path, ledger, shop={"url": shop.url, "from": start})
        cursor, ahead = tmp_path / "state/shop.cursor", tmp_path / "state/shop.ahead"
        with relay(command):
            eventually(lambda: ahead.exists() and ahead.read_text() > events[-1]["id"])
        cursor.write_text(events[0]["id"])
        shop.accepted.clear()
        with relay(command):
            eventually(lambda: cursor.read_text() > events[-1]["id"])
        assert sorted(shop.accepted, key=lambda it: it["id"]) == events[1:]
