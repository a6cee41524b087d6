# The ledger's second format

## The problem

A declined payout could apply. With a balance of 10, a post of -500 with a floor of 0 is held up on a stalled link. Its
repeat is declined, a sale brings in 1,000, the link recovers, and the balance is 510. A broken bound undid the batch, so
nothing remembered the decline. `TestADeclinedPayoutNeverApplies` still shows this with the old package.

Fixing that changes what is stored, and a format should change once. So it also had to give entries a time, cost fewer keys,
shut out old copies of the package, and have room for a group that stays small at 5,000 posts a second.

## Options

Only the chosen ones were built. The others fell on the reasons given, unmeasured.

| Question | Option | Verdict |
|---|---|---|
| Recording a decline | A second batch after the broken bound | Safe if the first record wins, but two writes. Used only for an overflow, which is too rare to pay a condition on every post |
| | **An integer condition, and a put in the else branch** | One write |
| Balance and sequence | Two keys, as before | One more lookup and write, and every later counter would be another key |
| | The balance key's version as the sequence | Keeps the balance a bare number. But one `put` of that key leaves a gap that cannot be repaired, and a copy by value starts again at entry 1 |
| | **Several integers in one value** | Needs fields in `Add`. An old `Add` refuses the value, which is the fence that old posts need |
| The mark | The last archived entry, as before | A decline has no number, so moving one would not change it |
| | One counter of rounds | Every round turns away every post in flight |
| | **Two: copied and purged** | A post is turned away only if IDs have left that its look could have missed, and each receipt brings the latest round |
| Time | The poster's time alone | Not sorted, so a statement from a time needs a scan |
| | Never less than the entry before | Sorted, but one wrong clock dates every later entry wrongly |
| | **Both: the time, and the highest so far** | 14 more bytes. A wrong clock spoils one entry, and only slows searches |
| History | A key group for each stretch of entries, so that nothing moves | A post must write its entry and the balance in one group, and an ID's lookup would grow with the stretches |
| | Blocks of entries, and IDs in hashed buckets | An old `Lookup` would say that an ID is unused. Archivers would have to agree on the blocks' bounds |
| | **The same archive keys, with values moved unchanged** | Moving in bulk then needs only a write of many keys to one range, and no further format |
| Finding an ID used twice | A set of IDs, or a read for each entry | Memory, or a request, for each entry |
| | **Compare sums of hashes over the entries and over the IDs' records** | One more scan. It also finds a lost record. The read for each entry is made only to name the fault |

`WRITTEN` is in the head so that a poster can tell from its receipt that a group needs archiving. See
[the bounded group](ledger-bounded-group.md).

## What a post costs

A post with a 20-byte ID, no data and no floor, to a merchant that has entries. The times are three runs of decoding, checking
and evaluating it against a view that costs nothing, on a busy 32-core AMD EPYC virtual machine.

| | Format 1 | Format 2 |
|---|---|---|
| Lookups | 5 | 3 |
| Keys written | 4 | 3 |
| Bytes of keys and values written | 179 | 221 |
| Bytes of the request | 346 | 567 |
| Decode, check and evaluate | 7.8 to 9.4 µs | 12.9 to 15.0 µs |

The request is larger and slower, since it names and parses the head five times. The holder pays that once, and five replicas
each save a key. The net effect on a node's CPU was not measured.

## Upgrading a merchant

Reading the old keys and swapping them would starve beside old posters. The upgrade is instead one blind batch, which splices
the old balance, count and mark into the head. Each old post is either before it and counted, or after it and refused.

An old `Archive` finds no `seq` on a merchant that was born in format 2, and would report that there is nothing to do, for ever.
So a merchant's first post also writes `archived`, which makes it fail.

## Checks

With the condition on `PURGED` made always true, seven of the package's tests fail. The stored digests in the specification were
worked out by a separate script from the page's own words.
