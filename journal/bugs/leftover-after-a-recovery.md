# A node kept a leftover after a recovery

**Found by** one of 10,000 fresh seeds of the simulation, 1211169.

**How it showed.** A minute after the faults had ended, one node still kept a span or a log for a range of which it had no replica. No answer had been wrong until then. The run ends at that check, so any later ones did not run.

**Cause.** The node had proposed a split that never committed. A recovery of the range's first keys fenced its replica, which then applied its whole log, and so made a half that exists nowhere else.
The log of such a half was deleted when a range of a higher epoch took its first key. Here the range that took it was still in the old epoch, so the log stayed, and no descriptor would ever name it.
The first guess, about two snapshots of one range, was wrong. The seed had long since taken another course, so it was traced at the commit that had found it.

**Fix.** The log also goes when another range of the same or a later generation takes that key. A real half's ancestors are all of earlier generations, and a snapshot from one of those is refused anyway. A copy that stopped at a fork keeps its log, as before.

**Test.** `TestTheLogOfAHalfThatNeverExistedGoesWithItsKeys` in `internal/store` failed before the fix, and takes the place of the seed. With the fix, the seed passes at the old commit too.
