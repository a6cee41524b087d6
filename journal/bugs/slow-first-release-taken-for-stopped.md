# A slow node of 0.1 was taken for a stopped one

**Found** by `TestADirectoryOfTheFirstReleaseIsLeftAloneUntilItCanTakePart`, which failed on a noisy machine with "a directory was changed while a peer ran the first release". It looked like one more test that needs spare CPU.

**Cause.** A node leaves a directory of 0.1 alone while any peer runs 0.1. A peer that did not answer within a second counted as stopped, so one late answer converted the directory, and 0.1 could not open it again.
That failure was not traced, but a peer that takes connections and never answers gives the same result every time.

**Fix.** After a timeout, the node tries a plain connection. If the peer's kernel takes it, some program is running there, and the directory waits. Remembering the peers that had once answered as 0.1 was the first idea, but it misses one that is slow from the start, and waits for ever for a machine that is then switched off.

Two nodes that are cut off together from the rest still convert their directories. They cannot tell that from the others being dead, and dead nodes must not hold an upgrade up.

**Test.** `TestAPausedPeerIsNotTakenForAStoppedOne`.
