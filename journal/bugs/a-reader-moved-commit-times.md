# A reader could move everyone's commit times 10 s ahead

**Found by** an independent test of rights, by a model.

**How it showed.** A client that might only read sent a transaction whose `after` was 9.9 s ahead. Another client's transaction on other keys then committed 9.4 s in the future.

**Cause.** A holder believed any `after` up to 10 s ahead, and committed timestamps spread to every range.

**Fix.** It believes 0.5 s, which is how far two healthy clocks can be apart, and so no more than commit times are uncertain by anyway. A write that must follow a later timestamp is retried until the holder's clock is that close.

Sealing timestamps would end the lead altogether, but 0.3's clients send theirs unsealed, and would lose the order of their writes.

**Cost.** After the cluster's clocks are stepped back by 0.5 to 10 s, a write can be retried until its holder has heard of the later timestamps, as was already so for larger steps. A caller can still move commit times by up to 0.5 s, and by more while the timestamps are ahead after such a step.

**Test.** `TestBadFeedsAndTimestampsAreRefused` in `internal/node`.

**The last 0.5 s, for readers.** A reader reaches a range's log only by a transaction that writes nothing. No feed or backup has such a transaction, and its `CommitTime` is only promised to follow the writes that it saw, which its ranges' own timestamps ensure. So its driver now drops its `after`, which costs nothing. The first plan was to have holders refuse it until their clocks had caught up, which would have delayed honest readers for no gain. A driver of 0.3 still passes it on. `TestOnlyATransactionThatWritesFollowsItsCallersTimestamp` in `internal/gateway/transact` fails without the fix.

**Open.** A caller that may write some key keeps the 0.5 s, as `writer-moves-commit-times`. `TestACallersTimestampMayLeadByHalfASecondAtMost` in `internal/base/clock` shows that such a timestamp is admitted.

**Believing no lead at all was tried.** Every script of the simulation and 24 seeds passed, with only 74 refusals, because nodes go by the median of their peers' clocks and nearly always agree. So the guess that a millisecond's skew would hold up writes was wrong.
But with clocks at both ends of the allowed skew and one cut between regions, two nodes' medians were 0.5 s apart. A busy router's retries then always had a timestamp that was too new. A write was still waiting after 4.9 s, when the run ended, where the longest wait is now 260 ms.
Our router could keep a call's first timestamp, which would cost each such write 0.5 s, but the clients of 0.3 would still starve. The change was taken out, and `times_differ_across_a_cut` tells the story.
A holder cannot tell that honest timestamp from an invented one without a seal, which those clients do not send.
