# A revoked certificate was sometimes reported as an outage

**Found by** an independent test of the manual, by a model.

## How it showed

About 17 of 60 ledger commands with a revoked certificate failed as `unavailable`, with "broken pipe", which tells a job to repeat them. The rest got `denied`.

## Cause

In TLS 1.3 the caller's handshake ends before the node has judged its certificate. The node sends an alert and closes, and gRPC reports whichever of its read and its write fails first.

## Fix

When a write finds the connection closed, the caller reads what is left, and reports any alert in its place. Having the node wait before it closes would let refused callers hold its descriptors, and would not help with earlier releases' nodes.
A command that is given several addresses also keeps a refusal of its certificate over a later failure of another kind.

## Tests

`TestAWriteAfterARefusedCertificateSaysWhy`.
