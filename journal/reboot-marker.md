# Telling a restart from a reboot

## The problem

In 0.2 a restarted disk counted unless somebody objected. Five voters, two of them down, and a write on the other three: stop those
three, put one disk back from a snapshot, and start it beside the two that missed the write. On real processes the acknowledged write
read as its old value, and still did with all five back. An older copy started with `--moved` did the same.

Four patches had made this narrower: a `pulse` file every 100 ms, a synced `reach` file every second, a wait for silent peers at each
start, and a wait for peers that were loading. None could close it. A snapshot takes the files along, and the three nodes that are running
see exactly what they would see after an honest reboot. The waits also had a price of their own: a node that restarted beside two paused
peers kept a system range without a lease for over its 3 s.

The cure is that a node which may have gone back counts only once its range has proved it current. If that held for every start, a crashed
process beside a lost region would stop its ranges. So a node needs evidence, outside its disk, that it has not gone back. This page is
about that evidence, and about what operators see.

## Where the evidence is kept

Only the fourth was built. The others were reasoned through.

| Option | Why not |
|---|---|
| A record of a clean stop, on the disk | It goes back with the disk |
| The kernel's boot ID, saved in the identity | It needs no tmpfs, but misses a volume that is detached, restored and mounted again on a running machine |
| A counter in a TPM or a cloud service | Too slow for each sync, and not on every machine |
| **A file in tmpfs with an incarnation and the log's position** | It survives the process and not the machine, which is the line that is wanted |

The position must be there before anything in a sync is acknowledged, so it is on the path of every write. `BenchmarkAdvance`, on an AMD EPYC,
with the file on ext4 as it is in the lab:

| Update | Takes |
|---|---|
| `pwrite` of the record | 1,840 ns |
| **One store to a shared mapping** | 22 ns |

Either is small beside a sync. The mapping won because a `pwrite` to a file that is not really in tmpfs updates its times, and so can wait for the
file system's journal. The store runs on the log's worker, so even a page fault cannot hold up the loop.

## The position is not enough

The first design was the plain one: keep the incarnation if the marker exists and the log reaches it. Walking through other uses of one machine broke it twice.

- A directory and its copy run in turn. The one that has written more reaches the other's marker, with a different history.
- The node goes back to 0.2, which keeps no marker, writes on, is rolled back halfway, and is upgraded again. Its log is past the stale marker.

An upper bound on the position looked like the answer, since a log can be at most one sync ahead of its marker. But two histories can meet within that
one sync. So the marker names its process, and vouches only for a directory whose latest recorded start is that process. 0.2 records its starts too.

That opened a gap: a crash between recording a start in the identity and in the marker would have cost the incarnation, and a crash loop would find it. So the
marker first names both the old process and the new, then the identity is written, and then the old name is struck out.

Naming the process has a second gain. A log that ends before its *own* process's marker is proved old, with no peer. That node joins as a new one at once,
even before finalizing and with `--trust-disk`. It closes the last 100 ms, which the pulse could not see.

## When the marker's place is wrong

| Case | Choice |
|---|---|
| No tmpfs, or it is full | A warning, and a new incarnation at each start. Refusing to start would turn a cost in time into an outage |
| `RUNTIME_DIRECTORY` is on a disk | It is used, with a warning, and the boot ID in the marker voids it after a reboot. Falling back to `/dev/shm` was rejected: whoever empties that directory means a reboot, as the lab does |
| Another user can write the file, or it is a link | It is ignored. Anybody can create a file in `/dev/shm` |
| Two processes run as one node | The second cannot lock the marker, and takes a new incarnation |

## Virtual machines

A machine that is resumed with its memory brings its marker along. Hypervisors change a generation ID for this, and the plan was to take a new incarnation
when it changes. Linux does not show it to programs. The `vmgenid` driver only reseeds the kernel's random numbers, and its device had no attribute for the ID in sysfs on
the kernel tried (7.3). Some kernels send a `NEW_VMGENID=1` uevent, and a patch has since taken it out again. It would arrive after the process had resumed and could have voted. So this stays an assumption.

## What operators say

`--moved` used to mean both "the address has changed" and "this copy is current", and the node's own warning suggested it. It now means only the first.
The second is `node confirm`, which is given after `status` has shown what is at stake, and reaches each node directly because the system ranges may be waiting too.
A confirmation is kept in the marker, so it outlasts a crash and not a reboot.

`--trust-disk` lives in a unit file, so it must not be able to vouch for a directory that shows itself to be a copy. That takes `--moved` as well, which cannot come from the environment.

## What could not be deleted

The hope was to delete all four patches. A cluster that is not finalized has no proofs and must be as safe as 0.2, so they stay until 0.2 is no longer supported.

| Part | Once finalized |
|---|---|
| The waits for silent and loading peers | Skipped |
| The `reach` file's sync each second | Skipped, except with `--trust-disk`, where nothing else notices a log that was put back during a power cut |
| The pulse | Kept. It is what shows a copy, and copies that are a majority must not pass for a whole cluster after a power cut |
| Passing on a third node's history in handshakes | Skipped, except with `--trust-disk`. A wrong confirmation starts a recovery epoch, which tells the witnesses by itself |

Skipping the waits had one effect that was not foreseen. An old disk now runs for a while before a witness finds it, so its peers suspected a fork although it had
never counted. In one of the first runs with two rolled-back disks, a replica saved a "lost history" that had lost nothing, and `status --check` failed. So that suspicion
is now raised only where disks count without proof.
