"""A real Prometheus scrapes the ledger with the files in deploy/, and every alert can fire."""

import json
import re
import shutil
import socket
import ssl
import subprocess
from contextlib import ExitStack

import pytest
import requests
import yaml
from ledger import ROOT, eventually

from testing.ports import claim_ports

FLAGS = ["--verifiers", "1"]
ALERTS = ROOT / "deploy/alerts.yml"
RULES = {
    it["alert"]: it
    for group in yaml.safe_load(ALERTS.read_text())["groups"]
    for it in group["rules"]
}


def waits(stage, bound):
    name = f'kedge_wait_seconds_bucket{{stage="{stage}",le="%s"}}'
    return {name % "0.1": "0x120", name % bound: "0+9x120", name % "+Inf": "0+9x120"}


def limit(name, used, size):
    return {
        f'kedge_limit_used{{limit="{name}"}}': used,
        f'kedge_limit_size{{limit="{name}"}}': size,
    }


# An hour of each trouble, a sample every 30 s in the notation of `promtool test rules`.
TROUBLES = {
    "KedgeNodeDown": {'up{job="kedge"}': "0x120"},
    "KedgeNoLeader": {'kedge_leading{shard="1"}': "1 stale"},
    "KedgeNoSpareMember": {f'kedge_ready{{shard="1",node="{it}"}}': "1x120" for it in range(3)},
    "KedgeMemberNotCatchingUp": {"kedge_healthy": "0x120"},
    "KedgeMemberBehind": {
        'kedge_sealed_height{node="a"}': "0+60x120",
        'kedge_sealed_height{node="b"}': "0x120",
        "kedge_final_height": "0+60x120",
    },
    "KedgeLeadershipUnsteady": {"kedge_term": "1+1x120"},
    "KedgeAlarm": {"kedge_alarms": "1x120"},
    "KedgeCertificateExpiring": {"kedge_certificate_expiry_timestamp_seconds": "86400x120"},
    "KedgeFinalityStopped": {"kedge_sealed_height": "8x120", "kedge_final_height": "7x120"},
    "KedgeFinalitySlow": waits("final", "10"),
    "KedgeAcknowledgementsSlow": waits("acknowledged", "1"),
    "KedgeOrdersRefused": {'kedge_events_total{event="refused_disk"}': "0+1x120"},
    "KedgeChannelFull": {'kedge_events_total{event="declined_busy"}': "0+1x120"},
    "KedgeLimitNear": limit("reads", "9x120", "10x120"),
    "KedgeDiskFilling": limit("disk.reserve_bytes", "10x120", "1000-1x120"),
    "KedgeDiskFailing": {'kedge_events_total{event="records_damaged"}': "0x110 1x10"},
    "KedgeMachineSlow": {'kedge_events_total{event="leads_passed_for_speed"}': "0x110 1x10"},
    "KedgeVerifiersOverloaded": {'kedge_events_total{event="proofs_dropped"}': "0+1x120"},
    "KedgeTellerBehind": {"kedge_teller_behind_seconds_total": "0+30x120"},
}


def test_each_trouble_fires_its_own_alert_and_no_other(tmp_path):
    subprocess.run(["promtool", "check", "rules", ALERTS], check=True)

    def case(alert):
        series = [{"series": key, "values": value} for key, value in TROUBLES[alert].items()]
        fired = {"labels": f'{{alertname="{alert}"}}', "value": 1}
        firing = 'max by (alertname) (ALERTS{alertstate="firing"})'
        check = {"expr": firing, "eval_time": "1h", "exp_samples": [fired]}
        return {"interval": "30s", "input_series": series, "promql_expr_test": [check]}

    cases = {"rule_files": [str(ALERTS)], "tests": [case(alert) for alert in RULES]}
    (tmp_path / "cases.yml").write_text(yaml.safe_dump(cases))
    subprocess.run(["promtool", "test", "rules", tmp_path / "cases.yml"], check=True)


def test_the_runbook_has_every_alert_and_no_other():
    runbook = (ROOT / "docs/operating/runbook.md").read_text()
    assert set(re.findall(r"`(Kedge\w+)`", runbook)) == set(RULES)


@pytest.fixture(scope="module")
def query(ledger, tmp_path_factory):
    """Asks a Prometheus that has the example's settings, but for its targets and its pace."""
    folder = tmp_path_factory.mktemp("prometheus")
    settings = yaml.safe_load((ROOT / "deploy/prometheus.yml").read_text())
    settings["global"]["scrape_interval"] = "2s"
    job = yaml.safe_dump(settings["scrape_configs"][0])
    settings["scrape_configs"] = [
        yaml.safe_load(job.replace("main-0", node).replace("10.0.0.1:7101", address))
        for node, address in ledger.addresses.items()
    ]
    teller = json.loads((ledger.folder / "teller.json").read_text())
    settings["scrape_configs"].append(
        {
            "job_name": "kedge-teller",
            "authorization": {"credentials": teller["token"]},
            "static_configs": [{"targets": [teller["url"].removeprefix("http://")]}],
        }
    )
    (folder / "prometheus.yml").write_text(yaml.safe_dump(settings))
    (folder / "token").write_text(ledger.kedge("token", "read"))
    shutil.copy(ALERTS, folder)
    shutil.copy(ledger.authority, folder)
    ports = ExitStack()
    address = f"127.0.0.1:{next(claim_ports(ports))}"

    def ask(expression):
        try:
            response = requests.get(f"http://{address}/api/v1/query", {"query": expression})
        except requests.ConnectionError:
            return None
        return response.json()["data"]["result"] if response.status_code != 503 else None

    command = ["prometheus", "--config.file=prometheus.yml", f"--web.listen-address={address}"]
    command += ["--storage.tsdb.path=data", "--log.level=warn"]
    with ports, subprocess.Popen(command, cwd=folder) as prometheus:
        try:
            eventually(lambda: ask(f"sum(up) == {len(ledger.addresses) + 1}"))
            yield ask
        finally:
            prometheus.terminate()


def test_one_node_cannot_pose_as_another_to_the_sample_prometheus(ledger):
    trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trust.load_verify_locations(ledger.authority)

    def passes_for(node, name):
        host, port = ledger.addresses[node].split(":")
        with socket.create_connection((host, port)) as link:
            try:
                trust.wrap_socket(link, server_hostname=name).close()
            except ssl.SSLCertVerificationError:
                return False
        return True

    *of_nodes, _of_tellers = yaml.safe_load((ROOT / "deploy/prometheus.yml").read_text())[
        "scrape_configs"
    ]
    for job in of_nodes:
        name = job["tls_config"]["server_name"]
        assert [node for node in ledger.addresses if passes_for(node, name)] == [job["job_name"]]


def test_waits_count_each_order_once_and_every_role_passes_the_linter(ledger, query):
    payer = ledger.open(1, funds=100)
    batch = payer.orders(range(40), 1, 1, wait_for="final", timeout_ms=60_000)
    for _ in range(2):
        assert ledger.settle("/v1/payments", batch)["payments"][-1]["is_final"]
    counts = 'sum by (stage) (kedge_wait_seconds_count{shard="1"})'
    eventually(lambda: query(f"count({counts} == 40) == 2"))
    total = 'sum(kedge_wait_seconds_sum{stage="%s"})'
    assert query(f"{total % 'final'} > {total % 'acknowledged'} > 0")

    for node in ledger.addresses:
        text = ledger.get("/metrics", node=node).text
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    assert requests.get(ledger.url("/metrics")).status_code == 401


def test_the_rules_look_at_series_that_exist_and_tell_a_sound_shard_from_a_stopped_one(
    ledger, query
):
    for rule in RULES.values():
        for selector in re.findall(r"kedge_\w+(?:\{.*?\})?", rule["expr"]):
            assert query(selector), selector

    def shards(alert):
        return [it["metric"].get("shard") for it in query(RULES[alert]["expr"])]

    eventually(
        lambda: not any(map(shards, ["KedgeNodeDown", "KedgeNoLeader", "KedgeNoSpareMember"]))
    )
    with ledger.paused("shard-1-0", "shard-1-1", "shard-1-2"):
        eventually(lambda: shards("KedgeNoLeader") == shards("KedgeNoSpareMember") == ["1"])
        eventually(lambda: len(shards("KedgeNodeDown")) == 3)


def test_a_member_is_alive_but_not_ready_until_it_has_caught_up_and_can_log_json(ledger):
    def status(path):
        try:
            return requests.get(ledger.url(path, "shard-0-0")).status_code
        except requests.ConnectionError:
            return None

    assert status("/readyz") == 200
    eventually(lambda: status("/readyz?safe_to_stop=true") == 200)
    ledger.kill("shard-0-0")
    command = [*ledger.nodes["shard-0-0"]["argv"], "--log-format", "json"]
    with ExitStack() as stack:
        with ledger.paused(*(f"shard-0-{seat}" for seat in range(1, 5))):
            node = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE))
            stack.callback(node.terminate)
            eventually(lambda: status("/livez") == 200)
            assert status("/readyz") == 503
            assert status("/readyz?safe_to_stop=true") == 503
        eventually(lambda: status("/readyz") == 200)
        first = json.loads(node.stderr.readline())
        assert {"timestamp", "level", "message", "target"} <= first.keys()
        second = subprocess.run(command, check=False, stderr=subprocess.PIPE)
        assert (second.returncode, json.loads(second.stderr)["level"]) == (1, "ERROR")


def test_every_step_from_an_order_to_its_credit_is_timed(ledger, query):
    payer, payee = ledger.open(1, funds=100), ledger.open(0)
    batch = payer.orders(range(5), payee.number, 1, wait_for="credited", timeout_ms=60_000)
    ledger.settle("/v1/payments", batch)
    eventually(lambda: query("count(sum by (step) (kedge_step_seconds_count) > 0) == 7"))
