# A confirmation did not revive a range that had forgotten leaving a joint configuration

**Found by** the script `proof_forgotten_leave`, on seeds that CI does not run, after the change to our own Raft. It failed on 7 seeds of 65, and on none of 100 before that change.

## How it showed

A range left a joint configuration, and the outgoing voter was destroyed. Two voters then died, and the other three lost power before they had saved that the leaving was committed.
The range did not say that it waited for proof, and stayed without a lease after the three were confirmed. No answer was wrong.

## Cause

The three do without the outgoing voter by answering for it. But a voter that has sent no real reply after several campaigns counts as ignoring the candidate. So the range seemed to lack a majority of its old voters, and not just their proof.

Release 0.4 has the same rule. In the seed that was traced, it escaped by luck: a notice of a commit made the acknowledgement of a lazy entry in the same turn urgent, and that entry's record had the commit index. Each reply now has only its own message's priority.
Three other timings of the script, with 12 seeds each, did not show the bug with the library either.

## Fix

A voter that is gone never counts as ignoring us.

## Tests

The script now names two of those seeds. It passes on all 65.
