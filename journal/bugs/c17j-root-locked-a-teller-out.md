# C17j. Root locked a teller out

## How it showed

**Found by** an independent test of connectors. The teller could not read its cluster file.

## Cause

A replaced file became the writer's.

## Fix

It keeps its owner.

## Tests

`a_replaced_file_keeps_its_owner`.
