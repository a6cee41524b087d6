# The storm of aborts

## The problem

[At full size](time-table-0.5-rows.md), `marketplace` at 200,000 requests a second had 1.24 million aborts and 0.94 million commits. One node took 22,000 writes a second, where its fee account needed at most 8,000.

No lock was involved. A holder took any part that had been open for 450 ms for a sign that its driver had died, and asked every part for its vote. Those inquiries are urgent, so they passed the prepares that waited at the fee account,
and a part that is asked before it has voted votes no. Each abort thus cost the busiest holder up to four more entries, ahead of its useful work, and the caller then tried again. Even a transfer that committed late had its steps sent once more by each holder.
So once a backlog reached 450 ms, it fed itself.

## The options

| Option | Verdict |
|---|---|
| More patience | It only moves the edge, and a dead driver's locks must go within a second |
| The driver vouches for all its slow runs, as it does for large ones | A slow machine is late with that too, just when it matters. Not built |
| Ask the busy account first, and the others once it has voted | One more round trip, and it does nothing when commits are what is late. Not built |
| Make every prepare urgent | Nothing would limit transfers any more, and reads would wait behind them. Not built |
| **The holder of an overdue leg asks the first part's node whether it is still driving** | Chosen |

That question is the inquiry of the first part, so a dead driver's transfer takes one commit longer to finish and no new message. A node that is driving answers from memory and logs nothing.
A driver gives each step 3 s, and then aborts the transfer itself. A wound still asks all the parts at once, and so does a part that is neither a leg nor a transfer's claim, since that may have a busy key group locked.

Two counts went too. A driver refused a transfer when it awaited 2,048 votes from one account, and a credit waited when 8,192 legs were open there.
What still sheds load is the age of an account's backlog: past 750 ms, new transfers are refused before any step is sent. It was 250 ms, which every failover passed, and whose reason had been the holders' patience.

## Measured

Six nodes with 120 ranges and the default round trips shared four cores of a busy Xeon with the load, with files in memory. `marketplace` ran for 15 s at 24,000 requests a second, which is half as much again as those cores can take.
The second pair is `test/bench/transfers -kinds fee -callers 8000` on five nodes. Each is one run, and no answer was wrong.

| | Commits | Aborts | Taken over by holders | Entries for each commit | Failed requests | Worst wait |
|---|---|---|---|---|---|---|
| `marketplace`, before | 70,386 | 8,432 | 38,214 | 8.9 | 23,770 | The timeout |
| After, with the limit still at 250 ms | 77,832 | 358 | 925 | 5.2 | 2,832 | The timeout |
| One fee account, before | 42,323 | 193 | 5,673 | 8.1 | 0 | 9.5 s |
| After | 42,382 | 4 | 78 | 7.1 | 0 | 5.8 s |

At 16,000 a second, and at 12,000 with one node stopped for 70% of the time, the old build had 0 and 11 aborts. The storm needs a standing backlog.

On 45 separate machines, with [the last leg](the-last-leg.md) too, `marketplace` at 100,000 a second had 449 aborts for 800,899 commits, and no request failed. That is the failed run's load for each node, but half its rate on each fee account.
The worst wait was still 8.7 s. Drivers were refusing transfers for several seconds then, while a node that was short of CPU had ranges with no lease.

## What is left

- A transfer is parked as soon as it reaches its driver, so it takes no room in its caller's window. When a whole node is full, and no one account is, transfers are shed as prepares, some after another leg has voted.
  For a time a busy driver [asked one leg last](the-last-leg.md), so that a transfer of two legs that was refused at the first had cost nothing. Making the last leg's prepare urgent gave 95,050 commits and 264 aborts, against 94,196 and 642, in one run each at 26,000 a second.
  That was not adopted, since a busy account's holder could then refuse none of its legs.
- The question goes to the first part's holder. A driver that is some other node, because a lease has just moved, gets no patience. That is the likely cause of the aborts that remain, and was not traced.
- A credit still waits behind a debit that [needs to be decided](hot-accounts.md), and behind a request that has asked not to overtake.
