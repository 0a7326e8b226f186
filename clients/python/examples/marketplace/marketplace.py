"""A marketplace with no database: python marketplace.py TELLER_JSON PORT

Each request is a few writes to the ledger, whose keys are made from its URL. So it can be sent again,
to any replica, whatever became of the last attempt, and each write is still made once.
"""

import json
import re
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from fractions import Fraction
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from math import ceil
from pathlib import Path
from typing import Any

import kedge
from kedge import Leg, Side

#: What a cent of each currency is worth.
WORTH = {"USD": 100, "EUR": 110}
POSTAGE = 50
FEE = Fraction(5, 100)
#: An order is found by its key, which lasts for seven days. So it must end before then.
ORDER_LIFETIME_S = 3 * 24 * 3600

Json = dict[str, Any]


def wallet(member: str, currency: str) -> str:
    return f"@member:{member}:{currency}"


def fee_on(price: int) -> int:
    return ceil(price * FEE)


class Market:
    def __init__(self, teller: kedge.Teller) -> None:
        self.teller = teller

    def join(self, member: str) -> Json:
        for currency in WORTH:
            self.teller.open_account(wallet(member, currency).removeprefix("@"), currency=currency)
        return self.wallets(member)

    def wallets(self, member: str) -> Json:
        shown = {"balance", "held", "limit", "frozen"}
        return {
            it: self.teller.account(wallet(member, it)).model_dump(include=shown) for it in WORTH
        }

    def review(self, member: str, case: str, *, frozen: bool) -> Json:
        """The first wallet has the decision, under its own key, so a late retry undoes no later one."""
        first, *others = (wallet(member, currency) for currency in WORTH)
        with self.refused_for_good(first, f"review/{case}") as key:
            self.teller.update_account(first, frozen=frozen, key=key)
        for other in others:
            while (wanted := self.teller.account(first).frozen) != self.teller.account(other).frozen:
                self.teller.update_account(other, frozen=wanted)
        return self.wallets(member)

    def lend(self, member: str, currency: str, case: str, *, limit: int) -> Json:
        with self.refused_for_good(wallet(member, currency), f"credit/{case}") as key:
            self.teller.update_account(wallet(member, currency), limit=limit, key=key)
        return self.wallets(member)

    def order(
        self, buyer: str, currency: str, order: str, *, seller: str, price: int, pay_in: str = ""
    ) -> Json:
        """Sets the price and the postage aside. The hold's metadata is the order's only record."""
        if type(price) is not int or price <= fee_on(price):
            raise ValueError("a price is a number of cents, of 2 or more")
        payer, total = wallet(buyer, currency), price + POSTAGE
        # An order that the hold would refuse should change no money first.
        if seller == buyer:
            raise ValueError("a member cannot buy from itself")
        payee = self.teller.account(wallet(seller, currency)).id
        # An order that was declined or given up stays so, and must change no money.
        earlier = self.teller.find(payer, f"order/{order}")
        if earlier and earlier.hold is None:
            raise kedge.Declined(earlier.reason or earlier.status, "the order has ended")
        if pay_in not in ("", currency):
            cost = ceil(Fraction(total * WORTH[currency], WORTH[pay_in]))
            sell = Side(wallet(buyer, pay_in), f"@dealer:{pay_in}", cost, pay_in)
            buy = Side(f"@dealer:{currency}", payer, total, currency)
            with self.refused_for_good(wallet(buyer, pay_in), f"order/{order}/exchange") as key:
                self.teller.exchange(sell=sell, buy=buy, key=key)
        terms = {"order": order, "buyer": buyer, "seller": seller, "price": price}
        with self.refused_for_good(payer, f"order/{order}") as key:
            hold = self.teller.place_hold(
                payer,
                payee,
                total,
                currency=currency,
                expires_in_s=ORDER_LIFETIME_S,
                metadata=terms,
                key=key,
            )
        return {"status": self.teller.hold(hold.id).status}

    @contextmanager
    def refused_for_good(self, payer: int | str, key: str) -> Iterator[str]:
        """A refusal leaves the key free, so a late copy of the request could still use it."""
        try:
            yield key
        except kedge.Refused as refusal:
            # If a copy has been quicker, this raises `TooLate`, and the caller asks again.
            self.teller.cancel(payer, key)
            raise kedge.Cancelled(refusal.reason, refusal.detail) from None

    def ship(self, buyer: str, currency: str, order: str) -> Json:
        """Pays the seller, the market and the courier, in one step."""
        hold, terms = self.find(buyer, currency, order)
        fee = fee_on(terms["price"])
        legs = [
            Leg(wallet(terms["seller"], currency), terms["price"] - fee),
            Leg(f"@fees:{currency}", fee),
            Leg(f"@courier:{currency}", POSTAGE),
        ]
        with self.refused_for_good(wallet(buyer, currency), f"order/{order}/ship") as key:
            return {"sale": self.teller.capture(hold, legs, metadata=terms, key=key).id}

    def cancel(self, buyer: str, currency: str, order: str) -> Json:
        """If it races with the shipment, the ledger lets one of the two end the hold."""
        hold, _ = self.find(buyer, currency, order)
        with self.refused_for_good(wallet(buyer, currency), f"order/{order}/cancel") as key:
            return {"status": self.teller.release(hold, key=key).status}

    def take_back(self, sale: str) -> Json:
        """The seller and the market give their shares back. The courier keeps the postage."""
        paid = self.teller.transfer(sale)
        ours = [self.teller.account(f"@{it}:{paid.currency}").id for it in ("fees", "courier")]
        if [leg.payee for leg in paid.legs[1:]] != ours:
            raise LookupError(f"there is no sale {sale}")
        refunded = 0
        for at, leg in enumerate(paid.legs[:2]):
            with self.refused_for_good(leg.payee, f"return/{sale}") as key:
                refunded += self.teller.refund(sale, "all", leg=at, key=key).legs[0].amount
        return {"refunded": refunded}

    def new_orders(self, cursor: str) -> Json:
        """For the warehouse, which keeps the cursor. It hears of each order once."""
        page = self.teller.events(cursor)
        holds = [it.data for it in page.events if it.type == "hold.placed"]
        ours = [it for it in holds if isinstance(it.metadata, dict) and "order" in it.metadata]
        orders = [it.metadata | {"currency": it.currency} for it in ours]
        return {"orders": orders, "next": page.next, "more": page.more}

    def find(self, buyer: str, currency: str, order: str) -> tuple[str, Json]:
        placed = self.teller.find(wallet(buyer, currency), f"order/{order}")
        if placed is None or placed.hold is None:
            raise LookupError(f"there is no order {order}")
        return placed.hold, placed.metadata


#: Each `*` is an argument, and so is each field of the body.
ROUTES: dict[str, Callable[..., Json]] = {
    "PUT /members/*": Market.join,
    "GET /members/*": Market.wallets,
    "PUT /members/*/reviews/*": Market.review,
    "PUT /members/*/*/credit/*": Market.lend,
    "PUT /members/*/*/orders/*": Market.order,
    "PUT /members/*/*/orders/*/shipment": Market.ship,
    "PUT /members/*/*/orders/*/cancellation": Market.cancel,
    "PUT /sales/*/return": Market.take_back,
    "GET /orders/after/*": Market.new_orders,
}


def answer(market: Market, request: str, body: bytes) -> tuple[HTTPStatus, Json]:
    try:
        for route, act in ROUTES.items():
            if found := re.fullmatch(route.replace("*", r"([\w-]+)"), request):
                return HTTPStatus.OK, act(market, *found.groups(), **json.loads(body or "{}"))
        raise LookupError("there is no such route")
    except (kedge.NotPaid, kedge.PartlyPaid, kedge.KeyReused) as error:
        # Each of these has used its key. A mere refusal has not, and so is no last word.
        return HTTPStatus.CONFLICT, {"error": error.reason}
    except (kedge.InvalidArgument, TypeError, ValueError) as error:
        return HTTPStatus.BAD_REQUEST, {"error": str(error)}
    except LookupError as error:
        return HTTPStatus.NOT_FOUND, {"error": str(error)}
    except kedge.KedgeError as error:
        if error.reason in ("no_such_account", "malformed"):
            return HTTPStatus.NOT_FOUND, {"error": error.detail}
        # The outcome is not known, and the caller sends the same request again.
        return HTTPStatus.SERVICE_UNAVAILABLE, {"error": error.reason}


def serve(market: Market, port: int) -> None:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, result = answer(market, f"{self.command} {self.path}", body)
            text = json.dumps(result).encode() + b"\n"
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        do_PUT = do_GET

    with ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        print(f"http://127.0.0.1:{server.server_port}", flush=True)
        server.serve_forever()


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    access = json.loads(Path(sys.argv[1]).read_text())
    serve(Market(kedge.Teller(access["url"], access["token"])), int(sys.argv[2]))
