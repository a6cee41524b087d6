# Splitting the store

## The problem

`Store` had 91 methods in 0.1, 201 in 0.2, and 226 once the fixes for restored disks were in. It was one package of 12,500 lines
in 77 files. Every feature had to edit it, and any method could reach any of about 300 fields. Leaving the split to each feature
had been tried during 0.2, and did not happen. So it was done in one commit, with other work on the store paused.

## The options

| Option | Why it lost or won |
|---|---|
| Smaller types in the same package | Nothing would stop them from reaching into each other, which is how `Store` grew |
| Packages that `Store` embeds | Callers would need no change, but `Store` would still have every method |
| A replica that takes an event and returns its work, as Raft's `RawNode` does | It is the cleanest. But it reorders what a turn does, so the simulation could not have shown that nothing else had changed |
| **Twelve packages in layers, with hooks for the calls that go upwards** | Only code moves. The hooks are also a list of what each layer needs from those above it, which nobody could have written down before |

The line between `serve` and `replicas` is the line between goroutines: `serve` has all that runs on a request's goroutine, and
`replicas` all that the loop owns. The first sketch put `serve` above `replicas`, with routing and parking in it. Each replica would then
have needed a hook for its pipeline, on the hottest path.

Sending a snapshot is in `repair`, and receiving one is in `lifecycle`. Together they made a cycle: a sender compares checksums first,
and a salvage installs its copy as a snapshot.

The inbox had one lock for four kinds of work, whose types now belong to three packages. It became four queues. The loop empties them in
the reverse of the order in which it works through them, so a call that was posted before a request still runs before it.

## How it was checked

The methods were first given their new receivers within the one package, where the compiler named every selector that needed an owner.
A small program on `go/types` then moved the files, and exported only the names that crossed a boundary. It also looked for an exported
name that would hide an embedded one. Such a clash can compile, and call the wrong method.

The simulation sums every frame and answer with its time. The first attempt changed all of seeds 1 to 24, because the half of a beat's
measurements that had moved to `monitor` was no longer called. With that fixed, all 24 were the same as before.

## The result

| Type | Methods before | After |
|---|---|---|
| `Store` | 226 | 10 |
| `peer.Set`, `serve.Server`, `replicas.Set` | | 60, 25, 53 |
| `lifecycle.Service`, `repair.Service` | | 76, 31 |
| `replicas.Replica`, `repair.Upkeep` | One type | 137, 42 |

The replica is still large. The parts also still read many of each other's fields directly, and about 55 names are exported only
because tests of the whole store look inside them. The layers stop cycles, but they are not yet narrow interfaces.
