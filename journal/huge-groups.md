# Repairing a huge key group

**The problem.** A group cannot split, so its snapshot can take longer than the log is kept. It then lands behind the log and
starts over. In a range with no majority, leaders also took turns, and each started a snapshot of its own.

## Holding the log

| Option | Outcome |
|---|---|
| The sender keeps its own log | Not enough. A follower keeps only 32 MiB, so after a change of leader the snapshot lands behind the new leader's log |
| The target asks every replica to keep it | Not built. It learns of the snapshot only after the checksum, which is itself a whole reading of the group |
| The sender asks every replica, and then the leader does until the target has caught up | Chosen. The same message tells a new leader not to send another, and when the first has landed |

A hold lapses 3.5 s after its last announcement, so nothing has to be saved or cleaned up. Holding the log does not make the
target catch up, so a range that has written the whole retention since the hold began is slowed below the slowest catching up.

`TestRepairOfAHugeGroupConvergesUnderWrites` has a group of 120 MiB, 16 MiB of retention, snapshots at 8 MB/s and a change of leader.
The replica caught up in 30 s. With the holds and the slowing taken out, it had not caught up when the test gave up, after about 50 s.

## A lease while the majority needs a snapshot

Two replicas are far behind and a third fails. Nothing can commit until one of the two has the group.

| Option | Outcome |
|---|---|
| The target takes the snapshot's position at once, counts as damaged, and acknowledges entries while the data follows | Not built. It would restore the majority in a round trip at any size. But it gives up a good older copy before the new one is there, just when only two others are left |
| The same, but with the old copy frozen and the log ahead of it | Not built yet. It keeps the copy, and needs a replica that can restart with a gap between its state and its log |
| Send the two snapshots one after the other, and let the checksum outlast a change of leader | Chosen. The first has the whole rate |

At first only snapshots that a majority already needed took turns, and 256 MiB took 9 s. The likely cause was that both had started before
the third replica failed. With all taking turns it took 5.4 s, twice, at a load average of about 50 on 32 cores. The wait still grows with the group.
That is why the alert is at 256 MiB.
