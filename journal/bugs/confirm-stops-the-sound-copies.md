# An override stopped the only sound copies

**Found by** seed 400993, in a run of 6,500 at commit e1c0ba0f. It is open, as `confirm-stops-the-sound-copies`. No write is lost.

## How it shows

After a correct `node confirm`, a range has no lease, and its leader logs that it cannot be repaired.

## Cause

One voter's disk was lost, and two replicas were further behind than any log reached. Those two elected a damaged replica, on the operator's word.
The remaining two were sound, and had one more entry than the leader. A replica cannot tell whether such an entry was acknowledged, so each saved a kept copy and stopped.
That left the leader nobody to salvage from.

## Options

Neither was built, because both change what happens between two histories, and the case needs damage, a lost node and an override at once.

- A replica could put off stopping while the overriding leader is damaged. It has the right data until it applies the rest of its log, which it does in order to stop.
- A damaged replica could be barred from using an operator's word. But then a range whose replicas are all damaged could not go on after a reboot.

## Test

`TestAConfirmedRangeIsRepairedFromACopyWithALaterWrite` in the simulation is marked as expected to fail. The simulation has no `recover`, so the way out was not tried on this case.
