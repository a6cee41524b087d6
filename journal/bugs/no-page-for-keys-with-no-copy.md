# Nothing paged for keys that had no copy

**Found by** an independent test of recovery, by a model. A range's five disks were replaced by empty ones. Its requests timed out, and no alert was even pending. Once its keys were marked as lost, 0.2's `status --check` passed too.

**Cause.** The page for a range with no replica needed five targets to be down. No metric covered lost keys, and a status had them only in a field that 0.2 does not read.

**Fix.** `KeysNotServed` pages when the nodes' leases have not covered every key for ten minutes, whatever is up. The wait is long because moving leases spoil that sum, so the quicker rule stays for when five nodes are down.
`KeysLost` pages on a new gauge. Lost keys are also among a status's findings.

**Tests.** A case in `deploy/alerts_test.yml`, and `TestLostKeysAreAFindingForEveryReleasesStatus`.
