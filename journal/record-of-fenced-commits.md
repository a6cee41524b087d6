# A record of fenced commits, merges and payments, from outside

Fenced commits, moves that keep serving, splits with no election, merges, the last leg, arrears, retention and the ledger's new calls landed within hours of each other. A model that wrote none of them recorded what clients
got from real nodes under faults, and checked that against the promises. **No read was stale, no write was lost, and no payment was wrong.** One error message was.

## Method

The program of the [outside check](outside-check.md) gained these parts. Earlier extensions were lost, so [this one is kept](attempts/outside-check-tickers.patch), as a patch to that program. Neither is built by CI.

- **Tickers.** Every node has a stream of reads and adds of one to three counters, which it may not pass on. So an old holder is still asked every 3 ms while its heir takes writes. Nine reads in ten have a stamp, so that the holder asks no peer first. The sums give the order, with no search.
- **Duels.** A counter's holder, its heir or another node is paused, frozen, cut off in one or both directions, slowed or killed, for 80 ms to about 1 s. Most begin within 60 ms of a move, a split or a merge. A third have a second fault, mostly on the heir, and a quarter have a clock that is wrong by 100 ms to an hour.
- **Welds.** A range is split at a busy key, the right half's lease often moves, and the halves are merged again, up to eight times a second.
- **Payments.** Named accounts get sales that race for one reference, refunds that race for one sale, and partial captures, adjustments and voids that race for one hold. A search must find one order for each hold's answers. Every leg's account is read just after each answer.

A crowded machine seldom takes the paths for high loads. So ten runs used an *eager* build, which asks for short promises at any load, and forgets a false alarm in 0.6 s. On a signal it closes its peers' connections and goes on serving, so that they time out a holder which is alive.
In the last eight of those it also left deferred writes in the log from 4 KiB, and asked a leg last from three calls under way. The other five runs used the real build.

## Result

There were fifteen runs of 70 to 120 s, on five to seven nodes and four cores, from 96f5af63 to **3deacfba**. Round trips were from 0 to 75 ms.
Three used TLS, and eight moved entries to a directory after 1 to 5 s. Two rolled between 0.4 and 0.5, and finalized under faults. Three backups were restored.

| What | Count |
|---|---|
| Reads of tickers that were answered | 1,841,137 |
| Adds to tickers that were not refused | 268,988 |
| Changes of a ticker's holder | 1,674 |
| Attempts of the new payments, with their reads | 176,152 |
| Of those, reversals that exceeded the original, and references that were taken | 4,474 and 1,186 |
| Other attempts: the ledger, batches and transactions | 204,162 |
| Faults in duels, and other faults | 610 and 320 |
| Moves, splits and merges that were asked for and confirmed | 3,180, 3,803 and 2,216 |
| Judgements | 9,063,954 |

## What was flagged

| Flag | Cause |
|---|---|
| Twice a call got `cold-unavailable` with "no policy says where they are", though one did | The product. `Keeper.Read` drops the error of reading the policies, which a node that has just started can get. The error's name rightly asks for a repeat, but its advice is wrong. It was still so at 9bc2e317. |
| A parent served keys after its right half | The check assumed that ranges never merge. It now requires that a key's lease sequence never falls. |
| Two restored accounts had a balance that they never had at that entry | The limit `restore-renumbers-open-legs`. In both, the restore finished open transfers and left out one that had passed them. The check is unchanged. |
| A hold counted after its expiry, and a resumed watch reported an earlier revision | The [earlier record's](record-of-the-new-core.md) two cases, which the manual allows. The checks now allow just those. |

## What the checks can see

| Planted | Result |
|---|---|
| 18 errors in a record, one for each new check | All were caught. |
| A build that lifts its fence without waiting for the old holder | It gave 207 stale reads of 86,041 in 45 s. |
| A build whose later leader ignores a fence in its log | **It was not caught**, in four runs of 90 to 110 s. |

The last needs a third leader to commit while the first still serves. We aimed at that by failing a move's target behind its fence, with the holder deaf to it. At first the moves were refused, since the cut came before the target was known to have caught up.
Once the faults waited for the holder's first `moving`, 14 such rounds still showed nothing. So this record says nothing about an inherited fence. That rests on the model and on `TestNoCoupOverlapsAWorkingHolder`.

## What was not covered

- Time limits under faults were not judged, since the machine's load average was 60 to 145.
- Nothing counted how often a follower read writes back from its log, or a leg was asked last. No follower had arrears of real size.
- The new payments went only through the Go package, with an admin's rights, and not during an upgrade. No feed followed them, and their holds never expired.
- S3, `recover`, `node confirm`, continuous backups, encryption, confined placements, closed periods, batches of ledger calls and the client of 0.4 were not tried. Nor was a backup restored beside retired entries.
