# An init that nobody began

**What happened.** In one run of the tests on busy cores, `init` of five nodes waited for eight minutes. The goroutines showed that every node had promised, that none had begun, and that `init` was waiting for its own node to serve.

**Why.** `init` tells each node to begin, with a timeout of 2 s and no retry, since one that misses it learns from the others. It told its own node in the same way. We infer that a stall made all five calls time out, which left nobody to learn from.

**The fix.** After those calls the node begins by itself. `TestAClusterBeginsEvenIfEveryAnnouncementIsLost` fails without that.
