# Frames without gRPC

## The problem

Nodes sent their frames on gRPC streams. Each passed through the sender's goroutine, gRPC's writer, gRPC's reader and the handler
before it reached the store. A profile had put scheduling, sockets and syncs at 44% of a node's CPU. Quick heartbeats were about to add
500 small frames a second to a busy node.

## The options

`BenchmarkRound`, in `internal/net/transport`, sends a frame to each of 14 peers and rests for 3 ms, so waking up is counted. These are
three alternating runs with two threads and no TLS. The machine had 32 cores and a load of about 50, which inflates every figure.

| | CPU µs a frame of 100 bytes, both ends | Of 4 KiB | Allocations for 100 bytes |
|---|---|---|---|
| gRPC streams | 89 to 109 | 107 to 117 | 11 |
| Plain frames, written by another goroutine | 62 to 75 | 89 to 104 | 3 |
| Plain frames, written by the sender | 53 to 68 | 84 to 95 | 1 |

The second row is still in the code: it serves a full socket, and systems other than Linux. The last allocation is the frame that the
store keeps.

Whole nodes were compared at the commit "transport: send frames and heartbeats without gRPC, and redial on silence" and its parent, side by
side on the same machine, in labs of nine nodes with default round trips:

| | gRPC | Plain frames |
|---|---|---|
| CPU µs a request: TLS, 1,200 ranges, 4,000 `day` requests a second in all, three runs | 989, 897, 1,029 | 811, 745, 848 |
| An idle node's cores: 12,000 ranges, one run | 0.123 | 0.100 |

That is 17 to 18% less in each pair. The load was light, so most frames were small, and the share at peak load was not measured. In an idle
node's profile, reading and writing sockets is now 13%. Over half is the loop: Raft's passes for renewals, and the keeper's and the repairs'
visits to replicas. So cheaper frames alone cannot bring an idle node to 0.05 core.

## What it took

Sending may never block, and Go's TLS cannot resume a write that was cut short. So the queue lies below TLS: a write is encrypted whole, the
socket takes what it can, and a goroutine is started only for the rest. The price is that a full queue drops new frames, where it used to drop
old ones. Raft repairs either loss.

Reads and writes are raw system calls, which do not wake the scheduler's monitor thread. That was not measured apart from the rest.

One connection for both directions would save some of TCP's acknowledgements. It was not built: two nodes would have to agree on which dials,
and on which replaces it.
