# `--keep` deleted the last undamaged base

**Found by** an independent test of backups, by a model.

**How it showed.** A base's data file was cut short. Every time could still be restored from the base before it, until `--keep` deleted that one.

**Cause.** Pruning checked only that the newer base's files were listed.

**Fix.** It reads every byte of a base, as `restore --check` does, before that base takes the place of another. If it is damaged, the one before it is tried. The log needs no check, since the older base needs all that the newer one does.

**Cost.** Shard 0 reads one whole base for each that it deletes, and begins no new base meanwhile.

**Test.** `TestPruningKeepsTheLastBaseThatCanBeRestored`.
