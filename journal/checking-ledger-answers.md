# Checking every ledger answer

## The problem

Every answer must be checked, at up to 400,000 requests a second over 9 million merchants,
on a cluster that may hold an earlier run's data. A balance is one bare number, and debits
mean that it does not only rise. So nothing in it says whether it is stale.

## Options

Only the chosen ones were built. The others fell on the reasons given, unmeasured.

| Question | Option | Verdict |
|---|---|---|
| How to place a balance in history | Record everything and search for a linearization afterwards | Memory grows with the run, and a hot merchant has hundreds of posts open at once |
| | Read the entry count with the balance | No longer the one-key read that is to be measured |
| | Credits only | Orders balances, but never sends a debit |
| | **Each amount is 1 more than a multiple of 2^24** | The low bits count posts, whatever the signs. Balances are some 7 digits longer |
| Where a merchant starts | Read each merchant first | 9 million reads before each run, which also warm every cache |
| | **Narrow an interval of possible starts** | Each answer bounds the start from both sides, and an empty interval is a wrong answer |
| How to know an entry's content | Remember it | Unbounded, and lost between runs |
| | **Derive it from merchant and ID** | Any run checks any run's entries |

The interval cannot see a merchant's very first post applied twice: that looks like one more
old entry. So the final check walks each touched merchant's entries, and compares a count and
a hash of this run's with those of its receipts.

Not seen by one run: a loss from before it began, if what is left adds up. `--save` and
`workload check` cover that. Floors are either far below or far above any balance, so that
the right answer is known. The boundary itself is in the ledger's unit tests.

`TestEachLieIsCaught` runs the workload against 13 lying ledgers, and each fails.

## The checker's memory showed up as the store's latency

The first version kept a map of pointers to accounts. It was run against a ledger in the same
process that answers reads at once and posts after 30 ms: 100,000 requests a second for 10 s,
9 million merchants, `GOMAXPROCS=4`, on a shared 32-core AMD EPYC with a load average of 12 to
15. Each row is one run of `night`, which touched 946,089 merchants.

| Version | Ledger | Last marking phase | Send lag p99 / max | Cores |
|---|---|---|---|---|
| Pointers, `GOGC=400` | keeps every entry | 224 ms | 131 / 191 ms | 1.31 |
| Pointers, collector off | keeps every entry | | 2.0 / 6.9 ms | 1.14 |
| Pointers, `GOGC=100` | keeps only balances | 171 ms | 124 / 159 ms | 1.75 |
| **Idle accounts without pointers**, `GOGC=100` | keeps only balances | 7 ms | 9.4 / 44 ms | 1.60 |

The lag tracked the marking phases, and went away with the collector off. The target for a
balance is a p99 of 5 ms, so the generator would have failed it by itself. An account with no
request open is now stored by value in a map with no pointers, which the collector skips.
The command also lets garbage grow by up to 512 MB between collections, and every report shows
the send lag, so that a slow generator is not taken for a slow store.

## Archiving IDs, and repeats

Archiving only the entries would not bound a key group, since an ID's record is about 80
bytes and a merchant may post 5,000 a second. But a post's batch cannot see keys outside its
group. So a post looks in the archive first, and its batch checks that the archive's mark has
not moved since. `Archive` copies, then moves the mark, then deletes. The mark moves once for
up to 100,000 entries and not with each deletion, because each move costs the posts in flight
a retry. With that check removed, four of the ledger's tests fail.
