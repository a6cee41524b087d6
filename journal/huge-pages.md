# Huge pages, made in the background

## The problem

A busy node touches memory all over its heap and its code, and misses the TLB at nearly each touch. [An earlier attempt](cpu-profile.md) marked the first 256 MiB
of the heap as wanting huge pages. `TestHundredsOfLargePutsInFlight` then failed five runs of ten, and the cause was not found.

## The likely cause

A small C program filled 128 stretches of 2 MiB on the virtual machine that runs the tests. These are the medians of each run.

| Filling 2 MiB by | ms |
|---|---|
| 512 faults on small pages | 1.0, 1.2 |
| One fault on a huge page | 4.1, 5.3 |
| Collapsing small pages, with `MADV_COLLAPSE` | 5.9, 7.0 |
| The same, just after a huge page has been filled and freed | 1.5 |

The first guess was that the kernel had to compact memory, but it counted no such stall. The last row shows that the cost is in the first use of a free huge
page, probably because the host has taken it back and must supply it again. The test grows the heap by hundreds of MB at once. So 256 MiB cost 470 to 660 ms in
place of 130 to 170, paid by whichever goroutines allocated, and the test allows 500 ms. The old code was not run again.

## The design

No goroutine that serves requests ever faults on a huge page of the heap. One of its own collapses those stretches that two looks in a row find seven eighths in use, so
memory grows little. It fills and frees a huge page before each, and rests nine times as long as it works. It starts only once the node has been busy for a minute,
since the work took a tenth of the nodes' CPU in tests of a few seconds.

## Results

These runs started after 4 s of load, and not a minute, so that the collapsing fell inside them.

`TestHundredsOfLargePutsInFlight` passed 20 runs of 20. The holder of one merchant at its limit took 45.3 µs a request, against 48.7 in a cluster that ran beside it without huge pages.
On `day`, with two clusters sharing nine cores at 12,000 requests a second each, a request took 265 µs against 295, and a balance's p99 was 24 ms against 29. Each is one pair of runs.
