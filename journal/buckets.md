# Backups in a bucket, and shared among machines

## The problem

A backup could go only to a directory on the machine that ran the command, and all of it passed through that machine.
The customer has 7.7 TB, and keeps backups in S3.

## The library

Each candidate was linked into the program with the four calls that a backup needs. The machine was busy, so the times are rough.

| Library | Program | Package initialisers, three runs | Build |
|---|---|---|---|
| None | 60.1 MB | 5.8 to 6.2 ms, 1.7 MB allocated | |
| **minio-go 7.4.1** | 62.5 MB | 8.9 to 11.3 ms, 2.1 MB | 14 more modules, and 29 s of CPU to compile and link them |
| AWS's SDK | Not measured | | The module proxy in use did not serve one of the modules that it needs |

Reading minio-go's source found four things that `internal/storage/objects` has to do itself.

| The library | So |
|---|---|
| Retries a fixed number of times, and has no limit on a body that stalls | Its retries are off. A request with no progress for `--timeout` is sent again, with twice as long, for up to `--max-wait` |
| Hides why a source of credentials failed, and then sends unsigned requests | The sources are tried one by one, and having none is an error before any request |
| Does not read `AWS_EC2_METADATA_DISABLED` | The metadata service is asked only if that is `false`. This is the opposite of AWS's default. It keeps a command with no credentials from calling whatever has that address |
| Can repeat one page of a listing only through a call that takes no context | That call is left running when its time is up |

## The layout

| Option | Against |
|---|---|
| Objects of 16 MiB, each stored by one request | A new format, which 0.2 could not restore after a rollback |
| An object for each range | 120,000 syncs in a directory, or two layouts |
| **The same `data-NN` files, uploaded in parts** | A killed command leaves parts that no listing shows. A lifecycle rule should abort those |

So a backup can be copied between a bucket and a directory with any tool, and 0.2's backups restore from a bucket.
An upload has at most 10,000 parts. Letting parts grow with the file would have needed about 10 GB of buffers at full size, so a worker starts a new file after 1 GiB.

Objects are stored with `If-None-Match: *`. A request whose answer was lost then finds its own object in the way. Each upload therefore stores a random
token in the object's metadata, and reads it back after such a refusal. The same token keeps a failed command from deleting a rival's object.

## Sharing

A shared backup must still be one instant, and its commands may be unable to reach each other. They talk through the destination.
Shard 0 chooses the instant and posts a plan, and the others copy from the same pins and post reports. A shard that has reported never
deletes its files unless it has seen shard 0 give up, since a manifest might still name them.
Unlike a lone command, a shared one does not start again at a new instant if every pin of a range is lost.

A restore may have no right to write to the bucket, so its shards record their progress in the new cluster. Having shard 0 wait for the others was the first idea.
It would hang if the shards were run one after another. Each now exits when its share is loaded, and the last one opens the cluster.

## Tests

They run SeaweedFS 4.18 behind a proxy in the test, which refuses requests, loses answers, and breaks or stalls them halfway. The same checks run under each fault, and on a directory.
The first run found that the clean-up after a failure made only one attempt if the server hung. Nothing has been run against Amazon's own S3, over HTTPS, or with a role's credentials.

In one run on a busy machine, uploading 1.35 GB took 33 s, of which the test's process, with its proxy, used 5 s of CPU. Why it was so slow was not traced.
`restore --check` read it back in 2.6 s, against 1.2 s from the page cache.
