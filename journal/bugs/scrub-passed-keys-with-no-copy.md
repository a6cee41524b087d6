# `scrub` succeeded while some keys had no replica at all

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The command exited with 0, which promises that everything is sound.

**Cause.** It learns of ranges from the nodes that have them, so a range that had lost every copy was in no list.

**Fix.** A scrub of all ranges that has found nothing wrong then asks for the cluster's status, and exits with 3 if that has keys with no copy.

**Cost.** One more call of `Status`.

**Test.** `TestAScrubDoesNotPassKeysThatHaveNoCopy` in `internal/cli`. On twelve node processes, after one range's five disks were emptied and the
other ranges recovered, the command exited with 0 before the fix and with 3 after it.
