# TL7. A reference of 32 digits was paid again once rounded

## How it showed

**Found by** an independent test of files.

`20270131000417230042100100001257` was paid, and then so was `20270131000417200000000000000000`.

## Cause

Both were taken for ids in hexadecimal, and all ids had one form.

## Fix

An id with at most 15 significant digits has a form of its own, so it is held back beside a longer one of the same value. An independent test of that fix (TN2) showed that digits can be cut off as well as rounded, so both values count.

## Tests

`an_id_of_32_digits_may_be_one_with_its_rounding_and_not_with_its_neighbour`
