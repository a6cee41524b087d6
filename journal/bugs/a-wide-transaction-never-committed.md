# A wide transaction was aborted on every attempt

**Found by** an independent test of transactions, by a model.

**How it showed.** In an idle cluster with regions 200 ms apart, 100 puts with keys of 4,000 bytes had not committed after 30 s.

**Cause.** There were two. A holder takes a part that has been open for 450 ms for a sign that its driver has died, and its inquiries make the parts whose prepares are still on their way vote no. And each prepare names every group, so this transaction of 400 KB was 40 MB on the wire.

**What failed.** More patience for large or repeated transactions would break the promise that a dead driver's locks go within a second. So the driver of a transaction of over 64 KiB now tells the holders every 150 ms that it is alive, until its prepares are answered. I expected that to be enough, and the case still failed. A trace showed about 13 prepares arriving each second, so most ran into the limit of 3 s on a step, and the client's detours started more drivers that sent the 40 MB again.

**Fix.** That word from the driver, and a stated limit: the names of the groups, times the number of parts, may have 5 MiB. Both are needed. A transaction with 100 names of 418 bytes and 1.5 MB in all had not committed after 30 s on 0.3, and now took 1.8 and 1.9 s.

The limit was first 4 MiB, and an independent test showed transactions a little past that which 0.3 had committed on one machine. So I tried higher ones, on three busy cores, with 100 parts and 1.5 MB:

| Names times parts | Farthest round trip | Committed after |
|---|---|---|
| 8 MiB | 200 ms | 2.8, 3.3 and 4.3 s |
| 8 MiB | 300 ms | Not in 30 s |
| 5 MiB | 300 ms | 6.3 s |
| 5 MiB | 400 ms | 11.8 s |

Storing the names only with the first part would need no limit. But then no other holder could finish a transaction without that range, and a recovery of it would lose the list.

**Cost.** A transaction past the new limit could commit under 0.3 on a fast network, and is now refused. A large transaction whose driver is alive can hold its locks for 3 s while one of its prepares waits.

**Tests.** `TestADriverVouchesForALargeTransactionUntilItsPreparesAreAnswered`, `TestAHolderWaitsAfreshWhenTheDriverIsStillPreparing` and `TestTheNamesThatEveryPartMustCarryAreLimited`.
