# 820. Payout files with no classifier

## The problem

Four rounds of testers had a line paid twice, each time because a list lacked a form: a year, a code page, a weekday, a long reference in other capitals. [481](481-runs-instead-of-guesses.md) replaced guesses at *which* value a spreadsheet writes by a guess at *whether* it writes one, and kept the guesses about text. That was still a list.

No rule over two texts can be right. `invoice-41` and `invoice-42` are two bills, and `2027013100004711` and `2027013100004710` are one. `Jan-31` can be saved as `Jan-27`. So the answer must come from somewhere else than the texts.

## The design

References are compared byte for byte, and in no other way. Each of the payer's payments that has a reference is then one of three things: of this file's run, a line's by its very reference, or a **stray**. A run's payments are matched to lines by payee and amount. A stray that shares a payee or an amount with an unpaid line stops the file, until the user says that the file is new. About 450 lines of classifier, a list of 254 words and a dependency are gone.

| Question | Options | Choice |
|---|---|---|
| Where the ledger records a run | The reference, as in 481. A payment of the payer to itself before the lines. The metadata of each line's request. Nowhere: a nonce or a date on the command line. | Metadata. With the reference, no payee of a payroll would see what it is paid for. A marker cannot say where its run ends, since a closing one is declined once the payer is empty, so another program's payment could pass for a line's. A date cannot tell two files of one day apart. Metadata needs no new format, and events show it. |
| Reading it back | A question for each payment, or for each batch | For each batch. A batch's payments are the payer's next orders after its cancellation, so they are a prefix of that block's, and one question about the last nearly always settles them. |
| Next month's file, against the same file under a new name | Refuse only equal references. Refuse equal totals. Have the user name the run before. | `--after NAME`. The first is the old mistake, and the second fails once a line is added. The name ages: a command that is kept and renamed meets its own run, which comes later. |
| Which strays count | All. Those with the same terms. Those with either term. | Either, since an edit and a respelling come together. All of them for a file with no name, which has nothing else to show that a line was edited twice. While sending, only the same terms, so that two files can be paid side by side. |
| Equal lines in one file | `--total`, as before, or a flag | A flag. A tester's total was added up from the joined file. |
| A payer that leaves the file | A register that all payers share. Each payer's payments name the next payer. The payees' statements. | The payees. No account is shared by all payers, and a ring breaks when the only payer changes. It reads every unpaid line's payee once some line is paid, and 1,024 before that. This part is a search with bounds, and the manual says so. |
| Whether `--run` is required | Yes, or only once there is a doubt | The second. A first file and an old file that grows go on working. |

## What it costs

`scripts/payout_file.py`, once each, on four cores of a machine with a load of 80. The old command is a release build of 594fa110, and the new one a development build. Times are in seconds, with the command's CPU time in brackets.

| File | Before | After |
|---|--:|--:|
| 100,000 lines of one payer | 7.0 (2.4) | 6.2 (2.1) |
| The same again, all paid | 2.1 (1.7) | 2.1 (1.5) |
| 20,000 lines of 10,000 payers | 13.3 (7.0) | 15.7 (9.1) |
| The same again, all paid | 2.2 (2.0) | 3.3 (3.0) |

A file that is partly paid also reads its payees. A dry run with 50,000 of them took 6 s.

- A second file from one payer needs `--run`, and one that follows files of 4a168be5 needs `--after-checking` once.
- A line `invoice-41` is refused beside a teller's payment `invoice-42` on the same terms, until it is checked. That is the price of refusing the rounded number. If a released hold had the line's very reference, the ledger shows that the line was not respelled, and only payments by nonce hold it back, since no file pays by key. A program that holds a bill under one spelling and pays it by key under another is then not caught.
- With `--after`, last month's invoice in other capitals is paid again. The old rule caught that for up to 16 bytes. The very same reference is still refused.
- A name that is used for a second file, with the same terms, has that file reported as paid. The command says so on stderr, and cannot know.
- A run of one line takes two nonces, since only a batch has metadata.

## A wrong guess

A line takes 89 bytes of a batch, by a count from the types. It takes 93, and a long name had its batch refused. A test with the longest name now sends whole batches.
