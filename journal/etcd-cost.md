# What a call costs through etcd's client

## The problem

Through etcd's client we served 1.2 times etcd's requests per core on `day`, and the target is 2. That client sends each call
to the next of the five nodes, as a unary gRPC call, so four in five are forwarded. A forwarded read passes through 13
goroutines on two nodes.

Figures are from `bin/versus --profiles day` on an otherwise idle 32-core virtual machine, with five threads a server. Machines
differ by about 10%, so compare only within a table.

At 20,000 requests a second a request took 570 µs. No function stood out. Finding work for threads was 19% of the profile,
writing sockets 15%, the store's writes 15%, gRPC's readers 13%, the handlers 12% and the engine's reads 10%. So the cost
was in waking up, and not in translating.

## Work that was not needed

| | Share of the profile |
|---|---|
| gRPC's pool has no size between 32 KiB and 1 MiB, and clears a whole buffer before lending it. A list is often just over 32 KiB | 4.4%, under overload |
| Every `Get` wants its range's revision, so it opened an iterator and sought two keys in every level | 6 to 7%, now 2% |
| Each call grew a new goroutine's stack. Workers keep theirs | 2.4% |

## Rounds for a connection

Requests a core in two runs of 4 s. Each row adds to the one above.

| | At 20,000 | p99 of a balance, ms | At 50,000 |
|---|---|---|---|
| The first two fixes above | 1,738, 1,774 | 5.7, 4.4 | 3,340, 3,465 |
| Workers, and write buffers of 256 KiB | 1,857, 1,822 | 4.7, 3.9 | 3,680, 3,552 |
| Read a busy connection every 2 ms, muted in between | 2,255, 2,200 | 5.9, 6.2 | 3,898, 3,811 |
| Pause for 1 ms after a write | 2,493, 2,398 | 6.6, 7.1 | 4,000, 4,031 |
| Forward at most every 2 ms, and not 1 | 2,456, 2,581 | 7.6, 7.6 | 4,201, 4,403 |
| Pause for 2 ms after a write | 2,569, 2,618 | 8.6, 8.3 | 4,354, 4,707 |
| As the last but one, and not muted | 2,390, 2,440 | 7.3, 7.6 | 4,245, 4,333 |

The first version, 27ba849, took a connection for busy when four calls were unanswered, and raised `SO_RCVLOWAT` so that packets
woke no thread between rounds. It lost for two reasons. It spent the whole budget of a read at rates where CPU was not short.
And four slow calls held a lone reader on the same connection to one call a round, 500 a second from 7,900. Now a connection is
busy from 5,000 calls a second. Muting saves nothing there, so it went.

Callers that wait for each answer still pay. Calls a second, the median of three (`go test -bench . ./internal/net/rpc/pace`):

| Callers | Not paced | Paced | With four slow calls on the connection: not paced | Paced |
|---|---|---|---|---|
| 1 | 8,300 | 6,800 | 9,300 | 4,700 |
| 8 | 16,100 | 18,600 | 16,400 | 9,900 |
| 64 | 37,800 | 35,500 | 33,500 | 19,900 |

Real traffic is open-loop, so this was accepted, as it was [for our own client](client-routing.md).

## A wrong guess: that a pause costs only its length

With the rule by rate, runs at 50,000 a second fell behind with CPU to spare. The pauses also delay HTTP/2's window updates, and a
window of 64 KiB then carries 22 MB/s. gRPC's client widens its window only when it sees a new best bandwidth, which is unlikely once
the rounds have begun. Rounds now stop when a write leaves 128 KiB of replies behind. Two runs of 7 s at that rate:

| | Requests a core | p99 of a list, ms |
|---|---|---|
| No rounds | 3,873, 3,636 | 15, 12 |
| Rounds that never stop, 6548f53 | 4,301, 4,308 | 333, 669 |
| Rounds that stop | 4,149, 4,267 | 26, 17 |

## A backlog drained slowly

In one run at 42,000 a second the host withheld CPU, and waits then grew to 9 s while nodes and client had cores to spare. Stopping
the load generator for 0.8 s brings that about at will. The p99 of posts was then 11.0 and 6.5 s, and 5.7 s with no rounds. Allowing
32,768 open calls on a connection, and not 4,096, gave 2.6 and 4.7 s. So neither is the whole cause, which [was found later](bugs/etcd-backlog.md). Whether
etcd does the same was not measured.

## Not chosen

- **Fewer threads.** With two a node, 45,000 requests a second cost a third less: 5,280 a core, against 3,553 with five. But at
  20,000 the p99 of reads was 20 ms, against 7 with three threads, so a node does not shed threads by itself.
- **Reading at a follower.** It would still ask the holder how far to apply, which is the same round trip. Not built.
- **Steering the client.** It picks a node without looking at the key, and no answer can redirect it.

## Why nobody kept the budgets

The rates tried were too high. etcd's reads pass 5 ms between 1,000 and 2,000 requests a second. Ours stay within it up to about
20,000, and it is our posts that miss. One takes three of the store's [rounds](rounds.md), and a compare-and-swap for a busy
merchant must first wait for the one before it. One run each, with the store's shortest round changed:

| Round | p99 of a post at 2,000, 5,000 and 10,000 a second, ms | Requests a core at 10,000 | The same through our client |
|---|---|---|---|
| 3 ms | 16.5 at 2,000, so the others were not run | | 3,004 |
| 2 ms | 12.4, 14.1, 14.9 | 1,367 | 2,756 |
| 1 ms | 8.9, 10.1, 11.4 | 1,398 | 2,696 |
