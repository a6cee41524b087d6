# After a recovery, the next statement skipped acknowledged posts for good

**Found by** an independent test of the clients, by a model.

## How it showed

A statement closed at entry 1,200, and a recovery took the merchant back to 900. Then came 50 new posts and the 300 repeats. The documented loop went on from 1,201,
so the 50 were on no statement, and 50 others on two.

## Cause

A statement was continued from a number, and a recovery gives lost entries' numbers to others.

## Fix

It is continued from a `Bookmark`, which has a hash of the entries that it has passed, and the key group's lease sequence. If that shows a recovery, `EntriesAfter` reads those entries
again, and fails with `ErrRewritten` if they differ. The service's pages carry the same bookmark. On real processes the finder's case now gets that error, and the bookmark from entry 900 gives the other 350.

`Entries` and `first_seq` still read by number, and cannot notice: a reader who saw the lost entry 1,200 and one who saw the new one send the same request.

| Idea | Why not |
|---|---|
| Never use a number again | Numbers have no gaps, and the survivors do not know how many were lost |
| Fail if the start is past the newest entry | The repeats soon fill the numbers again |
| Compare only the closing entry | It can be the same after different entries |

## Cost

A hash of each entry that is read. After a recovery, one reading of all that a bookmark has passed, which for a large merchant needs a long deadline in the service.

## Tests

`TestAStatementDoesNotGoOnFromEntriesThatHaveBeenLost` in `ledger`, which fails without the comparison, and `TestTheLedgerServicePagesAStatementByBookmarks` in `test/faults`.
