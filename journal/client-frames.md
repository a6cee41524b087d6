# The client's CPU and connections

The client and the load generator took 50 to 90 µs a request, and at full size they collapsed before the servers did.
A profile at 20,000 requests a second had no peak: system calls were 16%, allocation 11%, scheduling 9%, and gRPC's
goroutines about a third with their system calls.

Figures are from nine nodes with TLS and 1,200 small ranges on 28 cores of an otherwise idle AMD EPYC virtual machine,
and `workload ledger` on the other four, with profile `day`. Each is three runs of 3 or 4 s, alternating with the other build.

## Plain frames, a cheaper decoder, and shorter timers

These were measured together, at 20,000 a second.

- Streams leave gRPC for length-prefixed frames, which the sender writes itself. On the node an adapter hands them to the
  same KV service, so every check and limit is written once.
- The client decodes an ordinary result by hand: two allocations for a `Get` and four for a list, where the generated
  decoder made three for each key. The generated one is its oracle in a fuzz test, and its fallback.
- The client's gap between frames and the generator's tick were both 1 ms, so most bursts waited out the gap. Both are 0.5 ms.

| | gRPC | Frames |
|---|---|---|
| Generator, µs a request | 85, 95, 98 | 79, 80, 86 |
| Servers, cores | 5.9, 6.6, 6.7 | 5.0, 5.2, 5.6 |
| Balance, p50 | 1.8 ms | 1.0 ms |
| Balance, p99 | 4.4 to 5.3 ms | 3.0 to 3.1 ms |
| Allocations a request, on a busy machine | 54 | 38 |

The generator gained less than expected. At this rate nearly every request has a frame to itself, and the shorter timers
spend some of the gain on more frames.

## A generator that fell behind stayed behind

At 100,000 a second both builds collapsed. The generator began with a tiny heap and collected constantly. It answered
each delay with more goroutines, up to 100,000, whose stacks made the next collection longer. Now it keeps a ballast from
the start, and gives way to runnable goroutines before it starts another. The two were not measured apart.

| At 100,000 a second | Before | After |
|---|---|---|
| Answered a second | 42,000, 73,000, 80,000 | 97,000, 98,000, 98,000, with the last answers' wait |
| Generator, µs a request | 45, 50, 79 | 33, 34, 34 |
| Balance, p50 | 0.4 to 3.4 s | 1.9 to 2.8 ms |
| Sent late, p99 | 0.3 to 3.0 s | 13 to 19 ms |

The aims of a third of the CPU, and of sending under 1 ms late at p99, are not met. What is left is spread thinly: a
goroutine for each request, the ledger's batches, and checking every listed entry.

## Connections

- **A silent connection is dialled again after 0.9 to 1.8 s.** With every connection taking bytes and delivering none, the
  worst wait was 1.5 s in frames and 1.2 s by gRPC, where requests used to fail after 15 s. A fixed wait would never let a
  slow link finish a long frame, so it doubles when it recurs. Resetting it on each result was rejected, since small
  results would keep resetting it.
- **A new connection waits for the node's first frame before it sends.** That costs a round trip, as gRPC's preface does.
  Otherwise a write to an address that only hangs up would have an unknown outcome.
- **A quiet client keeps to one node in each region,** and closes idle connections. A holder that is wanted often gets its own,
  since forwarding costs two nodes' work.
- **Refusals that come back through a replica are charged to the holder.** After a moment's silence an overloaded holder was
  reached by detours, whose retries drew on the reserve for failovers. One run of a test sent 10,000 requests 35,000 times.
