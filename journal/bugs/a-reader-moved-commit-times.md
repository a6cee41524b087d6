# A reader could move everyone's commit times 10 s ahead

**Found by** an independent test of rights, by a model.

**How it showed.** A client that might only read sent a transaction whose `after` was 9.9 s ahead. Another client's transaction on other keys then committed 9.4 s in the future.

**Cause.** A holder believed any `after` up to 10 s ahead, and committed timestamps spread to every range.

**Fix.** It believes 0.5 s, which is how far two healthy clocks can be apart, and so no more than commit times are uncertain by anyway. A write that must follow a later timestamp is retried until the holder's clock is that close.

Sealing timestamps would end the lead altogether, but 0.3's clients send theirs unsealed, and would lose the order of their writes. Believing no lead at all would hold up ordinary writes whenever two nodes' clocks differed by a millisecond.

**Cost.** After the cluster's clocks are stepped back by 0.5 to 10 s, a write can be retried until its holder has heard of the later timestamps, as was already so for larger steps. A caller can still move commit times by up to 0.5 s, and by more while the timestamps are ahead after such a step.

**Test.** `TestBadFeedsAndTimestampsAreRefused` in `internal/node`.

**The last 0.5 s, for readers.** A reader reaches a range's log only by a transaction that writes nothing. No feed or backup has such a transaction, and its `CommitTime` is only promised to follow the writes that it saw, which its ranges' own timestamps ensure. So its driver now drops its `after`, which costs nothing. The first plan was to have holders refuse it until their clocks had caught up, which would have delayed honest readers for no gain. A driver of 0.3 still passes it on. `TestOnlyATransactionThatWritesFollowsItsCallersTimestamp` in `internal/gateway/transact` fails without the fix.

**Open.** A caller that may write some key keeps the 0.5 s, as `writer-moves-commit-times`. `TestACallerCannotInventATimestamp` in `internal/base/clock` shows that such a timestamp is admitted.
