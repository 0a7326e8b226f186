"""The teller of a ledger under `kedge dev`, driven by its HTTP interface."""

import json

import requests

from .ledger import TIMEOUT_S, Json, Ledger, eventually


def call(ledger: Ledger, line: str, body: Json = None, key: str = "", token: str = "") -> Json:
    """Makes a call such as `GET accounts/1`, and repeats it for as long as the answer says to."""
    teller = json.loads((ledger.folder / "ledger/teller.json").read_text())
    method, path = line.split()
    headers = {"Authorization": f"Bearer {token or teller['token']}"}
    if key:
        headers["Idempotency-Key"] = key

    def attempt() -> Json:
        url = f"{teller['url']}/v1/{path}"
        response = requests.request(method, url, headers=headers, json=body, timeout=TIMEOUT_S)
        return response.status_code < 429 and response.json()

    answer = eventually(f"the teller answers {line}", attempt)
    # Releases gave these outcomes of a write as they are, and later builds wrap them in a problem.
    is_wrapped = answer.get("reason") in ("key_cancelled", "partly_returned")
    return answer.get("transfer", answer) if is_wrapped else answer


def pages(ledger: Ledger, path: str, field: str, cursor: str = "") -> list[Json]:
    """The `field` of every page of a statement or of the events, from `cursor` to the end."""
    items: list[Json] = []
    while True:
        page = call(ledger, f"GET {path}?limit=1000" + (f"&from={cursor}" if cursor else ""))
        items += page[field]
        cursor = page["next"]
        if not page["more"]:
            return items
