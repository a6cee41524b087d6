# An override stopped the only sound copies

**Found by** seed 400993, in a run of 6,500 at commit e1c0ba0f. Independent tests of 0.3, by models, then showed it on real processes. No write is lost.

## How it shows

After a correct `node confirm`, a range has no lease, and its leader logs that it cannot be repaired. `recover --confirm`, the documented way out, never finished.
With no damage at all, a truthful confirm after a power cut could stop a replica in the same way, and log that its range had two histories.

## Cause

One voter's disk was lost, and two replicas were further behind than any log reached. Those two elected a damaged replica, on the operator's word.
The remaining two were sound, and had one more entry than the leader. A replica cannot tell whether such an entry was acknowledged, so each saved a kept copy and stopped.
That left the leader nobody to salvage from.

## Options

Neither was built for 0.3, because both change what happens between two histories, and the case needs damage, a lost node and an override at once.

- A replica could put off stopping while the overriding leader is damaged. It has the right data until it applies the rest of its log, which it does in order to stop.
- A damaged replica could be barred from using an operator's word. But then a range whose replicas are all damaged could not go on after a reboot.

## Fix

The first was built. The replica ignores the overriding leader's appends, and goes on lending its keys. Once the epoch begins, the ordinary fence saves its write as one that the range went on without.

The first attempt never stopped the replica. A test of a wrong confirm then failed: the epoch could not begin, and the range stayed down with no alarm. So the replica still stops after 10 s, counted from the last keys that it lent.

A truthful confirm can still leave a kept copy of a write that was never acknowledged, since nothing tells that from one that was.

## Test

`TestAConfirmedRangeIsRepairedFromACopyWithALaterWrite` in the simulation.

`TestATruthfulConfirmReportsNoSecondHistory` has the case with no damage. It fails if the replica stops at once, as it used to.
