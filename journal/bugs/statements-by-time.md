# Statements by time missed entries

## Who found it
An independent test of the ledger and its clients, by a model. The feature was never released.

## How it showed
A post dated yesterday, made before today's first post, was on no statement: the statements added up to 107, and the
balance was 5,107. One post dated a month ahead emptied every statement until that date, and nothing could repair it.

## The cause
`FirstAt` and the service's `Statement` found a period's ends by a bisection of the highest time so far. Those times are
the callers'. Nothing recorded when an entry was booked, or that a period had been closed.

## The fix
`FirstAt`, `from_unix_milli` and `until_unix_milli` are gone. A statement starts just after the last entry of the one
before it. The store gives those numbers in order and without gaps, so no clock takes part.

## What was considered
A booking time from the poster's clock fails in the same two ways when that clock is wrong, and also when a post is in
flight at midnight. A sound one needs the store to stamp entries, which batches cannot ask for. The old test compared
`FirstAt` with its own definition on a finished ledger, so it never issued a statement and then posted.

## The cost
The caller keeps one number for each merchant, and a period ends when its statement is read, not at an exact time.
Finding the entries of a date takes a walk. The format still stores `LATEST`, which only `Reconcile` reads.

## The test
`TestStatementsJoinUpWhateverTimesPostsHave` follows the documented recipe, with posts dated 1970 and 9999. It cannot
fail on the earlier code, since the fix removes the faulty calls.
