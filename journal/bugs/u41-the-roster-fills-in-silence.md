# U41. The roster could fill with no warning

**Narrowed.** The limits stay.

**Found by** a reading of the limits. A ledger takes 8,192 amendments and 131,072 revocations, and nothing showed how many it had had.

Main members now have the gauges `roster.amendments` and `roster.revocations`, so `KedgeLimitNear` fires at four fifths. To lift the limits, the roster would have to forget amendments, which evidence refers to. That was not tried.

Raising the limit to 131,072 was tried, and the expected failure then passed. It was taken out, because it only moves the limit. The roster also travels whole, and so many relocations with the longest names would take about 70 MB, where a control message may have 32 MiB.

The test is `main_members_show_how_full_the_roster_is`. `after_8192_other_amendments_a_node_can_be_moved` is expected to fail.
