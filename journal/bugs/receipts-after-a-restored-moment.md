# A restored transfer can have other numbers than its receipts gave

**Found by** an independent check of backups, by a model. A later check saw it again. We first held that it breaks no promise, but a restored backup is meant to be a state that the cluster really had. It is open, as `restore-renumbers-open-legs`.

A transfer commits when its last part votes, but each leg takes its number when its account applies the commit. Say that a backup's moment falls in between. A post then takes number 5, and the leg takes 6.
The restore must finish the transfer and must not have the post. Numbers have no gaps, so the leg gets 5, with another balance.

The numbers in a receipt come from applying the commit, so that receipt was given after the moment. It is among the answers that a restore loses, and whose calls are to be repeated. The repeat gives the new numbers, and a bookmark that passed the old ones fails.
Taking numbers at the vote would leave a gap at each abort, and make an account's transfers wait for each other.

Reading from a bare number skips the posts that take lost numbers, for the same reason: the number alone does not say which history it is of. Bookmarks do. The manual states both.

**Test.** `TestARestoredLegTakesTheNextNumber` in `ops/backup/unfinished`. It fails outright unless the leg is restored once, and with no gap.
