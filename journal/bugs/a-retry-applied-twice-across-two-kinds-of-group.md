# A repeated write applied twice in an upgrade from 0.2

**Found by** an independent test of upgrades, by a model.

**How it showed.** An add to the key `x/{00000001~id/a}n` was repeated under one request ID after the lease had moved from a node of 0.2 to a newer one. The key ended at 2.

**Cause.** A request ID is filed under its key's group. 0.3 made keys of that form groups of their own, so the two releases looked in different places.

**Fix.** For such a key a holder also looks where 0.2 files the ID, and files it in both places while a node of 0.2 may still be a member. Keeping the old groups until the upgrade is final would only have moved the same gap to that moment.

**Test.** `TestARequestIDIsSharedWithAHolderThatHasTheOldKeyGroups` in `internal/storage/state`.
