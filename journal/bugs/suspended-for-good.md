# An account with holds that does not add up stays suspended

**Found by** an independent test of the operator's tools, by a model, which followed the error's advice in 39 damaged accounts.

**How it showed.** The error gave a head with which to take posts all the same. [That led to wrong answers](holds-after-a-mixed-restore.md), so it now advises a new account. The old one stays suspended, and a trial balance that covers it fails.

**Cause.** Entries, IDs and notes from two moments contradict each other, and what is lost cannot be worked out from the rest.

**Why no mend could work.** `lost restore` changes only keys that are lost, so it cannot take the whole group back to the backup. Deleting the account would let its old posts apply again. A trial balance that left it out would be wrong.

**Fix.** Key groups are now [restored only whole](../whole-groups.md), so no account has keys of two moments. The marked test built that mixture by hand, and went with the suspensions.
