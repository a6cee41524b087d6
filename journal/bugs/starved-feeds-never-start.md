# Hundreds of feeds on starved cores never start

**Found by** a rerun of an older case on crowded cores, by a model. Releases 0.3 and 0.4 have it.

**How it showed.** Of 750 feeds, 514 had neither their change nor an error after a minute. With a cluster, its client and four busy loops on one core, 85 of 600 feeds started, and 16 in 0.3. No more had started 50 s after the loops ended, though other work still shared that core.

**Cause**, by reading and a unit test. A feed gives a call up after two seconds with no answer, and each retry dials a new connection. The retries probably keep the CPU full, so that no call is answered in time.

**Fix.** A wait that doubled with each retry would slow a feed's way round a dead node. So the feed still goes on without a call after two seconds, but one such call to each node stays open, for up to 30 s. If it is answered, the next call gets twice as long as it took.
Feeds also [cost the nodes less](../shared-feed-reader.md). The case of 750 feeds was not run again.

**Test.** `TestAFeedStartsOnNodesThatAnswerLate` in `internal/gateway/follow` has calls that take 1.5, 2.5 and 12 s to open.
