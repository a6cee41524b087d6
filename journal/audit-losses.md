# Three losses in the audit log and in revocation

## A change could outlast its record

Span deletes were synced up to 50 ms after they ran, and their repeats were counted in memory for 10 s. A command ran after half a second even if its record had not been written, and the steps of a restore or recovery did not wait at all.

Now whatever changes data or the cluster waits for a group commit, and is refused if that fails. A delete also gives up after 5 s, and its client turns to another node. Commands had that limit at first, until it made `init` fail on an overloaded host. They now wait as long as their caller does. Refusals, queries and steps that change no data stay asynchronous. Nobody is told that those were recorded, and a crash can lose the last of them.

| Option | Why not, or why |
|---|---|
| Sync before the answer | A crash between the delete and the sync still leaves an effect with no record |
| Wait where rights are checked | That is the node's driver, so a stalled disk would stop every read and post |
| Put the record in the range's Raft entry | 0.2 would drop it, and commands such as `recover` have no range |
| **Park the request after admission, and queue it again after the sync** | Admission already bounds parked requests, and others pass them. In a test, 40 commits that wait together take at most two syncs |

This reverses the earlier decision that a command runs on a full disk. Any other node can take the command, and a disk that refuses writes with `DISK_FULL` still has its reserve for the log. The added latency of a span delete was not measured.

## A flood erased older records

Each kind had two files, and the older was dropped. An allowance for each caller only slowed that down.

| Option | Why not, or why |
|---|---|
| Files for each caller | A caller could still erase its own record, and the total would have no bound |
| Refuse a caller's deletes once its quota is used | No detail is ever lost. But a program that deletes prefixes all day, as 0.2 allows, would stop, and so would the deletes that free a full disk |
| **An archive that callers share fairly, where each keeps its earliest records** | A flood costs only the details of the flood, and of callers that hold more than an equal share. A summary for each caller counts what is left out, and is never dropped |

A bounded log that refuses nothing must lose some detail. Here a caller can fill its share, delete a span, and then write 8 to 16 MiB more. That delete is then only counted, in a summary under the caller's name.
Records older than 90 days give up their place in a full archive, or it would hold its first records for ever.

The archive names the digest of the last file that it took in, so a crash between writing it and replacing that file counts nothing twice. A test cuts the power at every disk operation.

## A restore forgot later revocations

| Option | Why not, or why |
|---|---|
| A restored cluster refuses certificates issued before the restore | It needs no saved state. But every client would stay down after a disaster until it had a new certificate, and `cert renew` would let a revoked key back in |
| Save revocations beside the authority's key | Neither `cert revoke` nor `restore` has that directory, which belongs offline |
| **Save them beside the admin's certificate** | Both commands already have that directory, so the default needs no flag |

Each `cert revoke` saves the cluster's whole list, so the folder of the last admin to revoke has all of it. A restore with another admin's directory must be given that folder with `--revoked`, and the command says so.
