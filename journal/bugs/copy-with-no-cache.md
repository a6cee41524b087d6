# A staging copy with no cache called its original, and took it over

**Found by** an independent test of copies and lost caches, by a model.

**How it showed.** Five directories of seven were copied, lost their `cache` files, and started with `--moved`. When the originals started again they served the copy's values, and several exited as old copies.

**Cause.** A copy forgets its cache's addresses, and does not read back the records that the cache has. With no cache every stored record was news, address and all.

**Fix.** A copy that knows of no nodes takes its first read of the list without addresses. It learns them from `--join` and its callers, as any copy does, so this costs nothing more.
The first attempt went by the directory's own sign of being a copy, which `--moved` has cleared by then. It passed its unit test and failed on real processes. Both of the finder's cases now pass.

**Test.** `TestNorDoesACopyThatHasLostItsCache` in `internal/cluster/membership`.
