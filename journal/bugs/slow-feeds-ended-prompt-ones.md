# Slow feeds stalled their caller's prompt feeds, and then ended them

**Found by** an independent test of [the quotas](../quotas.md), by a model. It was a regression of [the feeds' budget](feeds-had-no-budget.md), and is in no release.

**How it showed.** One caller had 60 gRPC feeds that read at 100 KB/s and two that read at full speed, while values of 1 MB were written. Both prompt feeds fell behind, and ended with `RESOURCE_EXHAUSTED` for the 128 MiB for gathering changes. The manual named only a limit of 256 MiB.

**Cause.** A feed claimed room for a response from each source node, though it delivers one at a time. A slow consumer kept all those claims, at 10 s a response, so the slow feeds used up their caller's 96 MiB.

**Fix.** The calls of a feed take turns, so it has one claim at a time however many nodes there are. The wait for a turn never ends a feed, and is not a shortage for which readers are cut off. Each row is one run of 50 s on five nodes, on a busy machine:

| Slow feeds | The prompt feeds' events before | After |
|---|---|---|
| 60 | 112 of 364. Both ended, as did 24 slow feeds | 424 of 424, and no feed ended |
| 60, with windows of 4 MiB | 25 of 392, and both ended | 394 of 394, and no feed ended |
| 120 | Not run | 158 of 396, and no feed ended |
| 120, with windows of 4 MiB | Not run | 188 of 396, and both ended |

With 120 paused consumers, the largest node still reaches only 1,061 MiB.

**Cost.** A feed fetches responses of over 32 KiB from one source at a time, so it may catch up more slowly from far regions. That was not measured.

**Test.** `TestSlowFeedsLeaveRoomForAPromptOne` in `internal/gateway/follow`. Its cluster first had no routes, so each feed made one call and the test passed without the turns. It now has two ranges.

## More slow feeds than the share has room for

With 120 slow feeds the prompt ones still fell behind, as the table shows. A slow feed held three responses: one that gRPC was writing, one that was encoded and waiting behind it, and that one again as it was gathered.

Now a feed claims room for a large response only once its stream has written the last. The next stays at its source meanwhile. A source that is short of memory drops what has not been asked for in 3 s at once, where it used to wait through 3 s of shortage, and reads it again later.
So a slow feed holds one response, and nothing of the memory for gathering. Each row is one run of 50 s on five nodes and three cores:

| Slow feeds | The prompt feeds' events before | After |
|---|---|---|
| 120, with windows of 4 MiB | 58 of 300 | 312 of 312 |
| 180 | Not run | 308 of 308 |

A caller may have 192 feeds and 192 MiB of unread changes, so with changes of 1 MB it cannot fill that share. With larger changes it can, and so can a hundred watches of them on one slow stream. Its feeds then wait, and end with the error that names the limit.
That is the budget itself: gRPC takes a message only whole, and gives it back only when the connection closes. A second share for feeds that have proved prompt was dropped on paper, since a socket's buffers make every new feed look prompt.

**Cost.** A feed no longer fetches one large response while it writes the one before, except as far as the socket's buffer goes. That was not measured.

**Tests.** `TestAPromptFeedKeepsUpBesideAsManySlowOnesAsItsCallerMayHave` in `internal/gateway/feedserver`. `TestPausedFeedsShareABudget` has moved there too, so that it uses the node's own budget.

## A source that hung kept the turn

An independent test of the clients, by a model, paused a node just after it had announced a response. The whole feed was then silent for 9 to 13 s, healthy ranges included, because that call kept the turn until it was given up.
A call whose response has not come in 1 s now keeps its room and loses its turn. `TestASourceThatHangsHoldsUpNoOtherForLong` waited 113 s without that.

That brought the healthy ranges back in 1.0 s, but marks and the paused node's own keys still took 8.5 s. The call allowed the whole time for a slow link, though the announcement was old and nothing had been sent.
So a response that waits to be asked for is now *offered*, and announced again when it leaves. An offer gets 1 s like any silence. `TestASourceThatHangsAfterAnOfferIsSoonReplaced` shows it.

## A source on a slow link kept the turn

An independent test of the gateway, by a model, slowed one source's link to 300 kB/s. Each of its responses took under 1 s, so it never lost the turn, and another region's changes were 13 s late after 20 s.
A call now loses its turn once its response is later than it would be at 1 MB/s, or after 1 s. In one run those changes were then under 30 ms late. `TestASourceOnASlowLinkLeavesTheOthersMostOfTheirTime` got 21 changes of a possible 1,000 without that.

A fixed 100 ms was tried first. With 150 slow feeds of 1 MB changes it raised the node's peak from 706 to 850 MiB, and 32 feeds were cut off in one of two runs, against one in a run without it. So large responses keep their second.

## A source just over that speed kept it too

A reading of that change, by a model, suspected two gaps, and an independent test of the clients showed the first on five nodes. With one link at 1.5 MB/s, another region's changes were 11 s late after 20 s.
The second was that the deadline left out the round trip. A small response from afar was then always late, so a paused feed could take room for each of its sources.

A turn is now 512 KiB, which a feed's calls share. That is the room for gathering divided by the feeds that a node may have, so slow feeds cannot fill it with small responses. The deadline has 150 ms more for the round trip.
In one run of the same case the changes were then 10 ms late. `TestASourceOnASlowLinkLeavesTheOthersMostOfTheirTime` got 77 changes of 1,000 before, and `TestAPausedFeedOfManyDistantSourcesHoldsLittleRoom` found room held for 90 responses.

**Cost.** A slow feed can hold up to 512 KiB of small responses, where it held one. A source that is slower than 1 MB/s keeps its part of the turn for 150 ms longer.

**Open,** as `slow-link-delays-large-changes`. Two responses of over 256 KiB do not fit in one turn. With values of 600 kB the same case was still 12 s late.
We built a pool of 32 MiB from which a call could borrow a second turn. Slow feeds borrowed it first and each held two responses, so `TestAPromptFeedKeepsUpBesideAsManySlowOnesAsItsCallerMayHave` ended its prompt feed with changes of 1 MB. It was taken out.

**Open,** as `slow-feeds-fill-a-share`. That mark had been removed when its test was changed to use only sizes that fit. With changes of 2 MiB, 191 slow feeds still end a prompt one, for the reason given above.

`TestPausedFeedsShareABudget` had also gone from a limit of 256 MiB to 288 MiB. It now runs through gRPC with a node's own budget, and 288 MiB is a caller's share of two stages. The earlier test of one stage is back with its own limit, as `TestPausedFeedsTakeNoMoreThanTheRoomThatTheyAreGiven`.

## Mistakes in the fix

We found three ourselves. The stream's context was cached before the guard had added the caller's rights, which failed a test of those rights. A response that was cancelled before its delivery kept its claim, which failed `TestPausedFeedsShareABudget` in one run of twenty.
And a watch that waited for its stream to be written could be kept waiting by that stream's later responses. `TestAWatchDoesNotWaitForItsStreamsLaterResponses` covers that.
