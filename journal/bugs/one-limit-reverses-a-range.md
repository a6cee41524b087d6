# One limit reversed an ascending Range

**Found by** an independent test of etcd's API, by a model.

## How it showed

An ascending `Range` with a limit of 2^31 - 2 returned its keys in reverse.

## Cause

The code chose a reverse scan when a read sorted by key needed "all" keys although it had a limit, which was meant to single out descending
reads. "All" was 2^31 - 1, and a read asks for one key more than its limit.

## Fix

The direction comes from the sort order alone. It costs nothing.

## Test

`TestNoLimitChangesTheOrder` in `internal/gateway/etcdkv`.
