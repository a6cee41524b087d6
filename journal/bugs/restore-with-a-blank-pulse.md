# A directory that was put back with a blank pulse voted at once

**Found by** an independent test of the fixes to the core, by a model. One of its three cases is fixed, and two are open.

## How it showed

A balance was raised from 100 to 1000. One node's older files were put back by content while the peers that had seen its later state were down. The
balance read 100, also once all five were back. The older files were from before the upgrade from 6117f8f, or from just after a power cut on XFS.
In the third case a power cut emptied the node's own pulse, and only `log/` and `state/` were put back.

## Cause

The pulse is never synced, so one that cannot be read must not count against its directory. A restore that writes such a pulse therefore leaves no sign.
6117f8f's pulse was always blank. Its identity names the mark by change time, which the upgrade left as it was, so the old identity matched again too.

## Fix

Once a start has saved an identity that names the mark by birth, it moves the mark's change time. Replacing the mark was rejected, since a crash
between that and the saving would look like a copy. The case from before the upgrade then read 1000. It costs one system call at each start.

## Still open

For a copy from after a power cut, the identity could name its own file, as the pulse does, since it is synced. That has not been tried. The third case
needs the log's position in a file that is synced.

## Tests

`TestACopyFromBeforeTheUpgradeIsNoticed` in `internal/node/datadir`, and `TestACopyFromAfterAPowerCutIsNoticed`, which is expected to fail.
