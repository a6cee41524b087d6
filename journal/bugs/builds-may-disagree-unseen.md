# Two builds could decide one entry differently

**Found by** a review of the journal and documents, by a model, from reading.

## How it could show

A rolling restart into a build with other batch limits, log commands or a longer promise would let replicas diverge, or two holders overlap.

## Cause

At 6117f8f every replica evaluated each request for itself, and a promise did not say how long it ran. Nothing tied those constants to a version.

## Fix

Entries now carry effects and say which format they have, promises carry their length, and each handshake compares wire versions. What was still
missing was anything to make a developer raise the version. A test now holds, for the wire version, the encoding of every command, the longest
promise, the stasis, and the limits under which old entries are replayed. It does not cover the encoding of effects or of frames.

## Test

`TestWhatNodesMustAgreeOnChangesOnlyWithTheWireVersion` in `internal/net/transport`.
