# A very busy range's lease never went home to a far region

Found by an independent test of the core, by a model.

## How it showed

At 9,000 writes a second and a round trip of 340 ms, the preferred node was always about 3,750 entries behind, and counted as still catching up.

## Cause

A follower could lack a fixed 2,500 entries.

## Fix

It may also lack what the range's rate puts in flight during its round trip and three ticks. The leader's timed check of its followers still finds one that really falls behind.

## Test

`TestAFarFollowerOfABusyRangeIsKeepingUp` in `internal/store/replicas` checks only the arithmetic. On real processes every lease was home after 4 s, in one run.
