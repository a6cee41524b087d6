# Second limits on marked tests, and limits that had been loosened

An audit by a model found marks that excused any failure of their test, and tests that had been weakened.

| Test or mark | What now fails it | Measured |
|---|---|---|
| `majority-of-very-slow-disks` | No system lease in 10 s with one slow disk, or in 3 s once the disks are quick again | |
| `keepalive-on-slow-links` | A failed call. Only the loss of the connection after it is excused | |
| `waits-after-a-reboot` | A wait that is not for proof, or that outlasts the other replicas' return | |
| `two-frozen-machines` | A stale read 500 ms after the thaw | It is refused |
| `majority-needs-snapshots` | No lease in 25 s | 15 to 20 s |
| `idle-drivers-locks` | Locks that last 2 s | Over 1 s |
| `uneven-with-few-replicas` | A gap of over 10% | 5 of 63 |
| etcd's backlog | Over 8 writes, where 25 passed | 3 or 4 in 120 runs |
| The snapshots' queue | 115, 45 and 40 ms for the three disks, where each had 125 | 112, 39 and 33 ms |
| `hiccups-move-leases` | Over half of the leases for each hiccup | 24 to 34 leases in five hiccups, of 75 allowed |
| The simulated ledger's client | A fourth refusal of a new ID, as in a router | |
| `verify`'s restores to a moment | Any gap of over 1 s, unless a clock was wrong before the moment or within 15 s after it. A cut before the round is found by the ticks of earlier rounds | |
| `hot_ranges_part` | Anything but one hot range on each of the region's nodes, where any move passed | |

## What did not work

We first gave up the limit on the simulated client's new IDs, because `ledger_driver_clock_behind` seemed to hang with it. That script takes 7 s of CPU for each seed with or without the limit, and had been run on crowded cores.

The backlog's first limit, twice the time with wide windows, cannot return. Goroutines interleave differently even on a simulated clock, and one run in 200 took 16 ms against 6.

The snapshots' first limit of 100 ms cannot return for the slowest disk while 2 MB may queue, since that alone takes it 100 ms. [A lower tolerance](rebuild-rate.md) slowed rebuilds.

## Twins for the default settings

`confirmed_test.go` runs three fault tests of trusted disks with the default settings too, and starts an old machine while its node is dead. The tests of forks check `recover`'s exit code again. Each passed twenty runs of twenty.

A fourth twin, for a blank pulse, failed every run, and was wrong. It expected the file `reach` to give the old log away, and that is [kept only for a trusted disk](reboot-marker.md).
By default the rebooted node waits to be proved, and serves nothing. `TestRolledBackDisksWaitForTheNodesThatKnowBetter` already tells that story, with the same two files emptied.
