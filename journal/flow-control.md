# Flow control for replication

**A node applies its own ranges' writes first, and leaders pause a follower that cannot keep up.** Leaders do not slow down for it.

A follower that can still log is now [left in arrears](arrears.md) instead.

## The problem

On 90 machines, the hosts withheld about two cores from a few nodes. One of them, under `night`, showed every symptom:

- Its backlog grew by 3 to 5 MB a second, and then swung between 2 and 33 MB for half a minute.
- Its own writes took 0.6 to 4.4 s to apply, and were then refused. It lost its leases.
- With no leases left it still used 1.3 cores, and campaigned 50 to 150 times a second.

Six nodes on one machine repeat the first two. They get 9,000 `night` requests a second, and one node in central has a quarter of a core for 20 s.
That node took no write at all, and 10,067 requests failed. Of its 7,960 refusals, 7,820 were for its backlog and only 140 for CPU.

## Four causes

They were found by reading the code with those counts in hand.

| Cause | Change |
|---|---|
| Followed writes joined the applier's one queue as soon as 8 MiB were deferred, so the node's own writes waited behind all of them | Deferred writes fill only the room that is left in each commit. Their backlog counts as strain, and no longer holds the node's own writes back |
| Leaders sent every entry until the follower had 32 MiB and dropped them | A holder sends nothing to a strained follower, if the range has a quorum without it |
| Each leader could have 1 MiB of missed entries on its way, which is 60 MiB or more from all of a node's peers | The window starts at a share of 2 MiB, doubles in each round trip, and starts again when the follower is busy |
| Only a ping told a follower that it was behind, and one that had rejected an append was not pinged. It saw no renewals, and took its leader for stuck | Any append tells it too |

## Results

Each row is one run. The first two shared a busy machine.

| A quarter of a core, before nodes shed leases | Failed | Worst wait | Writes that the node took in 18 s | Largest backlog | Its leases | Campaigns |
|---|---|---|---|---|---|---|
| Before | 10,067 | 5 s, the timeout | 0 | 31 MB | All lost | 147 |
| All four changes | 0 | 2.5 s, then about 1 s | 17,100 | 9 MB | 365 of 447 kept | 71 |

A starved node now also gives its leases away, which hides much of the difference. These runs have that, a fifth of a core, and quiet cores for the other nodes.

| | Failed | Worst wait | Seconds with waits over 1 s | Largest backlog | Refusals | Campaigns |
|---|---|---|---|---|---|---|
| All four | 0 | 2.0 s | 3 | 8 MB | 366 | 135 |
| Without pausing | 0 | 3.2 s | 4 | 30 MB | 1,157 | 374 |

In both the node had caught up within 4 s of getting its core back. Six more runs were meant to separate pausing from the order of applying, but the machine's load was
100 to 270 on 20 cores. One build failed no request in one of them and 79,312 in another, so they show nothing. The other three changes have thus not been measured
one by one. Unit tests show the first and the last.

## Why pausing, when two designs lost

Both earlier designs made *leaders* wait: [for any strained peer](windows.md#floods), or for quotas, below. That turns one slow node into slow writes for every range that it
follows, and on 90 nodes nearly every leader shares some range with it. Pausing costs only the slow node.

Its price is that new writes have one copy fewer meanwhile, though always a majority. If the range then comes to need the paused follower, that one is caught up at full
speed, and the range refuses writes until it is no longer strained. How long that takes under load was not measured. Pausing cannot help a range that needs the
follower already, as all do while another region is lost.

## Mistakes on the way

- **The small window also paced pings at first.** A strained follower campaigned while it waited for them. They now have the largest window. A returning region
  started 644 needless campaigns before that change and about 550 after it, so the window was not the cause of those, as had been guessed.
- **A strained follower was counted out of the quorum** when deciding whether another's catching up was urgent. In a flood, that would have sent a paused node all that it had missed.

A starved node still starts about seven pre-votes a second. They depose nobody. The likely cause is a follower that has been sent one batch of missed entries, and waits
longer than a lease for the next. That was not traced.

No control loop was added: the same two levels of strain decide all of this. The window for catching up does vary again, which [returns](returns.md) had done away with.

## The first attempt: quotas

This was built before the problem had been seen on real machines, and it turned down the design that was later chosen.

| Option | Verdict |
|---|---|
| Writes wait for credit from a quorum of followers | Not built. With replicas placed 2+2+1, every range has a quorum without central, so central's credit would never hold anything back |
| Stop replicating to a follower that is out of credit | Not built. It protects that follower, but leaves it behind for as long as the flood lasts. A region lost meanwhile would wait for all that catching up |
| Writes wait once *two* of the range's followers are out of credit | [Built](attempts/quotas-for-leaders.patch). One slow follower slows nobody, and can give its leases away. No replica is left behind |

In the patch, a node whose clients have waited for 200 ms spends at most 60% of its work on following. It counts a read as one entry, and a write of its own as four. Each frame gives the
receiver a quota, and leaders that send less than an equal share are not held back. A leader that exceeds two quotas starts no more writes in that beat.

### Its run

Six nodes had half a core each. Steady clients sent 12,000 `day` requests a second to all three regions, and for 10 s others added 24,000 `night` requests a second to east and west alone.
The rest of the machine was busy, and the nodes' cores were about 93% busy before the flood. One run each:

| | Steady requests failed | Leases lost | Central's worst wait during the flood |
|---|---|---|---|
| Without quotas | 735 | 291 | 5 s, the timeout |
| With quotas | 1 | 0 | 1.7 s |

That looks like a gain, and is not one. The trace showed that every node gave quotas, and that **no leader ever held a write back**. So the two builds did the same work, and the table
shows only how much runs differ. In the first run, one node in central nearly stopped serving for three seconds and lost leases. Its cause was not traced.

So the patch stays out: it is one more control loop, with no evidence for it. With six equal nodes, the leaders run out of CPU before following reaches 60% of central's work.
A fair test needs leaders that are much larger than their followers.
