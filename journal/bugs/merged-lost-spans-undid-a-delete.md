# `lost restore` brought back a deleted key that was never damaged

**Found by** an independent test of recovery, by a model. Release 0.3 has it too.

**How it showed.** A sole survivor had 30 bad blocks among keys of 1.5 KB. `recover` listed 30 spans, but `lost list` had one, from the first to the last.
`lost restore` then put back a key between two of them, which had been deleted after the backup.

**Cause.** A range saves its lost spans with each write, so a list of over 64 KiB was merged into one span. A refill spared the keys that it found there, but could not tell a deleted key from a lost one.
The merged span also hid that key groups were only partly lost, and `--mixed-moments` was not asked for.

**Fix.** Spans are never merged. The header of a snapshot or export has the list, so it may now be as large as a recovery's largest message.

| Option | Why not |
|---|---|
| Merge at a larger size, or only the nearest spans | The same wrong answer, less often |
| Refuse to rebuild such a range | Its sound keys would stay unavailable for good |
| Split the range until each list is short | No split can cut a key group |

**Cost.** Each write to such a range saves the whole list until the keys are restored or released. That is about 60 bytes a span with a ledger's keys.
A node of 0.3 cannot take a snapshot whose list is over 8 MB, which needs a thousand spans of the longest keys.

**Left.** A span that a node of 0.3 has merged stays so. Nothing records which of its keys were sound, so a deleted key there cannot be told from a lost one. Nor is an account suspended that lies wholly inside it.
Finding those accounts would take a scan of keys that are marked as lost, which every read refuses. Both are `merged-lost-spans`, and `TestAnAccountInsideAMergedSpanIsSuspended` shows the second.

**Test.** `TestAnyNumberOfLostSpansStayApart` in `internal/storage/state`. It replaces `TestTooManyLostSpansBecomeOne`, which required the bug.
