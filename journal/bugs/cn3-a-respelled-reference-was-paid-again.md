# CN3, CT2, CN22, K14. A respelled reference was paid again

## How it showed

**Found by** an independent test of clients. `4711-01` became `Jan-11`, and was paid twice.

## Cause

The check listed the forms that spreadsheets were known to write.

## Fix

With the same payee and amount, a line is held back unless something shows that its reference is new. K14 is only narrowed: a known respelling is found after an edit of the payee or the amount, but not of both.

## Tests

`a_respelled_reference_is_held_back_in_any_form_and_after_an_edit_of_one_term`.
