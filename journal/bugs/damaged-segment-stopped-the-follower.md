# A damaged last segment stopped a continuous backup for good

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The log's last segment was cut to nothing. Every start of `backup --follow` then exited with 1, and nothing more was saved.

**Cause.** The command resumes from that segment's header, and took its damage for an error that nothing cures.

**Fix.** It logs the damage, records a gap after that segment, and takes a new base, as it does when a segment is missing.

**Test.** `TestALogGoesOnWithAGapAfterADamagedSegment`.
