# `lost list` left out keys whose range had no holder

**Found by** an independent test of restores, by a model, which once got an empty list just after `restore --partial`, and the right one a second later.

**How it showed.** We killed one node straight after such a restore. In 35 of 36 runs `lost list` named as few as 5 of the 10 spans, and exited with 0.
`lost restore` and `lost release` work from the same list, so they would have left keys lost and reported success. With no node killed we never saw it, so the tester's case may have another cause.

**Cause.** For a range with no holder, the command took any replica's word. A follower may learn late that its last entry has committed, and after a restore that is the entry which marks the keys.

**Fix.** The commands wait up to `--timeout` for each range to have a holder, and ask again only about keys that had none. They name the keys for which none turns up, and fail if they have found nothing else.
All 36 runs then listed every span.

**Cost.** While a range is down, each of the three commands takes `--timeout` longer, unless its flags leave that range out.

**Tests.** `TestLostKeysAreListedOnceTheirRangeHasAHolder` and `TestKeysWithNoHolderAreNotCalledSound` in `internal/cli`.
