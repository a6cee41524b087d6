# After a stall, a replica served a changed record of 0.1

**Found by** `TestAChangedRecordOfTheFirstReleaseIsNeverServed`, once, on a machine with twice as much work as cores. Release 0.4 has the same rule.

**How it showed.** One node's values had changed inside sound blocks. Every node stalled for half a second while it led a range, and it then served those values.

**Cause.** A replica whose records have no checksums must match another before it acquires the lease, unless no other has a sound copy. A peer that was silent counted as having none.
After the stall all four were silent for a moment, so the replica took itself for the only copy, and stayed matched for good. A leader would have sent an unchecked snapshot in the same way.

**Fix.** A leader goes unchecked only once a majority of the voters have said for themselves that they have no checksum to give. Before it serves, one that was still catching up does not count. Otherwise it tries again.
That costs no availability, since a leader needs that majority anyway. A replica that does not lead still supplies the one peer that it reaches, because a range whose links are cut may depend on that.

**A mistake in the fix.** At first a follower that was behind did not count before a snapshot either. But one that has no replica looks behind for ever. With two voters dead and two that had missed a split, each snapshot waited for the other follower, and the range never had a lease.
One of 2,000 fresh seeds showed that, and `TestALeaderFillsTwoVotersThatBothLackTheirReplicas` now does.

**Test.** `TestALeaderWhosePeersFallSilentDoesNotVouchForItself` in `internal/store` served the wrong value before the fix.
