# A repeated restore waited for its own locks

A restore loads the open parts of transactions, and nodes finish none until it has ended, since the other parts may not be there yet.
A restore that is run again scans each range for the last key that it has loaded. That scan waited for the open parts, so neither could go on.

The first test ran the restore only once, and passed. The bug was found by listing who reads a range while its drivers are paused.
Killing the first restore once `open_parts` is above zero then showed it: the second stood at 21 of 30 ranges until the test timed out.

Letting reads pass locks while a range is still importing would have been wrong, because a range imports until its first other write, which can be
after the cluster has opened. So the restore's own reads set `Batch.ignore_locks`, which clients may not.
