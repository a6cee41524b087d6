# A test took a stalled holder's detour for reads that were not held

**How it showed.** `TestOnlyReadsThatBeginAtTheHolderWaitForAPeer` failed once, with 99.9% of the reads at the holder held for a peer's clock. A sync on that machine took 160 ms meanwhile.

**Cause.** The test was wrong. With short promises, a holder whose sync is 50 ms overdue says that it has stalled. Its router then sends reads through a neighbour, which stamps them, so they need no holding. If the stall lasts, the lease moves, and the test already measured again after a move.

A late counter was the first guess. It would have lacked a tick's 700 reads, and not a few dozen.

| Fault during 1.5 s of reads at the holder | Reads not held |
|---|---|
| None, or a pause of 40 to 160 ms of the holder, its peers or all nodes | None, in 13 trials |
| A stall of 40 to 160 ms of the peers' disks, or of all | None, in eight |
| A stall of 40 to 110 ms of the holder's disk, with no move | 279 to 322 in three trials of nine, and otherwise none |

That the failed run had such a stall is inferred, since its nodes logged nothing.

**The test now** measures again if reads were not held and the holder counted a sync of over 50 ms. It has the same three tries in all, and the same limits.
