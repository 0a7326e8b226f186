# ED23. The independent check's tap did not know a new message

## How it showed

**Found by** a run of the independent check, `python -m review`, which itself failed.

`python -m review --quick` failed now and then with "the tap must know each kind of frame". The ledger was not at fault.

## Cause

The fix of [CO46](co46-another-block-at-an-amendments-height.md) added `ToShard::WantLogged`, and `review/impostor.py` keeps its own list of a shard's messages.
That message is sent only while an operator waits for an amendment, so most runs never saw it at a tap.

## Fix

The list names it.

## Cost

None.

## Tests

`the_reviews_tap_knows_every_message_in_order`, in `crates/wire/tests/tap.rs`, compares both of the tap's lists with the source of `Message` and `ToShard`.
It fails at once with `want main block` taken out of the list.

## A second case

The fix of [CO53](co53-a-main-block-that-no-shard-has-logged.md) added `WantMainBlock`, which the tap did not know either. That message is sent only when a cut waits, so one run passed and the next failed.
The tap now names all 17 kinds of `ToShard`, and still fails on one that it does not know. A second independent review read that added name, and wrote the test above.

## Review

An independent review compared both of the tap's lists with `Message` and `ToShard`, entry by entry, and its length of a hello with the node's. They agree.
The other messages that are new since a84b6c6 (`AskLineage`, `Lineage`, `Moving::Order`, `ToMain::Logged` and `NewestAnchor::Edition`) lie within kinds that the tap knows, and it looks no deeper.
The check still fails on a kind that it does not know, and nothing else in the tap changed. That review ran no `python -m review` of its own.
