# Why a return hurt more than the failure

## The problem

Nine nodes with 12,000 ranges had a core each, of which another process took 15%. East was cut off for 10 s at 24,000 `day` requests a second. The cut cost a wait of 3.2 s.
The heal failed 979 requests, and leases took 16 s to go home. All runs here are single ones on a machine that other work kept busy, unless they say otherwise.

A build that logged each node's counters four times a second showed where the time went, at a survivor with about 2,900 leases.

| Found | Change |
|---|---|
| It pinged 5,874 followers in a quarter of a second, in turns of 170 to 210 ms | Pings wait in a queue for each peer, and go in batches |
| It renewed every lease, to count the returned peers' promises, and so again 5 s later | A range that has a majority without them waits for its next write or renewal |
| It read entries back for eight ranges in a turn, each with a goroutine and open files of its own. That was about 300 ranges a second, of 5,800 | One worker reads a batch of up to 80 ranges, and keeps the segments open |
| Ranges were caught up in no useful order, so it kept the leases that made it busy | Those whose leases wait to go home come first, the busiest first |
| By the code, entries that applied during a read were in neither the read nor memory, so a busy range went to the back of the queue again | A read keeps the entries that were in memory when it began |

Together, with the changes in [slow is not dead](slow-is-not-dead.md), and not measured one by one:

| 24,000 requests a second | Failed | Worst wait on return | Leases home |
|---|---|---|---|
| Before | 979 | 5.0 s, the timeout | 16 s |
| After | 0 | 2.0 s | 7 s |

At 30,000 a second that build, which had no window in the client, was already failing requests during the cut.

The allowance for catching up used to grow and halve. Now a leader sends one batch in every second round, and rounds already lengthen when it is short of CPU. A follower
has 1 MiB on its way from each leader until its loop echoes that. Neither needs a control loop of its own.

**Pacing the pings had a cost.** The returned nodes started 1,500 needless campaigns while they waited to learn who led. A node that most peers have just found behind now starts only four in a beat, for 2 s.
The same trace showed a returned node collecting garbage five times in 1.5 s, with a heap sized for idleness. The heap now grows after the first.

## Lateness that made more work

Eighteen idle nodes with 24,000 ranges on four cores never settled, with or without the changes above. Every 20 s or so they won nearly all their leases, and lost most of them again.

| Second | Leases | Largest lag | Moves | Pings | Renewals | Leaders that stepped down |
|---|---|---|---|---|---|---|
| 0 | 23,717 | 252 ms | 0 | 545 | 3,980 | 0 |
| 1 | 22,822 | 141 ms | 3,017 | 203 | 3,897 | 0 |
| 3 | 16,531 | 517 ms | 445 | 12,256 | 7,677 | 6 |
| 4 | 15,636 | 1,028 ms | 98 | 11,752 | 10,891 | 1,621 |
| 7 | 7,681 | 985 ms | 0 | 8,902 | 9,091 | 5,933 |

Moves home were the trigger, since only elections were paced by lag. Two repairs then fed the lag, though nothing had been lost.

| Loop | Change |
|---|---|
| Moves went at full speed through a lag | Half as many for each 50 ms of lag |
| A follower whose answer was 500 ms late was pinged, and each ping causes three more messages | On a link that lags, the leader waits twice the lag more |
| Each late peer began a new streak of promises, and each streak revived every lease | A second revival is proposed only if it would give the range a majority |

## Where it stands

These are single runs on a quiet machine, with the client's window, the driver and the new elections too. **The target of 0.6 s is missed in each.**

| Case | Cores busy before | Failed | Worst wait on return | Also |
|---|---|---|---|---|
| Nine one-core nodes at 45,000 a second: a region | 78% | 0 | 2.8 s | Leases were not home after 16 s |
| The same: a killed node, and a paused one | 79% | 0 | 1.3 and 1.5 s | |
| Eighteen nodes on five cores at 1,800 a second: a region, away for 20 s | 76% | 0 | 2.1 s | Home after 11 s. At worst 81% of ranges had a lease |
| The same on four cores | 89% | 65 | 10 s, the timeout | Home after 40 s. At worst 72% had a lease, and a system lease was last missing after 33 s |

A lease that is moving counts as missing in those shares. In earlier runs of 0.1 on five cores, 12% and 38% kept a lease, and on four cores 4%.

Traces of the nine nodes on the busy machine show three things that remain.

- A collection of garbage takes 200 to 500 ms on a saturated core, about every 2 s, and single turns of the loop then take up to 485 ms. That alone uses most of the target.
- After such a turn the node's promises have lapsed, and it revives its leases all at once: 3,267 in half a second. Reviving only those that requests wait for was not tried.
- Rounds lengthen by only 0.2 ms each, so they were still 4 ms long while turns took over 100 ms. Catching up then sends a batch in every turn.

Three later runs of the nine nodes added to that.

- With [flow control](flow-control.md), a region's return cost 1.4 s, failed nothing, and had its leases home after 9 s. A survivor in west went from 0.6 to 0.85 of a core, all that it had, and held its clients for 543 ms.
- **Catching up more slowly was tried, and not kept.** The [patch](attempts/flood-trials.patch) leaves 100 ms between batches after a late round. On a noisy machine it failed 29,889 requests in one run and none in
  two, against 23, 2,838 and 15,432 without it. The worst run never recovered. The likely reason is that overloaded survivors get relief only when leases go home, and those wait for catching up.
- Once starved nodes shed leases, three survivors did so just after the heal, since the returned nodes looked idle. That return cost 2.7 s, and 13% of the leases were not home after 16 s.

One node also served a third of its load for three seconds while its loop did little. No profile of that was taken.

## Shedding is not what makes a return slow

We guessed that [shedding](shedding.md) caused the worst wait, since idle returned nodes count as peers with room.
A [patch](attempts/returned-peers-are-not-roomy.patch) counts a peer only once it holds half its share of leases. It was raced against its base on
the nine one-core nodes at 45,000 requests a second, while other work ran on the machine's other cores. The rows are in the order run. No request failed.

| Build | Worst wait in the cut | On return | 99% of leases home | Nodes began to shed, in seconds after the heal |
|---|---|---|---|---|
| Base | 2.05 s | 3.68 s | Not in 16 s | 1.3, 1.3 and 1.7 |
| Patch | 1.23 s | 2.60 s | Not in 16 s | 6.9 |
| Base | 2.34 s | 2.37 s | Not in 16 s | 2.8, and one in the cut |
| Patch | 1.71 s | 2.02 s | Not in 16 s | 5.8 and 11.3, and one in the cut |
| Base | 2.25 s | 2.24 s | Not in 16 s | 3.7 and 11.1, and two in the cut |
| Patch | 3.11 s | 3.06 s | 15 s | Only two in the cut |

The patch stopped shedding in the first five seconds, but the waits overlap, so **it was not kept**. The last run waited 3 s although no node began to shed after the heal.
A wait that is counted for the cut may be that of a request which was due just before the heal.

**The stall comes before the leases move.** In all six runs, central's three cores were 97 to 100% busy for the first two seconds after the heal, and its worst node served
only 1,100 to 5,100 requests a second, of about 10,000. At most 66 leases moved in the first second. In five runs, 330 to 1,370 of the survivors' own 8,000 leases stopped counting as
held at home in that second, which fits the lapsed promises described above. No profile was taken, so how that CPU divides between pings, catching up, garbage collection and revivals is not known.

The logs of the [ninety machines](ninety-machines.md#the-second-run) agree. Nodes began to shed seven times during the cut, and only once in the ten seconds after the heal.
That was 1.7 s after the first request that waited 2.5 s was due. Only the hottest merchant's client waited over 1.3 s.

**A region's loss does set shedding off**, within 2 s, in four of these six runs and on four of the ninety machines. The rule assumes that a failover's backlog clears in a second, and a region's does not.
Such a node takes no leases for at least 15 s, which may be why leases are slow to go home. A longer threshold was not tried.
