# 163. A reader says that it knows currencies, or is refused them

A program from before currencies would take 250 euros for 250 of its own money. Showing it a balance of zero, as gRPC did, is a wrong answer too.

A call now says `level=2`, or is refused anything in another currency. Over gRPC that is metadata, because a payment's id is a request message by itself and has no room for a field.

A statement's page and a past balance do not carry a currency. Putting it in each index row would cost every plain payment. An account has its currency for life, so the gateway takes it from a line that moves money, or else reads the account.
At first it skipped that read while its roster had one currency, which [222](222-races-with-closing-and-rekeying.md) undoes.
