# A lost day's mark goes unnoticed if a later one has survived

**Found by** a model's review of the [suspension](posts-overwrote-entries-after-a-mixed-restore.md). We showed it in a unit test, and not on real processes.

**How it shows.** Entries with their posters' times are committed on three days, and the second day's mark is lost. `reconcile` ends the suspension, and that day's entry is dated a day early. No amount changes.

**Cause.** Only `today` says that a mark was made, and it names only the latest.

**Why no mend could work.** The account then has exactly the keys of one that committed those entries on the first day and nothing on the second. So no check of the keys can tell them apart.
Marks would have to be counted or chained, and programs of 0.3 write them too. The other way is to stop every account with such entries whose lost span touches its marks, but nobody could then say where the day began.
It takes a lost span that ends between two marks which were both made after the backup, or a release of some marks.

**Fix.** Key groups are now [restored only whole](../whole-groups.md), so no account has keys of two moments. The marked test built that mixture by hand, and went with the suspensions.
