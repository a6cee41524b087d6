# A `Lookup` across a recovery reported damage in a sound merchant

**Found by** an independent test of the ledger, by a model.

**How it showed.** One call said that an entry was missing, as a `DamageError`. The next was right.

**Cause.** It read the ID's record before the key group went back, and the entry afterwards. `Reconcile` already allowed for that.

**Fix.** Both now read the group once more after finding damage, and return `ErrUnavailable` if it has been rebuilt meanwhile.

**Cost.** One read, and only after damage.

**Test.** `TestALookupAcrossARecoveryReportsNoDamage` in `ledger`.
