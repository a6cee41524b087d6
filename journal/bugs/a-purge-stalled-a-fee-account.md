# A purge behind a stuck leg stalled every transfer of its account

**Found by** a model, as [a suspected cause](../archive-and-tails.md) of long waits. It then showed on nine real nodes.

**How it showed.** One leg in a fee account was stuck, because its payer's range was down. While that account was being archived, a caller's transfers between healthy accounts took up to 1.3 s each: 19 in six seconds, against 185.

**Cause.** A purge must wait for a leg that looked in the archive before the copies were made. New parts wait behind any older request, so that they cannot keep it out for ever. The purge was refused after a second, came again, and so held the group nearly all the time.
Any read or write that waits for a stuck part did the same.

**Fix.** Once a part has been open for as long as a request may wait, only prepares hold new parts back in its group. The same run then made 190 transfers, and the slowest took 22 ms.
Prepares keep their order, since that is what breaks circles of waiting. A longer pause before the purge had only made this rarer.

**Cost.** While a group always had a part that was over a second old, new ones could keep a waiting request out. [A later fix](a-scan-behind-a-stuck-leg-stalled-other-accounts.md) narrowed the rule. The purge itself still fails until the leg ends, and a later sweep takes it up.

**Test.** `TestARequestThatWaitsForAStuckPartHoldsNoTransactionBack`, which failed before.
