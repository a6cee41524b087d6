# Who is calling, and which cluster answers

## The problem

One port serves applications, operators and other nodes. An application's key must not be enough to vote in Raft, and
etcd's and gRPC's own tools must work with nothing but three PEM files. Separately, addresses change hands: the client's
tests had to hold on to a killed node's port, or retries landed in another test's cluster.

## Roles

The options were weighed and not raced.

| Option | Why not |
|---|---|
| One authority for each role | Three authorities to renew, and a tool needs a different one from the one that signed it |
| The role in the common name | Leaves no place for who the holder is |
| A URI name, as in SPIFFE | Harder to ask of an ordinary issuer |
| **The role in `OU`, with a prefix** | Chosen. The prefix stops a company-wide authority's `OU=admin` from granting anything |

Roles are ordered, so each check is one comparison. Links between nodes already had gRPC servers of their own, so they
refuse other roles in the handshake, and frames pay for no check. On the clients' server and on HTTP a short list is open
to clients, and all else needs an admin, so a service that is added later starts closed.

The cluster's ID is not in certificates, because they exist before `init` chooses it. Each call between nodes carries it.

## Reloading

`tls.Config` has callbacks for the certificate, and none for a dialler's roots. The usual way round is to turn verification
off and redo it in `VerifyConnection`, which is not told the host when that is an IP address. So each handshake gets a new
`tls.Config`, and the standard library does all the verifying.

Files are polled every 2 s. Reading them in the handshake would let a stalled disk stop `/livez`, and a signal is a step
that can be forgotten. New files are used only if they pass the checks that a peer would make. `AppendCertsFromPEM` skips
a block that is cut short, so a half-written bundle would silently lose an authority: files are parsed strictly instead.
`cert renew` keeps the key, so a renewal is one rename.

Five nodes, 300 ranges, 10,000 ledger requests a second for 6 s, alternately, on a shared 32-core machine at a load
near 40: 2,103 and 2,173 requests/s per server core in plain text, and 2,211 and 1,974 with TLS. Any cost is within that
noise.

## Binding a client to its cluster

Checking the ID in a stream's first frame would be too late, since requests go out before it arrives, and waiting for it
would add a round trip to each new stream. So the client names its cluster in the call's metadata, and the node refuses
before it reads a request. The refusal is marked as such, so that the router need not report those writes as unknown.
With the check removed, `TestAnAddressThatPassesToAnotherClusterIsNotWrittenTo` fails.

## Bounding clients

Refusing every result once a node holds 256 MiB unread would let sixteen stuck streams stop all the others. Past that
point each stream keeps 64 KiB instead. Outside the count are one frame for each stream that gRPC has taken, and unary
answers, which only the limits on streams, calls and connections bound.

Closing a surplus connection tells its caller nothing, so a few go to a server that only names the limit. Connections are
counted without wrapping them, because gRPC sets `TCP_USER_TIMEOUT` only on a bare one.

## A really full disk

Five nodes, each on its own tmpfs, were sent 1 MB values until they refused.

| Size | Reserve | Result |
|---|---|---|
| 512 MiB | 26 MiB | Writes were refused, and reads and deletes worked, but a flush had already met ENOSPC |
| 512 MiB | 128 MiB | A compaction of about 230 MB filled four disks, and their nodes stopped serving |
| 2 GiB | 512 MiB | Writes were refused, reads and deletes worked, and nothing met ENOSPC |

Hence the least reserve, and the least disk. The guess that a flush would turn deletes into space was wrong: after 450 MB
were deleted from a full cluster, a flush every 5 s left writes refused a minute later. It takes a compaction.

A node whose disk was filled to the last byte exited, naming the cause. The others took 40 writes with no failure, and it
restarted under its old ID once there was room.
