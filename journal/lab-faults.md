# How the lab delays links and sets faults

## The problem

Idle CPU, requests per core and latency are all measured through the lab's links, so
the delay has to be accurate and cheap. A fault has to hold from the first instant of
a node's start, be settable on a dead or paused node, and be liftable while the disk is
stalled.

## Links

| Option, ruled out on paper | Why not |
|---|---|
| `tc netem` | Needs root, and the demo must run with only Go installed |
| A proxy process for each pair | Two more system calls and a wake-up for each frame, on the same cores, and more ports than a node may have |
| Send each write at once, with the time at which it is due | Processes outside the lab talk to its nodes, and would not know the framing |

The first design delayed at the sender: `Write` appended to a buffer, and one timer for each connection sent all that had
come due. So bytes in flight died with their sender. That hid a real state: a killed holder's last entries reach the far
regions after its death, and may leave them ahead of the follower at home.

Now the receiver takes bytes from the socket as they come, and keeps each until its delay has passed. A write to a dead
peer fails at once on loopback, and the node would hang up on what is still in flight, so that failure is hidden until the
reader has met the end. With no delay and no fault, both directions go straight through.

A 512-byte echo on loopback, three runs each (`BenchmarkRoundTrip`, 32-core AMD EPYC, shared with other work). The two
designs were measured on different days, and the second at a load average near 60:

| Link | At the sender | At the receiver |
|---|---|---|
| Bare connection | 16.4 to 17.0 µs | 18.0 to 22.0 µs |
| Wrapped, no delay | 16.0 to 16.6 µs | 19.2 to 20.5 µs |
| Wrapped, 15 ms each way | 30.87 to 30.92 ms | 31.10 to 31.60 ms |

Six nodes with 600 ranges, at 3,000 ledger requests a second, used 2.35 and 2.29 cores in all with the first design, and 2.04 and
2.50 with the second, in alternate runs on that busy machine. Any cost is within that noise.

A link is a byte stream, so a cut cannot drop bytes from its middle. It holds them until
the heal, as TCP would. That is also the harsher choice, since peers then get old frames.
A close waits behind the cut too: otherwise an isolated node's keepalive would tell its
peers that it had gone.

## Faults

All faults are in `cluster.json`. A node reads the file before it touches its disk, and
again whenever its control port is dialled. The connection is the whole request, so a
paused node finds it in its accept queue, and there is no second copy of the faults to
fall out of step.

## Stopping the monotonic clock

`freeze` stops the clock that the lab hands to the node, and then the process. The heal resumes the process, and then the
clock. So the node runs for a few milliseconds at each end with its clock stopped, and never sees any of the pause.

| Option, ruled out on paper | Why not |
|---|---|
| SIGSTOP, and subtract the pause afterwards | A goroutine that wakes first reads the unadjusted clock, which then goes back |
| Take any long gap between two readings for a pause | A starved or idle node would lose time too |
| A time namespace | Its offset cannot change once a process is in it |
| A lock round each reading | Every benchmark runs through this clock |

A reader loads the setting, reads the true clock, and starts again if the setting has changed. The writer withdraws the
setting before it picks the time to stop at, or a reader could already have seen a later one.

`freeze-machine` stops the wall clock in the same way. A node learns of faults that were set while it slept only a moment
after it wakes, so it sends nothing while its clock is stopped. Otherwise its first frames would pass a cut.

## Finding a process

A recorded pid can be reused, and a killed node that nobody reaps stays visible as a
zombie. Each node holds an `fcntl` lock instead, and `F_GETLK` gives the holder's pid, or
none.

## What a delayed link adds

A delayed link adds 1.1 to 1.6 ms to a round trip of 30 ms, and one with no delay adds
nothing measurable (`go test -bench . ./internal/testkit/lab/hooks`, 32-core AMD EPYC, shared with other work).
