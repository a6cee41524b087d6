# A repeat does not post a capture's lost leg if the end of its hold has survived

**Found by** an independent test of the ledger's changes, by a model.

**How it showed.** Three bad blocks took a payer's head, newest entry and the capture's ID back to a backup, while the note that the hold was captured survived. The account added up, and its money was free. `reconcile --all` listed the transfer, but the repeat failed as damaged, and blamed another capture.

**Cause.** The note does not say which capture ended the hold.

**Why no mend could work.** Posting the leg regardless would let one hold pay twice after an ordinary recovery. Counting the notes against the entries cannot be exact, since an entry does not say whether its account had the hold, and it would only keep the account suspended.
The error now names both causes. A post with the ID `settle-NAME` makes the books right.

**Fix.** Key groups are now [restored only whole](../whole-groups.md), so no account has keys of two moments. The marked test built that mixture by hand, and went with the suspensions.
