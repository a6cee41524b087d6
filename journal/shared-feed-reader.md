# One reader and one survey for all of a node's feeds

## The problem

In 0.4 each session read the node's whole history, looked up every one of its ranges five times a second, and committed an entry in each range as it started, with no pacing.
Starting 48 shards on six nodes with 1,333 leases each made other requests wait for seconds. On four crowded cores the worst wait was 15.7 s, and no feed had a mark after 15 s. A feed of one account cost about as much as a shard.

## The design

The wire protocol and the consumer's rules are unchanged, so nodes and clients of 0.4 work beside it with no gate. The change is inside package `changes`.

- **A shared range** is one subscription that the node keeps for a range that it leads. It checks the chain of records and takes the replica's closed timestamp, by the rules that a session used.
- **A session attaches** keys once they have had the range's last dispatched write. It then gets only the records that an index of spans and shards gives it. It takes the range's closed timestamp only when none of the range's records waits in its inbox.
- **Anything unusual retires the shared range**: a split, a gap, a recovery epoch, an older generation or another leader. A session that falls 8 MiB behind is detached too. The keys then go back to the old code, with a position that is true and perhaps old. So gaps, searches and epochs are still decided in one place.
- **Extra entries go through one queue**, at 200 a tick. One entry confirms a lease for every request that came before it was proposed. A counter of requests gives that order, so it rests on no clock.
- **The consumer** no longer looks at every piece after each response, nor before its next mark can be due.

## Options that lost

These were judged by reasoning, and not built.

| Option | Why not |
|---|---|
| One closed timestamp for the whole node | A feed of one account would stop whenever any range on the node lost its majority, and one feed with a short lag would make every range log entries. A session instead takes the least over its shared ranges, which needs no search or lock for each. |
| One round of heartbeats that confirms all leases | It would need no entries, but it is a new argument about promises and streaks. Entries keep the old argument. This may be the next gain, since the entries are probably most of what a start still costs. |
| Counting any entry whose timestamp is above the node's clock at the request | An earlier holder with a clock that was ahead can have made it. |
| An index for each range | It has 64,000 entries for 48 shards. One index for the node has 48. |

## Results

Old and new ran alternately, three times each, on a quiet machine.

| What | Before | After |
|---|---|---|
| The worst wait while 48 shards start, with 8,001 ranges and 5,000 requests a second on six cores | 6,645, 984 and 1,625 ms | 496, 377 and 332 ms |
| Feeds with a mark within 15 s | 47, 48 and 48 | 48 each time |
| The nodes' extra cores for 300 feeds of one key group, with 600 ranges and 10,000 requests a second | 0.89, 0.85 and 0.95 | 0.34, 0.52 and 0.34 |
| The same for 48 shards of all keys | 0.98, 1.36 and 1.13 | 0.31, 0.61 and 0.63 |
| One feed's first mark, with 600 ranges | 235 to 274 ms | 236 to 294 ms |
| Its p99 from acknowledgement to delivery | 15 to 16 ms | 15 to 16 ms |

The parts were not measured one by one. On four crowded cores the first version had worst waits of 1,319 and 1,360 ms, and surveys were 29% of a node's profile.
Surveying every 40 ms only when a first mark waits for at most one tick of entries, and skipping the search while the list of replicas is the same, gave 1,239 ms in one run, which is within the noise.

A narrow feed still costs about a thousandth of a core, probably for the five responses a second that show it is alive.
Pacing has a price too. By arithmetic, confirming 1,333 leases adds 0.7 s to a first mark, or 7 s on a node that is holding requests back. A narrow feed that starts meanwhile waits in the same queue.

## Checking it

The simulation now also follows a random shard and span from each patient consumer's first mark, and compares it with the whole feed. Seven bugs were planted, and each ran against 24 seeds.

| Planted bug | Caught by |
|---|---|
| Keys attach while they are behind | 18 seeds |
| A split is ignored | 9 seeds, and a unit test |
| The index takes the wrong shard | 9 seeds, and a unit test |
| A first mark does not wait for the confirmation | The two tests of thawed leaders |
| The dispatcher ignores a gap | A unit test only |
| Time closes past a record in the inbox | At first nothing |
| Time closes past a write that has not been read | At first nothing |

The simulation runs a session's reading and its survey as one event, so no write can come between them. A unit test now puts one there, and catches the last two.

Two of about 800 fresh seeds found a real bug. A session marked ranges as queued for an entry, and then ended on a recovery epoch before it had queued them. Later feeds never started there.

[Feeds on starved nodes](bugs/starved-feeds-never-start.md) needed a fix in the consumer as well.
