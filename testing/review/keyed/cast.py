"""The accounts of a keyed run. One custodian owns them all."""

TREASURY = 0
#: These never run out. Two of them share a bucket.
RICH = [100, 101, 102, 103, 4196]
#: These often run out, so that a retry of a decline would succeed if it ran again.
POOR = [110, 111, 112, 113]
#: This one pays by nonce while tellers pay from it by key.
MIXED = 120
#: These are only paid.
SHOPS = [130, 131]
#: Only a wide ledger has these. Each has one caller, who waits through a rebuild.
WAITERS = range(200, 212)
#: These are never opened.
STRANGERS = [1_000_000, 1_000_001]

FUNDS = dict.fromkeys([*RICH, MIXED], 10**9) | dict.fromkeys(POOR, 2000)
#: What the market gets of each currency. None of it comes to the accounts above.
MARKET_FUNDS = 10**9
PAYERS = list(FUNDS)
ACCOUNTS = [*PAYERS, *SHOPS]
