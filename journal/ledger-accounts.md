# Closing accounts and dating entries, without a new format

## The problem

A model that tried 0.2 as a new user could not close an account, opened a second one by mistyping a region, and read
200,000 entries to find one day's 550. Two limits shaped the answer. A plain post must cost no more than before. And programs that were built on 0.2
write the same keys directly, so they must go on working, and yet must not post to a closed account.

## Closing

| Option | Verdict |
|---|---|
| A key for the state, which every post tests | A fourth lookup for each post, and 0.2's posts would ignore it |
| A head of another form | It stops 0.2's posts, but also its reads, its archiving and its check after a recovery |
| Raise the head's round of purging | 0.2 would report overload and be retried for ever |
| **Raise the head's count of bytes written to 2^63 - 1** | Every post of either release adds to it, and so overflows. Nothing else does |

A program built from 0.2 was run against a closed account. Its `Post` and `PostAll` got an overflow. Its `Balance`, `List`, `Archive` and `Reconcile` worked.

Closing is final. A refused post is not recorded, so after a reopening a delayed copy of it could apply.

## Dates

A day's statement must not change once the day is over, so a poster's own time cannot date an entry. 0.2 refuses an entry with one more number.

| Option | Verdict |
|---|---|
| The store keeps a time of commit with every key | About 8 bytes for each of a post's three keys, a new format for the engine and for backups, and a copy into the archive loses it |
| Each post also writes a key for its day | A fourth key for each post |
| Put the time of commit in the entry's `LATEST` | 0.2's `Reconcile` checks that number, and would report damage |
| **The store writes its clock over the entry's time. Only a post with a time of its own writes a key for its day** | Chosen |

Which kind of time an entry has is stored as the width to which it is padded with zeros, since 0.2 parses that. The clock replaces a constant that the
caller sends, so a node of 0.2, which ignores the new fields, stores the caller's time and nothing needs to be negotiated.

Clocks alone cannot close a day: one can step back, and a program of 0.2 can post with any time. So the first statement of a day that is over records how many
entries there are, and later ones are dated after it. The search for a day's end finds its answer bit by bit. A usual binary search probes other entries as the account grows, and so could change its answer where dates are out of order.

A property test moves the clocks both ways and mixes both releases' posts. It failed at once: an entry that 0.2 had dated ahead was held to "today" even after its day had been reported.

| A post with a 20-byte ID, three runs on a shared core | Before | After |
|---|---|---|
| Its batch | 534 bytes | 541 bytes |
| Keys looked up and written | 3 | 3 |
| Evaluating it | 1.72, 1.71 and 1.97 µs | 1.69, 1.56 and 1.99 µs |
| Allocations in the caller | 78 | 79 |

## JSON

Connect serves exactly the paths that gRPC has, and depends only on protobuf. Its own codec drops unknown fields, which would turn a misspelt floor into
no floor, so the service decodes for itself. It also calls gRPC's generated handlers, so that rights are checked in one place.

Go's `CrossOriginProtection` lets a page post to its own origin. A hostile site can make a node on loopback its own origin by changing its name's address. No page needs the ledger, so every request with an `Origin` is refused.

## Imports

A script saved one sample file in 76 ways, as people and spreadsheets do, and each was imported after the original, so that any misreading of an amount or of data would show as a conflict.
34 gave the same posts, and one had no rows. 17 had other data, and were reported as conflicts. The other 24 were refused before anything was posted.
Among those are `12.0` and `1.25E+03`, on purpose: the first may mean euros, and a spreadsheet writes the second after it has dropped digits.
