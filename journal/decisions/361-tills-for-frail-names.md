# Tills for names that a spreadsheet can change

[Decision 360](360-files-that-fail-safe.md) left two lists in the check of imports: the spellings of a whole number, and the months of seven languages. [TU5](../bugs/tu5-a-padded-name-was-funded-again.md) went through both. `4711` is an ordinary name, so the doubt lies in the earlier name, of which the ledger has only a hash.

| Option | Result |
|---|---|
| Look up more spellings | Not built. Zeros with decimals make about 100 lookups a name, and the dates of a serial number are still missing. |
| Hold back every number whose balance a left-out account began with | Not built. It refuses the second half of any large file of numbered customers, and all new numbers after pruning. |
| Mark the funding with another reference or key | Not built. Every import of numbers would read all earlier ones, and pruning would hide whether there was a mark. |
| **Fund such names from tills of their own** | Chosen. Their statements list just those accounts. That the tills exist outlasts pruning and restores, so a ledger that never imported such a name refuses nothing new. |

The rule does not ask what becomes what. It asks whether the old name can be taken for a value, and whether a value can be written as the new one. The second needs no months. The first takes them from the Unicode CLDR, for every language with a code of two letters, because `cust-27` and `lut-27` differ in nothing else.

## Cost

- Up to 4,096 more empty accounts in a currency, one for each bucket with such a name.
- 4,096 more lookups for each currency at the end of an import, and as many before it if a new name is a number.
- Once such a name's funding is pruned or restored, new numbers in its currency need `--distinct-names`.
