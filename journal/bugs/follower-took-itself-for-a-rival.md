# A follower took its own late upload for a rival's

**Found by** an independent test of backups, by a model.

**How it showed.** The bucket stalled for longer than `--max-wait`, and then stored an upload that had been given up. The follower found that name taken, and exited.

**Cause.** Any taken name meant a rival.

**Fix.** A late upload can take only the first name that a follower tries after it has looked for the log's end. There it looks again and goes on, which is safe whoever wrote the segment. A later name still means a rival.
A token for the whole process was not chosen, since files have no place for one, and it would not know the upload of the process before it.

**Test.** `TestAnUploadThatArrivesLateIsNoRival`.
