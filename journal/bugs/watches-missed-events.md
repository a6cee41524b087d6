# Watches missed events with no error, or ended with a false one

Independent tests of the clients found these, by a model. Watches had no unit test, and the comparison with etcd used one range, no faults and revisions that were milliseconds old.

| What happened | Cause | Fix |
|---|---|---|
| When one watch failed, etcd's Go client closed the stream's other watches with no error | Ending the stream ended their contexts, and each took that for the client's own cancellation and confirmed it | A watch is confirmed as cancelled only if the client asked for that |
| A watch from a list's revision skipped writes, if the list crossed ranges | The list had the highest of its ranges' revisions, which the other range had yet to reach | A list, delete or `Txn` has the least |
| A revision from 10 s ago was "compacted" with 45 s of history, or just after a restore | The search tried six fixed ages, and gave up at the first that was too old | Nodes say where their history goes on after a gap, and the search starts again from there |
| After a node's restart, npm's `etcd3` lost all its watches but the first, silently | It resumes a watch across groups by revision, which is refused. Its queue of watches to create moves on only after a success | A caller on grpc-js gets a second answer, which says "created" |
| While one range was down, a reconnected client's watches of healthy ranges did not resume | A watch was answered only after its first mark, and clients create watches one at a time | One that names its revision is answered within 2 s. A new one is refused after 15 s |
| A watch that asked for fragments got one message of 5 MB | The option was ignored | A change's events are split at 2 MiB. Its fragments are sent together, since Go's client drops one that another watch's response follows |

## Wrong turns

- The search first bisected between the last two ages. But while any node is down, each age that is too old takes 30 s to refuse, so a true error would have taken nine minutes.
- The first version kept the least revision of every page read. `TestARewrittenKeyIsNeverShownBesideOlderOnes` caught that a range which is read again must have its later revision. The same goes for a delete of several steps in one range.
- The comparison with etcd required that no key be newer than its answer's header. Across ranges no number can satisfy that and also skip no event, so it now compares each key with its own group's revision, and the header with all of them. A header above every revision, which watches would decode, was dropped: a program that ignores events up to its list's revision would have ignored them all.
- A `Txn` first had the least revision of all its groups. An independent test of the fix, by a model, showed that a client which keeps the header for its next comparison then fails with no other writer. So only the groups that it changed count. The same test showed the price for lists: beside an idle range, a watch from the list's header can be compacted every time, where 0.3 served the busiest range and silently failed the others.
- A watch that names its revision was first answered at once. A test of that fix showed that a watch of lost keys then ended its whole stream for good, and that the answer lacked the present revision, which etcd gives. It now tries a read first. One whose keys are lost later is cancelled as compacted, since ending the stream would end the client's watches across groups too. `etcd3` still gets the earlier revision, since it would resume after the present one.
- For `etcd3`, an answer that suits every client was wanted. "Created" and then "compacted" would make Go's users list and watch again for ever. "Created" with the ID -1 and then "cancelled" suits Go, but fulfils `etcd3`'s promise, so a program with no listener for errors would lose a refusal that it gets today. So the node goes by the user agent.
- A new watch of a quiet key still dies at its first reconnection, since Go's client resumes at the revision of its creation and not the next. Serving that without history was dropped, because the write at that revision may have deleted a watched key. A report of progress after each creation was dropped too, because programs would see it as an empty first response.

**Tests.** `TestOneFailingWatchCancelsNoOther`, `TestAListAcrossRangesHasARevisionThatSkipsNoEvent`, `TestAWatchFindsAnyRevisionThatIsKept`, `TestALargeChangeComesInFragmentsOnlyIfAsked`, `TestAWatchOfARangeThatIsDownHoldsNoOtherUp` and `TestOnlyEtcd3GetsASecondAnswerToARefusedWatch`.

## A second round

Later independent tests and readings, by a model, found these.

| What happened | Cause | Fix and cost |
|---|---|---|
| A watch from the header of a `Txn` that changed nothing skipped writes to a compared key | The header left out groups that were only compared, and a failed transaction reports only one group | The node reads each compared group's revision first. That adds a round of reads to a `Txn` across groups that has compares, which was not measured |
| A watch across groups reported no progress | It had no one revision to report | It reports the least of its ranges' revisions, once a mark has passed their reads. Each report takes two small reads of each range |
| A watch that wanted no deletes was cancelled by a large one | The filter was applied too late | It ignores deleted spans |
| Each resumed watch of a range that was down delayed the client's next by 2 s | Each waited anew for the present revision | A stream's wait halves with each timeout, so any number take twice the first wait |
| A watch of one quiet key died at its first reconnection | It looked in the history for a write that was older | A key that exists has had no event since its own revision, so one read shows all that the watch has missed |

Their tests are `TestATxnThatChangesNothingHasARevisionThatSkipsNoEventOfAComparedKey`, `TestAWatchAcrossGroupsReportsProgress`, `TestALargeDeleteDoesNotCancelAWatchThatWantsNoDeletes`, `TestManyResumedWatchesOfARangeThatIsDownDelayTheNextLittle` and `TestAWatchOfOneKeyThatExistsResumesWithNoHistory`.

The first wait was 2 s, and is now 0.5 s, which allows for a lookup, a redirect and a read across 150 ms. It cannot go, since etcd's answer has the present revision and Go's client asks for nothing more until it has that answer.
The price is that a range which takes 0.5 to 2 s gives its watch the earlier header. No event depends on that. The tests are `TestAResumedWatchOfARangeThatIsDownDelaysTheNextByHalfASecond` and `TestAResumedWatchOfAFarRangeGetsThePresentRevision`.
The mark `resumed-watch-delays-the-next` was removed with that change, though the delay had only shrunk. It is back, and its test fails for a delay of over 0.5 s.

## What is open

A watch of a span or of a missing key cannot learn of a delete from a read, so it keeps `quiet-watch-is-compacted`, which `TestAWatchOfAQuietKeyResumes` shows.

The price for lists is `watch-from-a-wide-list`, which `TestAWatchCanStartFromAListAcrossRanges` shows with a scripted history. The gateway alone cannot fix it. Beside an idle range, a list from a second ago and one from a day ago have the same header.
Replaying the kept history is right for the first, and skips events in silence for the second. Remembering recent lists does not tell them apart either, since a client may list at one node and watch at another.

So the idle range's revision has to move. Two ways were weighed on paper, and neither has been built:

- Give each write a revision of at least its timestamp, and a list the least time that its ranges have closed. That would also end the quiet watch's bug. But a recovery restarts revisions from its epoch, which is a wall time, so after a step of the clocks it could reuse the revisions of lost writes. The search of the history also relies on revisions that have no gaps.
- Have a list raise its idle ranges' revisions by a logged write. A reader could then cause writes, and a list would need disk space.

A later look found that the second needs no new log format, since a command already carries its range's revision. It could also be rare, if a node raised revisions only for a list whose header it had just called compacted. It was still not built, for two reasons:

- Another client's watch may resume just after the idle range's old revision. The search would find a later first change, and call it compacted. The history would have to record where each raise began, which nodes of 0.3 do not.
- A recovery under wrong clocks bounds a lost range's revision by an old copy's and the time since. A raise would break that bound, and so trade a needless error for the chance that a lost write's revision is used again.

Three more ways within the gateway all give wrong answers. A negative header could carry the list's time, but a program that passes on only positive revisions would then watch from now. Trusting a list on the watch's own connection skips events
when another part of the program resumes from the same header. Sending the keys' present values in place of the missing history leaves out deletes.
Taking the earlier fix out would bring back watches that skip events with no error, which is worse.

For `quiet-watch-is-compacted`, answering a new watch with the next revision would make Go's client resume rightly. But a program that resumes after the header, as etcd's documents say, would skip an event.

## Three attempts in code

Each of these made the marked test of `watch-from-a-wide-list` pass, and was taken out for giving a wrong answer.

| Attempt | What went wrong |
|---|---|
| Start from the oldest change that is kept | A watch whose event had left the history got neither that event nor an error, in `TestAWatchFindsAnyRevisionThatIsKept` |
| Take a read as proof that a missing key has had no event | The same. A key that was deleted reads like one that never existed |
| Give a list the revision of its busiest range | The header was 12 while the idle range was at 2, so a watch there would skip ten revisions. `TestAListAcrossRangesHasARevisionThatSkipsNoEvent` failed |

A proof that no watched key has changed needs a record of deletes that outlasts the history, and the store keeps none. `quiet-watch-is-compacted` lacks the same record.

## The smallest record that would do

These were weighed on paper, and not built.

For the quiet watch, one number in each range would be enough: the revision of its latest delete. If that is below the watch's start, a read of the span shows every event that it has missed, or that there is none.
It needs a flag in each logged write, a new part of the stored progress, and a field in each read's response. It is sound only if every holder sets the flag from the moment that any has, including one that has yet to hear that the upgrade is final. A path that forgot it would turn a needless error into a delete that is missed in silence.
It does nothing for a wide list, whose keys are all newer than its header.

Two ways need no record, and both break what clients see. A delete could raise the revision by two, so that no header is ever a delete's revision, but a read after a delete would then differ from etcd's. Or etcd's revisions could be doubled, with odd ones for headers, but programs have stored the present ones.
