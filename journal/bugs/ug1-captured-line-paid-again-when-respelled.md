# UG1. A line that a capture had paid was paid again once its reference was respelled

## How it showed

**Found by** an independent test of the fixes to clients. A hold of 100 with the reference `4711-01` was captured for 80. A line for 80 with the reference `Jan-11` was paid, and the payee had 160.

## Cause

A capture counted only for a line with its hold's very reference. The search for other spellings saw only the payment into the hold, which has the hold's account and amount.

## Fix

Payments and legs of captures are noted by one function, `Paid::add_as`, and taken out alike when they come back. It costs one lookup for each leg that may have paid a line.

## Test

`a_line_that_a_capture_has_paid_is_held_back_under_another_spelling`.
