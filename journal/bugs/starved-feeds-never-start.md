# Hundreds of feeds on starved cores never start

**Found by** a rerun of an older case on crowded cores, by a model. It is open, as `starved-feeds-never-start`, and release 0.3 has it too.

**How it showed.** Of 750 feeds, 514 had neither their change nor an error after a minute. With a cluster, its client and four busy loops on one core, 85 of 600 feeds started, and 16 in 0.3. No more had started 50 s after the loops ended, though other work still shared that core.

**Cause**, by reading and a unit test. A feed gives a call up after two seconds with no answer, and each retry dials a new connection. The retries probably keep the CPU full, so that no call is answered in time.

**Not fixed.** A wait that doubles with each retry should end it. That would also slow a feed's way round a dead node, and the bug was found too late to test the change on real processes.

**Test.** `TestAFeedStartsOnNodesThatAnswerLate` in `internal/gateway/follow` marks calls that take 2.5 s to open, and fails if those of 1.5 s do not start.
