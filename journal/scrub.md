# Looking for damage in cold data

## The problem

A follower never reads its keys, and most of a ledger is never read at all. In 6117f8f damage stayed hidden until a failover or a
backup needed the data, and nothing ever compared two replicas. A balance that was changed from 1000 to 9000 on one follower became
9001 on all five once that follower got the lease: `TestRewrittenBalanceIsNeitherServedNorSpread` shows it on the old program.

## Two halves

Comparing replicas reads only the newest version of each key, and through Pebble's cache. It would miss filters, the blocks that
only a compaction reads, and a block that is good in the cache and bad on the disk. Verifying blocks misses whatever was wrong
before it was written. So there are both, and the data is read twice a day: 12 MB/s on a node of 427 GB. One core verifies
1.3 GB/s of blocks, and sums 270 MB/s of small records.

## Keeping its place

These were weighed, and only the last was built.

| Option | Trouble |
|---|---|
| A cursor over the key space on each holder | A range whose lease moves behind the new holder's cursor is skipped, perhaps every day |
| A fixed time of day for each range | It is missed if the holder is down then, and a wrong clock moves it |
| The time of the last comparison in the range's replicated state | A log entry for each comparison, and a change of format |
| Each node's own record of when it last compared each range, oldest first | A lease that moves is compared early. That errs on the safe side |

Tables are taken in order of their numbers, up to the newest at the start of the pass. Later ones have only just been written.
`TestFullNodeIsCoveredInADayThroughRestarts` restarts a node of 6,667 replicas every hour on a simulated clock.

## The command

The first sketch gave each node a job to start and poll. A range whose lease moved during the job then belonged to no node's, and
a job outlived its operator. Now the command asks for one step at a time, and keeps the list of ranges itself. It compares a range
until all its replicas agree, which is also how it waits for a repair.

Checksums were first paced at one step a beat, so the command took 35 s for 303 empty ranges. A beat now has an allowance of bytes,
which small ranges share, and it takes 2.5 s.

## A wrong guess

The test of the scrub under load first required that no lease move, and failed in both of its runs, with one and two moves. No peer
had fallen silent. A third run recorded the cause of its one move, which was the keeper's balancing within a region. The test now allows
that cause and no other.
