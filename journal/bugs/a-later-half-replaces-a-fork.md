# A later half's snapshot replaced another history, unsaved

`TestNeitherOfTwoHistoriesWinsAndARecoveryKeepsBoth` failed once, under the race detector on a busy machine, and then passed over 1,000 times. It ran its splits on a goroutine in real time, so a slow machine shifted them in virtual time. With such shifts made on purpose, 181 of 644 runs lost the second history's write.

A fork needs a machine that was restored with its memory. In this one, one history had split three times, and the other not at all. Only the first half's snapshot shows a conflict, because it was born at a position that the other parent has passed. The later halves were born further on, and make that parent look merely behind.
While the parent led, it refused them all. Once it had lost its majority, whichever came first decided: the first half stopped it and saved its keys, and any other replaced it.

Bisecting led to a change in the choice of heirs, before which none of 704 runs failed. That change has nothing to do with forks, and we take it to have only altered the order of the retries.

A leader that is offered a conflicting half now stops and saves its keys. At first it only remembered the offer, [which a restart undid](../forks-and-merges.md). A parent that never sees the first half is still replaced, as [the guarantees](../../docs/guarantees.md#assumptions) allow for such a machine. A new test tries twelve timings, of which six failed before.
