# etcd's `Range` across ranges

## The problem

etcd's `Range` is a snapshot, and its revisions are one clock. Ours read each range at its own instant, so a reader could see a later write and miss an earlier one. A filter on `min_mod_revision` across groups could leave out a later write, since a quiet range has
lower revisions than a busy one. The manual said so, but an etcd program never reads it.

## Filters and sorts

They are refused when the span leaves its key group. Refusing them only across ranges would have let a program work until its range split.

## Options for the snapshot

| Option | Fault |
|---|---|
| Keep old values | It is a new storage format |
| Hold writes back while reading, as a backup does | Any reader could stall the ledger |
| Ask again whether any key of the span is newer, or their count differs | It ignores writes outside the span, but misses a key that is created and deleted between the two reads. A token that moves between ranges could be seen in neither |
| Ask each range for its revision again, and retry | It is right, but one key that is written all the time fails every call. That would have undone [an earlier fix](bugs/last-key-never-answered.md) |
| **The same, and allow one busy range** | Two busy ranges still fail the call |

A failed attempt leaves each range's revision from before the next one. If all ranges but one have the same revision after that attempt, they did not change during it, and the answer is the state at the moment when the busy one was read.
So one busy range costs two attempts, with no need to read the ranges in any order.

The second question is a reverse scan for one key. A split raises no revision, but the span's end then belongs to a range with another ID.

## Cost

A `Range` within one range is unchanged. One across ranges takes one more small read for each, in one round trip for each 128. A wide span of a busy cluster now gets `Aborted`, where it used to get a mix of moments. None of this was timed.

The tests are in `internal/gateway/etcdkv/snapshot_test.go`.

## Two busy ranges

That case is `list-across-busy-ranges`. The feed's history could bring each range's reading forward to the latest one's timestamp. But it has new values only, so a `count`, a `limit` or a filter would need every key of the span in memory, and each such list would wait for a mark.
It was not built, since the error is true and says to narrow the span.
