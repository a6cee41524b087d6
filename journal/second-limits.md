# Second limits on marked tests, and limits that had been loosened

An audit by a model found marks that excused any failure of their test, and tests that had been weakened.

| Test or mark | What now fails it | Measured |
|---|---|---|
| `majority-of-very-slow-disks` | No system lease in 10 s with one slow disk, or in 3 s once the disks are quick again | |
| `recover-fills-the-disk` | Any error but a lack of room | |
| `keepalive-on-slow-links` | A failed call. Only the loss of the connection after it is excused | |
| `waits-after-a-reboot` | A wait that is not for proof, or that outlasts the other replicas' return | |
| `two-frozen-machines` | A stale read 500 ms after the thaw | It is refused |
| `majority-needs-snapshots` | No lease in 25 s | 15 to 20 s |
| `idle-drivers-locks` | Locks that last 2 s | Over 1 s |
| `uneven-with-few-replicas` | A gap of over 10% | 5 of 63 |
| etcd's backlog | Over 8 writes, where 25 passed | 3 or 4 in 120 runs |
| The snapshots' queue | 115, 45 and 40 ms for the three disks, where each had 125 | 112, 39 and 33 ms |
| `hot_ranges_part` | Anything but one hot range on each of the region's nodes, where any move passed | |

## What did not work

The backlog's first limit, twice the time with wide windows, cannot return. Goroutines interleave differently even on a simulated clock, and one run in 200 took 16 ms against 6.

The snapshots' first limit of 100 ms cannot return for the slowest disk while 2 MB may queue, since that alone takes it 100 ms. [A lower tolerance](rebuild-rate.md) slowed rebuilds.

## Unfinished

- [One patch](attempts/twins-for-default-settings.patch) runs four fault tests of trusted disks with the default settings too, starts an old machine while its node is dead, and checks `recover`'s exit code.
  It has had seven runs of the twenty that we require. The twin for a blank pulse failed all seven, probably because it expects a log line that the default does not give. The others passed.
- [Another](attempts/few-new-ids-in-the-simulation.patch) lets the simulated client replace a refused ID only three times, as a router does. With it, `ledger_driver_clock_behind` did not end. We have not found why.
