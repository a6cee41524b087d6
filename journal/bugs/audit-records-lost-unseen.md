# Audit records were never copied, or changed unseen

Independent tests of the clients and of disks found these, by a model.

## No copy while a peer was paused

With one node paused, another took 16,000 span deletes, and as few as 8,506 ever got a copy. Each page of 256 waited 1.5 s for the paused node, and whatever did not fit in the queue of 4,096 was dropped with no count.

The log now remembers the time of the first record that did not fit, and reads the rest back from its files. A node that has just failed is asked last. A receiver whose own queue is full refuses a page, where it used to take the page and drop it.
Making deletes wait for their copies was dropped, because `recover` must work with no peer. Always copying from the files would need no queue, but would parse up to 24 MiB for each command.

A test of this fix showed that a restart still forgot the queue. The file `audit/copied` now says how far copying has come, and a start goes on from there.

**Test.** `TestRecordsThatOverflowTheQueueAreStillCopied`.

## A flipped bit

One record vanished, and another was shown as the delete of a span that nobody had deleted. Lines had no checksum, and any that did not parse was taken for a write that a crash had cut short.

Each line now ends with a checksum, as a field that 0.3 passes over. A line with none is sound only if it is exactly what 0.3 would have written, so a flip in the field's name does not turn the check off.
Other lines are counted in a `(damaged)` record, which is archived like any other. Only the valid start of a line passes for an unfinished write.

**Test.** `TestEveryFlippedBitOfARecordIsReported`.
