# Rebuilding a range that has lost its majority

## The problem

Three dead disks among fifteen nodes took a few ranges with them, and the only remedy was a backup, which rolled every merchant back.
Two good copies of each of those ranges sat on disks that no command could read. When most nodes lost their logs at once, all the data
was in `set-aside/`, and no majority was left to admit anyone.

## Options

These were weighed on paper. Only the last was built.

| Option | Against it |
|---|---|
| An offline tool that edits each stopped node's directory | Healthy ranges lose replicas during the restarts, and the operator carries a plan from machine to machine |
| Rewrite the survivor's descriptor in place, to name it alone | It needs its own handling of splits, remnants, damage and old files, and leaves new writes on one disk |
| Force a membership change through the surviving Raft log | The lost replicas' IDs and terms stay meaningful, and old files have no running log |
| **Make a snapshot from the newest copy, and install it as a new range** | It copies the range once more, on one disk |

The snapshot won because every source is then alike: a live replica, a remnant, a damaged replica, files that were set aside, or nothing.
Old files are read by an ordinary store with no network, so logged entries of both formats apply by the code that always applies them.

## Decisions

- **Compare by key, not by range.** Survivors disagree about where ranges end. Cutting the key space at every copy's bounds makes a missed
  split an ordinary case. A right half starts at its parent's position, so one order, by last term and entry, holds across splits.
- **Every silent node must be named.** Asking only about a range's own voters looked kinder, but a survivor's descriptor may be stale,
  and the range may have moved to nodes that it never heard of.
- **No plan file and no confirmation code.** Once all nodes must answer or be named, the list of lost nodes determines the plan. Each round
  takes a new census and does the next step, so repeating the command is the same code as finishing it.
- **The bar is a witness that no log can reach.** Nodes already remember how far each peer's log got, durably, and already stop a peer
  that comes back with less. So barring needed no message, format or rule of its own.
- **System records are written before the range starts.** Correcting them afterwards would leave a moment in which a rolled-back counter
  gave out range IDs that were in use.

## What review and tests changed

- Installing a snapshot under a new replica ID deleted the old replica's keys first. Here those keys are the snapshot's only source, so a crash
  in between would have lost the newest copy. They now stay until the install replaces them.
- The first snapshot of a rebuilt left half can displace a stale parent that is the source of the right half, with writes still in its log. So all
  sources apply their logs before any range starts.
- The first version took each range whole from its newest copy, and dropped what was damaged there. With four bits flipped in that copy, a ledger
  audit then found merchants with holes in their history, though the other survivor had them whole. Damaged key groups now come from the latest
  sound copy, as ranges of their own. The same run stalled on a bad block of request IDs, which the copy could not step over.

## Measured

One run each, of the tests in `test/faults/recover_test.go`, on a shared 32-core virtual machine with the lab's default round trips.

| Case | Ranges rebuilt | The command took |
|---|---|---|
| Three of 15 nodes killed, 300 ranges | 9 | 2.7 s. Meanwhile healthy ranges' slowest read took 10 ms, and their slowest write 70 ms |
| All five logs damaged | 33 | 4.3 s |
| One block bad on all five replicas | 1 | 2.3 s |

The ranges were nearly empty. Large ranges and large clusters were not measured.
