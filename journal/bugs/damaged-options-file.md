# A flipped bit in Pebble's options file stopped its node

**Found by** an independent test of storage, by a model, from public reports about Pebble.

With a bit of the comparer's name flipped in `state/OPTIONS-*`, a node of 6117f8f exited at every start. The file has no checksum, and Pebble refuses
a store whose options name another comparer.

Pebble writes the file anew at each open, so the engine now removes one that would be refused, and keeps a copy with other damaged files.
`TestDamagedOptionsFileCostsNothing` in `internal/storage/state` shows it.
