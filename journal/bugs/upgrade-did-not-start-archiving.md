# A large merchant of format 1 was not archived if a repeat upgraded it

**How it showed.** The first call for a merchant with 25,000 live entries repeated an archived post. That upgraded it, and all the entries stayed in its key group.

**Cause.** An upgrade starts the count of bytes written at 0, so archiving must be started by hand. Only a post that made an entry did that, and there are four places that upgrade.

**Fix.** The upgrade itself starts it, also when its outcome is unknown. `Archive` starts it when its own pass has ended. The check can now run before the post that caused it, which showed that it counted one entry too few.

**Test.** `TestEveryCallThatUpgradesALargeLedgerStartsItsArchiving`.
