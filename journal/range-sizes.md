# Ranges' sizes as state

**The problem.** A holder learned a range's size by reading it, and kept the answer in memory. So each new holder read
everything that it took over. With 60 MiB in a lost region's ranges, the new holders of 6117f8f read 129 MB in 12 s.
They now read 0.24 MB, counting their sockets (`TestNewHolderReadsNothingToLearnSizes`).

Writes already carried their exact change in size. What was missing was a starting point after a split, a recovery or an upgrade.

| Option | Outcome |
|---|---|
| The split carries its halves' sizes | Not built. Writes between the reading and the split belong to neither figure, and the error would stay for good. An operator's split has no reading at all |
| Mark both halves as guesses, and log one correction for each | Chosen. The holder reads the range as of one entry, and logs the difference from the size at that entry. Later writes leave that difference as it was, so the result is exact with no pause in writes |

The price is one more reading of each half after a split by size. A correction names the end of the span that it measured, and
applies only to a guess, so a split or a second correction in between makes it void.
