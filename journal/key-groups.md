# Atomic batches within a key group

## The problem

A post checks that its ID is new, numbers the entry, moves the balance and stores both, all or nothing. The busiest
merchant takes 5,000 posts a second, and a commit takes a round trip between regions, 30 ms or more.

## Options

Only the last was built. The others fail on arithmetic or on paper.

| Option | Why not |
|---|---|
| Read, then compare-and-swap | One post for each round trip: about 33 a second for a merchant, unless every client merges its posts |
| Transactions across ranges | Locks or intents, and a coordinator whose failure a request must wait out. A post needs only one merchant's keys |
| A batch may touch any keys of one range | Whether it is allowed would depend on where the splits fell, so a split could break a working program |
| **A batch stays within a key group, and the store does the arithmetic** | A group cannot split, so it can outgrow a range |

A key's group is its prefix through the first `}`. It is read from the key alone, so the client, the holder and the
splitter agree without a schema. A batch can add within bounds, and use the sum in a later key or value. So a post reads
nothing first, and posts to one merchant follow each other through the log with no conflict.

## What followed from it

- [Request IDs](request-ids.md) are stored under the group, and so move with it at a split.
- A revision is a log index, so [etcd's revisions](etcd-api.md) are comparable only within a group.
- A group that outgrows a range gets one to itself, and is [rebuilt whole](lagging-transferee.md#a-giant-key-group). The
  ledger archives old entries under keys that have no `}`.
- A transfer between merchants is two posts.
