# The metrics showed a limited client another account

**Found** by an independent test of the clients, by a model. A certificate that could read only `west/7` saw the name and size of `east/42` in `leasekeeper_group_bytes`.

**Cause.** Roles are ordered, so every client passed for a monitor. Rights were added later, and only to keys and accounts.

**Fix.** A certificate with limited rights cannot read the metrics. Leaving out that one series would have had to be repeated for each new label.

**Tests.** `TestOnlyAClientWithEveryRightReadsTheMetrics` and `TestEveryCallAgainstEveryKindOfCertificate`, whose table had allowed it.
