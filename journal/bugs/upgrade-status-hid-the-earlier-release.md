# `upgrade status` did not say that only an earlier release had answered

**Found by** a model, as a lead. It was shown with test servers.

**How it showed.** `--addr` named a node of an earlier release and an address that failed. The command reported only that failure, as if no node had answered.

**Cause.** The command passes over nodes of earlier releases, and forgot that it had done so.

**Fix.** The error names the node that runs an earlier release, says what to do, and then gives the other addresses' failure. `upgrade finalize` shares the code. It costs nothing.

**Test.** `TestUpgradeStatusSaysThatOnlyAnEarlierReleaseAnswered`, which failed before.
