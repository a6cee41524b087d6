# Counting a rebooted voter only once it is proved

## The problem

Release 0.2 trusted a restarted disk unless a peer objected. Say that A, B and X commit a write which C and D miss. A and B fall silent, and X's
disk is put back from a snapshot. X, C and D then elect a leader and serve the old value. On real processes an acknowledged write read as its old value
even with all five nodes back. Earlier fixes had made starting nodes wait longer for witnesses, and had repaired forks afterwards. Each only narrowed the gap.

No rule can both serve and be safe here. X, C and D see exactly the same if X's disk is intact. Only evidence outside the disk tells the two apart, and a
reboot destroys it. So the range must wait in both cases, and the task is to wait in as few others as possible. [The marker](reboot-marker.md) tells a reboot
from a restart. This page is about what a range does with that.

## Which rule

An exhaustive search of one group, made before this work, compared four rules. `TestWhereARangeWaits` repeats its first and last columns.

| | Nobody objects (0.2) | Three of four peers answer | Two running peers vouch | A proved majority, or every voter |
|---|---|---|---|---|
| A process restarts, a region is down | serves | waits | serves | serves |
| A reboot, one node down | serves | serves | serves | serves |
| A reboot, a region down | serves | waits | serves | waits |
| A rollback, a region down | loses | waits | loses | waits |
| A power cut, five return | serves | serves | waits | serves |
| A power cut, four return | serves | serves | waits | waits |
| Two rollbacks, one node down | loses | loses | loses | waits |

## Decisions

The options that lost were reasoned through, and not built.

**Whoever counts decides who is proved.** The first design had each replica say so of itself, once it had applied the entry that names it. That needs a flag on
every vote and acknowledgement, and a replica counts only after it has caught up. In the product a frame states its sender's incarnation once, and the leader or
candidate looks it up in the roll that it has applied itself. The replica need not have the entry: what it forgot came before that entry, and the one who counts has all of it.
This changed the rule, so the model was changed to match and searched again.

The price is that a candidate must know that the entry committed. Followers usually learn of a commit with the next entry, up to 5 s later, and save it only then. So the commit
of a name is announced, and each replica writes it to its log at once. Counting a name before it commits loses a write in the model.

**Raft's library is not changed.** It counts any majority, so `consensus/tally.go` withholds an unproved voter's answers until they are part of a quorum. Withholding a whole acknowledgement
would leave the follower paused, or its 4 MiB window full, before the leader's own first entry reached it. So Raft is told at once of the part that cannot commit anything:
entries that are committed already, and those of earlier terms. Pre-votes are filtered too, so a range that waits raises no term and writes nothing.

**A node's first incarnation needs no name.** It has acknowledged nothing that it could have forgotten. One bit of the incarnation says so.

| A new cluster could | But |
|---|---|
| start with nobody proved | every first election would need all five nodes |
| trust everybody until named | two voters that were down from the start would never learn the names |
| put incarnations in the plan of `init` | the plan's format and the forming of a cluster would change |

**In a range from 0.2, each replica is trusted until it is named.** One switch for the whole range would leave a voter that was down at that moment unproved, and the range one failure
nearer to waiting than it was. With one for each replica, the step never takes away a majority. Nodes learn of finalizing at different moments, so a node also starts to state its incarnation
when it hears a peer do so. Whoever counts it has sent it such a frame first.

**A confirmed disk counts only as a last resort.** If it counted always, the order in which votes arrive would decide whether a range starts a recovery epoch. A candidate uses
confirmations only if the voters that it hears make no quorum without them. It logs the epoch before it acquires the lease or names anybody. In the other order a successor could
inherit the names without the epoch.

**A rebooted holder's word no longer frees its lease.** It may be a copy whose original still serves. It answers the candidate as any voter does, which takes up to 1 s from its start.

## What it costs

Five nodes with 6,666 user ranges, so that every node has a replica of each, on four cores of a busy machine. Two runs of each.

| | The process is killed | The machine loses power |
|---|---|---|
| One node: from its start until it has caught up, which includes being proved | 2.9 and 2.9 s | 3.1 and 2.7 s |
| Its peers' renewal entries in those 10 s | 13,807 and 13,513 | 14,198 and 13,673 |
| All five: until every lease is at home | 5.3 and 5.4 s | 4.6 and 4.2 s |

One write through five stores in one process, with every replica named, took 171 allocations both before and after. Seven runs took 672 to 946 µs before and 690 to 1,050 µs after,
so that machine was too noisy to show a difference of under about a tenth. A frame is about 13 bytes longer. A replica's progress record grows by 4 bytes, and by 12 for each name.

## How it was checked

| Search of `proofmodel` | States |
|---|---|
| Two rollbacks | 0.35 million |
| The same and a power cut | 0.37 million |
| A running copy | 0.17 million |
| A running copy and a rollback | 3.5 million |
| Two rollbacks and two campaigns | 9.5 million |
| A change of voters and a rollback | 11.5 million |

None finds a violation. Seven weaker rules each give one, and so do three rollbacks. A change of voters beside two rollbacks was not searched with this form of the rule.

The simulation now reboots machines, restores images while their witnesses are cut off, and finalizes upgrades, all at random. With every disk trusted, 16 of the first 100 seeds fail,
most of them because two nodes serve under one lease. With the rule, it found these:

| Found | Fix |
|---|---|
| A name that was logged and not applied made a voter unproved, but the candidate's forecast went by its applied roll. It campaigned for ever, and nothing said that the range waited | The forecast reads the log too |
| A damaged leader needed followers that only a snapshot could reach, and waited a second before it salvaged. A system range went over 3 s | It salvages at once |
| A rollback that had done no harm still cast doubt on its ranges, which reported two histories and applied a split that had never committed | No doubt is cast where disks have to be proved |

## Wrong guesses

- That a range waits only while some node is silent. A node can be heard and have no replica to vote with. After four failed campaigns such a voter now counts as silent, so that the wait is reported and can be ended.
- That a voter which votes also takes entries. One that needed a snapshot and could not take it left each new leader unable to commit. Nothing reported a wait, and a confirmation changed nothing, since the
  election needed none. A leader that has committed nothing for 1 s now remembers the followers that have not answered, and treats them as silent until it applies an entry. Counting confirmed disks in the same term
  would be quicker, but that leader may have logged names already, and the epoch must come first.
- That elections need only allow for the quickest majority's disks. After a power cut they need the slowest. In the simulation, one node with syncs of 2 s kept every range of five nodes unserved, and nothing was reported.
  Elections now go by the quickest quorum. In one run each, those ranges served within 10 s with syncs of 0.7 s, 20 s with 1.2 s, and 30 s with 2 s. With 3 s or more the node is often taken for silent, so the wait is reported and can be ended.
- That the first script of a rollback hid it from every witness. Frames that were still in flight gave it away twice, and the script tested nothing until the nodes were down for a second first.

## What was left for later

Two gaps stayed open at first. [A holder could die before it told of a name's commit](bugs/name-commits-and-its-holder-dies.md), and [voters that missed a range's first names counted any disk](bugs/unfinished-finalize-forks.md).
Making the roll strict at its first name would have closed the second, but the first entry often names only the holder, and the range would then need every voter.

A majority that needs a rebooted machine still waits, which is `waits-after-a-reboot`. No fix is possible without risking a write: to the replicas that run, a disk that was restored looks just like one that was not.
