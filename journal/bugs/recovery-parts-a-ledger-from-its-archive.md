# A recovery left a merchant and its archive at different moments

**Found by** an independent test of operations, by a model. An earlier test of the ledger had suspected the third case from reading.

## How it showed

A merchant's key group and its archive were in two ranges. Of 5,000 posts of 1, the last 2,000 were made with two nodes down. One range then lost its other three
nodes and was recovered, and those posts were repeated, as the runbook says.

| Lost | Result |
|---|---|
| The archive's range | 1,791 posts applied twice, and the balance was 6,791 |
| The group's range | 1,791 got a receipt and were not in the balance, which was 3,209 |
| Either, during an `Archive` | It went on to delete originals whose copies were gone. Only a unit test showed this |

## Cause

A recovery takes each range back to a moment of its own. A post trusted both a record in the archive and the lack of one.

## Fix

A rebuilt range's lease sequence leaps above every earlier one in the cluster, and each response has that sequence already. The merchant's key `checked` has the sequence as of which it
was last found whole. A call that meets a later leap first deletes the archive's receipts for posts that the group has lost, runs `Reconcile`, and raises the key.

An archiver asks each range that took copies whether it has been rebuilt, and starts again if so. Its deletes are conditional on the group's revision not having leapt, which covers one
that is retried across the recovery. Statements read from the archive only below the oldest live entry, since it can have lost entries with the numbers of new ones.

If the archive has lost IDs, no right answer is left: the balance counts them, and a repeat of one looks exactly like a new post. So the merchant refuses posts until an operator decides.

## On the way

Having `recover` check the merchants at its ranges' edges was rejected, since clients reach a rebuilt range before the command ends. A key in the archive with the latest round would cost
each post a read, and speak only for the one range that has it. Ignoring stale receipts at each repeat would have left `Reconcile` reporting them for ever.

## What is left

A test of this fix found three gaps, since closed: [late copies](late-copies-of-a-lost-history.md), [a lost decline](lost-decline-gets-two-answers.md) and [a false report of damage](reconcile-counts-lost-receipts.md).

A restore started no check, which [was fixed later](restore-checks-no-merchant.md). Copies of 6117f8f's package make no check.

## Cost

After a recovery, a merchant with an archive in a rebuilt range takes no posts until it has been read through once. That was not timed for a large one.
A repeat that is answered from the archive takes one more read. Archiving takes one more read for each range that it copies to, and one more write for each pass.

## Tests

`recovered_test.go` in `ledger`, which stands in for a recovery by replaying a range's first writes.
