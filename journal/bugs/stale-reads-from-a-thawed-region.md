# A frozen neighbour overruled a caller whose clock had kept running

Stale balances were found by an independent test, by a model, through the JSON service. That the Go client got them too was found by reading, by a model, and then shown on real processes.

## How it showed

Both machines of a region were frozen with their clocks, and the others acknowledged a write. `leasekeeper get` then asked the frozen nodes, which woke cut off. In three freezes, 10 of 12 answers were stale, although the caller had never been frozen.

## Cause

The manual said that a read is stale only if the machine that stamps it is frozen too, and that the Go client stamps its own. But whenever a stamp did not count, the holder asked its nearest peer in the caller's place.
That happened when the client was new, when its sample was over 5 s old, and even when its stamp showed the freeze. A node that forwarded a read also replaced the caller's stamp with its own.

## Fix

Each stamp has the caller's wall clock, which needs no sample. If that is over 250 ms ahead of a node's, no other clock stands in for it.
A forwarding node then passes it on with no sample. A holder then also waits for a majority's promises in answer to heartbeats that it sent after the read, which rests on no clock.
The wall clock can only make a read wait, so no answer that was safe has come to rest on clocks agreeing. The same three freezes gave 12 right answers of 12.

The first idea was to believe any stamp that shows a freeze. But a sample that has waited in a queue makes its stamps look the same, so overload would have slowed reads further, and a new client has no sample. A wall clock that has waited in a queue is only behind.

Other callers give their clock in the header `leasekeeper-clock`, and the node makes a stamp of it. Our own gRPC connections and the Node.js client send it.
A list whose clock shows a freeze does not share another caller's read. On real processes, 36 of the 72 reads in three freezes were stale without the header, which was all that reached the holder, and none with it.

## Cost

A stamp has 9 bytes more. Nodes of 0.3 ignore the field, but decode such a read by their slower path, which was not measured.
A caller whose clock is over 250 ms ahead of a node's waits for a heartbeat and its answer, up to about half a second, on reads that are forwarded or whose sample does not count. Those are mostly the first 500 ms of a connection.

## What cannot be fixed

A stale read is now possible only if the caller gives no clock, or if its clock is not 250 ms ahead of the thawed node's. That takes a caller that was frozen too or runs slow, or a takeover and a write within 250 ms. It is `two-frozen-machines`.

Take any run in which a holder answers a read after hearing only from some set of machines since the read began. Freeze that set and the messages on their way to it, just before the read arrives. Let the rest elect a successor and write, and then let the set go on.
Every machine in the set sees exactly what it saw before, and so gives the same answer, which is now stale. So each read needs word from a machine that is outside whatever may freeze, and that word must be sent after the read began.
Only the caller's comes free. If a whole region may freeze, any other costs a round trip to another region.

| What a thawed node might consult | Why it does not close the rest |
|---|---|
| The next heartbeat from another region, which is half a round trip | It may have been sent before the freeze. A message shows that it is no earlier than its time, and the holder must know that it is no later |
| Two peers, or all of its region | It needs one more machine frozen, but the usual cause is a shared host, and a region may have only two nodes. Each read would wait for the slower peer, and for a tick if one is down |
| A round trip to the caller, such as an HTTP/2 ping | It shows that the caller is running, and carries no time |
| What the caller has seen, such as a lease or a timestamp | Only the Go client sends that, and its wall clock says more. Another client may have made the write |
| HTTP's `Date`, or TCP's timestamps | Clients do not send the first, and a program cannot read the second from a socket |
| `CLOCK_BOOTTIME`, or `SIGCONT` | The wall clock already counts a suspend that the kernel knows of, and a paused process's clocks run on |
| The hypervisor's clock, by `/dev/ptp0` or the real-time clock | That is in effect a machine outside the set, and would help where it exists and runs on. Our test machines have neither device, so it was not built |
| A successor that waits longer | A freeze can be longer still |

## Tests

`TestAThawedRegionGivesNoStaleReadToACallerWithAClock` in `internal/testkit/sim`, `TestACallerThatIsFarAheadWaitsForAMajority` in `internal/store`, and `TestANodeThatIsBehindItsCallerDoesNotStampForIt` in `internal/gateway/router`.
`TestAFrozenRegionGivesNoStaleBalanceToACallerWithAClock` in `test/faults` has the header.
The marked `TestAThawedRegionGivesNoStaleRead` shows the rest.
