# `--keep` deleted the only base that could be restored

**Found by** an independent test of backups, by a model.

**How it showed.** With a short `--keep`, and a crash just after a base, no time could be restored.

**Cause.** Pruning went by when a base was finished. A base is of use only once the log has passed it, which may never happen.

**Fix.** Pruning makes the survey that a restore makes. It keeps everything from the newest base whose window began at least `--keep` ago and whose files exist.
It takes the earlier of the machine's time and the nodes', since one clock that was a week ahead would have deleted a week; no test covers that choice.
It no longer deletes the temporary file of a segment that is being written, and it also runs after a base fails, in case the destination is full.

**Test.** `TestPruningKeepsTheLastBaseThatCanBeRestored`.
