"""Names, currencies, holds, refunds, controls and events, beside the keyed callers."""
