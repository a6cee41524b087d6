# Occasional failures that were never traced

**Found by** earlier runs of the checks. A model tried to repeat them, on two to six cores of a 32-core machine whose load average was 40 to 170.
None showed. Twenty passes still allow a test to fail about one run in seven, so each cause is unknown, and **they stay open**. None has a mark, since no test shows it.

| Test | What it once did | Now |
|---|---|---|
| `TestOverload/alone` | It lost 32 and 34 leases, before [the collector had less headroom](../gc-pacing.md#less-headroom) | No lease was lost in 3 runs. The largest node in any flood had 405 MiB of the 648 allowed |
| The script `bug_slow_disks_everywhere` | [2 of 160 seeds failed](dropped-appends-awaited-a-refusal.md) | Seeds 1 to 320 pass. Other changes have shifted the random draws, so those are no longer the same runs |
| The simulation's seeds 426 and 1120, and two after a confirmation | They failed | They were not replayed, for the same reason |
| `TestLaggingTransferee` | [It saw only just enough snapshots queued](../ci-schedule.md#a-peak-that-the-benchmark-missed) | In one traced run, 56 were queued within 0.6 s, and the queue fell below 54 about 1.1 s later. So the race remains, if a leader is over a second later than the rest |
| `TestHotGroupMovesNoLightLeases` | It failed 4 runs of 14 | It passed 20 of 20 |
| `TestOverTheKernelsTCP` | It failed once or twice | It passed 5 of 5 |
| `TestABusyMerchantsGroupStaysSmallThroughFaults` | [The group had 90 MB](../paced-sweeps.md) | It had at most 31 MB of the 64 allowed, in one run of the whole suite |
| `TestNodeFarBehindReturnsOnACappedDisk` | [3,832 requests failed](return-on-a-slow-disk.md) | It passed in one run of the whole suite |
| `FuzzRead`, and `verify` built with the race detector | Each passed a time limit | They were not tried. The checks run only that fuzzer's seed, and never that build |
| The tests of `internal/node` | [They failed on starved cores](unit-tests-starved-each-other.md) | `go test ./...` passed on two cores, once, in 20 minutes. The backups' package and the simulation each took about 385 s of the 600 allowed |

## Tests that looked close to a limit

| Test | Runs that passed | The closest |
|---|---|---|
| Each of the two tests of a cluster of two releases | 26 of 26 | A system range took 1.9 s of its 3 s |
| `TestHiccupsOfHalfASecondCostABusyNodeNoLease` | 20 of 20 | It lost 24 to 26 leases, and its mark excuses 15 for each hiccup |
| `TestTwoFaultsCostUnderTwoSeconds` | 20 of 20 | |
| `TestANodeThatLosesPacketsGivesItsLeasesAway` | 14 of 14 | |
| `TestOverload` and `TestRegionReturnsAtFullLoadToNewClients` | 3 of 3 | Service was normal within 4 s, so `mustRecover` never had to lower the rate. At most 390 leases changed hands, of the 6,000 allowed |
