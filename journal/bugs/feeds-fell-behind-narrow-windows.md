# Busy feeds and shared watches fell behind for good

**Found by** an independent test of the clients, by a model. It was a regression of [the feeds' budget](feeds-had-no-budget.md), and is in no release.

**How it showed.** On nine nodes with round trips between regions, a caller opened 48 feeds of keys that nobody wrote, and then one of keys that got 5 MB/s. That feed delivered 3.8 MB/s, and its marks trailed by 29 s after 45 s.
And from a caller's 25th watch on, the events of a quiet key came ever later if its range got 8 MB/s. Neither gave an error.

**Cause.** A feed's windows were fixed when it began. A caller's first 48 feeds divided 4 MiB among the cluster's nodes, whether or not they carried anything, and later ones had 128 KiB for each node. A shared watch pulls its whole range from one node, through a ninth of that 4 MiB.

**Fix.** Each call starts with 128 KiB. Twice a second its window is set to what it has carried in that time, up to 4 MiB, out of one budget of 256 MiB. A call that goes quiet asks its source to give the credit back, and holds the memory until it has. The count of wide feeds is gone.
Two rules came from reasoning, before any run:

- A call whose responses wait for credit goes by what the whole feed has delivered. Such calls take turns, so by its own rate none of many would ever grow.
- A window at most doubles, since a slow consumer looks fast until its buffers are full.

In one run each, the feed's marks trailed by under 1 s from 20 s on, after a rest of 8 s, and all 30 watches were current at 8 MB/s.

**Cost.** A window takes 2.5 s to open fully. Two fields are new in `Pull`, and a node of 0.3 keeps its credit, so its calls keep their memory.

**Tests.** `TestAWindowFollowsItsTraffic` and `TestAStarvedWindowGrowsOnlyForAFastConsumer` in `internal/gateway/follow`, and `TestABusyFeedGetsAWideWindowBesideQuietOnes` in `internal/gateway/feedserver`.

## Stopped feeds kept their wide windows

An independent test of the gateway, by a model, let 20 feeds replay a backlog on nine nodes and then stop reading. The caller's next feed carried 4 of 5 MB/s, and its marks trailed by 11 s after 20 s. A window was resized only when its consumer took a response, so the stopped ones held the caller's whole share.

Now, while any window is refused room, the node ends the calls that hold some for a feed that has delivered under 64 KiB in 3 s. The consumer keeps its connection and its feed, which makes those calls again when it reads, as after any broken call. Cutting the consumer's connection would also have ended its other calls.
In one run the marks then trailed by under 1 s. `TestStoppedFeedsGiveUpWideWindowsOnlyWhenOthersNeedThem` in `internal/gateway/feedserver` fails if a refusal is not counted as a shortage.

**Cost.** The sources read again what they had sent ahead, and a call that is made again may go through another node.
