# `verify` disbelieved a node that had been healed

One run in about fifty reported that a range had had no lease for 15 s, although no request had waited over 1.3 s. The round had paused
one node and slowed another's link. The first guess was that peers kept handing leases to the second, which refused them.

The timeline showed otherwise. The number of ranges with no lease was always the number that the first node listed. `verify` does not count
a disabled node's leases as a recovery, and it went on discounting them until every lease was home. The paused node had its leases back 2 s
after the heal, while the clogged one rightly took none for 15 s.

## The first fix changed nothing

We first believed the victims from the moment when every node was ready again, and added no test. But a clogged node that has given its
leases away also says that it is not ready, for the same 15 s, so that clients go elsewhere.

Seed 3201569873 showed this. One round muted node 1 and slowed node 2's link, and `verify` reported that a range had no lease for 16.32 s.
We suspected the recent changes to elections and flow control, but the record cleared them:

- `leases.json` has node 7 serving the range until 62.525 s, and node 1 from 62.652 s to the end of the run. The true gap was at most 127 ms.
- Node 1's log shows writes to that range succeeding during the reported gap.
- The gap began 2 s after the heal, when the lease went home, and it ended just before node 2 took leases again.

## The fix

Each victim is now believed from the moment when it is itself ready, after the heal. Believing all of them at the heal would be simpler,
but would count the leases of a node that still says that it cannot serve. Recovery without the victims is still awaited, and timed, before the heal.
`TestEachHealedVictimIsBelievedOnceItIsReady` checks both sides of the rule.

With the old rule, a second run of that seed reported 16.54 s. With the new one, on twelve cores of its own, the round's longest gap was 2.04 s.
The round before it has a wait of 10 s. That is right, because five of the nine nodes are out for 9 s and many ranges have no majority.

Three runs with slow links, on twelve cores at a load average of about 250, had requests wait for 15 to 18 s, and one reported a system range
without a lease for 3.05 s. In the one that we traced, the nodes' logs put nearly all of each wait in the sender, and `verify` was missing its own polls.
On cores of their own, the same two seeds had worst waits of 3.4 s and 5.2 s in their rounds with slow links.

## Looking for a real gap nearby

`TestABareMajorityWithAnImpairedVoterKeepsItsLeases` simulates five machines. It kills, stalls or cuts off two, and impairs a third, while ranges
split and leases move. No seed broke a limit.

| The third machine | Seeds | Longest gap, user range | Longest gap, system range |
|---|---|---|---|
| Sound | 14 | 1.00 s | 0.91 s |
| Just restarted | 14 | 1.15 s | 1.05 s |
| A disk that is 100 ms slower | 14 | 1.25 s | 1.05 s |
| Links of 77 KB/s | 14 | 0.94 s | 0.70 s |
| Links of 20 KB/s | 64 | 1.28 s | 1.34 s |
| Links with 100 ms more delay | 14 | 2.87 s | 1.79 s |
| Links that lose 5% of frames | 64 | 4.26 s | 2.95 s |

So a needed voter that loses 5% of its frames leaves a system range almost none of its 3 s to spare, and more seeds would probably pass that limit.
A later 160 seeds all kept the limit, but one only just. In the three slowest that we read, elections and commits were repeated for lost frames, which TCP would have sent again sooner. The test in the repository has the restart, the slow disk, the links of 77 KB/s and the delay.
To repeat the last row, add `link(harm{loss: 0.05})` to its table and pass `-script-seeds 64`.
