# Programs of 0.3 miss two of the ledger's new rules

**Found by** independent tests of the ledger, by models. The rules are in the `ledger` package, which lives on in users' programs. No cluster version reaches those.

## A capture got both `declined` and `hold-ended`

It showed once, with copies of one capture from both releases. We could not find that run's record, so the cause comes from 0.3's source.
Release 0.3 records a decline as a post in the first account, on the sole condition that the ID is free. This release records `hold-ended` [as a note](../ledger-final-answers.md), which leaves the ID free on purpose.
So a copy from 0.3 that broke its floor just before the hold ended can still record its decline after that note. Neither answer moves money.

Letting the note outrank the decline only changes which caller sees its answer change. Using up the ID would break the documented way to pay a lost capture.
That is `older-program-changes-a-refusal`. `TestAnOlderProgramsLateDeclineChangesNoAnswer` sends such a decline, and fails if any money moves.

## A suspended account gives receipts

A post's first condition is that its ID is unused. If that fails, 0.3 answers from the record, and never parses the head. The record may be that of a lost entry.
To stop that, a suspension would have to hide every record, or the store would have to know the ledger's format.
That is `older-program-ignores-a-suspension`. `TestAnOlderProgramGetsNoReceiptFromASuspendedAccount` fails if the same batch can make a new entry.
