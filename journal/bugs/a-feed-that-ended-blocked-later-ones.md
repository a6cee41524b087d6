# A feed that a recovery ended kept later feeds from starting

Found by the simulation, in two seeds of about 800, before any release had it.

## How it showed

A new feed never gave its first mark.

## Cause

Sessions share one request for each range's renewal, and a flag says that it is queued. A session set the flags during its survey and queued the requests afterwards. If it met a recovery in between, the flags stayed set, and no other session asked again.

## Fix

The survey queues what it has flagged, however it ends.

## Test

`TestAFeedStartsAfterAnotherEndedInItsSurvey` in `internal/store`.
