# A variable cut a scan short

**Found by** an independent test, by a model, which reported it as a suspicion.

## How it showed

With `LEASEKEEPER_LIMIT=1` in the environment, `scan` printed one key and exited 0.

## Cause

Every flag is read from the environment unless it is marked as choosing keys, ranges or nodes. `--limit` does, and had no mark.

## Fix

The `--limit` of `scan`, `range list` and `lease list` is marked. So is `--reverse`, which with a limit decides which keys are printed.

Every other flag was read through. `init --file` comes closest, and was left: a deployment that sets `LEASEKEEPER_FILE` would otherwise
create its cluster with no placement. It costs nothing.

## Test

`TestTheEnvironmentDoesNotChooseWhatIsListed` in `internal/cli`.
