# A restore kept every finished transaction in memory

**Found by** an independent stress test, by a model.

**How it showed.** Restoring a moment kept 150 to 190 bytes for each part that a range had had since the base. A day of one busy fee account would have needed over 30 GB.

**Cause.** The merge of a copy and its changes began by loading all the parts and deleted spans, in order to know which of the copy's had been replaced.

**Fix.** It keeps only parts that still exist, and looks the copy's few up in the sorted store. Deleted spans are walked beside the keys, and one that is both later and longer replaces another.
They had to be named anew for that, since a start followed by a time does not sort by the start.

**Test.** `TestFinishedChangesTakeNoMemory`, in which the old merge kept 200,000 objects.
