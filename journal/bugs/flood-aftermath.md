# Service can be slow for over 10 s after a flood

**Found by** an independent check of overload, by a model. **Still open.**

**How it shows.** Nodes that share two cores are flooded, and then offered a rate that they held before. Service was normal after 11 to 17 s, and once not within 25 s,
where 10 s is promised. Disk pauses during a flood can also move more leases than the test allows. No answer was wrong.

**Cause.** The slow return has not been profiled. The leases move because [other leaders' writes keep reaching a starved node](../refusing-requests.md#what-is-left),
whose turns then outlast the timeout.

**What was tried.** That page lists three fixes for the leases and the risk of each. None was built.

With [windows](../windows.md), service was normal after 2 to 4 s in four floods of four, and the leases kept within their limit in two of two. That is too few runs to remove the mark.

With [flow control](../flow-control.md), it was normal after 4 to 6 s in three floods of three. But disk pauses cost 196 and 370 leases in the two that had them, and in the second
1,587 changed hands against a limit of 412. That was not traced.

Since [starved nodes keep what they have](lateness-undoes-leases.md), it was normal after 5, 10 and 3 s in three floods, and the leases kept within their limit. Two floods of about six times capacity lost no lease, and one took over 15 s.
Nothing was tried against the slow return itself.

**Test.** Those two assertions of `TestOverload`, marked as `flood-aftermath`. It fails outright if leases change hands more than five times for each range, or if service does not become normal within a minute at a quarter of the rate.
