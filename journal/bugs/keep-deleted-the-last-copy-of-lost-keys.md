# `--keep` deleted the last copy of lost keys

**Found by** an independent test of backups, by a model. Release 0.3 has it too.

**How it showed.** A recovery lost two keys, and the continuous backup took a base that lacked both. Later than `--keep` after that, the operator restored one of them from the
first base. That made the follower take a third base and delete the first, so no copy of the other key was left.

**Cause.** Pruning let any sound base that was old enough replace all before it. It did not ask whether that base had lost keys.

**Fix.** A base replaces the earlier ones only if it knows every key that any of them knows. Their manifests say so. Keys that no base ever had hold nothing up.

We first meant to keep only the folder of the last base with the keys. But the log after it has their later writes, which `restore --at` can still give to a new cluster.
A base with no log would also have been a new state for every reader to know.

**Also.** Pruning reads all of a base before it relies on that, and ignored `--rate`. It now keeps to it. That read can then take as long as a base does, so it has a goroutine of its own.
Otherwise it would put off the base that ends a gap.

**Cost.** While keys stay lost, and for `--keep` after that, the backup deletes no finished base and none of the log. It logs a warning at each base, and `status --check` fails while they are lost.
Pruning and a base may each use `--rate` at the same time.

**Tests.** `TestPruningKeepsTheLastBaseThatHasLostKeys` and `TestPruningReadsAtTheBackupsRate` in `internal/ops/backup`.
