# The test of a node that refuses everything needed a quick CPU

**Found by** a run of the unit tests on a third of a core, by a model.

## How it showed

`TestNodeThatRefusesEverythingIsSparedNewRequestsUntilItAnswers` failed in five runs of nine.

## Cause

A client spares a node once it has spent half of its credit for repeats there. The test gave its first 10,000 requests one second to spend it.
On a slow CPU that second went on their first attempts, so the second wave found the credit whole.

## Fix

The test was wrong, and the client is unchanged. The first wave now lasts until the node has counted the repeats. The second has the same size
and the same limit, and its second begins only once all of it has been started.

The new test passed nine runs of nine on a core that it shared with five busy loops. With the client's throttle taken out it fails, at 11,077 attempts.
