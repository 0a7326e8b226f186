# 285. What a file, or a silent shard, can show

## Rounded names among whole ones

One whole long number switched off the check of [264](264-from-the-docs-alone.md). Refusing every round name would refuse any ten card numbers, and `--distinct-zeros` would become a habit. So a new name is refused on evidence:

- The file has more round names than chance explains, by four standard deviations. Those beside another of its numbers do not count: the first rule refused sequences and sub-accounts. A true file can be refused for that: about one in twenty at the worst size, such as 500 names of 19 digits.
- The ledger has a number that rounds to it, and that the file leaves out. 264 thought that too dear. But a true file has one round name for each 10^k, so it comes to 1.5 lookups a line. Leaving out the file's own names spares a resumed import of a sequence.
- The name is whole, and its rounded form is open with the same opening balance.

A dry run of 200,000 new long numbers took 3.8 to 3.9 s in a test build, against 1.1 to 1.7 in the last release build, once each at a load of 220. Other names cost nothing. A first import with few rounded names of 16 or 17 digits still passes, and so does a customer who is in one file in both forms.

## `1,2,1250,4999`

[235](235-five-notes-looked-at-again.md) is right that the row alone has the bytes of a right one. The other rows can tell: a number beside the amount is refused where half of them have none, or most have one of quite another length. The price is that a right file with a minority of bare numbers as references needs quotes or `--total`. The first rule would also have refused a long file of random hexadecimal references, since some are all digits, so codes of one length count as alike. It also refused counters and a tax of 0 before the amount, so lengths count only after it, and blank cells not at all.

## A closed trial payee

| Option | Why, or why not |
|---|---|
| Wait for the credit, as for any other payee | 9ce1192c documents that a trial payee's shard is not asked, and fault trials rely on that. |
| Refuse to close trial accounts | It keeps both promises, but closing one is how people try closing. |
| **Tell a slow shard from a stopped one** | Built. The command waits for as long as three members give their status. |

An election or an overload no longer gives exit 0 for a closed payee. A shard that has lost its majority still does, and so does a closing after the command has seen the payee open. A paused shard now costs 5.6 s instead of 2.
