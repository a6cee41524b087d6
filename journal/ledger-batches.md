# The batches that write the ledger

Up to release 0.4, any program could write the ledger by sending general batches, so the manual specified them. Now leaseholders make the entries, and refuse such batches once the upgrade is final. Package `ledger` still sends them until then,
and still follows the rest to settle transfers, to archive and to check an account after a recovery. The order of the steps is what keeps a post from applying twice, so they are recorded here.

[The ledger's format](../ledger/FORMAT.md) defines the keys and values, and the [test vectors](../ledger/testdata/vectors.md) show the batches in full.

## Posting

A post must find its ID's earlier record, even while that record is being moved to the archive. For that, keep a number `C` for each merchant. It starts as 0, and is otherwise a `COPIED` that an earlier answer showed.

1. If `C` is above 0, get `M~id/ID`. If it exists, go to step 4. `C` must not change between this read and step 2.
2. Send this batch. `head[n]` means `key: M}/balance, field: n, fields: 6`.

   ```
   if    0  version of M}/id/ID = 0
         1  integer head[PURGED] < C + 1
   then  0  batch: if version of M}/balance = 0, then put M}/archived "v2"
         1  add head[WRITTEN] 160 + 2 * IDLENGTH + the length of the data
         2  batch:
            if    integer head[BALANCE] > FLOOR - AMOUNT - 1       only with a floor
            then  0  add head[SEQ] 1
                  1  add head[BALANCE] AMOUNT
                  2  add head[LATEST] 0, raise_to TIME
                  3  put M}/e/<0, 12 digits>  "v2 <1> <2> TIME AMOUNT IDLENGTH IDDATA"
                  4  put M}/id/ID             "<0> <1> DIGEST"
            else  0  put M}/id/ID             "declined DIGEST"    only with a floor
                  1  add M}/refused 1                              likewise
         3  get M}/balance                                         only if C is above 0
   else  0  get M}/id/ID
         1  get M}/balance
   ```

   `<n>` is a splice of operation `n` of the same branch. Work out `FLOOR - AMOUNT - 1` without overflow. If it is below
   -2^63, post as if there were no floor. If it is above 2^63 - 1, use that. [Dates](../ledger/FORMAT.md#dates) says what to send as `TIME`.
3. Act on the response.

   | Response | Meaning |
   |---|---|
   | It succeeded, and so did operation 2 | The receipt: `SEQ` and `BALANCE` are the numbers of that batch's operations 0 and 1. Take `C` from operation 3, if it was sent |
   | It succeeded, and operation 2 did not | Declined |
   | Condition 0 failed | Go to step 4 with the record that came back |
   | Condition 1 failed | IDs have left since `C`. Take `C` from the head that came back, and go to step 1 |
   | `CODE_NOT_INTEGER` | The merchant is of format 1. [Upgrade](../ledger/FORMAT.md#format-1) it, and go to step 1. A second time, it is damaged |
   | `CODE_OVERFLOW` | If the head shows that the account has had a hold, go to step 1 with [that form](#holds) of the batch. Otherwise go to step 1, with a batch of `put M}/id/ID "overflow DIGEST"` and `add M}/refused 1` as operation 2. If that batch succeeds, the post is declined. If it overflows too, the account is closed |
   | Any other error, or none | No answer yet. Go to step 1, now or later |

4. The ID has a record. If its `DIGEST` is not this post's, that is a conflict. Otherwise the record is the answer.
   But if the data starts like a [leg's](#transfers), with 32 lower-case hexadecimal digits and a space, a record of the other kind of call is a conflict too. A receipt's kind shows in its entry's `TIME`.
   A refusal of such data is written with the [note](../ledger/FORMAT.md#notes) `hold=ID`. If that is missing, take the refusal for your own kind.

Condition 1 is what stops a double post. Without it, a repeat whose ID was being archived could find it in neither place.

## Transfers

A transfer is one transaction, with a commuting part for each leg. A `LegOp` stores what the part below does, apart from the [effective date](../ledger/FORMAT.md#effective-dates), and a capture deletes its hold's keys at once. Do a post's step 1 for each leg first.

```
if    a post's conditions, with this in place of condition 1: value of M}/currency = CURRENCY
then  the five operations that make a post's entry and receipt, with a floor as the min of the add to head[BALANCE]
      add head[WRITTEN], as for a post
      add head[PURGED] 0, max C
      add head[COPIED] 0                  its result is the next C
```

If the transaction does not commit, read each leg's head, currency and record of the ID, and take the first row that applies.

| If | Then |
|---|---|
| No leg has its receipt, and a record is a refusal of this leg, or else one is a conflict | That is the answer, unless it is a conflict and an account has the [note](../ledger/FORMAT.md#notes) of an obstacle |
| Every leg has its receipt | They are the answer |
| Some legs have theirs | Send those of the other legs that can be posted, if the currencies still add up. Report damage for any that is left |
| An account is not open, or none is closed and the currencies do not add up | Report that, and record nothing |
| An account is closed, or else a capture's hold has ended or was declined | Record the note of that obstacle |
| A floor or an overflow of a balance undid it | Record the refusal under the ID |
| Otherwise | Send it again |

Before you record either, look in every account for the note of an obstacle, which is then the answer. Otherwise send a transaction with a part for each account that is not closed. Each is a leg's part, with the record in place of the
entry and receipt, and with the condition that the note is missing in place of the currency's. The refusal is the answer only if that commits.

A [claim](../ledger/FORMAT.md#records-and-claims) that cannot be made is an obstacle, and a repeat makes one that is missing.

## Holds

Before an account's first hold, a transaction of one part puts `M}/funds` from the head's `BALANCE` and `WRITTEN`, and raises `head[WRITTEN]` to 2^63 - 2. From then on, a post or a leg
has the condition that `head[WRITTEN]` is that number, adds to `funds[WRITTEN]` in its place, adds its amount to `funds[AVAILABLE]` too, and tests its floor there.

A hold's first answer and its end are [notes](../ledger/FORMAT.md#notes). A hold is placed by a post's batch for the first of these, which moves the amount from `AVAILABLE` to `HELD` and writes the hold's keys in place of an entry. Capture, void and expiry each
have the condition that `M}/hold/ID` still has its amount and time, move that back, and write the second record. Expiry also needs `EXPIRES` to be below the store's clock, and a capture needs it to be above.
End the overdue holds before any answer that depends on them. A read misses a hold that is still being replicated, so record a decline only if you have looked for them after a write of the same call has returned.
Scan `M}/due/` with `pending_puts`. A hold that it names has an unfinished capture: count it as open, and end it only before a decline.
If you cannot write, subtract from `HELD` the amounts in `M}/due/` that are over a second before the store's clock. A capture's `NAME` covers the key `M}/hold/ID` too, after the last line feed.

A capture's lost leg is posted even if its hold is not open. If the hold has no first answer, that leg writes both notes as `captured`, on condition that the first is still missing. If another capture has ended the hold, report damage. A capture that keeps its hold open writes `expired` there, and reports none.

## Opening and closing

An account is open while its head exists and is not closed. To give it a currency, send a post's operation 0, `add head[COPIED] 0` and `put M}/currency`,
on condition that this key is missing and the account is not closed.

To close it, raise `WRITTEN` to 2^63 - 1, on condition that the head exists and `BALANCE` and `funds[HELD]` are 0. Every post adds to `WRITTEN`, so
the store then undoes each new one with `CODE_OVERFLOW`, whichever release sent it.

## Dates

Before you report a day as over, make today's mark unless a later day than that one has a mark. To count the entries before a day, start at 0, and for each power of two from the
highest down, add it if the entry with that number exists and has an earlier date. Unlike other searches, this gives the same count later even if some dates are out of order.

## Archiving

Archiving copies records out of the key group, and deletes the originals only after posters can know of the copies. First upgrade the merchant if it is of format 1. Then do this for any set of its IDs:

1. Copy each record from `M}/id/ID` to `M~id/ID`, and wait until every copy is acknowledged.
2. Send `add head[COPIED] 0`, and note the response's revision, `V`. Then send one batch of `add head[COPIED] 1` and
   `add head[COPIED] 0, raise_to V`. The last result is the round, `R`.
3. [List](#lists-of-declines) the IDs whose record is `declined` or `overflow`, if there are any.
4. Delete the records from `M}/id/`, in batches that each start with `add head[PURGED] 0, raise_to R`.

Revisions go forward across a restore or a recovery, so a later round is above any `C` that a poster still remembers.

A post is turned away only if `PURGED` has passed its `C`, so a pause between steps 2 and 4 lets busy posters learn `R` at
no cost. Entries need no round: copy them to `M~e/`, and then delete them, oldest first and never the newest, in batches that extend [the fingerprint](../ledger/FORMAT.md#the-fingerprint). Any number of
archivers may run at once, and one that stops at any point leaves nothing to repair. `put_many` copies up to 1,024 keys in one write.

Set its `first_range_only`, since you must [know each range that took a copy](#after-a-recovery). Its result's `number` then counts the keys written. **Send the rest again before you delete any original.**

A client whose post takes `WRITTEN` past a multiple of 8 MiB, from 24 MiB on, should archive. It first sets `M}/sweep` to
`WRITTEN`, on condition that the key is missing or more than 8 MiB behind. It renews that twice a second, and deletes it at
the end. The claim only saves repeated work.

### The fingerprint

Read the entries to be deleted, then get `M}/moved`, and extend it by those above `LAST`. If it is missing, or would have a gap, start at the first of them.
The batch that deletes them puts the new value, on condition that the stored `LAST` is lower.

### Lists of declines

1. Get `M}/listed`, which is the first new list's `PREVIOUS`. Leave out any IDs that you find by following the chain back from it, and stop if none is left. Then send `add head[COPIED] 0`, and note the response's revision, `L`.
2. Put the lists, and wait until each is acknowledged. A `NAME` is `L` padded to 19 digits, a `.`, and the list's number from 0, padded to 3.
3. Set `M}/listed` to the last name, on condition that it is unchanged. If it has changed, delete your lists and go to step 1. Never delete them after an error, since the write may have applied.

Only lists whose `L` is above a record's `mod_revision` can have its ID, unless the record has been [put back](#late-copies) in the group. `M~id/ID` then exists before you copy it.

[After a recovery](#after-a-recovery), the lists count as copies, and step 3 as a delete, with `L` as `V`. A list that the chain does not reach means nothing.

## After a recovery

A [recovery](../docs/backup.md#recovering-from-a-lost-majority) can take the group and the archive back to different moments. A restore counts as a recovery of every range. Let `K` be the number in `M}/checked`, or 0. A response
is from a range that has been rebuilt since the last check if its `recovery_epoch` is above `K`. A restore starts no epoch, and nor does a recovery before the cluster has been upgraded to 0.3.
So if `recovery_epoch` is 0, the test is whether `lease_sequence` is `K + 2^20` or more.

| Before you | There must be no such response from |
|---|---|
| Conclude that an ID is not in the archive | That read |
| Use a record or an entry from the archive | That read, or a later read of the group |
| Delete what you have copied | The group, or any range that took a copy, asked after the copying |

A post that finds no ID in the archive may rely on a `K` above 0 that it remembers. Its batch then has a third condition, `integer M}/checked > K - 1`. If that fails,
forget `K` and start again.

If there is such a response, check the merchant, and then start the call again:

1. Raise `M}/checking` to the highest `recovery_epoch` or `lease_sequence` that you have seen.
2. Replace with `lost DIGEST` each record in `M~id/` whose `SEQ` is above the head's, whose live entry has another ID, or whose ID has another record in the group.
   Do the same to a note that is neither in the group nor listed, and to its last stamped copy.
   Do so on condition that its revision is unchanged. Never delete one: a later recovery can bring its history back, and only the key then leads a repeat to a check.
3. Check that the entries have no gap, add up to the balance, match `M}/moved`, and each have the record of their ID. If not, report damage.
4. Follow the lists back from `M}/listed`. If one is missing, or has an ID whose record is not a refusal, report damage. An ID's record here is `M}/id/ID`, or else,
   if `M~id/ID` exists, the last stamped copy, or else that key. Report damage too if the lists and the group's refusals have fewer than `M}/refused` IDs between them.
5. Raise `M}/checked` to the number of step 1.

A batch that deletes from the group first touches the head, and goes on only if the head's revision is below `V + 2^20` and neither `K` nor `M}/checking` has risen
since before the copying: see the vectors. `M~e/` can have entries of a lost history, so read from it only the numbers below the oldest live entry.

### Late copies

A copy from a lost history can arrive after the check, and can overwrite a key. So these rules hold while `K` is above 0. `STAMP` is the
original's `mod_revision`, or `K` if that is higher, padded to 19 digits, and `HEX` is the ID in lower-case hexadecimal.

- Copy an entry to `M~e/SEQ.STAMP`, and not to `M~e/SEQ`. Of the keys with one `SEQ`, the last in key order is the entry.
- Copy an ID's record to `M~stamped/HEX.STAMP`, and once that is acknowledged, to `M~id/ID` as well.
- An ID with no `M~id/ID` is not in the archive. If it has one, get the head, `M}/listed` and `M}/id/ID` in one batch, and take the first row that applies.

| If | The ID's record is |
|---|---|
| `M}/id/ID` exists | That one |
| `PURGED` is 0 | None |
| `M~id/ID`, or else the last stamped copy, is a receipt whose entry exists and has the same ID, balance and digest | That one |
| The ID is a note's | The last stamped copy, or else `M~id/ID`, if the lists from `M}/listed` back have the ID. Otherwise none |
| The last stamped copy, or `M~id/ID` if there is none, is a refusal | That one, once you have put it in `M}/id/ID` under a post's two conditions, with the head's `COPIED` as `C`. If one fails, start again |
| Otherwise | None |

All of these reads count as uses of the archive: a response from a range that has been rebuilt calls for a check.
