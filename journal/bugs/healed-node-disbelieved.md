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
