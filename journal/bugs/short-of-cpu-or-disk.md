# Three open bugs of nodes that are short of CPU or disk

**Found by** a review of the journal, by a model. **They are still open.** Each has a test in `test/faults/scarcity_test.go`, and the figures are from a busy 32-core machine.

## `cold-start-on-few-cores`

**How it shows.** Five nodes on one core won 4,299 leases of 24,000, and then lost them all. On two cores, 48,000 ranges had not settled after 150 s.

**Cause.** In that longer run a node's allowance of elections was often at its least, and its syncs still took up to 1.4 s, which ended all its leases. By the measured cost of an idle node,
so many ranges would need about all of those cores for renewals alone. [A later profile](../starved-cold-starts.md) agrees, and two rules ended the same churn in clusters that have the cores for their renewals. This one would have to stop acquiring, or renew less often, and neither was tried.

[Making starved nodes keep what they have](lateness-undoes-leases.md) did not cure it. Two runs won 516 and 4,641 leases, and lost them all. That page says why longer leases were not built.

**Test.** `TestAColdStartOnOneCoreKeepsItsLeases`. A start that wins no lease at all counts as the bug too.

## `catching-up-on-shared-cores`

**How it shows.** Five nodes share two cores at 3,800 requests a second. While one caught up on 80 MiB, p99 rose from 320 to 870 ms, and the worst wait was 1.9 s. No request failed.

**Cause.** It was not traced. A leader slows its catching up of a follower when either reports strain, and requests may be waiting for the CPU before that. Since [catching up goes in paced batches](../returns.md), and requests have become cheaper, one run in the fault suite had a p99 of 190 ms.
Of 13 more on a busy machine, five were within the limit of 400 ms, and the worst had 950 ms. No request failed.

[Rationing catching up by lag](lateness-undoes-leases.md) did not cure it either. In one run p99 rose from 470 ms, which is over the limit already, to 1.7 s. In another it rose from 220 to 500 ms.

**Test.** `TestCatchingUpOnSharedCoresGivesWayToRequests`. It fails outright if under a tenth of the requests are answered.

## `new-node-disk`

**How it shows.** A sixth node joined five with 6,000 ranges of 50 KiB. With 105 MiB of data it had 627 MiB of tables, and 139 MiB some 15 s later.
With 4,500 ranges, or when the machine was too busy to compact quickly, it did not show.

**Cause.** Each small snapshot waits for a flush, so compactions make dead tables faster than they are deleted. [Two cures were tried before](../snapshots-install.md#a-new-nodes-disk):
one stalls syncs, and the other saves a third. Holding snapshots back would slow every repair.

By Pebble's source, deletions gain a tenth of the shortfall below 16 GiB free each second. That is 1.4 GiB a second with 2 GiB free, so the queue should form only where the space is spare.
One run with a disk of 1 GiB had at most 49 MiB of tables for 854 replicas. But its six nodes shared three cores, and that is too slow for the bug to show on any disk, so it proves nothing.

**Test.** `TestANewNodeNeedsLittleMoreDiskThanItsData`.
