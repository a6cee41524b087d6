# A node behind a slow link was never refilled

**Found by** an independent test of the core, by a model.

## How it showed

A wiped node received at most 200 kB/s. Every snapshot was cut off after 15 s and began again, so after two minutes it had 2 replicas, where the
link could have carried 26.

## Cause

Three timers took unfinished work for a dead peer. The receiver said nothing until the install, so gRPC pinged it, and the ping waited behind
up to 4 MiB of data. The sender saw progress only when a quarter of that window reopened. The receiver saw it only for each whole chunk of 256 KiB,
while many snapshots shared the link.

## Fix

The receiver now answers each chunk as it reads it, and chunks are 32 KiB. The answers reset the sender's timer, and leave gRPC no silence to ping
into. Longer timeouts were the first idea, but they would only have moved the limit, and kept a dead peer's slot for longer. The separate wait for the
last window is gone. The same case then had 25 replicas of the possible 26, with two snapshots cut off.

The rate limit's burst had been one chunk, and stays at 256 KiB, since its sleeps overrun.

## Cost

The call between nodes is now a stream both ways, with one empty message for each chunk. A new disk on a fast link was filled at 108, 114 and 141 MB/s, against 112, 128 and 131 before, in alternate runs on a shared machine.

## Test

`TestASnapshotThatArrivesSlowlyIsNotCutOff` in `internal/net/transport`.
