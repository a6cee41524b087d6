# The lab copied a disk that was still changing

**Found by** an hour of `verify`, which ended in its 55th minute with "open pulse.tmp: no such file or directory".

**Cause**, by reading. The lab pauses a node to copy its directory, and took it for paused once its first thread had stopped. Another thread was still renaming that file.

**Fix.** The copy waits for every thread.

**Test.** None shows the race, which needs a thread to be held in a slow system call. The tests that copy disks cover the new wait.
