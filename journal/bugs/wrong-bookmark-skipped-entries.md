# Another merchant's bookmark, or one from before an erasure, skipped entries

**How it showed.** A bookmark that had passed three entries of one merchant was used for another, and for the first after its keys were deleted and four new posts made. Both statements had one entry of four, and no error.

**Cause.** A bookmark was checked against the entries only if the lease sequence had leapt, as it does in a recovery.

| Option | Fault |
|---|---|
| Check the whole hash on every call | Each page of a statement reads the merchant's whole history |
| Check only the last entry passed | A corrected import can end with the same entry |
| Add fields for the merchant and its history | Programs store the four numbers that the manual names, and would drop a fifth. The service's text form would change, and nodes of 0.2 would call it invalid during an upgrade |
| **Put both into the fourth number** | It is a hash, so a changed history is missed once in 2^38 |

**Fix.** The fourth number is a hash of the merchant, the revision at which its head was created, and its range's recoveries. If it differs, the entries are read again, as after a recovery. If its merchant part differs, the call is
invalid, even where both merchants have the same entries. The usual call takes no more requests than before.

A bookmark of 0.2 is read again once and then goes on. It names no merchant, so it is still accepted for another whose entries up to there are identical, times included. A program built on 0.2 and one built on 0.3 passed one bookmark back and forth, against nodes of each release, and got every entry once.

**Tests.** `TestAnotherMerchantsBookmarkIsRefused`, `TestABookmarkFromBeforeAnErasureIsRefused` and `TestABookmarkThat02GaveGoesOn`.
