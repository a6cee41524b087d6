# A test of restores took an unknown outcome for a wrong answer

**Found by** the race detector's run of the unit tests, once, on a busy machine.

## How it showed

`TestARestoredClusterRefusesAnIDThatWasDatedAhead` repeated a write through `KV.Do` just after a restore. It wanted `ID_TOO_OLD`, and got `OUTCOME_UNKNOWN` with the same message.

## Cause

The test was wrong. The node had made an attempt whose fate it did not learn, and its next was refused as too old. `ID_TOO_OLD` says that this call had no effect, which the node could not know.

The first idea was to pass `ID_TOO_OLD` on in that case. That would be a wrong answer. A router that made the ID also takes that code as leave to send the write again under a new one.

## Fix

The test repeats the call once under the same ID if its outcome is unknown, as the documents tell a caller to. It still requires `ID_TOO_OLD`, and the same balance. Nothing in the product changed.
