# Hot accounts: exact sums, and credits that pass a waiting debit

All figures are from six nodes with the default round trips, which shared four cores of a busy AMD EPYC virtual machine with a Python
client of the JSON interface. Old and new builds ran alternately. No balance was wrong.

## A write walked the open legs

An account that took holds and captures from 1,600 callers completed fewer than it could. A third of the holder's profile was `mayChange`, which
compared each hold with every open leg, so a backlog fed itself. The group's summary, the crowd, did not help. It served only prepares, and it kept
up to three times as many parts as were open, since it could not take one out.

The crowd now counts. It has the number of puts of each key, of conditions of each kind and of adds to each field, the sums of the falls and rises, and
the bounds in sorted lists. A part that ends is subtracted. A write is checked against that alone, in the same time for 100 open legs as for 2,000.
Only a write that comes within reach of the narrowest bound is compared with each part, which is also what finds its rivals. A random test holds the crowd,
after any adds and removals, to the answers of that comparison.

| Captures a second on one account | Before | After |
|---|---|---|
| 200 callers | 758, 681, 642 | 733, 714, 735 |
| 1,600 callers | 1,038, 866, 877 | 1,246, 1,369, 1,190 |

That is 1.4 times, and short of the aim of 2,500. The nodes and the client shared four cores, and a capture is still a transaction of about six
replicated writes. An unsafe trial with no comparison at all had reached 1,758 on more cores.

## One undecided debit stopped the account

A debit with a floor is accepted if it fits whatever becomes of the open legs, and refused if it fits in no case. Otherwise it waits. Every younger prepare
waited behind it, including the credits that would fund it. So credits and debits took turns, a phase each.

Votes do not change here, only the order in which waiters are tried. So the model of safety stands, and the risks are deadlock and starvation.

| Option | Verdict |
|---|---|
| Refuse a debit without regard to credits that came after it | Unsafe. Such a credit may have committed elsewhere, and have paid for a leg that the debit does see. |
| All commuting prepares pass | Small debits starve a large one. |
| Credits always pass | A debit is then never refused, since some open credit could always fund it. If 10% more is asked than comes in, the queue grows without end. |
| Credits pass until the parts that were open when the debit came have ended | Once credits are held, every queued debit's time runs out together, and the turns come back. |
| Credits also wait for younger debits, so that those are decided together | An older transaction then waits for a younger one, and wounds no longer break every circle. |
| **A credit passes while a credit older than the debit is open** | Chosen. |

Only the third and the last were tried, and the third only in the simulation below. The others were rejected by argument.

A credit is a commuting part that lowers nothing. While older credits are open the debit has to wait anyway. Once they have ended, new ones are held, the open ones drain,
and all the debits older than the first held credit are decided together. That credit then enters, is older than the remaining debits, and so lets all the
others in. There is no timer and no constant. Credits also pass while the group has a stuck part, which ends the known issue that a debit behind a range that is down stalled them.

- **No starvation.** The credits older than a debit are finite.
- **No deadlock.** A debit that goes to sleep has wounded each younger rival, so one of its rivals ends. It is then tried again, and wounds those that have passed it.
  The fear had been that these wounds would abort the credits. They do not: a wound only asks for the votes, and a credit has them. They do cost about one inquiry for each credit.
- **What is left.** While a part is stuck, a debit that open credits could fund is not refused, and waits until it is funded or gives up. Debits still wait behind an older debit.

A throwaway simulation of a float that pays out 11 for each 10 that it takes in, 150 times a second each way, gave these waits:

| Policy | p99 of credits, ms | p99 of debits that post |
|---|---|---|
| Strictly by age | 50,000 and growing | 50,000 and growing |
| Credits always pass | 244 | 2,025 and growing |
| The rule | 363 | 414 |

**A wrong guess.** The first real build had a p99 of 1.6 to 1.9 s on that float, and 1,800 transactions were aborted as overdue. A waiter that had been woken held no
commuting part back, so that a whole queue could wake at once. But a debit is woken by every resolution, and each time a few credits slipped in and left it undecided. The
same leak is why the old order was far better than its simulation. A debit now holds credits back while it is awake too.

| Waits, ms | Before | With that leak | After |
|---|---|---|---|
| 100 transfers a second each way through an account at its floor: median | 602, 427, 518 | 193, 165, 197 | 195, 184 |
| p99 | 2,168, 2,807, 1,735 | 332, 366, 422 | 328, 312 |
| The float: median | 1,170, 1,650, 1,510 | 480, 530, 490 | 360, 360, 350 |
| p99 | 3,590, 6,850, 7,010 | 1,610, 1,950, 1,900 | 730, 720, 720 |

Far from its floor, the first account has a median of 139 ms and a p99 of 240. The last column is from a later commit, which has other changes too, and did not alternate with the first.
One run of the float with only this change gave 360 and 700. Its p99 is that of the declines, which take a second transaction to record.

`TestTransfersNearTheirFloorsNeverWaitInACircle` delivers the steps of transfers between three nearly empty accounts in random orders, with the real
queue and no time passing, so that only wounds can break a circle. The tests catch five planted bugs: credits that always or never pass, a debit that wounds no credit,
one that holds none back while awake, and a crowd that keeps what has ended.

## What stands in the way of 20,000 captures a second

This is one profile of 6 s, under `test/bench/transfers -kinds hot-capture`, after the last-leg commit had gone. Five nodes and the caller shared four cores of a machine with a load of 90 on 32, and made 3,063 holds with their captures a second. So the times are high, and the shares say more.

| On the account's holder | µs for a hold and its capture |
|---|---|
| All its work | 346 |
| Evaluating the account's writes, which one goroutine does in order | About 104 |
| Lookups, among that | About 45 |

The last two rows are what this node spent beyond the region's other node, which had about as many of the payees. 104 µs allows 9,600 a second, close to the 8,000 that were measured on 32 quiet cores. The target needs 50.
**Even free lookups would leave 59 µs, or 17,000 a second.** A hold, a vote and a commit are three evaluations, and each reads the head and the funds again. The commit also repeats the vote's lookups of the ID and the hold, which keeps it right after a restore.
The design to try is to keep a busy account's counters decoded between evaluations, and to look up IDs before a write takes its turn. It changes what the pipeline assumes of writes in flight, so it was not built as a small change.
