# An empty node of 0.4 could not join through 0.5

**What happened.** A review started waiting nodes of both releases together, and `init` failed with "handshake: malformed encoding". In a half-upgraded cluster, a new or wiped node of 0.4 whose `--join` named only upgraded nodes waited for ever, and logged no reason.

**Why.** Release 0.4 puts its active version in a handshake only once its floor is 3 or more, and an empty directory's floor is 2. That case was deleted with the support for older releases, although 0.4 itself needs it.

**The fix.** Such a handshake is read again, unless it is from a member. `TestAnEmptyNodeOfRelease04MayCallUntilTheUpgradeIsFinal` fails without that. On real processes, `init` then worked through either release with either as the node that all name, and a node of 0.4 joined until the upgrade was final.
