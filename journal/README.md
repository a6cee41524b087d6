# Journal

Each file records one decision: the problem, the options with their numbers, and why one won. The figures are those of
their day. [docs/](../docs) describes the present.

## Leases

| File | Subject |
|---|---|
| [lease-race](lease-race.md) | Three ways to end a dead holder's lease, and why long leases with vouching won |
| [baseline](baseline.md) | The version with plain expiration leases, which later ones are measured against |
| [late-leases](late-leases.md) | Why a dead node's last lease was sometimes late, and shortening the period to 1 s |
| [deposed-leaders](deposed-leaders.md) | Why requests waited after a node's return, and when a deposed leader campaigns at once |
| [heartbeats](heartbeats.md) | What counts as a heartbeat, so that a node with a stalled disk gives way |
| [lagging-transferee](lagging-transferee.md) | Keeping leases from replicas that wait for snapshots, and other runs with full ranges |
| [overload](overload.md) | Keeping leases through an overload |
| [refusing-requests](refusing-requests.md) | Why a saturated loop refused nothing, and four ways to refuse |
| [recovering-from-overload](recovering-from-overload.md) | Why a lost region and a thousand nodes stayed overloaded, and what ended it |

## The store

| File | Subject |
|---|---|
| [key-groups](key-groups.md) | Atomic batches within a key group, in place of transactions |
| [one-loop](one-loop.md) | One event loop for every range on a node |
| [rounds](rounds.md) | Syncing and sending in rounds, to save CPU |
| [shared-log](shared-log.md) | One append-only file for every Raft log |
| [shared-lookups](shared-lookups.md) | Evaluating a write once, or on every replica |
| [state-speed](state-speed.md) | What a post, a read and a list cost in the state engine |
| [cheaper-writes](cheaper-writes.md) | Shelving followers' writes, caching small keys, and what else cut a request's cost |
| [request-ids](request-ids.md) | Where request IDs live, and how they are forgotten |
| [snapshots-install](snapshots-install.md) | Installing snapshots, both tiny and large |
| [threads](threads.md) | Running more threads than a small machine has cores |
| [gc-pacing](gc-pacing.md) | Pacing the garbage collector by load |

## The cluster

| File | Subject |
|---|---|
| [forming-a-cluster](forming-a-cluster.md) | Making `init` safe to repeat, and to run twice at once |
| [system-ranges](system-ranges.md) | The directory, membership and liveness, and serving without them |
| [replica-layout](replica-layout.md) | Which nodes keep a range, and how many peers that gives a node |
| [allocator](allocator.md) | Moving replicas with no master |
| [full-size](full-size.md) | The road to 90 machines and 400,000 requests a second |
| [old-disks](old-disks.md) | Noticing a directory that was put back from a copy |
| [identities](identities.md) | Who is calling, and which cluster answers |

## Clients and operators

| File | Subject |
|---|---|
| [client-routing](client-routing.md) | How the client finds a new holder, and what a request costs it |
| [etcd-api](etcd-api.md) | etcd's API as a layer over batches |
| [etcd-cost](etcd-cost.md) | What a call costs through etcd's client, and serving busy connections in rounds |
| [backup](backup.md) | One view for each range, and a restore that is an init |
| [large-inputs](large-inputs.md) | Scans, listings and restores at ten times their usual size |
| [cluster-reports](cluster-reports.md) | Counting ranges without the directory |
| [watching-a-failover](watching-a-failover.md) | Charting a failover and timing requests cheaply |

## Checking it

| File | Subject |
|---|---|
| [lease-model](lease-model.md) | An exhaustive model of leases and vouching |
| [simulation](simulation.md) | Running the real store from a seed |
| [bugs-found](bugs-found.md) | The bugs that the simulation and other checks found |
| [library-review](library-review.md) | Reading our use of Raft, Pebble and gRPC against their source |
| [verify](verify.md) | Checking the promises on real processes |
| [independent-check](independent-check.md) | Checking the promises again, with a separately written client and checker |
| [planted-bugs](planted-bugs.md) | Safety rules removed one at a time, and which check noticed |
| [checking-ledger-answers](checking-ledger-answers.md) | Checking every answer of the ledger workload |
| [lab-faults](lab-faults.md) | How the lab delays links and sets faults |
