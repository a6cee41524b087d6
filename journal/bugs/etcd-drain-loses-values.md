# A large `DeleteRange` with `prev_kv` deleted values that it never returned

**Found by** an independent test of the clients, by a model.

## How it showed

On a healthy, idle cluster, two queues of 62 MB at one holder were each taken with one call and a deadline of 15 s. The first came back whole.
The second timed out with 88 of its 124 keys gone, and no value returned.

## Cause

The call deletes in steps of 4 MB, and each step's result is kept for a retry. That draws on the holder's allowance, which the first call had
spent. Each later step was refused until the allowance had refilled, at 2.2 MB a second, and the deadline then threw away the values of the steps
before. On a small disk a single step would have outlasted the node's own 15 s.

The call also counted its first read as an unread response, and long requests wait while half of that memory is in use. So a few such calls, or
one on a small machine, could hold up their own steps. A large `Range` could do the same to its own pages.

## Fix

The node had already read every value, to refuse a result that is too large. Now each step names the keys that it has, by 8 bytes of a hash of the key and
its revision, in `DeleteRange.known`. The holder answers with their positions, and returns only values that were written since. Such a result is smaller
than its request, so it draws nothing from the allowance. A delete of several steps ends at the last key that it read, so producers that append add nothing either.

What a call has gathered still decides whether another may gather, but no longer makes long requests wait. A delete that has no room to keep its
first read is refused before its first step.

Two other designs were dropped on paper. Checking the allowance first cannot work, since the span may have several holders and others spend from it
meanwhile. Letting later steps overdraw would have left the disk without a bound.

## What remains

Values that are rewritten or inserted in the span during the call still draw on the allowance, and so do all values at a holder of an earlier version. A deadline
or a lost majority can still end the call part-way. It then says that it may have happened.

## Cost

Each key is hashed twice, which was not measured apart. The tester's two calls now take 0.43 and 0.39 s, in one run, since the values are no longer replicated again.
Responses can take up to a quarter of the memory budget more before long requests wait.

## Tests

`TestADrainHasOnlyRewrittenValuesKeptForARetry` in `internal/gateway/etcdkv`, whose steps drew 50 MB without the fix, and
`TestWhatIsGatheredDoesNotHoldUpTheRequestsThatFinishIt` in `internal/admission`.

## Giving up while the caller still waits

A later reading, by a model, found that the node itself could end the call midway: after 15 s if the caller had set no deadline, and at once if a step was refused for memory or a full disk,
or if the directory did not answer. Now a call that has deleted a value repeats each refused step until its caller's deadline. With none it goes on for the ten minutes in which a step can be retried safely.
`TestADrainThatHasBegunOutlastsRefusals` fails without that. The call keeps its values in memory for that long, within the budget for gathering.

## Why the caller's own deadline cannot be fixed

The values travel only in the answer, and the answer must follow the delete. A deadline or a broken connection can always come between the two, and etcd's API has no request ID by which to ask again.
etcd 3.4.16 does the same: with 50 values of 1 MB and deadlines of 10, 20 and 40 ms, `etcdctl del --prefix --prev-kv` timed out three times of three, and no key was left.

Three ways to narrow it were dropped on paper:

- Answering with success just before the deadline, with the values so far, would acknowledge a delete that has left keys behind. That is a wrong answer, where today's error is true.
- Putting the values back would revive keys that another client has since been told are gone.
- The details of an error travel in a trailer, which clients limit to as little as 8 KiB, and which none of etcd's reads.

The first was then built, with the answer 200 ms before the deadline. It lost no value, but reported success with one of three keys left. No test noticed that, so the marked one now fails for it, and the change was taken out.

So it stays as `deadline-loses-deleted-values`, which `TestADeleteThatMeetsItsDeadlineSaysThatItHasLostValues` shows.
