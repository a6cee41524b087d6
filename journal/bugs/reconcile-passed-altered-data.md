# `Reconcile` passed an entry whose data had been altered

**How it showed.** The payee in a stored entry was overwritten. `Lookup` called the merchant damaged, and `Reconcile` called it sound.

**Cause.** The record of an ID has a digest of its post's amount and data, but `Reconcile` compared only the record's number and balance. The archive's fingerprint covers data, but only as it was when the entry was moved.

**Fix.** It compares whole records. That adds two SHA-256 sums for each entry, and no request. An entry's own time is not part of a post's content, so a change to it is found only if it alters the latest time or the fingerprint.

**Test.** `TestReconcileFindsAlteredData`.
