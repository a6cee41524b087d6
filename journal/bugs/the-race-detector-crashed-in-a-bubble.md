# The race detector crashed in a test with fake time

**Found by** a full run of CI, in which `TestWatchesShareAFeedAndEachGetsItsOwnChangesOnce` ended in a segmentation fault inside the detector. Alone on eight threads it crashed in 3 of 13 runs.

**Cause**, from the source of Go 1.26. Outside `synctest`, each processor has its own context of the detector for firing timers. A bubble has only one. A goroutine that finds its channel's timer due fires it itself, in `maybeRunChan`, while the bubble's root fires others. This test has 300 watches whose timers fall due together, so two threads used that context at once. The product is not at fault.

**Fix.** That test runs on one thread, and then passed 80 of 80 runs. Its workload and checks are unchanged. The detector goes by the order that synchronization gives, so it needs no second thread, though the test now meets fewer interleavings.

The other tests with bubbles did not crash in up to 30 runs of each package, and were left alone. One with many timers may need the same.
