"""A caller of a teller's or a node's HTTP interface."""

import json
import time
import uuid
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from typing import Any

from .waiting import TIMEOUT_S

Json = Any


class Answer(dict[str, Json]):
    """A JSON body, with the HTTP status in `code`. That is 0 if no answer came."""

    def __init__(self, code: int, body: dict[str, Json]) -> None:
        super().__init__(body)
        self.code = code

    def __repr__(self) -> str:
        return f"{self.code} {super().__repr__()}"

    @property
    def is_transient(self) -> bool:
        return self.code in (0, 408, 429) or self.code >= 500

    def ok(self) -> "Answer":
        assert self.code == 200, self
        return self


def terms(payer: int | str, payee: int | str, amount: int, **more: Json) -> dict[str, Json]:
    return {"from": str(payer), "to": str(payee), "amount": str(amount), **more}


class Caller:
    """Sends a request again after 429, any 5xx or no answer, for up to `patience_s`."""

    def __init__(self, address: str, token: str, patience_s: float = TIMEOUT_S) -> None:
        self.address = address
        self.token = token
        self.patience_s = patience_s

    def trying_for(self, seconds: float) -> "Caller":
        return Caller(self.address, self.token, seconds)

    def call(self, method: str, path: str, body: Json = None, key: str = "") -> Answer:
        deadline = time.monotonic() + self.patience_s
        while True:
            answer = self._attempt(method, path, body, key)
            if not answer.is_transient or time.monotonic() >= deadline:
                return answer
            time.sleep(0.1)

    def get(self, path: str) -> Answer:
        return self.call("GET", path)

    def post(self, path: str, body: Json, key: str = "") -> Answer:
        return self.call("POST", path, body, key or uuid.uuid4().hex)

    def update(self, account: int | str, key: str = "", **fields: Json) -> Answer:
        return self.call("PATCH", f"accounts/{account}", fields, key or uuid.uuid4().hex)

    def open(self, name: str, **fields: Json) -> str:
        return str(self.call("POST", "accounts", {"name": name, **fields}).ok()["id"])

    def account(self, account: int | str) -> Answer:
        return self.get(f"accounts/{account}").ok()

    def balance(self, account: int | str) -> int:
        return int(self.account(account)["balance"])

    def _attempt(self, method: str, path: str, body: Json, key: str) -> Answer:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        if key:
            headers["Idempotency-Key"] = key
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        try:
            with closing(HTTPConnection(self.address, timeout=TIMEOUT_S)) as connection:
                connection.request(method, f"/v1/{path}", body, headers)
                response = connection.getresponse()
                text = response.read()
        except (OSError, HTTPException) as error:
            return Answer(0, {"error": repr(error)})
        try:
            return Answer(response.status, json.loads(text))
        except ValueError:
            return Answer(response.status, {"text": text.decode(errors="replace")})
