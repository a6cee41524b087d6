# A driver that had missed a recovery epoch ended a call in doubt

In simulated seed 7310790, a refund on a whole cluster failed with "the request ID is too old … the transaction may have applied", ten seconds after `node confirm`. No answer was wrong, but none was given.

One leg had been prepared in the new epoch when the request reached a driver that still expected the old one. That driver fenced the leg and aborted it. A part's no counts only in the epoch
that the driver expects, so in the end it heard only "lost". Since it had seen an open part, it could not say that nothing had happened, and it gave an error that routers do not retry.

By then it had learned the epoch. It now answers that the outcome is unknown, so the router sends the same request again and is told how it ended.
A transfer also reads its accounts if the store still cannot tell its outcome, as when a leg has been lost. A Go program that builds its own legs keeps the doubt if it finds them posted, since it cannot tell whether it is a repeat.

The driver's change alone makes that seed pass. The ledger first repeated after any unknown outcome, which did too, but kept a node trying when its caller should have gone elsewhere.
The tests are `TestADriverThatHadNotHeardOfARecoveryGivesTheRetryADefiniteAnswer` and `TestATransferWhoseOutcomeTheStoreHasForgottenIsSettledFromTheAccounts`.
