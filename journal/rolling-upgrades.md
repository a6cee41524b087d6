# Upgrading with no downtime

## The problem

The upgrade from 0.1 to 0.2 stopped the whole cluster, and could not be undone. An operator who tried 0.2 on one node of a
running cluster got a node that neither program could use: 0.2 converted the directory before it found that it could not join.

Release 0.3 adds three kinds of log entry, new parts of each range's progress record, and a claim in every frame. Release 0.2
panics on an unknown kind of entry. It also drops the fields that it does not know when it rewrites a record. So new formats
had to stay off until no node could run 0.2 again.

## One number or two

| Option | Verdict |
|---|---|
| Store a cluster version, and let each node shut 0.2 out when it reads that | Rejected. Between the write and its read, a node could restart on 0.2 and be sent a new entry |
| Finalize by itself once all nodes run 0.3 | Rejected. It ends the way back without being asked |
| Put the version in the nodes' records | Rejected. A node of 0.2 that rewrote a record would drop it |
| **Two numbers on each node. Raise every floor, and only then the active version** | Chosen |

These were weighed and not raced. The floor is the format number in the header of the identity file, which 0.2 already checks before
it writes anything. It is also the oldest version in the handshake, which 0.2 already compares with its own. So the released program
is shut out by its own code, and says why.

The version is stored in the key group of the list of nodes. One batch can then require that the list is the one whose nodes
were checked. Without that condition, a node of 0.2 that joined during the command would be a member of a finalized cluster.

## When the port starts to refuse 0.2

The first design refused 0.2 only once the version was stored. That has a hole, found by reasoning and not by a test. Gates open at
different moments. A node whose gate is still closed can receive a new entry as a follower, become leader, and send it on to a node that
has come back on an old copy of its directory with the old program. So a node refuses 0.2 from the moment that its floor rises.

The cost is that finalizing cannot be called off once it has begun. It therefore first asks every node and changes nothing,
so the usual mistakes, a node that is down or was forgotten, leave the way back open.

Open connections are checked at each message, by one atomic load. We considered closing every connection when the floor rises, so that all
would shake hands again. That drops frames and heartbeats on every link at once, to be rid of connections that should not exist.

## How a node learns the version

| Source | Covers |
|---|---|
| Its identity file | A start with no majority |
| The last step of the command | The usual case |
| The stored key, read each second until it is the latest | A command that died after storing the version |
| The answer to its join, or the plan of a new cluster | A new node |
| The handshake of any member that calls it | An old copy of a directory, and a liveness range that a recovery rebuilt without the key |

The handshake could not grow while 0.2 may read it, since 0.2 parses it to the end. But 0.2 refuses a caller whose floor is 3 before it
reads on, so only those callers add their active version. The callee saves it before it accepts the call. That is the one place where a
handshake waits on the disk, and it happens at most twice in a directory's life.

Two orders matter:

- A new node takes its version *after* its node ID. The other way round, a crash would leave a directory that belongs to no cluster and
  has version 3. It could then join a cluster at version 2, and spread that version by its handshakes.
- A node takes a stage only from a caller that has passed the checks of cluster and history.

A plan for a cluster at version 3 has a new format byte. A node that answered `init` as 0.3 and was restarted as 0.2 then refuses the plan.

## The check on proposals

The first check compared an entry's kind with the active version. Both halves were wrong.

- A write that marks keys as lost is an ordinary `Write` in memory, and gets its new kind only when it is encoded. It passed the check.
- That write is asked for by another node, whose gate may open first. The holder would have panicked on a legitimate request.

The check now asks the whole command for its least version, and compares that with the floor. Every member has raised its floor before any
gate opens, so the check cannot fire on a right program, and it still stops one that forgot to ask a gate.

## A directory of 0.1

| When to convert it | Verdict |
|---|---|
| At once, as 0.2 did | The bug |
| Unless a peer answers as 0.1 | A node that is cut off, or is started while the cluster is down, is still lost |
| Once a majority answers as a later release | A cluster that has lost its majority could never be opened for `recover` |
| **Once some peer answers or calls as a later release, and none answers as 0.1** | Chosen |

The node waits and does not exit, so restarting the nodes one by one also ends in a working cluster, after an outage. Release 0.1 gives its
version only in the text of a refusal, so that text is matched. Two nodes that are both cut off from a running cluster of 0.1 would still convert, which is `two-convert-while-cut-off`.
They see just what the last two survivors of a cluster would see, and those must open their directories for `recover`. To convert only when that command calls would end it, and was not built, since no data is lost.
With the real 0.1, the held directory had the same SHA-256 before and after, and 0.1 served from it again.

## Migrations

The plan was one package of offline steps for all code that reads old data. Only two parts could move: the rule above, and the reader of old log
segments. Replaying old entries and sealing old values need a running range and the engine's internals. The reader was not turned into a rewrite at
start, because set-aside and damaged logs must be read without being changed. Version 3 needs no migration, since all that it adds is optional.

## Measurements

Six nodes, 300 ranges, round trips of 30, 45 and 75 ms, and 1,000 requests a second of profile night from 0.2's own client. The nodes and the client
shared four cores of a busy machine. Each run restarts every node three times, finalizes, and restarts one more. The target was no wait over 400 ms.

| Also on those four cores | Runs | Failed or wrong | Worst wait in each run, in ms | Of that, while finalizing |
|---|---|---|---|---|
| Nothing | 3 | 0 | 350, 160, 170 | 140 to 150 |
| One other test cluster | 3 | 0 | 250, 330, 360 | 150 to 270 |
| Four other test clusters, for the first roll | 7 | 0 | 380 to 760 | 140 to 180 |
| A build, and the making of stored examples | 1 | 0 | 790 | 210 |

The last three rows count only the restarts and finalizing. The 350 ms in the first row fell outside them, and the worst during them was 190 ms.
Every wait over 400 ms came in the first roll, while the cores were shared, so the test logs the waits and does not judge them.

To show that the tests can fail, we built programs with one rule removed:

| Removed | Caught by |
|---|---|
| The gate, so that every feature is on at version 2 | The roll never becomes whole, and 0.2 panics when the cluster goes back after a crash |
| Raising the floors before the version is stored | Three unit tests, one of which crashes before and after each write |
| The condition on the list of nodes | The test of a node that joins meanwhile |

## What is left

- If a majority of a range is put back to disks from before finalizing, and hears from no other node, it runs at version 2 with 0.2's guarantees.
- A copy of a cluster has the same cluster ID. If a finalized copy were ever accepted as a member of the original, it would finalize that too.
