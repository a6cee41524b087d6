# The workload's audit gave up on a very large merchant

**Found by** a model, in a run with [17 million IDs](../busiest-merchant.md) in one account.

**Cause.** A check is cancelled after a timeout with no progress, and an audit reports progress only for entries. It then reads as many IDs in silence.

**Fix.** The timeout grows by the time that the check has taken so far. IDs are smaller than entries, and take less time to read. Reporting them would need a new hook in the ledger's interface, for a test tool alone.

**Cost.** A check that hangs after a long run is given up later.

**Test.** `TestAnAuditMayReadIDsForAsLongAsItHasReadEntries`, which failed before. The run with 17 million was not repeated.
