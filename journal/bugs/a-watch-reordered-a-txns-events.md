# A watch reordered a `Txn`'s events, and dropped a put

**Found by** an independent test of the clients, by a model.

**How it showed.** A `Txn` put `payload` and then `done`, and the watcher got `done` first. One that put a key and then deleted it gave only the delete. etcd gives every event, in the order of the operations.

**Cause.** A log entry had only each key's final state, in key order, and a feed reads those entries.

**Fix.** The entry of an etcd `Txn` now has all its writes in their order. Applying it gives the same keys, so no new format is needed. A feed reduces them to each key's last, unless it asks for `in_order`, as watches do. A feed of 0.3 would not, so this waits for the upgrade to be final.

A separate list of positions would have left the entry as it was, but it would still have needed the overwritten values, and a new kind of effect to carry them.

**What is left.** If all the writes together would pass the limit of 8 MiB on an entry, it has only the last of each key, as before.

**Test.** `TestAChangeCanListATxnsWritesInTheirOrder` in `internal/storage/state`.
