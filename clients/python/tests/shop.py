"""A shop that charges a customer's account, and ships only once it is credited and final.

    python shop.py CLUSTER_FILE KEY_FILE ORDER CUSTOMER SHOP PRICE

Kill it anywhere, and run it again: the customer is charged once. The nonce is on disk before the
ledger hears of it, so a second run sends the same transfer, and gets the first one's outcome.
The books, shop.db, are kept beside the key file. An order that is not in them is first looked for
in the customer's statement, since a copy of the key with other books may have charged it.
"""

import re
import sqlite3
import sys
from contextlib import suppress
from pathlib import Path

import kedge


def charge(
    client: kedge.Client, key: kedge.Key, home: Path, order: str, bill: kedge.Transfer
) -> None:
    """Returns only once the shop has been credited with this bill."""
    # Each statement commits. On a slow disk, other runs can hold the books for many seconds.
    books = sqlite3.connect(home / "shop.db", isolation_level=None, timeout=100)
    books.execute("CREATE TABLE IF NOT EXISTS charges (id TEXT PRIMARY KEY, transfer TEXT)")
    books.execute("CREATE TABLE IF NOT EXISTS ledgers (id BLOB PRIMARY KEY)")
    ledger = client.ledger().ledger_id
    books.execute("INSERT OR IGNORE INTO ledgers VALUES (?)", (ledger,))
    if books.execute("SELECT id FROM ledgers ORDER BY rowid").fetchall()[0] != (ledger,):
        # A restore sets nonces back, so a saved one may be free again though its order is paid.
        sys.exit("shop.db is of another ledger; if that was restored, settle its orders and move it")
    is_new = False
    while True:
        rows = books.execute("SELECT transfer FROM charges WHERE id = ?", (order,)).fetchall()
        if not rows:
            found = client.transfer_for(bill).model_dump_json()
            insert = books.execute("INSERT OR IGNORE INTO charges VALUES (?, ?)", (order, found))
            is_new = insert.rowcount == 1
            continue  # Another run may have got in first.
        saved = rows[0][0]
        transfer = kedge.Transfer.model_validate_json(saved)
        if transfer != bill.model_copy(update={"nonce": transfer.nonce}):
            terms = f"{transfer.amount} from {transfer.payer} to {transfer.payee}"
            sys.exit(f"{order} has already been billed differently, as {terms}")
        try:
            client.submit(client.sign(key, transfer))
            return
        except kedge.Refused:
            # A bill that was never sent must not hold the order's name. An earlier run's may have
            # been sent, and even cancelled, so its row stays.
            if is_new:
                books.execute("DELETE FROM charges WHERE id = ? AND transfer = ?", (order, saved))
            raise
        except kedge.NotPaid as error:
            is_cancelled = error.payment.record and error.payment.record.kind == "cancelled"
            if is_cancelled and void(client, key, bill):
                # Whoever cancelled it has been told that it will not be charged, so its row stays.
                sys.exit(f"{order} was cancelled, and will never be charged")
            # The nonce is used, so this transfer can never be paid. Only now is another safe.
            books.execute("DELETE FROM charges WHERE id = ? AND transfer = ?", (order, saved))
            if not isinstance(error, kedge.Conflict) and not is_paid(client, bill):
                raise


def is_paid(client: kedge.Client, bill: kedge.Transfer) -> bool:
    """Whether any copy of the key has charged the order."""
    next_nonce = client.account(bill.payer).nonce
    return client.transfer_for(bill).nonce < next_nonce


def void(client: kedge.Client, key: kedge.Key, bill: kedge.Transfer) -> bool:
    """Makes sure that no copy of the key will charge the order, unless one already has.

    A cancellation has no reference. So the customer pays this one to itself, which every copy sees.
    """
    mark = bill.model_copy(update={"payee": bill.payer, "amount": 1})
    while True:
        found = client.transfer_for(mark)
        if found != mark.model_copy(update={"nonce": found.nonce}):
            return False
        with suppress(kedge.Conflict):
            client.submit(client.sign(key, found))
            return True


def ship(home: Path, order: str) -> None:
    """A crash can repeat this step, so the warehouse goes by the order's name."""
    Path(home, "parcels").mkdir(exist_ok=True)
    Path(home, "parcels", order).touch()


def main(cluster: str, key_file: str, order: str, customer: str, shop: str, price: str) -> None:
    if not re.fullmatch(r"\w[\w.-]*", order):  # It must do as the name of a file.
        sys.exit("an order's name is made of letters, digits, dots and hyphens")
    home = Path(key_file).resolve().parent  # Every run must find the same books.
    try:
        bill = kedge.Transfer(
            payer=int(customer),
            nonce=0,
            payee=int(shop),
            amount=int(price),
            reference=kedge.reference(order),  # It tells this order from another of the same price.
        )
        if bill.amount == 0:  # It can never be paid, and in the books it would hold the name.
            sys.exit("the price must be above zero")
        with kedge.Client(cluster) as client:
            charge(client, kedge.Key.load(key_file), home, order, bill)
    except kedge.InvalidArgument as error:
        sys.exit(error.detail)
    except kedge.NotPaid as error:
        sys.exit(f"{order} was not paid, and the customer has the money: {error}")
    except kedge.NotKept as error:
        sys.exit(f"{order} is not charged now, as the ledger cannot tell if it was: {error.detail}")
    except kedge.KedgeError as error:
        # Even `Refused` speaks only for this run. An earlier one may have got through.
        sys.exit(f"{order} is not settled, so run this again: {error}")
    ship(home, order)
    print(f"{order} is paid and shipped")


if __name__ == "__main__":
    if len(sys.argv) != 7:
        sys.exit(__doc__)
    main(*sys.argv[1:])
