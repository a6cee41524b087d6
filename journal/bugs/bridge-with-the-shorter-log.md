# No lease returned when the only replica that reached a majority had the shorter log

Found by an independent test of the core, by a model.

## How it showed

With east cut from central, every range went on through the one node in the west. That node rebooted under light traffic. All five nodes then ran, and 14 to 20 of 33 ranges had no lease for as long as the link was down.
The same happened with no reboot, when two nodes were dead and the one that reached both others had been away for a few seconds.

## Cause

Only the west heard a quorum, so only it campaigned. The others refused it for its log, and could not campaign themselves. In Raft only a leader sends entries. Followers did relay a failed leader's last entries, but only once, only 256 KiB, and only to those that were running.

## Fix

[Replicas that have no leader fetch each other's entries](../fetching-without-a-leader.md). On real processes both cases then had every lease back in about 1 s.

## Test

`TestEveryPatternOfCutsThatAllowsALeaseHasOne` in `internal/testkit/sim`.

## What remains

Release 0.3 cannot read a request for entries, so none is sent until the upgrade is final. The guarantees first gained that as a condition. It is now the known issue `cut-links-before-finalizing`.
`TestABridgeThatIsBehindTakesALeaseDuringAnUpgrade` shows it, and did not when it was run at the final version.
