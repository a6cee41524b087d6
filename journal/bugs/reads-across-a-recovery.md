# A read across a recovery joined two histories

**Found by** an independent test of the clients, by a model.

## How it showed

| Call in flight | What the recovery lost | Answer |
|---|---|---|
| `Lookup` | Only an `Archive` | `ErrNotFound`, for an entry of both histories |
| `List`, `Entries` | The same | A `DamageError`, in a sound merchant |
| `Entries` | 300 posts, which were then repeated after 50 new ones | 50 IDs twice, the new ones never, and no error |

The test written for it showed that `List` and `Audit` could mix histories too.

## Cause

These calls take several reads, and relied on entries never changing and never moving back to the group. A recovery does both. [An earlier fix](lookup-across-a-recovery.md) looked for one only after damage, and only in two calls.

## Fix

Each call compares the lease sequence of its later reads of the group with that of its first, and reads the group again after the archive. If it has been rebuilt, the call fails with `ErrUnavailable`.
On real processes the finder's cases now get that error or the right answer.

## Cost

One more read for each page from the archive, each `Reconcile`, and each `Lookup` that finds nothing in the archive. A call in flight fails even if the recovery lost nothing.

## Test

`TestACallAcrossARecoveryAnswersFromOneHistory` in `ledger` puts a recovery before each read of each call. All four calls failed before the fix.
