# Request IDs: where they live and how they are forgotten

## The problem

A client that loses its holder sends the write again, with the same ID, to another replica. By then the range
may have split, or the new holder may have been built from a snapshot. The write must still apply once, and the
retry must get the first answer. Every replica must decide this alike, though each deletes old IDs at its own
moment. With one ID for each write, deleting them must cost far less than writing them.

## Where an ID is stored

Only the last layout was built. The others were ruled out by argument.

| Key | For | Against |
|---|---|---|
| Range, ID | Simple | A split must copy ten minutes of IDs, in the apply path |
| Among the group's own keys | Follows splits and snapshots for free | Scans step over IDs, and forgetting takes a sweep and a tombstone for each |
| Time, group, nonce | One range deletion forgets | A snapshot must read every range's IDs to find its own |
| **Bucket, group, time, nonce** | One range deletion forgets, and a range is one extent in each bucket | A snapshot has up to 11 extents of IDs |

A bucket is 2^17 ms, or 131 s. The group is escaped and terminated, so that IDs sort as their groups do even
when one group is a prefix of another or has zero bytes. A split therefore moves nothing.

The stored value is the encoded response, with its revision. It is stored for a batch that was undone or wrote
nothing too. Otherwise a delayed copy of a declined post could succeed later, after the caller was told no.

## The order of the checks

1. Outside the range: `WRONG_RANGE`, not recorded. The range that has the key decides.
2. Older than the range's mark: `ID_TOO_OLD`. This comes before the lookup. Whether the record is still on disk
   differs between replicas, and the mark does not.
3. Recorded: the first response.
4. More than two lifetimes past the mark, so about ten minutes in the future: `INVALID`, not recorded. Such an
   ID would outlive every clean-up. A range that has no mark yet skips this check.

## Forgetting

The first plan was to trust the caller's lowest mark. That fails in two ways. The caller's marks run ahead of
the saved ones, from which a crash replays. And a snapshot with an older mark can go in between the caller's
reckoning and the deletion. Either way one replica would run a write that the others skip.

So the caller's time is only an upper bound. When it enters a new bucket, the engine reads every saved mark
and deletes the buckets below the lowest, with one range deletion. A lock keeps installs out for that moment.
The writer only tries the lock, and never waits for an install. Nothing records how far deletion has gone, so
the old buckets that a later snapshot brings are kept while needed and removed by a later pass.

One replica whose mark is stuck holds back the clean-up of its whole node. That costs disk, never an answer.

## Cost

With a million merchants, the ID lookup took 0.42 s of the 4.54 s that 50,000 posts spent in apply and commit.
It nearly always finds nothing, so filters answer it. It has since been given an iterator of its own, whose
tables stay open from one request to the next. That change was not measured alone.

A new ID is now seldom looked up at all: see [cheaper writes](cheaper-writes.md).

## Forgetting by both clocks

The sections above describe format 1, where the *mark* was the cluster's time less ten minutes, and only rose. Three clocks of five
that were a year ahead for 8 s raised it by a year. Every range then refused every write as too old, for a year.

| Option | Why not |
|---|---|
| Limit how fast the mark may rise | It still passes the present if the clocks stay wrong, and an idle range would lag for ever |
| Let the mark fall again | It would cover IDs that had been deleted, and a retry would apply twice |
| Keep a set of forgotten times in each range's replicated state | It needs log entries to change it, and a monotonic timer that survives lease moves |
| **Keep that set for each node** | Chosen |

Only the holder reads IDs now that it [evaluates once](evaluate-once.md), so replicas need not agree. A node deletes a bucket when the cluster's time is ten
minutes past it *and* it has written nothing there for ten minutes of its monotonic clock. It records the bucket first. An ID that is not on record is refused if its
bucket is in the set, and a snapshot carries the sender's set. A bucket that never had an ID is never in the set, so the time that wrong clocks skipped stays usable.

My first version had a hole. Clocks that are 40 minutes ahead for 30 forget buckets that true time reaches later, and writes would fail then, long after
the correction. Those IDs cannot be told from retries. So a refusal now names a time that the range takes, and the router makes a new ID, provided that it made the first
and that no attempt is in doubt. The same rule serves a client whose machine was suspended, and one that took its time from a wrong node.

A client takes the cluster's time only from a frame that carries a result. A node that is cut off with a wrong clock has nobody to check it against, but it serves nothing either.

The record also has a 64-bit digest of the batch, so that another batch under the same ID is refused and not answered with the first one's result.
