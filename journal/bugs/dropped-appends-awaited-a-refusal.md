# A follower had to refuse an append before it was sent what had been dropped

**Found by** the simulation, when an unrelated change moved its random draws. In 0.2, `bug_slow_disks_everywhere` fails in 5 of 96 seeds.

**How it showed.** With syncs of 820 ms on most nodes, a system range went over 3 s without a lease.

**Cause.** A leader drops its appends to a silent peer, and told Raft so by stepping `MsgUnreachable`. `RawNode.Step` refuses that message from anybody but Raft's own threads, and the error was ignored.
So Raft went on from the end of its log, and learned of the gap only from the follower's refusal, which waits for a sync like any other reply.

**Fix.** The group remembers whose appends were dropped, and calls `ReportUnreachable` when it next pings them. Calling it at the drop was not tried: each later write would then ask for
entries to be read back from the disk, for a peer that is still silent.

**Result.** That failure went from 7 of 160 seeds to none. The script still fails in 2 of those 160, as it did before, now both times because a lease changes hands.

**Test.** `TestAPingAfterADroppedAppendNeedsNoRefusal`.

[Seeds 1 to 320 later passed](failures-that-were-never-traced.md).
