# Making log segments in advance

## The problem

Under large legal requests, another client's post sometimes waited over 500 ms, and a node that was only busy lost its leases.
The first guess was the disk. But a second process that overwrote and synced one block every 20 ms never waited 80 ms, while the
nodes' syncs took 100 to 490 ms. The next guess was the garbage collector, whose pauses proved to be under 10 ms.

Timings around each step of a write showed where it went. Syncing the data took 1 to 30 ms. Starting a segment took 70 to 130 ms, and
once 450 and 479 ms on two nodes at the same moment. That wrote up to 12 MB of blank sectors and synced them, renamed the file, synced the
directory, and replaced the manifest. On ext4 each of those four syncs commits the journal, which first waits for every file that a compaction
has just extended. An overwrite needs no commit, which is why the second process saw nothing.

A node starts a segment every 8 MiB, which at peak load is every second or two.

## Options

| Option | Verdict |
|---|---|
| Date a stall from the last finished step of a write, and not from its start | Not built. It keeps the leases, but requests still wait |
| Name the new segment in the manifest afterwards, in the background | Not built. Until then the loss of the newest file would leave a valid, shorter log |
| Go on in the full segment until the next is ready | Not built. Growing a file commits the journal too |
| Let the manifest name spares, whose label says that they have not been started | Chosen. A write only overwrites the label, and syncs once more |

The sweep that used to set dropped segments aside now gives them their next number at once, so the `.spare` files are gone. It makes
blank ones only if fewer than three are left. One would do at a ledger's rates, but bulk writes fill a segment in 160 ms.
The manifest's first segment moves in the sweep as well: replay never needed it to have moved.

The label of a used segment goes back to a spare's if a disk loses that write. The first version looked at the next sector to catch this, which was wrong: the two share
a page. With that page stale, a review got it to open 40 entries of 109 and delete the rest. Replay now looks at every sector, and at the labels of the later files.
Only a disk that loses every write to the newest segment gets past that, and peers' witnesses are what catch it, as before. The model test now runs sweeps late, out of order and into crashes.

## What it gained

Five nodes on eight-core virtual machines, running `TestDrainedQueueBecomesCheapToPoll`, `TestHundredsOfLargePutsInFlight` and
`TestCostlyRequestsAtRandom` in turn. Each column is three machines, which differ in speed. The last used the first's machines.

| | Before | With spares | And with [buffers that are kept](#buffers) |
|---|---|---|---|
| Tests run | 65 | 51 | 28 |
| Writes of the log that took over 80 ms, for each test | 12 | 1.8 | 0.8 |
| Another client's worst wait | 800 ms | 470 ms | 440 ms |

The usual worst wait of a run did not move from about 300 ms. What is left is a post behind megabytes of its own range's entries, and pauses of
100 to 200 ms in a whole node, which are probably page faults: half of the nodes' CPU in these tests is the first touch of a page or a write to the page cache.

It costs 24 MiB of disk, which a full disk gets back. Its effect on a ledger's p99 was not measured.

## Buffers

Buffers that had grown past 1 or 2 MiB were dropped after each use, so every large write grew three of them again from nothing. That was 14% of the nodes'
CPU while a merchant's history was archived. Two are now kept up to 8 MiB, and the third is gone: sectors go to the kernel 128 KiB at a time.
Archiving took 111, 122 and 138 µs an entry before, and 100, 105 and 130 after, so the ranges overlap.
