# Reusing a request's memory

## The problem

The generated decoder made 76 allocations for a post and 6 for a balance, which was nearly half of all that a node made. Decoding was 3.4% of the profile on `day`, and
collecting garbage 3%. For the holder of a merchant at its limit, decoding alone took 7%.

## The options

| Option | Verdict |
|---|---|
| Reuse the messages and their bytes | The prototype's. A key that a cache or a response still holds is then overwritten, and every later change to the store would have to remember that |
| Reuse the messages, and copy the bytes once | Chosen. Code keeps keys and values, but almost never a message |
| Teach the decoder every field | Not needed. Anything that it does not know goes to the generated decoder, which also keeps forwarded requests and transactions out of arenas |

An arena is freed when its request has succeeded, or admission has refused it. The store can fail a request that it still holds, so after other failures the collector gets the arena.
Freeing clears every message, so the race detector reports any later use. Two runs of `verify` with the detector found none.

## What it gains

`go test -bench DecodeRequest ./internal/gateway/kvframes`, one run on a busy machine:

| | Generated: ns, allocations | Arena |
|---|---|---|
| Balance | 627, 6 | 244, 1 |
| List | 833, 7 | 391, 1 |
| Post of 1 KB | 13,833, 76 | 6,459, 1 |

On whole nodes, allocations fell from 50 to 26 for each `day` request. **The gain in CPU is too small to measure there**: 202 and 210 µs, against 193 and 214, under [the driver's conditions](driver.md).
Decoding's share of the profile fell from 3.4% to 2.7%. The hope had been for more, but a post keeps its arena for 40 ms, after which that memory is as cold as any other.

## What failed

- **Freeing only after a success.** An overloaded node refuses most requests, and a new arena costs more than the generated decoder does. Two saturated cores made 85 allocations
  for each request served, against 54 with no arenas, and served 40,500 a second against 49,800.
- **Arenas only on the driver.** The busiest clients are the ones that it hands back.
