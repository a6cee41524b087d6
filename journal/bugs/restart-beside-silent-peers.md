# A node that restarts beside two paused peers is late for the system ranges

**Found as** the cost of an earlier fix, by a model. Proved replicas ended it for a cluster whose upgrade from 0.2 is final. Until then it is open, as `restart-beside-silent-peers`.

## How it shows

Two of five nodes are paused, and a third restarts. On a busy machine the last system range had a lease after 3.7 s, and the limit is 3 s. No answer is wrong.

## Cause

A starting node [waits for each silent peer](slow-witness-is-passed-over.md) until its attempt to connect has ended. A paused process's kernel accepts the connection, so that takes 3 s.

## Why it stays

Take two runs. In one the two peers are paused, and the disk is current. In the other the disk was rolled back, and the two saw its later state and answer after 2.9 s. Until then
the node sees the same in both. To meet the limit in the first it must vote sooner, and then in the second it loses acknowledged writes that it keeps today.

| Idea | Why it weakens the proof |
|---|---|
| A shorter wait for the system ranges alone | They hold the nodes' IDs and the ranges' IDs, which two histories would give out twice |
| Taking the other two peers' word that those are silent | In the run that matters they are cut off from the witnesses, which is how they missed the writes |
| Remembering that those were silent before the restart | That memory is on the disk that is in doubt |
| Dialling while the files load | It saves only the time of loading, and the 3 s and an election remain |

None of these was built.

## Test

`TestANodeThatRestartsBesideTwoPausedOnesCompletesAMajorityInTime` in `test/faults` passes. Its twin for an upgrade is marked, and took 3.3 to 3.6 s in three runs. It fails at 10 s.
