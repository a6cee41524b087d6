# A repeat across a recovery reported damage in a sound merchant

**Found by** an independent test of the clients, by a model.

**How it showed.** A merchant had been checked, and a post's ID had been archived but not its entry. A recovery took the key group back to before the post. Of 32 repeats in flight, up to 8 got a `DamageError`.

**Cause.** A repeat notes the lease sequence of each read by which it confirms an archived record. The read of the live entry went by another call, which gives none, so the recovery went unseen.

**Fix.** That read is noted like the others, and the repeat starts again after a check.

**Cost.** None.

**Test.** `TestARepeatAcrossARecoveryReportsNoDamage` in `ledger`, which failed before the fix.
