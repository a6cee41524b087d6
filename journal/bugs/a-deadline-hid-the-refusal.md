# A deadline hid the refusal that a test of restores expected

**Found by** the race detector's run of the unit tests, once. It showed again in one of two runs on crowded cores.

**How it showed.** In `TestARestoreThatIsInterruptedAndRepeated`, a `put` to a half-restored cluster exited with 4 and "no answer yet". The test wanted 1 and "only part of a backup".

**Cause.** The test was wrong. Such a cluster refuses requests as unavailable, so the command repeats its request about every 60 ms until its second is up.
If a repeat is on its way just then, the command cannot know that it will be refused too, and must say that the write may have happened. The slower the nodes, the likelier that is.
Two checks of `get` had the same race, in that test and in `TestMachinesShareABackupAndItsRestore`.

**Fix.** `expectRefusal` runs such a command again if it failed with "no answer yet". It still requires exit code 1 and the reason, a success still fails it, and the restored keys are still compared.

**What was not changed.** The message could name the last refusal as well, which would tell an operator more. The exit code of a write would have to stay 4.

**Test.** It then passed 20 runs of 20 under the race detector, on two cores.
