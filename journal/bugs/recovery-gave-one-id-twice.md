# One run of `recover` gave two machines the same node ID

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Three nodes of five had damaged logs and waited for new IDs. One finished booting while `recover --confirm` ran, and two machines
started as node 6. If a waiting node restarted instead, every run then waited for a node that had never existed. No data was lost.

**Cause.** A waiting node answered `Enlist` as soon as it had queued its ID, and took that from the queue only after its call to `Join`, which a member with no
majority holds for seconds. Meanwhile it reported its old list of nodes, so the next round counted from that again. A restart emptied the queue,
while the nodes that were enlisted later kept its record.

**Fix.** An admission ends the `Join` at once. The node lists no copies from then until it runs under the new ID, so the command waits for it.
It answers `Enlist` only then too, so no other node hears of an ID that is on no disk. The command visits waiting nodes in order of address, so that
two runs meet at the first.

**Not enough.** IDs that follow the clock make the duplicate rarer, but two rounds can fall in one second, and the forgotten ID stays.

**Cost.** The waiting nodes now start one after another.

**Test.** `TestAnIDFromARecoveryIsTakenBeforeItIsAnswered` in `internal/node`, and `TestAnAdmissionDoesNotWaitForAJoin` in `internal/cluster/formation`.
No test has two runs at once. We tried that on real processes with two survivors of five, with the runs up to 0.6 s apart and their addresses in opposite orders.
Both runs succeeded in all nine tries, and every key was there. Four of those had writers, and lost no acknowledged write. No try had a node that waited for a new ID.
