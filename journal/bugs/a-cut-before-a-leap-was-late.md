# `restore --at` had writes from after its moment, just before a leap of the clocks

**Found by** `verify` with only faults of clocks and restarts, built to restore 14 to 70 moments in place of two.

**How it showed.** Three of 222 restores had a write that was sent 1.2 to 1.5 s after their moment. Each time, timestamps were already ahead and ran at half speed, and the clocks then leapt further. Release 0.3 has the same code. An ordinary run of `verify` seldom has two such faults, and then tries only two moments.

**Cause.** Both the dating of a mark and the cut between two marks counted at full speed from the last date before the leap. They took the lead of timestamps over the time of day to be least at one end of the stretch. But it had fallen first, and the leap hid that.

**Fix.** A lead that rose is taken to have fallen by as much before. After a long leap, the cut therefore stays at the earlier mark, and a mark before the leap is dated by the reading after it. A follower that is running also saves a mark at its last reading before each leap, so that such a cut is only about two seconds early.

**Wrong guesses.** The first fix covered only the cut. The third failure came from the dating, in a follower that had been away during the leap. The second fix doubled every rise, which by calculation could turn one late answer to a reading into a cut over a second early, under right clocks. So a rise of up to 300 ms, which is the longest that a reading waits, is no leap.

**Limit.** Nothing shows a dip that is deeper than the leap which ends it, if both fall between two readings. The cut can then be late by twice the difference. A running follower reads the clocks every two seconds, so that is within the two seconds that the manual says to subtract. One that was away, or that stopped with readings which no segment had yet, has no such bound: clocks that are set back and put right meanwhile leave the two marks just as right clocks would. No rule over the marks can tell those apart, and to call every absence vague would give up the promise that a follower resumes. A fix would have the nodes log their own leaps, which changes the log's format. This is the known issue `clocks-err-unwatched`.

**Tests.** `TestEveryTimeThatAFollowerWatchedCanBeRestored`, `TestACutIsNeverLateAcrossALeap` and `TestWhenAMarkWas`. The last two used to require the count at full speed, which was the bug. `TestALateReadingIsNoLeap` guards the other side.
