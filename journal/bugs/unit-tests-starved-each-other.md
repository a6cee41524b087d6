# The unit tests starved each other

**Found by** a full run of the checks, in which `TestACrashedClusterOfTheFirstReleaseReplaysAsItDid` failed under the race detector.

## How it showed

Three requests to one range timed out after 15 s each, and the test took 169 s where it takes 35 s alone. No answer differed.

## Cause

The first guess was a range that sticks after a lease transfer. The test passed in 24 runs with twelve copies on eight cores, and in 3 with three copies on one core, so
neither that nor a mere lack of CPU showed. Running all packages at once on half the cores did break two other tests, one with the same timeouts. Its nodes' logs
showed the whole process standing still for a second or more, again and again.

Go tests as many packages at once as there are cores, and each takes a thread for every core. The models and the storage tests use them all. These tests run five nodes
in one process and in real time, with a timeout of 250 ms between them. The failure of this very test was not reproduced, so the cause is likely and not proved.

## Fix

`.ci/run` tests four packages at a time, each with a quarter of the cores. No test changed.

## What a starved process does to that test

Later the test's process was stopped and continued at random, for up to 3 s at a time. With no let-up it failed in 8 runs of 8, and with calm spells on starved cores in 12 of 16.
Each time it could not give some replica the lease within its minute, as a rule because a node that has just been silent or slow is given none. That is as designed.
No answer differed, and no request was left with an error. `TestStoredDirectoriesAreServed` and `TestNoOddRequestEndsANode` passed four such runs each. So the
test needs nodes that are mostly running, and its first failure's three timeouts are still not reproduced.
