# A backlog drains slowly through etcd's Go client

**Found by** the [comparison with etcd](../etcd-cost.md), by a model.

**How it shows.** At 42,000 calls a second, the sender is stopped for a moment. Waits then outlast the stop, and lists can be refused.

**Cause.** In a dump of the client, thousands of calls had their headers and awaited their data. gRPC's client starts with a receive window of 64 KiB, and widens it only on
seeing a new best bandwidth. A client with a backlog is late with its window updates, so it never sees one. The replies pile up at the node, which then refuses large ones.

The p99 of posts, with `bin/versus --profiles day --contenders compat --rates 42000 --duration 14s --preload 2` on an idle 32-core virtual machine:

| Stop | Default window | Fixed windows of 16 MiB |
|---|---|---|
| 0.8 s, three runs | 0.9 to 1.9 s | 0.8 s |
| 2 s, six runs | 3.2 to 11.3 s, and three runs had failed requests | 2.3 to 2.9 s, and none had |

**Fix.** The window is the client's, but the client sizes it by pings that the node answers. The node now [answers them 100 ms late](../sizing-pings.md).

**Test.** `TestABacklogIsNotHeldToGRPCsDefaultWindow` in `internal/gateway/etcdkv`, on a simulated clock. Without the fix, the client has to renew its window about 100 times to get 200 replies. The table above was not measured again.
