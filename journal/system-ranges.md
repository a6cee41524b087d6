# The system ranges

## The problem

User ranges must serve, renew and fail over while the system ranges are down, a new
client must still find them, and an idle node has 0.1 core for everything. Only the
chosen designs were built. The other options below were ruled out on paper.

A cluster starts with three system ranges, laid out 2 + 2 + 1 from the most central region.

| Prefix | Holds |
|---|---|
| `liveness/` | Node records, heartbeats and the liveness clock |
| `placement/` | Policies, round trips and the range ID counter |
| `ranges/` | The directory |

## Creating 120,000 ranges

Splitting one range that often would put every split through consensus, and then move
most replicas by snapshot. Sending each node its descriptors needs a different message
for each. Instead every node gets the same plan and deals all the replicas itself,
keeping its own. The dealing is thus part of the plan's format.

`BenchmarkInstall` decodes the plan and installs it on the slowest kind of node, one
with a replica of the directory. One run each, on a file system in memory, on a 32-core
AMD EPYC shared with other work. Ranges hold no user data.

| Nodes | Ranges | Plan | Time |
|---|---|---|---|
| 90 | 120,000 | 7.4 KB | 0.7 s |
| 1,000 | 1,300,002 | 73 KB | 5.3 s |

The plans are this small because the ledger's split keys are so regular.

## The directory

An entry is filed under its range's end key. Filed under the start, a page would take a
reverse scan and then a forward one. Its value begins with the generation, so "write
unless newer" is one conditional batch with no retry loop.

A new holder cannot know whether the last one died between a split and publishing it.
Writing on every acquisition would send the directory 40,000 writes when a region is
lost. A "published" flag in the range would cost a log entry for each change. So a
holder reads the entry once for each generation, at most 50 a second, and writes only
if it is behind. Ranges that are still as init made them need no read at all.

If the directory does not answer in 500 ms, a node uses its own replicas, and then asks
other nodes in doubling waves, likeliest first. Its cache only picks whom to ask, fills
out the page, and serves as a last resort. Answering from the cache first would give a
client the very descriptor that it had just found stale. A node that is asked answers
from its own replicas alone, or one outage would have everyone asking everyone.

System descriptors are not in the directory. Each node saves them in its view, and asks
one of their replicas for news every 3 s.

## Following changes

Reading 1,000 node records each second on 1,000 nodes would be a million records a
second. Each record is instead stored under the version of the list that last changed
it, so one scan from the last version seen returns just the news, and nearly always
nothing. With one read of the policies' version, that is two small reads a second for
each node, at any size.

Node IDs come from the same compare-and-swap that writes the record. A counter in the
placement range could not be changed atomically with it.

## Deciding that a node is dead

| Option | Why not |
|---|---|
| A wall-clock time in each heartbeat | After an outage of the liveness range everyone looks dead. So does everyone to a reader whose clock is ahead |
| Each reader times how long a heartbeat stays unchanged | Every node must poll every heartbeat, and one that has just started knows nothing |

The liveness range has a clock of its own. Each heartbeat, every 5 s, raises it to that
node's last reading plus the monotonic time since, counting at most 10 s. It stands
still while the range is down, ignores wall clocks, and does not slow when some nodes
die. A node is dead once that clock is 5 minutes past its last heartbeat.

## With no system range left

On 45 processes with 450 ranges, nine nodes were killed so that all three system ranges lost their
majority. The 358 user ranges that still had one all had a lease. Three more holders were then killed
in turn, and their ranges regained leases in 1.34, 1.13 and 1.20 s. Nine new clients each wrote a key.

## Their place in a storm

A fault test required the last system range to be served within 100 ms of the last user range, on real processes. It failed once after fenced commits, and taking its round trips out left it with little that could fail.

The priority had not been lost. On virtual time, with 1,330 user ranges, each successor served its system ranges with its very first user ranges. But a far successor is later with all of its ranges: 1.22 s against 0.93 s, at round trips of 75 to 150 ms.
So the old test compared distances whenever a system range's heir was farther away than the user ranges' were.

The fault test has its round trips back, and checks the limits of 3 and 10 s. `TestSystemRangesComeFirstInAStorm` in package `store` judges the order at each successor, with no tolerance. It has round trips, and limits how fast a store reads its frames.

| Planted | Cases that fail, of four |
|---|---|
| The keeper does not sort system ranges first, and their campaigns queue with the others | 4 |
| The same, with no priority in the outbox, among ready groups or in the time for a storm | 4 |
| Only the sort, only the queue or only the outbox | 0, since either of the first two is enough in a failover. The sort and the outbox have unit tests |

Its first form failed on those bugs for the wrong reason: its fixed victim then held no system lease. It now takes the node that has the most.

Frames that have already left are not overtaken. With each connection limited to 50 KB a second, system ranges took up to 2.5 s, and a few followed some user ranges.
