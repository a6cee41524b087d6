# A staging copy with no cache called its original, and took it over

**Found by** an independent test of copies and lost caches, by a model.

**How it showed.** Five directories of seven were copied, lost their `cache` files, and started with `--moved`. When the originals started again they served the copy's values, and several exited as old copies.

**Cause.** A copy forgets its cache's addresses, and does not read back the records that the cache has. With no cache every stored record was news, address and all.

**Fix.** A node that knows of no nodes takes its first read of the list without addresses, whether or not it is a copy. It learns them from `--join` and its callers. The finder's cases now pass.

**What failed.** The first attempt applied only to a directory that showed itself to be a copy, a sign which `--moved` has cleared by then. It passed its unit test and failed on real processes.
The second remembered `--moved` in memory, and an independent check of clients' records, by a model, got round that with a restart.

**Cost.** A node that has lost its cache no longer finds its peers' addresses in the stored list. Nine nodes that had all lost theirs, with three in `--join`, were healthy within seconds.

**Test.** `TestNorDoesACopyThatHasLostItsCache` in `internal/cluster/membership`.
