# No test held a node to its 8 s stop

**Found by** a review of tests that had been eased, by a model.

**How it showed.** The service file says that a node exits within 8 s of SIGTERM. Tests that run five nodes in one process missed that under the race detector,
and were given a minute. After that nothing checked the figure.

**Fix.** `TestALoadedNodeStopsCleanlyInTime` stops one node of nine under the fault suite's full load. It must hand over every lease and log a clean stop
within 8 s, and no request may fail. The product needed no change.

**Cost.** About 20 s of the fault suite.
