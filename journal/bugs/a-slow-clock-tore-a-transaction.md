# A recovery on a slow clock could tear a transaction

## The problem

A range that `recover` has rebuilt may have lost its vote on a transaction, so it must not cast another. It told which transactions
those could be by the clock: the ones whose IDs were dated before its recovery epoch, plus 2 s. An epoch is dated by the machine that starts it.

If that machine was slow, the range took an open transaction for a new one, and answered an inquiry with no. One driver then sent aborts,
while another still had the old yes and sent commits. Two ranges that had lost nothing could go opposite ways.
If that machine was fast, the range refused transactions until the epoch's time.

`TestModel/recovery` in `internal/rules/txn` now dates the epoch an hour wrong either way, and repeats calls at other drivers.
With the old rule it made or lost money at seed 58.

## The options

| Option | Verdict |
|---|---|
| A wider margin | The hole only moves, and each recovery refuses transactions for longer |
| One number for the transaction: the highest epoch that its driver knows | Two epochs that know nothing of each other are ordered by the clock again |
| The client fixes the epochs along with the ID | A gRPC caller that chooses its own IDs does not know them |
| The epochs are part of the transaction's identity | A retry at a driver that knows other epochs could not return the first attempt's result. That would follow ordinary failovers, long after the recovery |
| **Each step names the epochs that its driver expects, and a part stores those of its prepare** | Built |

There are two rules. A range that is not in the expected epoch answers `Lost` where it would have voted or repeated a no.
An open part that gets a step from a driver with other expectations fences itself. So all the drivers that a part obeys count the same votes,
and any other driver must fence every part first. An earlier look at this idea stopped at the retry that reaches another driver. The second rule covers that.

The caller's answer needed a change too. A driver used to report "no effect" after one refusal if another part could not be reached.
But a rebuilt range can now refuse a retry whose first attempt has committed elsewhere. So a refusal is reported only once every part has voted.

A cluster that has had no recovery sends and stores nothing more. Drivers learn epochs from their nodes each second, and from votes.
One that is out of date aborts one transaction, which the client sends again.

## What still uses a clock

- A restore or a rescue from damage keeps writes and drops their request IDs. The range then refuses IDs dated before its mark, as it does for any write.
  The old rule also kept a transaction's ID within 2 s of the present. A rescue can put the mark ten minutes ahead, and no ID then suited both that range and another.
  That limit has gone, and the caller is told which time to use.
- A transaction's age only decides which of two gives way. Its timestamps are logical.
- An ID that is too old for one holder may be young for the next, which is why `Lost` is logged.
