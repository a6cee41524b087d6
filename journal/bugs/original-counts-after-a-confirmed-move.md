# A moved node's old directory still counted

Found by an independent test of disks and directories, by a model.

## How it showed

D and E were down. A was stopped, copied to another machine, and confirmed truthfully. A, B and C acknowledged a write, and crashed. The move was called off, so A's old directory started on its old machine, which had not rebooted, as D and E returned.
Those three served the value from before the write, and acknowledged another, which left the store when B and C came back.

## Cause

A confirmed disk commits its name with only two other voters. That is safe after a reboot, because the old incarnation died with the machine's memory. After a move it lives on, in the old machine's marker.
What normally keeps an original out is that every peer has witnessed the copy. `node confirm` waived that, although the operator's word is only about the past.

## Fix

A confirmation now waives only the rule that copies must not be a majority. A copy still takes no part until every peer has witnessed it, so any majority with an original in it has a peer that refuses the original.
The command records the word, and fails with the names of the silent peers. If they are gone for good, `node decommission` or `recover --lost` ends the wait.

The same mistake was in two more places.

- `--moved --trust-disk` cleared the mark of a copy at the start. It is now a confirmation like any other.
- A peer told a copy that it had been witnessed while that was only in memory. It now waits for the write of its log.

The cost is that a node which is moved by copy while two of its peers are down can no longer bring its ranges back with `node confirm` alone.

| Other option | Why not |
|---|---|
| Count the original differently | It, D and E see exactly what they would if A had only been restarted, and must serve then |
| Void the marker at a clean stop | Every restart would be a reboot, and a node can be killed before it is copied |
| Notice from access times that the directory was read | `noatime` and block devices hide it, and any backup tool would set it off |
| A command that retires the original before the copy is made | Not built. It would also cover what remains below, but every move would need a new step, and a dead machine cannot take it |

## What remains

If three of a range's nodes are moved, and their three originals are started where they reach no other peer, they are a majority by themselves. That is three disks going back in time, and nothing that they can see has changed.
An image of a whole disk is not known to be a copy, so confirming one and then starting its original is not covered either. Nor is an original that meets only peers which were given up before they saw the copy.

## A wrong guess

The first test of the witness's write crashed both peers as the copy joined, and passed without the fix. A tick's sync usually comes before its frames. The test now stalls the peer's log.

## Tests

`TestAConfirmedCopyWaitsForASilentPeer` and `TestACopyWaitsUntilEachPeerHasSavedThatItSawIt` in `internal/store`. `proofmodel` now has moves and confirmations, and loses a write if a confirmed copy does without two witnesses.

What remains is open as `originals-still-count`. `TestTheOriginalsOfMovedNodesServeUntilTheyMeetAPeer` shows the three originals. No test shows the other two cases.
