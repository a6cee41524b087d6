# Closing, or a first hold, stopped the transfers of an account with a stuck leg

**Found by** an independent test of the clients, by a model, on nine real nodes.

**How it showed.** One leg in an account was stuck, because its payer's range was down. While `Close` or the account's first hold waited for it, no transfer to the account completed: one took 9 s. Release 0.3 answered that close with `not-empty` at once, so that half was a regression from [an earlier fix](dates-and-closing-in-an-upgrade.md).

**Cause.** Both calls sent a transaction with an ordinary part, only so that they would be refused until the upgrade from 0.2 was final. Such a part locks its group. Its prepare waits for the stuck leg, and a waiting prepare holds every younger one back.

**Fix.** Both first send a commuting part that conflicts with no leg. The first hold then changes the account with a plain batch, which [holds nobody back](a-scan-behind-a-stuck-leg-stalled-other-accounts.md) while it waits for a stuck part. The ledger now sends no part that locks.

**Cost.** An account's first hold takes one more request. It still cannot succeed until the stuck leg ends, since that leg was prepared without the account's funds.

**Test.** `TestClosingAndAFirstHoldLockNoAccount`, which failed before for both calls.
