# The manual did not say that a repeat can upgrade a merchant

**Found by** an independent test of the ledger, by a model.

**How it showed.** A repeat of an archived post upgraded a merchant of format 1, which shuts out 6117f8f's package. The manual named only new posts and `Archive`. No answer was wrong.

**Cause.** An archived ID is missing from the key group, so the post looks new until the archive has been read, and the upgrade comes first.

**Fix.** Only the manual changed. The upgrade steps already switch all programs together, since any post may be new. There is no test.
