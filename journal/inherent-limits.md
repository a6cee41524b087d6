# Which issues are limits

The list of known issues had 61 rows, and mixed bugs that wait for work with cases that no work can remove. The second kind is now stated once, under [the guarantees](../docs/guarantees.md#limits), in the words that it had.
Nothing about the product changed for those rows. Their tests used to log the behaviour, and now fail unless it shows, so a change to it cannot pass unseen. The journal's older entries still call them open.

| Limit | Why it stays |
|---|---|
| `originals-still-count` | Three originals that reach no other peer see exactly what three restarted nodes do. [The entry](bugs/original-counts-after-a-confirmed-move.md), and below |
| `overlooked-majority-serves-on` | A majority that meets nobody cannot learn of a recovery. [Sealed routes](bugs/invented-epoch.md) would only let some clients tell it sooner |
| `confirm-with-a-lower-epoch` | [No number is sure to pass one that nobody present has heard of](bugs/confirm-goes-unseen.md) |
| `waits-after-a-reboot` | [A restored disk looks like one that was not](proved-replicas.md) |
| `archives-of-the-first-release` | [The two histories left the same bytes](bugs/lost-entries-that-add-up.md) |
| `damaged-first-release-loses-more` | [The exact list would hold a node up for an hour](bugs/old-entry-loses-its-group.md). An index could lift that, but only for a crashed and damaged directory of 0.1, and the keys never read wrongly |
| `restore-renumbers-open-legs` | [Numbers have no gaps, and the post that took the number is after the moment](bugs/receipts-after-a-restored-moment.md) |
| `clocks-err-unwatched` | [The marks are those of right clocks](bugs/a-cut-before-a-leap-was-late.md). Nodes could log their own leaps, but not those of a time when they were down |
| `old-transfers-span-midnight` | [A leg of 0.4 names no other, and its statement may not change](books-that-close.md#transfers-of-04) |
| `unrecorded-expiry` | [A read that stores nothing leaves no trace](bugs/an-expired-hold-opens-again.md) |
| `writer-moves-commit-times` | [An honest timestamp can lead by as much](bugs/a-reader-moved-commit-times.md). Seals would tell them apart, but callers of gRPC and of 0.4 send none |
| `lone-delete-stops-partway` | [Callers that want steps send the same bytes](bugs/lone-range-delete-half-done.md), as the API's reference told them to |
| `etcd-repeats-apply-twice` | [A repeat and a new write are the same bytes](bugs/etcd3-repeats-writes.md) |
| `deadline-loses-deleted-values` | [The caller has gone, and the API has no way to ask again](bugs/etcd-drain-loses-values.md) |
| `resumed-watch-delays-the-next` | [The answer needs the range, and the client sends nothing until it has it](bugs/watches-missed-events.md) |
| `revoked-node-key`, `clients-know-no-revocations`, `restore-readmits-keys`, `caller-buries-its-delete` | [Somebody must decide without the news, or the log is bounded](bugs/what-a-revocation-cannot-reach.md) |

## Two more designs, weighed on paper

**Markers that expire.** An original counts because its machine's marker still proves it. Let a marker prove nothing once its node has been stopped for a time T, and let a copy wait for T before it takes part. Then no original can count after its copy has.
That is safe, and needs no new step of the operator. But a majority that had only been stopped for T would wait like a rebooted one, which breaks the promise of a lease within 10 s. A long T makes every move an outage of that length for its node. It trades a fault that takes three mistakes for one that takes none.

**Slow callers that give way.** While others wait, cut every transfer that has held memory for some seconds, but for the oldest, so that slow callers cannot cut each other off for ever. The prompt caller of the test would then get its room.
But a new caller is not known to be prompt until it has been given room, and a cut ends a whole connection, with the spared transfer on it. A refusal that can be retried would become an unknown outcome for a caller that was making progress.

## What is still a known issue

Rows that have a design stay in the list, however costly it is. Among them are `history-stays-behind`, `list-across-busy-ranges`, `watch-from-a-wide-list` and `backup-waits-out-an-outage`.

`marks-trail-a-resume`, `slow-callers-hold-memory` and `slow-feeds-fill-a-share` were moved too, and a review moved them back. An index of the history would shorten the first, and shares of memory for each certificate would confine the others, so nothing shows that no design can remove them.

## Runs behind the issues of CPU

The known issues used to quote these runs.

| Issue | What was seen |
|---|---|
| `return-at-full-load` | Eighteen nodes on two cores that were 90% busy lost up to 41% of their leases for a moment, though no request failed. With 0.3, 1,000 nodes on 720 cores had nine tenths of their leases lost or away from home and failed 89% of requests, and 10,000 clients that started together failed 71% in one run of three. Neither recovered. Ninety two-core machines failed 1% of 400,000 requests a second, and moved 42,000 leases in 45 s. None of those three had been traced, or run with 0.4 |
| `cold-start-on-few-cores` | With 0.3, 300 nodes on 32 cores had not settled after 140 s with only 3,750 ranges for each core. When nine loaded nodes on six cores all crashed, a system range missed its 3 s in 2 of 12 restarts, once by 4 s |
| `flood-aftermath` | Disk pauses during a flood once moved 1,587 leases, against a limit of 412 |
| `hiccups-move-leases` | It may be why nine settled nodes with no fault had one or two acquisitions a minute |
| `uneven-with-few-replicas` | With 30 nodes the counts ranged from 58 to 63 |
