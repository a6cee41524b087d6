# A join that met the loss of the majority left a node that never ran

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A node with a damaged log asked for a new ID just as two others died. `recover` rebuilt the ranges, and then waited in vain for that ID. With it added to `--lost` the
directory had two records for good, and a change of its address went to the wrong one.

**Cause.** The record was in a survivor's log and in no cache. The recovery applied it, and gave the directory another ID. It stayed hidden until nodes began to
[compare their caches with the whole list](cache-of-a-history-that-lost.md).

**Fix.** That comparison now has the later node succeed such a record, if they share a directory, or an address and a former node. Deleting all records that no cache has was rejected: one may be
of a node that did join, and has data. Such a node must still be started or named in `--lost`.

**Cost.** None.

**Test.** `TestAnIDThatARecoveryFindsOnlyInALogIsSucceeded` in `internal/cluster/membership`. The finder's script passed 9 runs of 9. Four of those checked whether the join had been logged, and in one it had.
