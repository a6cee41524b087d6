# A busy merchant's lists

## The problem

At its limit a merchant gets 2,500 lists a second, of 55 entries on average. That is about 100 MB a second, nearly all of it entries that
the client was sent a moment before. On separate machines a connection carried 60 to 68 MB a second, and lists were what timed out.

## The race

One client sent 25,000 `day` requests a second for one merchant, to a holder with two cores and two threads, with TLS. "Narrow" lets each
connection receive 60 MB a second. Each row is one run of 6 s, on a virtual machine that other jobs kept busy, so CPU figures
within a quarter of each other say nothing. No answer was wrong.

| Design | Connections | Holder's cores | p99 of balances, lists (ms) | Failed |
|---|---|---|---|---|
| Neither | Free | 1.38 | 39, 46 | 0 |
| Lists on a connection of their own | Free | 1.55 | 55, 50 | 0 |
| Lists on two connections of their own | Narrow | 1.47 | 73, 171 | 0 |
| A cache of entries | Free | 1.44 | 46, 48 | 0 |
| A cache of entries | Narrow | 0.86 | 10,014, 15,011 | **7,493** |
| **The cache, and shared reads** | Free | 1.19 | 43, 41 | 0 |

The client was sent 125 MB a second with no cache, 76 with the cache alone, and 16 with shared reads too. That includes the archiver's reads. [Separate connections](attempts/lists-on-their-own-connections.patch)
only move the bytes, and need as many connections as the lists have outgrown.

**The wrong guess was that a cache is enough.** With two posts between two lists, it seemed that a list would read three entries. But a list reads
what was posted since the last list was *answered*, which is five entries for each millisecond of latency, and every list in flight reads the same ones.
From 20 ms the cache saves nothing, so a connection that has once fallen behind stays behind.

## The design

- **Every list still makes a linearizable read.** It scans from the newest entry down to the newest cached one. If that one has the revision that was
  cached, and the range has not been rebuilt, the merchant has only been added to. A repost after an erasure has a later revision, and a recovery or
  a restore changes the era. Archiving changes no entry. With either check taken out, the random test failed in all 12 seeds that were tried.
- **Overlapping lists share a read.** A list joins the next read that has not been sent, never one in flight. A read is held back until the one
  before it is answered, or for 3 ms, so a distant caller does not wait two round trips. A merchant then costs a slow connection at most 333 reads a second.
- **The cache has 8 MiB**, and takes a merchant at its second list, since most are listed too seldom to repay the copying.

A condition on the cached entry's revision would save sending that entry. It was not built, since it costs the holder a lookup, and a lone scan can use [a tail](tails.md).

## What it does not help

With 48 clients, each lists the merchant every 20 ms, by when 100 entries are new. Little is cached or shared, and the holder still sent 97 to 105 MB a second, against 125 with no cache.
But each connection then carries only 2 MB a second.

On `day`'s Zipf traffic the bytes sent for a request fell by 7% with one client and 11% with 48. Those are single runs of 5 s, on an overloaded machine, while most merchants had few entries.
