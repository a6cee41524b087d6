# etcd's Watch

## The problem

etcd has one revision for all keys, and its clients resume a watch by naming the next one. Here revisions have an order only within a key group, and [history](change-feed.md) is indexed by time.
A watch that pretended otherwise would skip events after a reconnect, and say nothing.

## Choices

| Case | What a watch does | Why not more |
|---|---|---|
| One key group | As etcd does. A test compares seven watches' events with a real etcd's | |
| Several groups, from now | It has every event, in order for each group | |
| Several groups, from a revision | It is refused. Its first response has a revision, so that a client which reconnects names one, and fails | Starting from now would be a silent gap |
| `prev_kv` | It is refused | Every write would have to log its old value |
| A delete of over 256 keys | It is cancelled as compacted, on which clients read the keys again | Archiving deletes up to 10,000 keys at a time, and would have to log them all |
| A request for progress | Each watch answers for itself | etcd's single answer would give one group's revision to another's watch |

To start from a revision, a watch tries cursors that are 5 s, 1, 5, 20 and 55 minutes old, and then the beginning. One will do if the range's first change after it has that revision or a lower one.
An index by revision would have cost every write something, for a call that is rare. The price is that a revision from 55 to 60 minutes ago may be called compacted although it is still kept. That [has since been fixed](bugs/watches-missed-events.md), as `TestAWatchFindsAnyRevisionThatIsKept` shows.

Each watch is a feed of its own, so a node takes only 128. Sharing one feed among watches [came later](bugs/a-node-served-few-watches.md).

etcd's Go client takes the cancellation of a running watch for its own, and closes the channel with no error. So any failure after a watch has been created, other than compaction, ends the whole stream.
