# A power cut brought back a node that had been decommissioned

**Found by** an independent test of operations, by a model.

## How it showed

`node decommission` exited 0, and the node's directory was deleted. Within 5 s every node was killed, and two regions of three were started.
Some ranges never got a lease. They were back in their joint configuration, whose old voters had no majority without the deleted node.

## Cause

A replica saves its commit index only with its next entry, and an idle range's next is a renewal some seconds later. The holder reported the
node as gone as soon as it had applied the change. Every voter had that entry, and after the crash none knew that it had committed.

## Fix

The leader follows the change with a renewal at once. Until an entry that was proposed after the change has applied, its reports to operators
show the joint configuration. That entry carried the commit index to a majority, and every log that can win an election has it. The one kind of append
that carried no commit index, a new leader's first, now does.

Syncing the commit index on each replica was the first idea. It is not enough, because the holder would report the change before its followers had
synced, and nothing tells it when they have.

A split needs no such wait. If its commit is forgotten, the same voters commit it again.

## Cost

One more renewal for each replica that moves. The command sees a move end one renewal's round trip later, which waits for the nodes' beats. This was not measured.

## Test

`TestAVoterThatIsReportedGoneIsNotNeededAfterAPowerCut` in `internal/store`.
